#include "logic/state/refused_joins.h"

#include "logic/state/session_table.h"

namespace twinrender {

void RefusedJoins::begin_entry() {
  for (++entry_count_; !refusals_.empty() && entry_count_ - refusals_.front().entry_count >= tombstone_entry_count;
       refusals_.pop_front()) {
    const Refusal& refusal = refusals_.front();
    refuse_requests_before(refusal.tick);
    if (const auto latest = latest_refusals_.find(refusal.get_key());
        latest != latest_refusals_.end() && latest->second.tick == refusal.tick) {
      latest_refusals_.erase(latest);
    }
  }
}

void RefusedJoins::add_refusal(const AttachCommand& command, AttemptReason reason, Tick tick) {
  const Refusal refusal{command.session_id, command.incarnation_id, command.account_id, reason, entry_count_, tick};
  if (!find_refusal(command)) {
    latest_refusals_[refusal.get_key()] = refusals_.emplace_back(refusal);
  }
}

std::optional<AttemptReason> RefusedJoins::find_refusal(const AttachCommand& command) const {
  if (const auto latest = latest_refusals_.find({command.session_id, command.incarnation_id, command.account_id});
      latest != latest_refusals_.end() && command.request_tick < latest->second.tick) {
    return latest->second.reason;
  }
  return command.request_tick < request_tick_min_ ? std::optional(AttemptReason::stale_request) : std::nullopt;
}

void RefusedJoins::load(WireReader& reader) {
  reader(entry_count_, request_tick_min_, refusals_);
  latest_refusals_.clear();
  for (const Refusal& refusal : refusals_) {
    latest_refusals_[refusal.get_key()] = refusal;
  }
}

}  // namespace twinrender
