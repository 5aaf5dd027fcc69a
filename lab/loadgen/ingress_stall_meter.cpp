#include "loadgen/ingress_stall_meter.h"

namespace twinrender {
namespace {

/// The silence of one reference may be that host's own stall.
constexpr std::ptrdiff_t live_reference_count_min = 2;
constexpr std::size_t source_count_max = 4096;

}  // namespace

IngressStallMeter::IngressStallMeter(const std::vector<Address>& references, CpuStallFinder find_cpu_stall)
    : find_cpu_stall_(std::move(find_cpu_stall)) {
  for (const Address& reference : references) {
    if (const auto [entry, is_new] = sources_.try_emplace(reference.ip); is_new) {
      references_.push_back(&entry->second);
    }
  }
}

std::optional<HostStall> IngressStallMeter::find_current_stall(TimePoint now) const {
  if (now <= arrival_time_ + silence_min || now > arrival_time_ + stall_max ||
      std::ranges::count_if(references_, [this](const Source* reference) { return is_alive(*reference); }) <
          live_reference_count_min) {
    return std::nullopt;
  }
  const HostStall stall = find_cpu_stall_({arrival_time_, now});
  return stall.get_length() > Duration{} ? std::optional(stall) : std::nullopt;
}

TimePoint IngressStallMeter::get_reference_time() const {
  TimePoint time = never;
  for (const Source* reference : references_) {
    time = is_alive(*reference) ? std::min(time, reference->due_time) : time;
  }
  return time;
}

Duration IngressStallMeter::sum_stalls(TimePoint start_time, TimePoint end_time) const {
  Duration sum{};
  for (const HostStall& stall : stalls_) {
    sum += std::max(std::min(stall.end_time, end_time) - std::max(stall.start_time, start_time), Duration{});
  }
  return sum;
}

Duration IngressStallMeter::record_bundle(const Address& source, Duration send_time, TimePoint receive_time) {
  if (sources_.size() == source_count_max && !sources_.contains(source.ip)) {
    return {};
  }
  if (const std::optional<HostStall> stall = find_current_stall(receive_time)) {
    stalls_.push_back(*stall);
    ended_stall_ = {ended_stall_.value_or(*stall).start_time, stall->end_time};
  }
  arrival_time_ = std::max(arrival_time_, receive_time);
  // Once later heartbeats have arrived, a bundle that is still missing is delayed elsewhere.
  while (!stalls_.empty() && stalls_.front().end_time < get_reference_time()) {
    stalls_.pop_front();
  }
  Source& sender = sources_[source.ip];
  sender.offset.add_sample(receive_time, receive_time.time_since_epoch() - send_time);
  const TimePoint due_time(send_time + sender.offset.get_value());
  sender.due_time = std::max(sender.due_time, due_time);
  return sum_stalls(due_time, receive_time);
}

TimePoint IngressStallMeter::get_complete_time(TimePoint now) const {
  // The bundles that are still in the backlog were due about when a reference's next heartbeat was, or later.
  const TimePoint backlog_start_time = std::min(get_reference_time(), now) + heartbeat_interval;
  const std::optional<HostStall> stall = find_current_stall(now);
  const Duration stalled_time = sum_stalls(backlog_start_time, now) +
                                (stall ? std::max(stall->get_length() - silence_min, Duration{}) : Duration{});
  return now > arrival_time_ + stall_max ? now : now - stalled_time;
}

}  // namespace twinrender
