#pragma once

#include "twinrender/types.h"

namespace twinrender {

/// Returns the U plane followed by the V plane: format.height rows of format.width / 2 samples.
inline ByteView get_chroma_planes(const FrameFormat& format, ByteView frame) {
  return frame.subspan(format.get_luma_size(), format.get_luma_size() / 2);
}

/// Returns an empty view unless format.has_alpha.
inline ByteView get_alpha_plane(const FrameFormat& format, ByteView frame) {
  return frame.subspan(format.get_luma_size() * 3 / 2, format.has_alpha ? format.get_luma_size() : 0);
}

}  // namespace twinrender
