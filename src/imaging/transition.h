#pragma once

#include <array>

#include "imaging/cosmetic_mask.h"

namespace twinrender {

/// Transition's block_offset_max for a lossy codec, whose two streams have unrelated quantization errors. A larger one
/// lets poorer streams switch, but leaves a stronger trace of those errors on screen. See journal/lossy-gate.md.
inline constexpr float lossy_block_offset_max = 20;
/// The gate's limit on Transition::predict_flicker() for a lossy codec. It is below 1, since quantization errors change
/// from frame to frame, which a prediction from one pair omits. See journal/lossy-gate.md.
inline constexpr float lossy_predicted_flicker_max = 0.8F;
/// In 8x8 px blocks, how far a white or black object is assumed to move during a blend.
inline constexpr std::size_t motion_radius_max = 5;
/// No blend lasts longer, since its offsets belong to the scene at the switch.
inline constexpr api::Tick transition_tick_count_max = 40;

/// The displayed luma is gain * luma + offset, in 8-bit levels.
struct LumaCorrection {
  float gain = 1;
  float offset = 0;
};

/// A decoded frame of the twin that follows the pair.
struct LaterFrame {
  ByteView pixels;  ///< Only its luma is read.
  CosmeticMask mask;
};

/// The display of the ticks after a switch. It decays a fitted gain and offset and measures the flicker shown.
class Transition {
 public:
  /// source is the last source frame displayed, and twin is the twin's frame of the same tick. Without should_blend
  /// the switch is a hard cut, which is only measured. With a block_offset_max above 0, the blend instead decays the
  /// difference of each 8x8 px block, up to that many levels, and takes longer for a large one. No offset exceeds
  /// what later_frames, the twin's decoded frames after the pair, can display, or a share of what the blocks within
  /// motion_radius can. The blocks that intersect mask get no offset. A frame's masked blocks limit no offset, and
  /// count only in get_frame_flicker().
  Transition(const FrameFormat& format, ByteView source, ByteView twin, bool should_blend, float block_offset_max = 0,
             std::span<const LaterFrame> later_frames = {}, std::size_t motion_radius = motion_radius_max,
             const CosmeticMask& mask = {});
  /// For a client without pixels. It decays luma_offset, the source's mean luma minus the twin's.
  Transition(const FrameFormat& format, float luma_offset);

  /// Returns the flicker that the transition will show if the scene stands still.
  [[nodiscard]] float predict_flicker() const { return locate_predicted_flicker().value; }
  [[nodiscard]] LocatedScore locate_predicted_flicker() const;
  /// Returns the part of blend() that is common to all blocks.
  [[nodiscard]] LumaCorrection get_luma_correction(api::Tick ticks_after) const;
  /// Turns the twin's frame, ticks_after >= 1 ticks after the pair, into the displayed frame.
  void apply(api::Tick ticks_after, MutableByteView frame, const CosmeticMask& mask = {});
  /// The same without measuring flicker. It may run during apply() on another thread.
  void blend(api::Tick ticks_after, MutableByteView frame) const;
  /// Returns the least ticks_after whose frame is displayed unchanged, which ends the transition.
  [[nodiscard]] api::Tick get_final_tick() const { return std::max(blend_tick_count_, tail_tick_count_) + 1; }
  [[nodiscard]] bool is_final_tick(api::Tick ticks_after) const { return ticks_after >= get_final_tick(); }
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  /// Returns the largest flicker of the frames so far. Above 1 is visible.
  [[nodiscard]] float get_flicker() const { return flicker_; }
  /// The same with the masked blocks.
  [[nodiscard]] float get_frame_flicker() const { return frame_flicker_; }

 private:
  /// One value per 8x8 px block, in luma levels, weighted by opacity.
  using BlockMeans = std::vector<float>;

  /// Displayed luma minus twin luma.
  struct Residual {
    BlockMeans means;
    std::vector<bool> is_masked;  ///< Empty for no block.
  };

  /// Flicker is the change of displayed luma minus twin luma within this many ticks.
  static constexpr api::Tick flicker_window_tick_count = 3;

  void choose_block_offsets(ByteView twin, std::span<const LaterFrame> later_frames, float block_offset_max,
                            std::size_t motion_radius);
  void fit_correction(ByteView source, ByteView twin, ByteView weights);
  /// Returns the remaining share of the fit, or of block_offset.
  [[nodiscard]] float get_weight(api::Tick ticks_after, float block_offset = 0) const;
  [[nodiscard]] LocatedScore measure_flicker(const Residual& earlier, const Residual& later,
                                             bool is_whole_frame = false) const;

  FrameFormat format_;
  api::Tick blend_tick_count_;
  api::Tick tail_tick_count_ = 0;  ///< Of the largest block offset's decay.
  float gain_ = 0;
  float offset_ = 0;
  /// The mean opacity of the twin's frame of the pair, with its masked blocks as transparent and as they are.
  float coverage_ = 1;
  float frame_coverage_ = 1;
  BlockMeans block_offsets_;  ///< May be empty.
  Residual pair_residual_;
  BlockMeans pair_correction_;
  /// Those of the most recent ticks, indexed by ticks_after modulo the size.
  std::array<Residual, flicker_window_tick_count> residuals_;
  api::Tick last_ticks_after_ = 0;
  float flicker_ = 0;
  float frame_flicker_ = 0;
  bool is_finished_ = false;
};

}  // namespace twinrender
