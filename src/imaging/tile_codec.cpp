// Highway compiles this file once per instruction set and selects one at run time.
#include "imaging/tile_codec.h"

#include <algorithm>

#include "imaging/sparse_bytes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "imaging/tile_codec.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "imaging/tile_vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinrender::HWY_NAMESPACE {
namespace {

void compute_residuals(const std::uint8_t* samples, std::size_t size, std::size_t width, std::uint8_t* residuals) {
  visit_vectors(size, [=, prediction = VerticalPrediction(width)](auto tag, std::size_t index) HWY_ATTR {
    const auto differences = hn::Sub(hn::LoadU(tag, samples + index), prediction.load(tag, samples, index));
    hn::StoreU(subtract_left_neighbors(tag, differences), tag, residuals + index);
  });
}

void restore_samples(const std::uint8_t* residuals, std::size_t size, std::size_t width, std::uint8_t* samples) {
  visit_vectors(size, [=, prediction = VerticalPrediction(width)](auto tag, std::size_t index) HWY_ATTR {
    const auto sums = sum_tile_prefixes(tag, hn::LoadU(tag, residuals + index));
    hn::StoreU(hn::Add(sums, prediction.load(tag, samples, index)), tag, samples + index);
  });
}

}  // namespace
}  // namespace twinrender::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinrender {

HWY_EXPORT(compute_residuals);
HWY_EXPORT(restore_samples);

TileCodec::TileCodec(const FrameFormat& format)
    : residuals_(hwy::RoundUpTo(format.get_frame_size(), 8 * vector_size_max)),
      residual_masks_(residuals_.size() / 8),
      packed_(get_encoded_size_max() + vector_size_max) {
  const std::size_t luma_size = format.get_luma_size();
  planes_ = {{0, luma_size, format.width}, {luma_size, luma_size / 2, format.width / 2}};
  if (format.has_alpha) {
    planes_.push_back({luma_size * 3 / 2, luma_size, format.width});
  }
}

std::size_t TileCodec::get_encoded_size_max() const {
  return residual_masks_.size() / 8 + residual_masks_.size() + residuals_.size();
}

std::size_t TileCodec::encode(ByteView frame, MutableByteView encoded) {
  for (const auto [offset, size, width] : planes_) {
    HWY_DYNAMIC_DISPATCH(compute_residuals)(&frame[offset], size, width, &residuals_[offset]);
  }
  std::fill(residuals_.begin() + planes_.back().offset + planes_.back().size, residuals_.end(), 0);
  const std::size_t residual_count = pack_nonzero(residuals_, residual_masks_.data(), packed_.data());
  std::size_t size = residual_masks_.size() / 8;
  size += pack_nonzero(residual_masks_, encoded.data(), &encoded[size]);
  std::copy_n(packed_.begin(), residual_count, encoded.begin() + size);
  return size + residual_count;
}

bool TileCodec::decode(ByteView encoded, MutableByteView frame) {
  if (encoded.size() > get_encoded_size_max()) {
    return false;
  }
  // Whatever the masks say, they consume at most get_encoded_size_max() bytes, which packed_ has.
  std::copy_n(encoded.data(), encoded.size(), packed_.data());
  std::size_t consumed_size = residual_masks_.size() / 8;
  consumed_size += unpack_nonzero(packed_.data(), &packed_[consumed_size], residual_masks_);
  consumed_size += unpack_nonzero(residual_masks_.data(), &packed_[consumed_size], residuals_);
  if (consumed_size != encoded.size()) {
    return false;
  }
  for (const auto [offset, size, width] : planes_) {
    HWY_DYNAMIC_DISPATCH(restore_samples)(&residuals_[offset], size, width, &frame[offset]);
  }
  return true;
}

}  // namespace twinrender
#endif
