#include "client/gate/similarity_gate.h"

namespace twinrender {
namespace {

/// The radius reaches 0 after 130 of the 180 ticks that an attempt may take.
constexpr TickCount full_radius_tick_count = 90;
constexpr TickCount ticks_per_radius_step = 8;

}  // namespace

std::size_t SimilarityGate::get_motion_radius() const {
  const TickCount tick_count = matched_tick_ - first_matched_tick_.value_or(matched_tick_);
  const std::size_t step_count = (tick_count - std::min(tick_count, full_radius_tick_count)) / ticks_per_radius_step;
  return motion_radius_max - std::min(step_count, motion_radius_max);
}

void SimilarityGate::compare_state(const FrameHeader& source, const FrameHeader& twin) {
  // An edge of an earlier release sends no records_hash.
  const bool are_records_equal =
      source.records_hash == twin.records_hash || source.records_hash == 0 || twin.records_hash == 0;
  const bool is_equal = source.state_hash == twin.state_hash && source.input_sequence == twin.input_sequence &&
                        source.input_digest == twin.input_digest && are_records_equal;
  if (source.state_tick == twin.state_tick && !is_equal && !divergent_tick_) {
    divergent_tick_ = source.state_tick;
    transition_.reset();
  }
}

void SimilarityGate::add_pair(Tick tick, ComparisonResult result, Tick tick_step_max) {
  transition_.reset();
  last_scores_ = result.scores ? result.scores : last_scores_;
  last_failure_ = result.failure ? result.failure : last_failure_;
  if (divergent_tick_ || !(result.is_match || result.is_inconclusive)) {
    match_count_ = 0;
    return;
  }
  match_count_ = (tick - matched_tick_ <= tick_step_max ? match_count_ : 0) + (result.is_match ? 1 : 0);
  matched_tick_ = tick;
  first_matched_tick_ = first_matched_tick_.value_or(tick);
  if (match_count_ >= required_match_count) {
    transition_ = std::move(result.transition);
    last_failure_ = transition_ ? std::nullopt : last_failure_;
  }
}

}  // namespace twinrender
