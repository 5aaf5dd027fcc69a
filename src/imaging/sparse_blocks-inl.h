// pack_nonzero() and unpack_nonzero() for one block of vector_size_max bytes. Highway includes this file once per
// instruction set, and toggles HWY_TARGET_TOGGLE in between.
#if defined(TWINRENDER_SPARSE_BLOCKS_TOGGLE) == defined(HWY_TARGET_TOGGLE)
#ifdef TWINRENDER_SPARSE_BLOCKS_TOGGLE
#undef TWINRENDER_SPARSE_BLOCKS_TOGGLE
#else
#define TWINRENDER_SPARSE_BLOCKS_TOGGLE
#endif

#include <array>
#include <bit>
#include <cstring>

#include "imaging/tile_vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinrender::HWY_NAMESPACE {

HWY_INLINE std::uint64_t load_block_mask(const std::uint8_t* masks) {
  std::uint64_t mask = 0;
  std::memcpy(&mask, masks, sizeof mask);
  return mask;
}

// pack_block() takes finished masks. Computing them in an earlier loop shortens its chain of dependent instructions.

#if HWY_TARGET == HWY_AVX3_DL

// Highway 1.0 has no Expand, and its Compress waits for the last use of the result's register on some processors.

HWY_INLINE std::size_t pack_block(const std::uint8_t* values, const std::uint8_t* masks, std::uint8_t* packed) {
  const auto vector = hn::LoadU(bytes, values);
  const auto is_nonzero = hn::LoadMaskBits(bytes, masks);
  _mm512_storeu_si512(packed, _mm512_mask_compress_epi8(vector.raw, is_nonzero.raw, vector.raw));
  return hn::CountTrue(bytes, is_nonzero);
}

HWY_INLINE std::size_t unpack_block(const std::uint8_t* masks, const std::uint8_t* packed, std::uint8_t* values) {
  const auto is_nonzero = hn::LoadMaskBits(bytes, masks);
  _mm512_storeu_si512(values, _mm512_maskz_expand_epi8(is_nonzero.raw, hn::LoadU(bytes, packed).raw));
  return hn::CountTrue(bytes, is_nonzero);
}

#else

inline constexpr hn::Full64<std::uint8_t> group;

/// Shuffle indices for each mask byte.
struct GroupShuffles {
  std::array<std::array<std::uint8_t, 8>, 256> pack{};
  std::array<std::array<std::uint8_t, 8>, 256> unpack{};
  std::array<std::uint8_t, 256> counts{};
};

inline constexpr GroupShuffles shuffles = [] {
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

HWY_INLINE std::size_t count_mask_bits(std::size_t mask) {
  return HWY_TARGET <= HWY_AVX2 ? std::popcount(mask) : shuffles.counts[mask];
}

HWY_INLINE std::size_t pack_block(const std::uint8_t* values, const std::uint8_t* masks, std::uint8_t* packed) {
  const std::uint64_t block_mask = load_block_mask(masks);
  std::size_t count = 0;
  HWY_UNROLL(8)
  for (std::size_t index = 0; index < vector_size_max / 8; ++index) {
    const std::size_t mask = block_mask >> (8 * index) & 0xFFU;
    hn::StoreU(hn::TableLookupBytes(hn::LoadU(group, values + 8 * index), hn::LoadU(group, shuffles.pack[mask].data())),
               group, packed + count);
    count += count_mask_bits(mask);
  }
  return count;
}

HWY_INLINE std::size_t unpack_block(const std::uint8_t* masks, const std::uint8_t* packed, std::uint8_t* values) {
  std::size_t count = 0;
  HWY_UNROLL(8)
  for (std::size_t index = 0; index < vector_size_max / 8; ++index) {
    const std::uint8_t mask = masks[index];
    hn::StoreU(
        hn::TableLookupBytesOr0(hn::LoadU(group, packed + count), hn::LoadU(group, shuffles.unpack[mask].data())),
        group, values + 8 * index);
    count += shuffles.counts[mask];
  }
  return count;
}

#endif

}  // namespace twinrender::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
