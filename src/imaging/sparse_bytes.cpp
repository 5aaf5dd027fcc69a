// Highway compiles this file once per instruction set and selects one at run time.
#include "imaging/sparse_bytes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "imaging/sparse_bytes.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "imaging/sparse_blocks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinrender::HWY_NAMESPACE {
namespace {

std::size_t pack_nonzero(ByteView values, std::uint8_t* masks, std::uint8_t* packed) {
  for (std::size_t index = 0; index < values.size(); index += vector_size) {
    hn::StoreMaskBits(bytes, hn::Ne(hn::LoadU(bytes, &values[index]), hn::Zero(bytes)), masks + index / 8);
  }
  std::size_t count = 0;
  for (std::size_t index = 0; index < values.size(); index += vector_size_max) {
    count += pack_block(&values[index], masks + index / 8, packed + count);
  }
  return count;
}

std::size_t unpack_nonzero(const std::uint8_t* masks, const std::uint8_t* packed, MutableByteView values) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < values.size(); index += vector_size_max) {
    count += unpack_block(masks + index / 8, packed + count, &values[index]);
  }
  return count;
}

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
