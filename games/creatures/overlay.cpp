#include "creatures/overlay.h"

#include <array>
#include <cstring>

#include "creatures/camera.h"

namespace twinrender::creatures {
namespace {

constexpr std::uint8_t white = 240;
constexpr std::uint8_t panel_luma = 30;
constexpr int digit_count = 4;
constexpr int glyph_width = 3;
constexpr int glyph_height = 5;
/// One octal digit per row, from the top.
constexpr std::array<std::uint16_t, 10> digit_glyphs{075557, 026227, 071747, 071717, 055711,
                                                     074717, 074757, 071111, 075757, 075717};

void fill_rectangle(int left, int top, int width, int height, std::uint8_t luma, std::uint8_t* frame) {
  for (int row = top; row < top + height; ++row) {
    std::memset(frame + row * frame_width + left, luma, width);
  }
}

void draw_score(std::uint32_t score, std::uint8_t* frame) {
  fill_rectangle(2, 2, digit_count * (glyph_width + 1) + 1, glyph_height + 2, panel_luma, frame);
  for (int position = digit_count - 1; position >= 0; --position, score /= 10) {
    std::uint8_t* corner = frame + 3 * frame_width + 3 + position * (glyph_width + 1);
    const int glyph = digit_glyphs[score % 10];
    for (int row = 0; row < glyph_height; ++row) {
      for (int column = 0; column < glyph_width; ++column) {
        const int bit = glyph >> (glyph_width * (glyph_height - row) - 1 - column) & 1;
        corner[row * frame_width + column] = panel_luma + bit * (white - panel_luma);
      }
    }
  }
}

void draw_reticle(Tick tick, std::uint8_t* frame) {
  constexpr std::array<int, 8> radii{3, 4, 5, 6, 7, 6, 5, 4};
  constexpr int center_column = frame_width / 2;
  constexpr int center_row = frame_height / 2 + 4;
  const int radius = radii[tick / 4 % radii.size()];
  fill_rectangle(center_column - radius - 2, center_row, 3, 1, white, frame);
  fill_rectangle(center_column + radius, center_row, 3, 1, white, frame);
  fill_rectangle(center_column, center_row - radius - 2, 1, 3, white, frame);
  fill_rectangle(center_column, center_row + radius, 1, 3, white, frame);
}

}  // namespace

void draw_overlay(Tick tick, std::uint32_t score, std::uint16_t field_of_view, std::uint8_t* frame) {
  const auto get_margin = [&](int size) {
    return (size - size * quarter_turn / std::max(field_of_view, quarter_turn)) / 2;
  };
  draw_score(score, frame + get_margin(frame_height) * frame_width + get_margin(frame_width));
  draw_reticle(tick, frame);
}

}  // namespace twinrender::creatures
