// Highway compiles this file once per instruction set and selects one at run time.
#include "imaging/sparse_bytes.h"

#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "imaging/sparse_bytes.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "imaging/tile_vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinrender::HWY_NAMESPACE {
namespace {

#if HWY_TARGET == HWY_AVX3_DL

std::size_t pack_nonzero(ByteView values, std::uint8_t* masks, std::uint8_t* packed) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < values.size(); index += hn::Lanes(bytes)) {
    const auto vector = hn::LoadU(bytes, &values[index]);
    const auto is_nonzero = hn::Ne(vector, hn::Zero(bytes));
    hn::StoreMaskBits(bytes, is_nonzero, masks + index / 8);
    hn::StoreU(hn::Compress(vector, is_nonzero), bytes, packed + count);
    count += hn::CountTrue(bytes, is_nonzero);
  }
  return count;
}

std::size_t unpack_nonzero(const std::uint8_t* masks, const std::uint8_t* packed, MutableByteView values) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < values.size(); index += hn::Lanes(bytes)) {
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
  for (std::size_t index = 0; index < values.size(); index += hn::Lanes(bytes)) {
    hn::StoreMaskBits(bytes, hn::Ne(hn::LoadU(bytes, &values[index]), hn::Zero(bytes)), masks + index / 8);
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

HWY_EXPORT(pack_nonzero);
HWY_EXPORT(unpack_nonzero);

std::size_t pack_nonzero(ByteView values, std::uint8_t* masks, std::uint8_t* packed) {
  return HWY_DYNAMIC_DISPATCH(pack_nonzero)(values, masks, packed);
}

std::size_t unpack_nonzero(const std::uint8_t* masks, const std::uint8_t* packed, MutableByteView values) {
  return HWY_DYNAMIC_DISPATCH(unpack_nonzero)(masks, packed, values);
}

}  // namespace twinrender
#endif
