#include "history/summary.h"

#include <algorithm>
#include <tuple>

namespace twinrender {
namespace {

/// counts is sorted by get_key.
template <typename Count>
void add_count(std::vector<Count>& counts, const Count& addition, const auto& get_key) {
  const auto entry = std::ranges::lower_bound(counts, get_key(addition), std::less{}, get_key);
  if (entry != counts.end() && get_key(*entry) == get_key(addition)) {
    entry->count += addition.count;
  } else {
    counts.insert(entry, addition);
  }
}

}  // namespace

void HistorySummary::add_reason_count(const ReasonCount& addition) {
  add_count(reason_counts, addition,
            [](const ReasonCount& entry) { return std::tie(entry.kind, entry.outcome, entry.reason); });
}

void HistorySummary::add_gate_failure_count(const GateFailureCount& addition) {
  add_count(gate_failure_counts, addition,
            [](const GateFailureCount& entry) { return std::tie(entry.limit, entry.region); });
}

void HistorySummary::merge(HistorySummary other) {
  std::ranges::move(other.players, std::back_inserter(players));
  violations.merge(other.violations);
  frame_count += other.frame_count;
  measured_predicted_frame_count += other.measured_predicted_frame_count;
  tap_count += other.tap_count;
  join_refusal_count += other.join_refusal_count;
  for (std::size_t index = 0; index < get_histograms().size(); ++index) {
    get_histograms()[index]->merge(*other.get_histograms()[index]);
  }
  verified_frame_count += other.verified_frame_count;
  measured_host_stall_frame_count += other.measured_host_stall_frame_count;
  measured_decode_count += other.measured_decode_count;
  measured_late_decode_count += other.measured_late_decode_count;
  for (const ReasonCount& addition : other.reason_counts) {
    add_reason_count(addition);
  }
  frame_flicker_thousandths.merge(other.frame_flicker_thousandths);
  handover_pose_age_ms.merge(other.handover_pose_age_ms);
  displayed_view_error_hundredths.merge(other.displayed_view_error_hundredths);
  uncovered_frame_count += other.uncovered_frame_count;
  for (const GateFailureCount& addition : other.gate_failure_counts) {
    add_gate_failure_count(addition);
  }
  seconds.resize(std::max(seconds.size(), other.seconds.size()));
  for (std::size_t index = 0; index < other.seconds.size(); ++index) {
    SecondTotals& totals = seconds[index];
    const SecondTotals& addition = other.seconds[index];
    totals.frame_count += addition.frame_count;
    totals.predicted_frame_count += addition.predicted_frame_count;
    totals.pose_age_sum_us += addition.pose_age_sum_us;
    totals.displayed_tap_count += addition.displayed_tap_count;
    totals.tap_latency_sum_us += addition.tap_latency_sum_us;
  }
  load_generator.socket_drop_count += other.load_generator.socket_drop_count;
}

}  // namespace twinrender
