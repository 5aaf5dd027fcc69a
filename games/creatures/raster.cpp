// Highway compiles this file once per instruction set and selects one at run time.
#include "creatures/raster.h"

#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "creatures/raster.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinrender::creatures::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using ByteTag = hn::CappedTag<std::uint8_t, frame_width / 2>;
using ByteVector = hn::Vec<ByteTag>;
constexpr ByteTag bytes;

HWY_INLINE void copy_row(const std::uint8_t* source, int width, std::uint8_t* destination) {
  for (int column = 0; column < width; column += hn::Lanes(bytes)) {
    hn::StoreU(hn::LoadU(bytes, source + column), bytes, destination + column);
  }
}

HWY_INLINE ByteVector look_up(const ShuffleTable& table, ByteVector indices) {
  return hn::TableLookupBytes(hn::LoadDup128(bytes, table.data()), indices);
}

void draw_backdrop(const Camera& camera, WorldPosition eye, std::uint8_t* frame) {
  const Panorama& panorama = get_panorama();
  const int left = camera.left;
  const int north_left = (left + columns_per_turn / 4) % columns_per_turn;
  const int top = camera.top;
  const ByteVector eye_east = hn::Set(bytes, std::int64_t{eye.east_cm} * ground_units_per_m / 100);
  const ByteVector eye_north = hn::Set(bytes, std::int64_t{eye.north_cm} * ground_units_per_m / 100);
  int row = top;
  for (; row < std::min(horizon_row, top + frame_height); ++row, frame += frame_width) {
    copy_row(&panorama.luma[row][left], frame_width, frame);
  }
  for (; row < top + frame_height; ++row, frame += frame_width) {
    for (int column = 0; column < frame_width; column += hn::Lanes(bytes)) {
      const ByteVector east = hn::Add(hn::LoadU(bytes, &panorama.ground_east[row][left + column]), eye_east);
      const ByteVector north = hn::Add(hn::LoadU(bytes, &panorama.ground_east[row][north_left + column]), eye_north);
      const ByteVector tile_types = hn::Xor(look_up(Panorama::east_tile_codes, hn::ShiftRight<4>(east)),
                                            look_up(Panorama::north_tile_codes, hn::ShiftRight<4>(north)));
      hn::StoreU(look_up(panorama.tile_lumas[row], tile_types), bytes, frame + column);
    }
  }
  for (row = top / 2; row < (top + frame_height) / 2; ++row, frame += frame_width / 2) {
    const int chroma_left = row < horizon_row / 2 ? left / 2 : 0;
    copy_row(&panorama.u[row][chroma_left], frame_width / 2, frame);
    copy_row(&panorama.v[row][chroma_left], frame_width / 2, frame + chroma_size);
  }
}

/// Computes each sprite's rank by comparing it with all others, which needs no data-dependent branch.
void sort_sprites(std::span<const Sprite> sprites, Sprite* sorted) {
  constexpr hn::CappedTag<std::int64_t, 8> key_tag;
  std::array<std::int64_t, visible_entity_count_max> keys{};
  keys.fill(std::numeric_limits<std::int64_t>::max());
  for (std::size_t index = 0; index < sprites.size(); ++index) {
    // The index makes the keys of equal sprites distinct.
    keys[index] = get_sort_key(sprites[index]) * visible_entity_count_max + index;
  }
  for (std::size_t index = 0; index < sprites.size(); ++index) {
    std::size_t rank = 0;
    for (std::size_t other = 0; other < sprites.size(); other += hn::Lanes(key_tag)) {
      rank += hn::CountTrue(key_tag, hn::Lt(hn::LoadU(key_tag, &keys[other]), hn::Set(key_tag, keys[index])));
    }
    sorted[rank] = sprites[index];
  }
}

