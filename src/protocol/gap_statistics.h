#pragma once

#include "protocol/stall_messages.h"

namespace twinrender {

/// When gaps count as recurring.
struct RecurrenceTest {
  /// Evidence decays with a time constant of 2^decay_shift seconds.
  unsigned decay_shift = 0;
  /// An episode is the gaps of up to three seconds.
  std::uint64_t episode_count_min = 0;
  /// The least rate is one gap in this much exposure.
  std::uint64_t exposure_per_gap_max_s = 0;
};

/// Exponentially decayed counts of gaps by length, and of their exposure. It computes in integers, so that all replicas
/// agree. See journal/stall-prior.md.
class GapStatistics {
 public:
  explicit GapStatistics(const RecurrenceTest& test) : test_(test) {}

  void add_exposure(std::uint64_t exposure_s);
  /// Ignores a gap outside the learned range.
  void add_gap(std::uint8_t gap_ms);
  void add_sample(const GapSample& sample);
  /// Makes the gaps since the last call count. Call it once per second.
  void finish_second();

  /// Returns the gaps that recur, without those that the rate of baseline explains.
  [[nodiscard]] GapProfile get_profile(const GapStatistics* baseline = nullptr) const;
  /// The same for gaps that need not have recurred in several episodes. It includes those of the current second.
  [[nodiscard]] GapProfile get_suspected_profile(const GapStatistics& baseline) const;
  /// Returns the decayed number of gaps, including those of the current second, rounded to the nearest integer.
  [[nodiscard]] std::uint64_t get_gap_count() const;

  static void visit_fields(auto& self, auto& visit) { visit(self.exposure_, self.thresholds_); }

 private:
  static constexpr std::size_t threshold_count = 32;
  static constexpr std::size_t episode_second_count = 3;

  /// Counts the gaps that are at least as long as one threshold.
  struct Threshold {
    /// Plain counts of the last seconds, the current one first.
    std::array<std::uint16_t, episode_second_count> recent_counts{};
    std::uint8_t remaining_episode_s = 0;
    // Decayed, in fixed point.
    std::uint64_t gap_count = 0;
    std::uint64_t peak_count = 0;  ///< Of the episode_second_count consecutive seconds with the most gaps.
    std::uint64_t episode_count = 0;

    static void visit_fields(auto& self, auto& visit) {
      visit(self.recent_counts, self.remaining_episode_s, self.gap_count, self.peak_count, self.episode_count);
    }
  };

  /// By threshold, in fixed point.
  using GapCounts = std::array<std::uint64_t, threshold_count>;

  /// Returns the most gaps that baseline explains, if it has had baseline_count. Both are in fixed point.
  [[nodiscard]] std::uint64_t count_explained_gaps(const GapStatistics& baseline, std::uint64_t baseline_count) const;
  /// Returns an empty profile for a single gap, or for too low a rate.
  [[nodiscard]] GapProfile create_profile(const GapCounts& counts) const;
  [[nodiscard]] std::uint64_t count_recurring_gaps(std::size_t index, const GapStatistics* baseline) const;

  RecurrenceTest test_;
  std::uint64_t exposure_ = 0;         ///< Decayed seconds, in fixed point.
  std::vector<Threshold> thresholds_;  ///< Up to the last one with any gaps.
};

}  // namespace twinrender
