// The per-pixel loops. frame is always one whole frame in frame_format.
#pragma once

#include "creatures/sprite_atlas.h"
#include "twinrender/game.h"

namespace twinrender::creatures {

/// Writes every pixel: sky, skyline and the ground as seen from eye.
void draw_backdrop(const Camera& camera, WorldPosition eye, std::uint8_t* frame);

/// Copies up to visible_entity_count_max sprites to sorted, from far to near.
void sort_sprites(std::span<const Sprite> sprites, Sprite* sorted);

/// Draws sprites in order. Each must overlap the frame horizontally.
void draw_sprites(std::span<const Sprite> sprites, std::uint8_t* frame);

/// Maps scene luma y to display luma y * (gain - curvature * y / 256) / tone_unit, rounded and limited to 255.
struct ToneCurve {
  std::uint16_t gain = 0;
  std::int16_t curvature = 0;
};
inline constexpr int tone_unit = 1 << 14;

/// As in temporal anti-aliasing, history is first clamped to this many levels around the new luma. That limits trails
/// behind moving sprites, and the time that two renderers need to converge.
inline constexpr int history_difference_max = 15;

/// One luma plane between two rows of padding.
struct alignas(64) LumaHistory {
  std::array<std::uint8_t, luma_size + 2 * frame_width> padded_samples{};
};

/// The history of pixel (x, y) is at (x + right, y + down). Outside the plane there is none.
struct HistoryShift {
  int right = 0;
  int down = 0;
};

/// Blends the luma of frame into history, which retains 75%, and replaces it with the tone-mapped history.
void resolve_luma(HistoryShift shift, ToneCurve curve, LumaHistory& history, std::uint8_t* frame);

/// Maps tones without history. luma.size() is a multiple of frame_width.
void map_luma(ToneCurve curve, MutableByteView luma);

}  // namespace twinrender::creatures