/// Draws into each of the consecutive planes, which have 1 / Divisor of the luma resolution, with its own palette.
template <int Divisor, typename... Palettes>
HWY_INLINE void draw_indices(const SpriteImage::Indices<Divisor>& indices, int left, int top, int height,
                             std::uint8_t* planes, Palettes... palettes) {
  constexpr int width = frame_width / Divisor;
  constexpr hn::FixedTag<std::uint8_t, sprite_width_max / Divisor> row_tag;
  const int clipped_left = std::clamp(left, 0, width - sprite_width_max / Divisor);
  const int first_row = std::max(top, 0);
  const int end_row = std::min(top + height, frame_height / Divisor);
  // A column outside the image gets its high bit set, and therefore reads as transparent.
  const auto columns = hn::Add(hn::Iota(row_tag, 0), hn::Set(row_tag, clipped_left - left));
  const auto is_inside = hn::Lt(columns, hn::Set(row_tag, sprite_width_max / Divisor));
  const auto shuffle = hn::IfThenElse(is_inside, columns, hn::Set(row_tag, 0x80));
  for (int row = first_row; row < end_row; ++row) {
    const auto row_indices = hn::TableLookupBytesOr0(hn::LoadU(row_tag, indices[row - top].data()), shuffle);
    const auto is_transparent = hn::Eq(row_indices, hn::Zero(row_tag));
    std::uint8_t* pixels = planes + row * width + clipped_left;
    const auto draw_row = [&](auto palette) HWY_ATTR {
      const auto colors = hn::TableLookupBytes(palette, row_indices);
      hn::StoreU(hn::IfThenElse(is_transparent, hn::LoadU(row_tag, pixels), colors), row_tag, pixels);
      pixels += chroma_size;
    };
    (draw_row(palettes), ...);
  }
}

void draw_sprites(std::span<const Sprite> sprites, std::uint8_t* frame) {
  constexpr hn::Full128<std::uint8_t> table_tag;
  const SpriteAtlas& atlas = get_sprite_atlas();
  for (const Sprite sprite : sprites) {
    const SpriteImage& image = atlas.images[static_cast<int>(sprite.shape)][sprite.size];
    const Palette& palette = atlas.palettes[sprite.palette_index];
    const int left = sprite.center_offset + (frame_width - sprite_width_max) / 2;
    const int top = sprite.bottom - image.height;
    draw_indices<1>(image.luma_indices, left, top, image.height, frame, hn::LoadU(table_tag, palette.y.data()));
    draw_indices<2>(image.chroma_indices, left >> 1, top >> 1, (image.height + 1) / 2, frame + luma_size,
                    hn::LoadU(table_tag, palette.u.data()), hn::LoadU(table_tag, palette.v.data()));
  }
}

/// 75% of the index, rounded down so that history reaches a constant scene exactly.
constexpr ShuffleTable retained_differences{0, 0, 1, 2, 3, 3, 4, 5, 6, 6, 7, 8, 9, 9, 10, 11};
static_assert(history_difference_max < retained_differences.size());

constexpr hn::Repartition<std::uint16_t, ByteTag> words;
using WordVector = hn::Vec<decltype(words)>;

/// Maps the high byte of each word, whose low byte is 0, to the low byte of the result.
HWY_INLINE WordVector map_high_bytes(WordVector luma, ToneCurve curve) {
  constexpr hn::RebindToSigned<decltype(words)> signed_words;
  const auto gain_loss =
      hn::MulHigh(hn::BitCast(signed_words, hn::ShiftRight<1>(luma)), hn::Set(signed_words, 2 * curve.curvature));
  const auto scaled = hn::MulHigh(luma, hn::Sub(hn::Set(words, curve.gain), hn::BitCast(words, gain_loss)));
  return hn::Min(hn::ShiftRight<6>(hn::Add(scaled, hn::Set(words, 32))), hn::Set(words, 255));
}

HWY_INLINE ByteVector map_tones(ByteVector luma, ToneCurve curve) {
  const WordVector low = map_high_bytes(hn::ShiftLeft<8>(hn::BitCast(words, luma)), curve);
  const WordVector high = map_high_bytes(hn::And(hn::BitCast(words, luma), hn::Set(words, 0xff00)), curve);
  return hn::BitCast(bytes, hn::Or(low, hn::ShiftLeft<8>(high)));
}

#if HWY_TARGET == HWY_AVX3_DL
/// With VBMI, a lookup in 256 bytes is two permutes. Highway 1.0 does not expose them.
class ToneMap {
 public:
  explicit ToneMap(ToneCurve curve) {
    for (std::size_t index = 0; index < table_.size(); ++index) {
      table_[index] = map_tones(hn::Iota(bytes, index * hn::Lanes(bytes)), curve);
    }
  }

