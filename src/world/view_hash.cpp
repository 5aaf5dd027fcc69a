// Highway compiles this file once per instruction set and selects one at run time.
#include "world/view_hash.h"

#include <bit>

#include "world/state_hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "world/view_hash.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinrender::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

/// Each 32-bit word passes through a nonlinear bijection that its entity's id selects, and is then summed over the
/// entities. The same change to another entity therefore gives another sum.
std::uint64_t hash_entities(std::span<const Entity* const> entities) {
  constexpr std::size_t word_count = sizeof(Entity) / sizeof(std::uint32_t);
  constexpr hn::CappedTag<std::uint32_t, word_count> tag;
  constexpr hn::Repartition<std::uint8_t, decltype(tag)> byte_tag;
  alignas(sizeof(Entity)) std::array<std::uint32_t, word_count> sums{};
  for (const Entity* entity : entities) {
    const auto key = hn::Set(tag, static_cast<std::uint32_t>(extend_hash(0, entity->id)));
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(entity);
    for (std::size_t index = 0; index < word_count; index += hn::Lanes(tag)) {
      auto words = hn::Add(key, hn::BitCast(tag, hn::LoadU(byte_tag, bytes + index * sizeof(std::uint32_t))));
      // The finalizer of MurmurHash3.
      words = hn::Mul(hn::Xor(words, hn::ShiftRight<16>(words)), hn::Set(tag, 0x85EB'CA6B));
      words = hn::Mul(hn::Xor(words, hn::ShiftRight<13>(words)), hn::Set(tag, 0xC2B2'AE35));
      hn::Store(hn::Add(hn::Load(tag, &sums[index]), hn::Xor(words, hn::ShiftRight<16>(words))), tag, &sums[index]);
    }
  }
  return hash_bytes(std::bit_cast<std::array<std::uint8_t, sizeof sums>>(sums));
}

}  // namespace
}  // namespace twinrender::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinrender {

HWY_EXPORT(hash_entities);

std::uint64_t hash_entities(std::span<const Entity* const> entities) {
  return HWY_DYNAMIC_DISPATCH(hash_entities)(entities);
}

}  // namespace twinrender
#endif
