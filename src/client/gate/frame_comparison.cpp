#include "client/gate/frame_comparison.h"

#include "client/gate/failed_limit.h"

namespace twinrender {
namespace {

constexpr float visible_flicker = 1;

/// True if a stall of the source alone explains why the frames have different states or poses. A source that stalls
/// every few ticks could otherwise never be left.
bool is_source_at_fault(const FrameHeader& source, const FrameHeader& twin) {
  const bool is_twin_behind = twin.state_tick < source.state_tick || twin.pose.sample_time < source.pose.sample_time;
  return !is_twin_behind && (source.edge_delay_ms * 1ms > tick_period || source.state_tick < twin.state_tick);
}

}  // namespace

ComparisonResult compare_pair(const ComparisonSettings& settings, const DecodedFrame& source, const DecodedFrame& twin,
                              bool should_prepare_transition, std::span<const DecodedFramePointer> later_frames) {
  ComparisonResult result;
  if (source.header.state_tick != twin.header.state_tick || source.header.pose.pose != twin.header.pose.pose) {
    result.is_inconclusive = is_source_at_fault(source.header, twin.header);
    return result;
  }
  const auto* signature_thresholds = std::get_if<SignatureThresholds>(&settings.thresholds);
  if (signature_thresholds != nullptr && !(describes_pixels(source.signature) && describes_pixels(twin.signature))) {
    result.is_inconclusive = true;
    return result;
  }
  const bool has_pixels = !source.pixels.empty() && !twin.pixels.empty();
  CosmeticMask mask = read_mask(settings.format, source.signature);
  mask.add_mask(read_mask(settings.format, twin.signature));
  float luma_offset = 0;
  if (signature_thresholds == nullptr) {
    result.scores = compare_frames(settings.format, source.pixels, twin.pixels, mask);
    result.failure =
        find_failed_limit(settings.format, *result.scores, std::get<SimilarityThresholds>(settings.thresholds));
  } else {
    const SignatureScores scores =
        compare_signatures(settings.format, source.signature, twin.signature,
                           has_pixels ? DecodedPair{source.pixels, twin.pixels} : DecodedPair{});
    result.scores = {scores.mean_luma_difference,       scores.cell_luma_difference_max,
                     scores.cell_chroma_difference_max, std::numeric_limits<float>::quiet_NaN(),
                     scores.detail_ratio_max,           scores.regions};
    result.failure = find_failed_limit(settings.format, scores, *signature_thresholds);
    luma_offset = scores.luma_offset;
  }
  if (const std::optional<GateFailure> failure = find_failed_limit(mask)) {
    result.failure = failure;
  }
  result.is_match = !result.failure;
  if (!result.is_match || !should_prepare_transition) {
    return result;
  }

  const bool is_lossy = signature_thresholds != nullptr;
  std::vector<LaterFrame> later_pixels;
  for (const DecodedFramePointer& frame : later_frames) {
    later_pixels.push_back({frame->pixels, read_mask(settings.format, frame->signature)});
  }
  Transition transition =
      has_pixels ? Transition(settings.format, source.pixels, twin.pixels, true, is_lossy ? lossy_block_offset_max : 0,
                              later_pixels, settings.motion_radius, mask)
                 : Transition(settings.format, luma_offset);
  const float flicker_max = is_lossy ? lossy_predicted_flicker_max : visible_flicker;
  if (const LocatedScore flicker = transition.locate_predicted_flicker(); flicker.value > flicker_max) {
    result.failure = {GateLimit::flicker_max, flicker_max, flicker.value, flicker.region};
  } else {
    result.transition = std::move(transition);
  }
  return result;
}

}  // namespace twinrender
