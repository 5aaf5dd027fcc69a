#include "client/gate/frame_comparison.h"

#include <list>

#include "client/gate/failed_limit.h"

namespace twinrender {
namespace {

constexpr float visible_flicker = 1;

/// True if the source alone explains why the frames have different states or poses: it has stalled, or its feed or its
/// request was late. A source that does so every few ticks could otherwise never be left.
bool is_source_at_fault(const FrameHeader& source, const FrameHeader& twin) {
  const auto is_behind = [](const FrameHeader& first, const FrameHeader& second) {
    return first.state_tick < second.state_tick || first.pose.sample_time < second.pose.sample_time;
  };
  return !is_behind(twin, source) && (source.edge_delay_ms * 1ms > tick_period || is_behind(source, twin));
}

/// One view of a pair of frames. Its regions are relative to the view.
class ViewPair {
 public:
  ViewPair(const ComparisonSettings& settings, std::size_t view_index, const DecodedFrame& source,
           const DecodedFrame& twin)
      : settings_(settings),
        views_{settings.format, settings.view_count},
        view_index_(view_index),
        source_signature_(get_view_signature(views_, source.signature, view_index)),
        twin_signature_(get_view_signature(views_, twin.signature, view_index)),
        mask_(read_mask(views_.get_view_format(), source_signature_)) {
    mask_.add_mask(read_mask(views_.get_view_format(), twin_signature_));
    if (!source.pixels.empty() && !twin.pixels.empty()) {
      pictures_ = {views_.extract_view(source.pixels, view_index, source_storage_),
                   views_.extract_view(twin.pixels, view_index, twin_storage_)};
    }
  }
  ViewPair(const ViewPair&) = delete;
  ViewPair& operator=(const ViewPair&) = delete;

  [[nodiscard]] bool has_signatures() const {
    return describes_pixels(source_signature_) && describes_pixels(twin_signature_) &&
           !have_different_foldings(source_signature_, twin_signature_);
  }

  /// Sets scores, and returns the limit that they or the masks miss.
  std::optional<GateFailure> compare_images(SimilarityScores& scores) {
    const FrameFormat format = views_.get_view_format();
    std::optional<GateFailure> failure;
    if (const auto* thresholds = std::get_if<SignatureThresholds>(&settings_.thresholds)) {
      const SignatureScores cells = compare_signatures(format, source_signature_, twin_signature_, pictures_);
      scores = {cells.mean_luma_difference,
                cells.cell_luma_difference_max,
                cells.cell_chroma_difference_max,
                std::numeric_limits<float>::quiet_NaN(),
                cells.detail_ratio_max,
                cells.regions,
                cells.mean_luma};
      failure = find_failed_limit(format, cells, *thresholds);
      luma_offset_ = cells.luma_offset;
    } else {
      scores = compare_frames(format, pictures_.source, pictures_.twin, mask_);
      failure = find_failed_limit(format, scores, std::get<SimilarityThresholds>(settings_.thresholds));
    }
    const std::optional<GateFailure> mask_failure = find_failed_limit(mask_);
    return mask_failure ? mask_failure : failure;
  }

  /// Follows compare_images().
  [[nodiscard]] Transition create_transition(std::span<const DecodedFramePointer> later_frames) const {
    const FrameFormat format = views_.get_view_format();
    if (pictures_.source.empty()) {
      return {format, luma_offset_};
    }
    std::vector<LaterFrame> later_views;
    for (const DecodedFramePointer& frame : later_frames) {
      later_views.push_back({views_.get_luma(ByteView(frame->pixels), view_index_),
                             read_mask(format, get_view_signature(views_, frame->signature, view_index_))});
    }
    const bool is_lossy = std::holds_alternative<SignatureThresholds>(settings_.thresholds);
    return Transition(format, pictures_.source, pictures_.twin, true, is_lossy ? lossy_block_offset_max : 0,
                      later_views, settings_.motion_radius, mask_);
  }

