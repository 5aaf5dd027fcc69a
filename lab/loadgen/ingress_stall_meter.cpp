#include "loadgen/ingress_stall_meter.h"

namespace twinrender {
namespace {

/// The silence of one reference may be that host's own stall.
constexpr std::ptrdiff_t live_reference_count_min = 2;
/// A host that loses CPU time does so for seconds, although not each stall hits a thread of the load generator.
constexpr Duration cpu_stall_memory = 1s;
constexpr std::size_t source_count_max = 4096;

}  // namespace

IngressStallMeter::IngressStallMeter(const std::vector<Address>& references) {
  for (const Address& reference : references) {
    if (const auto [entry, is_new] = sources_.try_emplace(reference.ip); is_new) {
      references_.push_back(&entry->second);
    }
  }
}

std::optional<IngressStallMeter::Stall> IngressStallMeter::find_current_stall(TimePoint now) const {
  const auto is_alive = [&](const Source* reference) { return reference->due_time > arrival_time_ - stall_max; };
  if (now <= arrival_time_ + silence_min || now > arrival_time_ + stall_max ||
      cpu_stall_time_ < arrival_time_ - cpu_stall_memory ||
      std::ranges::count_if(references_, is_alive) < live_reference_count_min) {
    return std::nullopt;
  }
  return Stall{arrival_time_, now};
}

Duration IngressStallMeter::sum_stalls(TimePoint start_time, TimePoint end_time) const {
  Duration sum{};
  for (const Stall& stall : stalls_) {
    sum += std::max(std::min(stall.end_time, end_time) - std::max(stall.start_time, start_time), Duration{});
  }
  return sum;
}

Duration IngressStallMeter::record_bundle(const Address& source, Duration send_time, TimePoint receive_time) {
  if (sources_.size() == source_count_max && !sources_.contains(source.ip)) {
    return {};
  }
  if (const std::optional<Stall> stall = find_current_stall(receive_time)) {
    stalls_.push_back(*stall);
    ended_stall_ = {ended_stall_.value_or(*stall).start_time, stall->end_time};
  }
  arrival_time_ = std::max(arrival_time_, receive_time);
  while (!stalls_.empty() && stalls_.front().end_time < arrival_time_ - stall_max) {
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
  TimePoint backlog_start_time = now;
  for (const Source* reference : references_) {
    if (reference->due_time > arrival_time_ - stall_max) {
      backlog_start_time = std::min(backlog_start_time, reference->due_time + heartbeat_interval);
    }
  }
  const std::optional<Stall> stall = find_current_stall(now);
  const Duration stalled_time =
      sum_stalls(backlog_start_time, now) + (stall ? now - stall->start_time - silence_min : Duration{});
  return now > arrival_time_ + stall_max ? now : now - stalled_time;
}

}  // namespace twinrender
