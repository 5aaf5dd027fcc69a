#include "client/presentation/similarity_gate.h"

namespace twinrender {
namespace {

constexpr float visible_flicker = 1;

}  // namespace

void SimilarityGate::compare_state(const FrameHeader& source, const FrameHeader& twin) {
  const bool is_equal = source.state_hash == twin.state_hash && source.input_sequence == twin.input_sequence &&
                        source.input_digest == twin.input_digest;
  if (source.state_tick == twin.state_tick && !is_equal && !divergent_tick_) {
    divergent_tick_ = source.state_tick;
    transition_.reset();
  }
}

std::optional<SimilarityScores> SimilarityGate::compare_pair(const DecodedFrame& source, const DecodedFrame& twin,
                                                             Tick tick_step_max) {
  compare_state(source.header, twin.header);
  transition_.reset();
  const std::uint32_t previous_count = std::exchange(match_count_, 0);
  if (divergent_tick_ || source.header.state_tick != twin.header.state_tick ||
      source.header.pose.pose != twin.header.pose.pose) {
    return std::nullopt;
  }
  last_scores_ = compare_frames(format_, source.pixels, twin.pixels);
  if (last_scores_->meets_thresholds(thresholds_)) {
    match_count_ = source.header.tick - matched_tick_ <= tick_step_max ? previous_count + 1 : 1;
    matched_tick_ = source.header.tick;
  }
  if (match_count_ >= required_match_count &&
      transition_.emplace(format_, source.pixels, twin.pixels, true).predict_flicker() > visible_flicker) {
    transition_.reset();
  }
  return last_scores_;
}

}  // namespace twinrender
