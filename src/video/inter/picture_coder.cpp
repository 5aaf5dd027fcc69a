#include "video/inter/picture_coder.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "protocol/prefetch.h"

namespace twinrender {

static_assert(std::endian::native == std::endian::little, "Shifts are serialized as they lie in memory");

PictureCoder::PictureCoder(const FrameFormat& format)
    : residual_coder_(format.get_frame_size(),
                      sizeof(Shifts) + tone_table_size + (format.get_frame_size() + 63) / vector_size_max),
      prediction_(format.get_frame_size() + vector_size_max),
      empty_reference_(prediction_.size() + vector_size_max) {
  const PlaneSize size{static_cast<int>(format.width), static_cast<int>(format.height)};
  const std::size_t luma_size = format.get_luma_size();
  planes_.push_back({size});
  if (format.has_alpha) {
    planes_.push_back({size, luma_size * 3 / 2, luma_size});
  }
  planes_.push_back({{size.width / 2, size.height}, luma_size, planes_.size() * luma_size, true});
}

PictureCoder::Shifts PictureCoder::find_shifts(ByteView frame, const ViewPose& pose, const std::uint8_t* reference,
                                               const ViewPose& reference_pose) const {
  const PlaneSize size = planes_.front().size;
  const float pixels_per_angle = static_cast<float>(size.width) / std::max<int>(pose.field_of_view, 1);
  const Shift luma = find_shift(size, frame.data(), reference,
                                static_cast<std::int16_t>(pose.yaw - reference_pose.yaw) * pixels_per_angle,
                                (reference_pose.pitch - pose.pitch) * pixels_per_angle);
  const Plane& chroma = planes_.back();
  return {luma, find_shift(chroma.size, &frame[chroma.frame_offset], reference + chroma.frame_offset, luma.right / 2.0F,
                           luma.down / 2.0F)};
}

const std::uint8_t* PictureCoder::shift_reference(const Plane& plane, const std::uint8_t* reference,
                                                  const Shifts& shifts) {
  const Shift shift = plane.is_chroma ? shifts.chroma : shifts.luma;
  if (shift.right == 0 && shift.down == 0) {
    return reference + plane.frame_offset;
  }
  const int part_count = plane.is_chroma ? 2 : 1;
  const PlaneSize part{plane.size.width, plane.size.height / part_count};
  for (int index = 0; index < part_count; ++index) {
    const std::size_t offset = index * part.get_sample_count();
    shift_plane(part, reference + plane.frame_offset + offset, shift, &prediction_[offset]);
  }
  return prediction_.data();
}

const std::uint8_t* PictureCoder::map_tones(const std::uint8_t* shifted_luma) {
  static constexpr std::array<std::uint8_t, tone_table_size> identity{};
  if (std::memcmp(get_tone_table(), identity.data(), identity.size()) == 0) {
    return shifted_luma;
  }
  apply_tone_table(get_tone_table(), {shifted_luma, planes_.front().size.get_sample_count()}, prediction_.data());
  return prediction_.data();
}

PlaneBuffers PictureCoder::get_buffers(const Plane& plane, const std::uint8_t* reference,
                                       const std::uint8_t* prediction, std::size_t value_count) {
  return {plane.size,
          reference + plane.frame_offset,
          prediction,
          residual_coder_.get_masks() + plane.residual_offset / 8,
          residual_coder_.get_values() + value_count,
          get_tone_table() + tone_table_size + plane.residual_offset / vector_size_max};
}

std::size_t PictureCoder::encode(ByteView frame, const ViewPose& pose, const std::uint8_t* reference,
                                 const ViewPose& reference_pose, std::uint8_t* retained, MutableByteView encoded) {
  const bool is_keyframe = reference == nullptr;
  reference = is_keyframe ? empty_reference_.data() : reference;
  // The searches read out of order, and the first stream of a batch has not been prefetched.
  if (std::exchange(prefetched_reference_, prefetched_.data()) != reference) {
    preload_span(ByteView(reference, get_reference_size()));
  }
  reference += vector_size_max;
  prefetch_front(prefetched_);
  const Shifts shifts = is_keyframe ? Shifts{} : find_shifts(frame, pose, reference, reference_pose);
  std::size_t value_count = 0;
  residual_coder_.clear();
  std::memcpy(residual_coder_.get_side_information(), &shifts, sizeof shifts);
  for (const Plane& plane : planes_) {
    prefetch_front(prefetched_);
    const std::uint8_t* prediction = shift_reference(plane, reference, shifts);
    if (plane.frame_offset == 0) {
      prefetch_front(prefetched_);
      estimate_tone_table(frame.first(plane.size.get_sample_count()), prediction, get_tone_table());
      prefetch_front(prefetched_);
      prediction = map_tones(prediction);
    }
    value_count += compute_inter_residuals(get_buffers(plane, reference, prediction, value_count),
                                           &frame[plane.frame_offset], prefetched_);
  }
  std::memcpy(retained + vector_size_max, frame.data(), get_frame_size());
  prefetch_front(prefetched_);
  const std::size_t size = residual_coder_.write(value_count, encoded);
  prefetch_front(prefetched_);
  return size;
}

bool PictureCoder::decode(ByteView encoded, const std::uint8_t* reference, std::uint8_t* retained,
                          MutableByteView frame) {
  reference = reference != nullptr ? reference : empty_reference_.data();
  ByteView uncached(reference, get_reference_size());
  if (!residual_coder_.read(encoded, uncached)) {
    return false;
  }
  preload_span(uncached);
  reference += vector_size_max;
  std::size_t value_count = 0;
  std::array<std::uint8_t, sizeof(Shifts)> shift_bytes{};
  std::copy_n(residual_coder_.get_side_information(), shift_bytes.size(), shift_bytes.begin());
  for (const Plane& plane : planes_) {
    const std::uint8_t* prediction = shift_reference(plane, reference, std::bit_cast<Shifts>(shift_bytes));
    if (plane.frame_offset == 0) {
      prediction = map_tones(prediction);
    }
    value_count +=
        restore_inter_samples(get_buffers(plane, reference, prediction, value_count), &frame[plane.frame_offset]);
  }
  std::memcpy(retained + vector_size_max, frame.data(), get_frame_size());
  return true;
}

}  // namespace twinrender
