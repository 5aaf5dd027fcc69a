#pragma once

#include "imaging/similarity.h"
#include "imaging/transition.h"
#include "protocol/stream_messages.h"

namespace twinrender {

inline constexpr std::uint32_t required_match_count = 6;

struct DecodedFrame {
  const FrameHeader& header;
  ByteView pixels;
};

/// Decides when a twin may replace its source.
class SimilarityGate {
 public:
  SimilarityGate(const FrameFormat& format, const SimilarityThresholds& thresholds)
      : format_(format), thresholds_(thresholds) {}

  /// Checks the logical state of two frames. Pixels cannot show that inputs were applied or that hidden state agrees.
  void compare_state(const FrameHeader& source, const FrameHeader& twin);
  /// Compares the displayed source frame with the twin's frame of the same tick, which met the same deadline. Returns
  /// nothing if they have different states or poses. Pairs up to tick_step_max apart are consecutive.
  std::optional<SimilarityScores> compare_pair(const DecodedFrame& source, const DecodedFrame& twin,
                                               Tick tick_step_max = 1);

  /// True if the displayed frame belongs to the last of enough consecutive matching pairs, and the switch will not
  /// flicker.
  [[nodiscard]] bool is_open(Tick displayed_tick) const { return transition_ && matched_tick_ == displayed_tick; }
  /// Requires is_open().
  [[nodiscard]] Transition take_transition() { return *std::exchange(transition_, std::nullopt); }

  [[nodiscard]] std::uint32_t get_match_count() const { return match_count_; }
  [[nodiscard]] const std::optional<SimilarityScores>& get_last_scores() const { return last_scores_; }
  /// Returns the first tick at which equal state ticks had unequal states. Such a twin can never be used.
  [[nodiscard]] std::optional<Tick> get_divergent_tick() const { return divergent_tick_; }

 private:
  FrameFormat format_;
  SimilarityThresholds thresholds_;
  std::uint32_t match_count_ = 0;
  Tick matched_tick_ = 0;
  std::optional<SimilarityScores> last_scores_;
  std::optional<Tick> divergent_tick_;
  std::optional<Transition> transition_;
};

/// The presenter's working state for one attempt.
struct TwinComparison {
  SimilarityGate gate;
  Bytes twin_pixels;
  /// The latest source frame, which the comparison strategies measure their flicker against.
  Bytes source_pixels;
};

}  // namespace twinrender
