#include "picture/font.h"

#include <bit>

namespace twinrender {
namespace {

/// Malformed input yields arbitrary code points.
std::u32string decode_utf8(std::string_view text) {
  std::u32string code_points;
  for (const unsigned char byte : text) {
    const int prefix_length = std::countl_one(byte);
    const char32_t payload = byte & (0x7fU >> prefix_length);
    if (prefix_length == 1 && !code_points.empty()) {
      code_points.back() = code_points.back() << 6U | payload;
    } else {
      code_points.push_back(payload);
    }
  }
  return code_points;
}

}  // namespace

Font::Font(int pixel_height) {
  FT_Library library = nullptr;
  const bool is_initialized = FT_Init_FreeType(&library) == 0;
  library_.reset(library);
  if (!is_initialized || FT_New_Face(library, TWINRENDER_FONT_PATH, 0, &face_) != 0 ||
      FT_Set_Pixel_Sizes(face_, 0, pixel_height) != 0) {
    throw std::runtime_error("cannot load the font " TWINRENDER_FONT_PATH ": install fonts-dejavu-core");
  }
}

void Font::draw_text(RgbImage& image, int left, int baseline, std::string_view text, RgbColor color) {
  for (const char32_t code_point : decode_utf8(text)) {
    if (FT_Load_Char(face_, code_point, FT_LOAD_RENDER) != 0) {
      continue;
    }
    const FT_GlyphSlotRec& glyph = *face_->glyph;
    for (int y = 0; y < static_cast<int>(glyph.bitmap.rows); ++y) {
      for (int x = 0; x < static_cast<int>(glyph.bitmap.width); ++x) {
        image.blend_pixel(left + glyph.bitmap_left + x, baseline - glyph.bitmap_top + y, color,
                          glyph.bitmap.buffer[y * glyph.bitmap.pitch + x]);
      }
    }
    left += glyph.advance.x / 64;
  }
}

}  // namespace twinrender
