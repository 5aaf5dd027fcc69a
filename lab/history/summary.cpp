#include "history/summary.h"

#include <algorithm>
#include <tuple>

namespace twinrender {

void HistorySummary::add_reason_count(const ReasonCount& addition) {
  const auto get_key = [](const ReasonCount& entry) { return std::tie(entry.kind, entry.outcome, entry.reason); };
  const auto entry = std::ranges::lower_bound(reason_counts, get_key(addition), std::less{}, get_key);
  if (entry != reason_counts.end() && get_key(*entry) == get_key(addition)) {
    entry->count += addition.count;
  } else {
    reason_counts.insert(entry, addition);
  }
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
  measured_decode_count += other.measured_decode_count;
  measured_late_decode_count += other.measured_late_decode_count;
  for (const ReasonCount& addition : other.reason_counts) {
    add_reason_count(addition);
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
