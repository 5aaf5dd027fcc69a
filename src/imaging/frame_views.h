#pragma once

#include <algorithm>

#include "twinrender/types.h"

namespace twinrender {

/// Divides a frame into its views, which are stacked from the top: one, or the two eyes of a stereo frame.
struct FrameViews {
  FrameFormat frame_format;
  std::uint32_t count = 1;

  /// True if each view has the height of a FrameFormat.
  [[nodiscard]] constexpr bool are_valid() const { return frame_format.height % (8 * count) == 0; }
  [[nodiscard]] constexpr FrameFormat get_view_format() const {
    return {frame_format.width, frame_format.height / count, frame_format.has_alpha};
  }
  /// Returns one view's rows of any plane. They are empty if plane is.
  template <typename Sample>
  [[nodiscard]] constexpr std::span<Sample> get_rows(std::span<Sample> plane, std::size_t view_index) const {
    return plane.subspan(view_index * (plane.size() / count), plane.size() / count);
  }
  /// Returns one view's luma plane, which is empty if frame is.
  template <typename Sample>
  [[nodiscard]] constexpr std::span<Sample> get_luma(std::span<Sample> frame, std::size_t view_index) const {
    return frame.empty() ? frame : get_rows(frame.first(frame_format.get_luma_size()), view_index);
  }
  /// Returns one view as a frame of get_view_format(), which is empty if frame is. It lies in frame or in storage.
  [[nodiscard]] ByteView extract_view(ByteView frame, std::size_t view_index, Bytes& storage) const {
    if (count == 1 || frame.empty()) {
      return frame;
    }
    const std::size_t luma_size = frame_format.get_luma_size();
    storage.clear();
    for (const std::size_t size : {luma_size, luma_size / 4, luma_size / 4, frame_format.has_alpha ? luma_size : 0}) {
      const ByteView rows = get_rows(frame.first(size), view_index);
      storage.insert(storage.end(), rows.begin(), rows.end());
      frame = frame.subspan(size);
    }
    return storage;
  }
};

}  // namespace twinrender
