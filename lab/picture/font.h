#pragma once

#include <ft2build.h>
#include FT_FREETYPE_H

#include <memory>
#include <string_view>

#include "imaging/rgb_image.h"

namespace twinrender {

/// DejaVu Sans at one size.
class Font {
 public:
  /// Throws std::runtime_error if the font file cannot be loaded.
  explicit Font(int pixel_height);

  /// Draws one line of UTF-8 text.
  void draw_text(RgbImage& image, int left, int baseline, std::string_view text, RgbColor color);

 private:
  std::unique_ptr<FT_LibraryRec_, decltype(&FT_Done_FreeType)> library_{nullptr, FT_Done_FreeType};
  FT_Face face_ = nullptr;  ///< Owned by library_.
};

}  // namespace twinrender