  [[nodiscard]] HWY_INLINE ByteVector apply(ByteVector luma) const {
    return {_mm512_mask_blend_epi8(_mm512_movepi8_mask(luma.raw),
                                   _mm512_permutex2var_epi8(table_[0].raw, luma.raw, table_[1].raw),
                                   _mm512_permutex2var_epi8(table_[2].raw, luma.raw, table_[3].raw))};
  }

 private:
  std::array<ByteVector, 4> table_;
};
#else
struct ToneMap {
  ToneCurve curve;

  [[nodiscard]] HWY_INLINE ByteVector apply(ByteVector luma) const { return map_tones(luma, curve); }
};
#endif

void resolve_luma(HistoryShift shift, ToneCurve curve, LumaHistory& history, std::uint8_t* frame) {
  constexpr int vector_count = frame_width / hn::MaxLanes(bytes);
  const ToneMap tone_map{curve};
  std::uint8_t* const samples = &history.padded_samples[frame_width];
  const int right = std::clamp(shift.right, -frame_width, frame_width);
  std::array<std::uint8_t, frame_width> limits{};
  std::fill(limits.begin() + std::max(-right, 0), limits.end() - std::max(right, 0), history_difference_max);
  // In this order, each row of the history is read before it is replaced, and no load overlaps a recent store.
  const bool is_upward = shift.down * frame_width + right < 0;
  const int row_step = is_upward ? -1 : 1;
  for (int count = 0, row = is_upward ? frame_height - 1 : 0; count < frame_height; ++count, row += row_step) {
    const int offset = row * frame_width;
    const int source_row = row + shift.down;
    const std::uint8_t* source =
        source_row >= 0 && source_row < frame_height ? samples + source_row * frame_width + right : frame + offset;
    std::array<ByteVector, vector_count> previous;
    for (int index = 0; index < vector_count; ++index) {
      previous[index] = hn::LoadU(bytes, source + index * hn::Lanes(bytes));
    }
    for (int index = 0; index < vector_count; ++index) {
      const int column = index * hn::Lanes(bytes);
      const ByteVector limit = hn::LoadU(bytes, &limits[column]);
      const ByteVector current = hn::LoadU(bytes, frame + offset + column);
      const ByteVector excess =
          look_up(retained_differences, hn::Min(hn::SaturatedSub(previous[index], current), limit));
      const ByteVector deficit =
          look_up(retained_differences, hn::Min(hn::SaturatedSub(current, previous[index]), limit));
      const ByteVector blended = hn::Sub(hn::Add(current, excess), deficit);
      hn::Store(blended, bytes, samples + offset + column);
      hn::StoreU(tone_map.apply(blended), bytes, frame + offset + column);
    }
  }
}

void map_luma(ToneCurve curve, MutableByteView luma) {
  const ToneMap tone_map{curve};
  for (std::size_t index = 0; index < luma.size(); index += hn::Lanes(bytes)) {
    hn::StoreU(tone_map.apply(hn::LoadU(bytes, &luma[index])), bytes, &luma[index]);
  }
}

}  // namespace
}  // namespace twinrender::creatures::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinrender::creatures {

HWY_EXPORT(draw_backdrop);
HWY_EXPORT(sort_sprites);
HWY_EXPORT(draw_sprites);
HWY_EXPORT(resolve_luma);
HWY_EXPORT(map_luma);

void draw_backdrop(const Camera& camera, WorldPosition eye, std::uint8_t* frame) {
  HWY_DYNAMIC_DISPATCH(draw_backdrop)(camera, eye, frame);
}

void sort_sprites(std::span<const Sprite> sprites, Sprite* sorted) {
  HWY_DYNAMIC_DISPATCH(sort_sprites)(sprites, sorted);
}

void draw_sprites(std::span<const Sprite> sprites, std::uint8_t* frame) {
  HWY_DYNAMIC_DISPATCH(draw_sprites)(sprites, frame);
}

void resolve_luma(HistoryShift shift, ToneCurve curve, LumaHistory& history, std::uint8_t* frame) {
  HWY_DYNAMIC_DISPATCH(resolve_luma)(shift, curve, history, frame);
}

void map_luma(ToneCurve curve, MutableByteView luma) {
  HWY_DYNAMIC_DISPATCH(map_luma)(curve, luma);
}

}  // namespace twinrender::creatures
#endif
