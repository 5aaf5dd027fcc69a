// Highway compiles this file once per instruction set and selects one at run time.
#include "imaging/tile_codec.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "imaging/tile_codec.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinrender::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
constexpr std::size_t vector_size_max = 64;
constexpr hn::CappedTag<std::uint8_t, vector_size_max> bytes;
/// Horizontal prediction restarts in every tile, because byte shifts do not cross 128-bit blocks.
constexpr hn::Full128<std::uint8_t> tile;
constexpr std::size_t lane_count = hn::MaxLanes(bytes);

/// Samples from first_index on are predicted from the sample that is distance earlier, which lies above them.
/// Neither value depends on the vector size, so every target writes the same bytes.
struct VerticalPrediction {
  std::size_t distance;
  std::size_t first_index;

  explicit VerticalPrediction(std::size_t width)
      : distance(hwy::RoundUpTo(vector_size_max, width)), first_index(hwy::RoundUpTo(distance, vector_size_max)) {}

  template <typename Tag>
  [[nodiscard]] HWY_INLINE hn::Vec<Tag> load(Tag tag, const std::uint8_t* samples, std::size_t index) const {
    return index < first_index ? hn::Zero(tag) : hn::LoadU(tag, samples + index - distance);
  }
};

/// Calls visit(tag, index) for consecutive vectors. size is a multiple of the tile size.
template <typename Visit>
HWY_INLINE void visit_vectors(std::size_t size, const Visit& visit) {
  std::size_t index = 0;
  for (; index + lane_count <= size; index += lane_count) {
    visit(bytes, index);
  }
  for (; index < size; index += hn::Lanes(tile)) {
    visit(tile, index);
  }
}

void compute_residuals(const std::uint8_t* samples, std::size_t size, std::size_t width, std::uint8_t* residuals) {
  visit_vectors(size, [=, prediction = VerticalPrediction(width)](auto tag, std::size_t index) HWY_ATTR {
    const auto differences = hn::LoadU(tag, samples + index) - prediction.load(tag, samples, index);
    hn::StoreU(differences - hn::ShiftLeftBytes<1>(tag, differences), tag, residuals + index);
  });
}

void restore_samples(const std::uint8_t* residuals, std::size_t size, std::size_t width, std::uint8_t* samples) {
  visit_vectors(size, [=, prediction = VerticalPrediction(width)](auto tag, std::size_t index) HWY_ATTR {
    auto sums = hn::LoadU(tag, residuals + index);
    sums += hn::ShiftLeftBytes<1>(tag, sums);
    sums += hn::ShiftLeftBytes<2>(tag, sums);
    sums += hn::ShiftLeftBytes<4>(tag, sums);
    sums += hn::ShiftLeftBytes<8>(tag, sums);
    hn::StoreU(sums + prediction.load(tag, samples, index), tag, samples + index);
  });
}

// pack_nonzero sets one bit of masks per nonzero byte of values, copies those bytes to packed and returns their count.
// unpack_nonzero is the inverse. values.size() is a multiple of vector_size_max, and both access up to one vector past
// the packed bytes.
#if HWY_TARGET == HWY_AVX3_DL

std::size_t pack_nonzero(ByteView values, std::uint8_t* masks, std::uint8_t* packed) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < values.size(); index += lane_count) {
    const auto vector = hn::LoadU(bytes, &values[index]);
    const auto is_nonzero = vector != hn::Zero(bytes);
    hn::StoreMaskBits(bytes, is_nonzero, masks + index / 8);
    hn::StoreU(hn::Compress(vector, is_nonzero), bytes, packed + count);
    count += hn::CountTrue(bytes, is_nonzero);
  }
  return count;
}

