// Highway compiles this file once per instruction set and selects one at run time.
#include "creatures/view_wedge.h"

#include <cstddef>
#include <cstring>

#include "creatures/integer_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "creatures/view_wedge.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinrender::creatures::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
constexpr hn::CappedTag<std::int32_t, 8> tag;
using Vector = hn::Vec<decltype(tag)>;

/// Entity::position, velocity and kind are these consecutive words.
constexpr std::size_t word_count = 4;
static_assert(offsetof(Entity, kind) == offsetof(Entity, position) + (word_count - 1) * sizeof(std::int32_t));
static_assert(visible_entity_count_max == 64);
/// Lies outside the wedge, and keeps its products within 32 bits.
constexpr int offset_max_cm = 2 * distance_max_cm;

/// Computes one axis of extrapolate_position(), relative to eye_cm. The quotient is exact, since its dividend has at
/// most 23 bits.
HWY_INLINE Vector extrapolate_offset(Vector position_cm, Vector velocity, Vector tick_count, int eye_cm) {
  const hn::RebindToFloat<decltype(tag)> float_tag;
  const auto distance_cm =
      hn::Div(hn::ConvertTo(float_tag, hn::Mul(velocity, tick_count)), hn::Set(float_tag, ticks_per_second));
  const Vector offset_cm = hn::Sub(hn::Add(position_cm, hn::ConvertTo(tag, distance_cm)), hn::Set(tag, eye_cm));
  return hn::Clamp(offset_cm, hn::Set(tag, -offset_max_cm), hn::Set(tag, offset_max_cm));
}

void select_view_wedge(const Scene& scene, WorldPosition eye, ViewWedge& wedge) {
  const std::size_t entity_count = std::min<std::size_t>(scene.entities.size(), visible_entity_count_max);
  std::array<std::int32_t, word_count * visible_entity_count_max> words;
  std::array<std::int32_t, visible_entity_count_max> tick_counts;
  for (std::size_t index = 0; index < entity_count; ++index) {
    const Entity& entity = *scene.entities[index];
    std::memcpy(&words[word_count * index], reinterpret_cast<const std::byte*>(&entity) + offsetof(Entity, position),
                word_count * sizeof(std::int32_t));
    tick_counts[index] = count_extrapolated_ticks(entity, scene.tick);
  }
  // The last vector's unused lanes are captured creatures, which are invisible.
  for (std::size_t index = entity_count; index % hn::Lanes(tag) != 0; ++index) {
    std::fill_n(&words[word_count * index], word_count, captured_creature_kind);
    tick_counts[index] = 0;
  }
  const Vector sine = hn::Set(tag, compute_sine(scene.pose.yaw));
  const Vector cosine = hn::Set(tag, compute_cosine(scene.pose.yaw));
  wedge.entity_mask = 0;
  for (std::size_t index = 0; index < entity_count; index += hn::Lanes(tag)) {
    Vector east;
    Vector north;
    Vector velocity;
    Vector kind;
    hn::LoadInterleaved4(tag, &words[word_count * index], east, north, velocity, kind);
    const Vector tick_count = hn::LoadU(tag, &tick_counts[index]);
    east = extrapolate_offset(east, hn::ShiftRight<16>(hn::ShiftLeft<16>(velocity)), tick_count, eye.east_cm);
    north = extrapolate_offset(north, hn::ShiftRight<16>(velocity), tick_count, eye.north_cm);
    hn::StoreU(east, tag, &wedge.east_cm[index]);
    hn::StoreU(north, tag, &wedge.north_cm[index]);
    const Vector ahead = hn::Add(hn::Mul(east, sine), hn::Mul(north, cosine));
    const Vector aside = hn::Abs(hn::Sub(hn::Mul(east, cosine), hn::Mul(north, sine)));
    const auto is_outside = hn::Or(hn::Gt(hn::Add(aside, hn::ShiftLeft<1>(aside)), hn::ShiftLeft<2>(ahead)),
                                   hn::Gt(ahead, hn::Set(tag, distance_max_cm * unit_length)));
    std::array<std::uint8_t, 8> mask{};
    hn::StoreMaskBits(tag, hn::AndNot(is_outside, hn::Ne(kind, hn::Set(tag, captured_creature_kind))), mask.data());
    wedge.entity_mask |= std::uint64_t{mask[0]} << index;
  }
}

}  // namespace
}  // namespace twinrender::creatures::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinrender::creatures {

HWY_EXPORT(select_view_wedge);

void select_view_wedge(const Scene& scene, WorldPosition eye, ViewWedge& wedge) {
  HWY_DYNAMIC_DISPATCH(select_view_wedge)(scene, eye, wedge);
}

}  // namespace twinrender::creatures
#endif
