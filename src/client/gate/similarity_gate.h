#pragma once

#include "client/gate/frame_comparison.h"

namespace twinrender {

inline constexpr std::uint32_t required_match_count = 6;

/// Decides when a twin may replace its source.
class SimilarityGate {
 public:
  /// Checks the logical state of two frames. Pixels cannot show that inputs were applied or that hidden state agrees.
  void compare_state(const FrameHeader& source, const FrameHeader& twin);
  /// True if the next matching pair can open the gate.
  [[nodiscard]] bool needs_transition() const { return !divergent_tick_ && match_count_ + 1 >= required_match_count; }
  /// Returns ComparisonSettings::motion_radius. It falls to 0 late in an attempt, since an object that has stayed
  /// beside a block for so long is unlikely to enter it during the blend.
  [[nodiscard]] std::size_t get_motion_radius() const;
  /// Keeps get_motion_radius() at its maximum, for a twin that has no deadline to meet.
  void reset_motion_radius() { first_matched_tick_.reset(); }
  /// Counts the displayed source frame of tick and the twin's, which met the same deadline. Pairs up to tick_step_max
  /// apart are consecutive. An inconclusive pair continues the run, but does not count.
  void add_pair(Tick tick, ComparisonResult result, Tick tick_step_max = 1);

  /// True if the displayed frame belongs to the last of enough consecutive matching pairs, and the switch will not
  /// flicker.
  [[nodiscard]] bool is_open(Tick displayed_tick) const { return transition_ && matched_tick_ == displayed_tick; }
  /// Requires is_open().
  [[nodiscard]] FrameTransition take_transition() { return *std::exchange(transition_, std::nullopt); }

  [[nodiscard]] std::uint32_t get_match_count() const { return match_count_; }
  [[nodiscard]] const std::optional<SimilarityScores>& get_last_scores() const { return last_scores_; }
  /// Returns the failure of the last pair that had one, unless the gate has opened since.
  [[nodiscard]] const std::optional<GateFailure>& get_last_failure() const { return last_failure_; }
  /// Returns the first tick at which equal state ticks had unequal states. Such a twin can never be used.
  [[nodiscard]] std::optional<Tick> get_divergent_tick() const { return divergent_tick_; }

 private:
  std::uint32_t match_count_ = 0;
  Tick matched_tick_ = 0;
  std::optional<Tick> first_matched_tick_;
  std::optional<SimilarityScores> last_scores_;
  std::optional<GateFailure> last_failure_;
  std::optional<Tick> divergent_tick_;
  std::optional<FrameTransition> transition_;
};

/// The presenter's working state for one attempt.
struct TwinComparison {
  SimilarityGate gate;
  /// The latest source frame, which the comparison strategies measure their flicker against.
  DecodedFramePointer source_frame;
};

}  // namespace twinrender
