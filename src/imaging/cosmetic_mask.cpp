#include "imaging/cosmetic_mask.h"

#include <algorithm>
#include <functional>

#include "imaging/plane_sums.h"
#include "imaging/planes.h"

namespace twinrender {

CosmeticMask::CosmeticMask(const FrameFormat& format, ByteView cells) : format_(format), cells_(cells.size()) {
  std::ranges::transform(cells, cells_.begin(), [](std::uint8_t cell) { return cell != 0 ? 1 : 0; });
}

CosmeticMask CosmeticMask::create_from_pixels(const FrameFormat& format, ByteView pixels) {
  if (pixels.empty()) {
    return {};
  }
  const std::size_t cell_size = get_mask_cell_size(format);
  Bytes cells;
  std::vector<std::int32_t> column_sums(format.width);
  for (std::size_t top = 0; top < format.height; top += cell_size) {
    sum_columns(pixels.subspan(top * format.width, cell_size * format.width), column_sums);
    for (std::size_t left = 0; left < format.width; left += cell_size) {
      cells.push_back(std::ranges::max(std::span(column_sums).subspan(left, cell_size)) > 0 ? 1 : 0);
    }
  }
  return {format, cells};
}

LocatedScore CosmeticMask::get_coverage() const {
  std::size_t masked_count = 0;
  std::size_t left = format_.width;
  std::size_t top = format_.height;
  std::size_t right = 0;
  std::size_t bottom = 0;
  for (std::size_t index = 0; index < cells_.size(); ++index) {
    if (cells_[index] != 0) {
      const FrameRegion cell = get_block_region(format_, get_mask_cell_size(format_), index);
      left = std::min<std::size_t>(left, cell.left);
      top = std::min<std::size_t>(top, cell.top);
      right = std::max<std::size_t>(right, cell.left + cell.width);
      bottom = cell.top + cell.height;
      ++masked_count;
    }
  }
  return masked_count == 0 ? LocatedScore{}
                           : LocatedScore{static_cast<float>(masked_count) / static_cast<float>(cells_.size()),
                                          create_region(left, top, right - left, bottom - top)};
}

bool CosmeticMask::intersects_region(const FrameRegion& region) const {
  const std::size_t cell_size = get_mask_cell_size(format_);
  const std::size_t right = std::min<std::size_t>(region.left + region.width, format_.width);
  const std::size_t bottom = std::min<std::size_t>(region.top + region.height, format_.height);
  for (std::size_t row = region.top / cell_size; row * cell_size < bottom; ++row) {
    for (std::size_t column = region.left / cell_size; column * cell_size < right; ++column) {
      if (cells_[row * (format_.width / cell_size) + column] != 0) {
        return true;
      }
    }
  }
  return false;
}

void CosmeticMask::add_mask(const CosmeticMask& other) {
  if (!is_supplied()) {
    *this = other;
  } else {
    std::ranges::transform(other.cells_, cells_, cells_.begin(), std::bit_or{});
  }
}

void CosmeticMask::visit_masked_samples(std::size_t divisor, const auto& visit) const {
  for (std::size_t index = 0; index < cells_.size(); ++index) {
    if (cells_[index] != 0) {
      const FrameRegion cell = get_block_region(format_, get_mask_cell_size(format_), index);
      for (std::size_t row = cell.top / divisor; row < (cell.top + cell.height) / divisor; ++row) {
        visit((row * format_.width + cell.left) / divisor, cell.width / divisor);
      }
    }
  }
}

void CosmeticMask::copy_masked_pixels(ByteView frame, MutableByteView destination) const {
  const auto copy_plane = [&](std::size_t plane_offset, std::size_t divisor) {
    visit_masked_samples(divisor, [&](std::size_t offset, std::size_t size) {
      std::copy_n(&frame[plane_offset + offset], size, &destination[plane_offset + offset]);
    });
  };
  const std::size_t luma_size = format_.get_luma_size();
  copy_plane(0, 1);
  copy_plane(luma_size, 2);
  copy_plane(luma_size * 5 / 4, 2);
  if (format_.has_alpha) {
    copy_plane(luma_size * 3 / 2, 1);
  }
}

Bytes CosmeticMask::compute_visible_opacity(ByteView frame) const {
  const ByteView alpha = get_alpha_plane(format_, frame);
  Bytes opacity = alpha.empty() ? Bytes(format_.get_luma_size(), opaque) : Bytes(alpha.begin(), alpha.end());
  visit_masked_samples(1, [&](std::size_t offset, std::size_t size) { std::fill_n(&opacity[offset], size, 0); });
  return opacity;
}

}  // namespace twinrender
