#include "client/gate/similarity_gate.h"

namespace twinrender {

void SimilarityGate::compare_state(const FrameHeader& source, const FrameHeader& twin) {
  const bool is_equal = source.state_hash == twin.state_hash && source.input_sequence == twin.input_sequence &&
                        source.input_digest == twin.input_digest;
  if (source.state_tick == twin.state_tick && !is_equal && !divergent_tick_) {
    divergent_tick_ = source.state_tick;
    transition_.reset();
  }
}

void SimilarityGate::add_pair(Tick tick, ComparisonResult result, Tick tick_step_max) {
  transition_.reset();
  last_scores_ = result.scores ? result.scores : last_scores_;
  if (divergent_tick_ || !(result.is_match || result.is_inconclusive)) {
    match_count_ = 0;
    return;
  }
  match_count_ = (tick - matched_tick_ <= tick_step_max ? match_count_ : 0) + (result.is_match ? 1 : 0);
  matched_tick_ = tick;
  if (match_count_ >= required_match_count) {
    transition_ = std::move(result.transition);
  }
}

}  // namespace twinrender
