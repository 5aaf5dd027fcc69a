#include "edge/replica/renewal_queue.h"

#include <utility>

namespace twinrender {
namespace {

/// The quick repetitions of a registration carry no renewals, which would fill the nodes' queues during an outage.
constexpr Duration send_interval_min = session_renewal_interval / 2;
constexpr std::size_t acknowledging_tick_count_max = 64;

}  // namespace

std::vector<RenewCommand> RenewalQueue::take_renewals(TimePoint now, Tick request_tick) {
  const bool is_tick_unique = std::exchange(last_request_tick_, request_tick) != request_tick;
  acknowledging_ticks_.erase(request_tick);
  std::vector<RenewCommand> renewals;
  if (first_request_ticks_.empty() || now - send_time_ < send_interval_min) {
    return renewals;
  }
  send_time_ = now;
  if (is_tick_unique) {
    acknowledging_ticks_.insert(request_tick);
  }
  if (acknowledging_ticks_.size() > acknowledging_tick_count_max) {
    acknowledging_ticks_.erase(acknowledging_ticks_.begin());
  }
  for (auto& [session_id, first_tick] : first_request_ticks_) {
    first_tick = first_tick.value_or(request_tick);
    renewals.push_back({session_id});
  }
  return renewals;
}

void RenewalQueue::handle_lease(std::optional<Tick> request_tick) {
  // No lease will acknowledge the renewals of a displaced edge, and their sessions must still expire.
  if (!request_tick || acknowledging_ticks_.contains(*request_tick)) {
    std::erase_if(first_request_ticks_, [&](const auto& entry) {
      return entry.second && *entry.second <= request_tick.value_or(last_request_tick_);
    });
  }
}

}  // namespace twinrender