 private:
  const ComparisonSettings& settings_;
  FrameViews views_;
  std::size_t view_index_;
  ByteView source_signature_;
  ByteView twin_signature_;
  CosmeticMask mask_;
  Bytes source_storage_;
  Bytes twin_storage_;
  DecodedPair pictures_;
  float luma_offset_ = 0;
};

/// Converts a region of a view into one of its frame.
FrameRegion locate_region(const ComparisonSettings& settings, std::size_t view_index, FrameRegion region) {
  region.top += view_index * settings.format.height / settings.view_count;
  return region;
}

/// Replaces each score of worst by that of the view, if it is worse there.
void merge_scores(const ComparisonSettings& settings, std::size_t view_index, const SimilarityScores& view,
                  SimilarityScores& worst) {
  if (view.mean_luma_difference > worst.mean_luma_difference) {
    worst.mean_luma_difference = view.mean_luma_difference;
    worst.mean_luma = view.mean_luma;
  }
  if (view.block_luma_difference_max > worst.block_luma_difference_max) {
    worst.block_luma_difference_max = view.block_luma_difference_max;
    worst.regions.luma = locate_region(settings, view_index, view.regions.luma);
  }
  if (view.block_chroma_difference_max > worst.block_chroma_difference_max) {
    worst.block_chroma_difference_max = view.block_chroma_difference_max;
    worst.regions.chroma = locate_region(settings, view_index, view.regions.chroma);
  }
  if (view.window_ssim_min < worst.window_ssim_min || view.detail_ratio_max > worst.detail_ratio_max) {
    worst.window_ssim_min = std::min(worst.window_ssim_min, view.window_ssim_min);
    worst.detail_ratio_max = std::max(worst.detail_ratio_max, view.detail_ratio_max);
    worst.regions.structure = locate_region(settings, view_index, view.regions.structure);
  }
}

}  // namespace

ComparisonResult compare_pair(const ComparisonSettings& settings, const DecodedFrame& source, const DecodedFrame& twin,
                              bool should_prepare_transition, std::span<const DecodedFramePointer> later_frames) {
  if (source.header.state_tick != twin.header.state_tick || source.header.pose.pose != twin.header.pose.pose) {
    return {.is_inconclusive = is_source_at_fault(source.header, twin.header)};
  }
  const bool is_lossy = std::holds_alternative<SignatureThresholds>(settings.thresholds);
  ComparisonResult result;
  const auto record_failure = [&](std::size_t view_index, GateFailure failure) {
    failure.region = locate_region(settings, view_index, failure.region);
    result.failure = result.failure.value_or(failure);
  };
  std::list<ViewPair> pairs;
  for (std::size_t index = 0; index < settings.view_count; ++index) {
    ViewPair& pair = pairs.emplace_back(settings, index, source, twin);
    if (is_lossy && !pair.has_signatures()) {
      return {.is_inconclusive = true};
    }
    SimilarityScores scores;
    if (const std::optional<GateFailure> failure = pair.compare_images(scores)) {
      record_failure(index, *failure);
    }
    result.scores = result.scores.value_or(scores);
    merge_scores(settings, index, scores, *result.scores);
  }
  result.is_match = !result.failure;
  if (!result.is_match || !should_prepare_transition) {
    return result;
  }

  const float flicker_max = is_lossy ? lossy_predicted_flicker_max : visible_flicker;
  std::vector<Transition> transitions;
  for (const ViewPair& pair : pairs) {
    Transition transition = pair.create_transition(later_frames);
    if (const LocatedScore flicker = transition.locate_predicted_flicker(); flicker.value > flicker_max) {
      record_failure(transitions.size(), {GateLimit::flicker_max, flicker_max, flicker.value, flicker.region});
      return result;
    }
    transitions.push_back(std::move(transition));
  }
  result.transition = FrameTransition({settings.format, settings.view_count}, std::move(transitions));
  return result;
}

}  // namespace twinrender
