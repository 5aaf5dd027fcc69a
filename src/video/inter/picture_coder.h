#pragma once

#include "video/inter/prediction.h"
#include "video/inter/residual_coder.h"

namespace twinrender {

/// Codes one picture against one reference. It keeps nothing between calls, so all streams of a thread share it.
class PictureCoder {
 public:
  explicit PictureCoder(const FrameFormat& format);

  [[nodiscard]] std::size_t get_encoded_size_max() const { return residual_coder_.get_encoded_size_max(); }
  /// The size of the buffers reference and retained, which is a frame with padding on both sides.
  [[nodiscard]] std::size_t get_reference_size() const { return empty_reference_.size(); }
  /// The next call of encode() prefetches reference, for the one after it.
  void set_next_reference(ByteView reference) { prefetched_ = reference; }

  /// reference is null for a keyframe. retained receives a copy of frame, and may equal reference.
  std::size_t encode(ByteView frame, const ViewPose& pose, const std::uint8_t* reference,
                     const ViewPose& reference_pose, std::uint8_t* retained, MutableByteView encoded);
  /// Changes neither retained nor frame if it returns false.
  [[nodiscard]] bool decode(ByteView encoded, const std::uint8_t* reference, std::uint8_t* retained,
                            MutableByteView frame);

 private:
  /// Luma, alpha, or U followed by V as one plane.
  struct Plane {
    PlaneSize size;
    std::size_t frame_offset = 0;
    std::size_t residual_offset = 0;  ///< A multiple of vector_size_max.
    bool is_chroma = false;
  };
  struct Shifts {
    Shift luma;
    Shift chroma;
  };

  [[nodiscard]] Shifts find_shifts(ByteView frame, const ViewPose& pose, const std::uint8_t* reference,
                                   const ViewPose& reference_pose) const;
  /// These two return their input if they would not change it, and otherwise prediction_.
  [[nodiscard]] const std::uint8_t* shift_reference(const Plane& plane, const std::uint8_t* reference,
                                                    const Shifts& shifts);
  [[nodiscard]] const std::uint8_t* map_tones(const std::uint8_t* shifted_luma);
  [[nodiscard]] PlaneBuffers get_buffers(const Plane& plane, const std::uint8_t* reference,
                                         const std::uint8_t* prediction, std::size_t value_count);
  [[nodiscard]] std::size_t get_frame_size() const { return prediction_.size() - vector_size_max; }
  [[nodiscard]] std::uint8_t* get_tone_table() { return residual_coder_.get_side_information() + sizeof(Shifts); }

  std::vector<Plane> planes_;  ///< Luma is first and chroma is last.
  /// Its side information is the Shifts, the tone table and the tiles' modes.
  ResidualCoder residual_coder_;
  AlignedBytes prediction_;       ///< Of one plane at a time.
  AlignedBytes empty_reference_;  ///< Zeros, for keyframes.
  ByteView prefetched_;           ///< It is never dereferenced, so it may have been freed.
  /// Of the previous call of encode().
  const std::uint8_t* prefetched_reference_ = nullptr;
};

}  // namespace twinrender