std::size_t unpack_nonzero(const std::uint8_t* masks, const std::uint8_t* packed, MutableByteView values) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < values.size(); index += lane_count) {
    const auto is_nonzero = hn::LoadMaskBits(bytes, masks + index / 8);
    // Highway 1.0 has no Expand.
    _mm512_storeu_si512(&values[index], _mm512_maskz_expand_epi8(is_nonzero.raw, hn::LoadU(bytes, packed + count).raw));
    count += hn::CountTrue(bytes, is_nonzero);
  }
  return count;
}

#else

constexpr hn::Full64<std::uint8_t> group;

/// Shuffle indices for each mask byte.
struct GroupShuffles {
  std::array<std::array<std::uint8_t, 8>, 256> pack{};
  std::array<std::array<std::uint8_t, 8>, 256> unpack{};
  std::array<std::uint8_t, 256> counts{};
};

constexpr GroupShuffles shuffles = [] {
  constexpr std::uint8_t zero_index = 0x80;
  GroupShuffles result;
  for (unsigned mask = 0; mask < 256; ++mask) {
    for (std::uint8_t lane = 0; lane < 8; ++lane) {
      result.unpack[mask][lane] = zero_index;
      if ((mask >> lane & 1U) != 0) {
        result.pack[mask][result.counts[mask]] = lane;
        result.unpack[mask][lane] = result.counts[mask]++;
      }
    }
  }
  return result;
}();

std::size_t pack_nonzero(ByteView values, std::uint8_t* masks, std::uint8_t* packed) {
  for (std::size_t index = 0; index < values.size(); index += lane_count) {
    hn::StoreMaskBits(bytes, hn::LoadU(bytes, &values[index]) != hn::Zero(bytes), masks + index / 8);
  }
  std::size_t count = 0;
  HWY_UNROLL(8)
  for (std::size_t index = 0; index < values.size() / 8; ++index) {
    const std::uint8_t mask = masks[index];
    hn::StoreU(hn::TableLookupBytes(hn::LoadU(group, &values[8 * index]), hn::LoadU(group, shuffles.pack[mask].data())),
               group, packed + count);
    count += shuffles.counts[mask];
  }
  return count;
}

std::size_t unpack_nonzero(const std::uint8_t* masks, const std::uint8_t* packed, MutableByteView values) {
  std::size_t count = 0;
  HWY_UNROLL(8)
  for (std::size_t index = 0; index < values.size() / 8; ++index) {
    const std::uint8_t mask = masks[index];
    hn::StoreU(
        hn::TableLookupBytesOr0(hn::LoadU(group, packed + count), hn::LoadU(group, shuffles.unpack[mask].data())),
        group, &values[8 * index]);
    count += shuffles.counts[mask];
  }
  return count;
}

#endif

}  // namespace
}  // namespace twinrender::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinrender {

using HWY_NAMESPACE::vector_size_max;

HWY_EXPORT(compute_residuals);
HWY_EXPORT(restore_samples);
HWY_EXPORT(pack_nonzero);
HWY_EXPORT(unpack_nonzero);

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
  const auto pack = HWY_DYNAMIC_DISPATCH(pack_nonzero);
  const std::size_t residual_count = pack(residuals_, residual_masks_.data(), packed_.data());
  std::size_t size = residual_masks_.size() / 8;
  size += pack(residual_masks_, encoded.data(), &encoded[size]);
  std::copy_n(packed_.begin(), residual_count, encoded.begin() + size);
  return size + residual_count;
}

bool TileCodec::decode(ByteView encoded, MutableByteView frame) {
  if (encoded.size() > get_encoded_size_max()) {
    return false;
  }
  // Whatever the masks say, they consume at most get_encoded_size_max() bytes, which packed_ has.
  std::ranges::copy(encoded, packed_.begin());
  const auto unpack = HWY_DYNAMIC_DISPATCH(unpack_nonzero);
  std::size_t consumed_size = residual_masks_.size() / 8;
  consumed_size += unpack(packed_.data(), &packed_[consumed_size], residual_masks_);
  consumed_size += unpack(residual_masks_.data(), &packed_[consumed_size], residuals_);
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
