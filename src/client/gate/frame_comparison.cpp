#include "client/gate/frame_comparison.h"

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
  const auto* lossy_thresholds = std::get_if<SignatureThresholds>(&settings.thresholds);
  if (lossy_thresholds == nullptr) {
    result.scores = compare_frames(settings.format, source.pixels, twin.pixels);
    result.is_match = result.scores->meets_thresholds(std::get<SimilarityThresholds>(settings.thresholds));
  } else if (const std::size_t size = get_signature_size(settings.format);
             source.signature.size() == size && twin.signature.size() == size) {
    const SignatureScores scores = compare_signatures(settings.format, source.signature, twin.signature);
    result.scores = {scores.mean_luma_difference, scores.cell_luma_difference_max, scores.cell_chroma_difference_max,
                     std::numeric_limits<float>::quiet_NaN(), scores.detail_ratio_max};
    result.is_match = scores.meets_thresholds(*lossy_thresholds);
  } else {
    result.is_inconclusive = source.signature.empty() || twin.signature.empty();
  }
  if (result.is_match && should_prepare_transition) {
    const bool is_lossy = lossy_thresholds != nullptr;
    std::vector<ByteView> later_pixels;
    for (const DecodedFramePointer& frame : later_frames) {
      later_pixels.emplace_back(frame->pixels);
    }
    result.transition.emplace(settings.format, source.pixels, twin.pixels, true, is_lossy ? lossy_block_offset_max : 0,
                              later_pixels, settings.motion_radius);
    if (result.transition->predict_flicker() > (is_lossy ? lossy_predicted_flicker_max : visible_flicker)) {
      result.transition.reset();
    }
  }
  return result;
}

}  // namespace twinrender
