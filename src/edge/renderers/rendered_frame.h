#pragma once

#include "protocol/stream_messages.h"
#include "twinrender/renderer.h"

namespace twinrender {

/// What the encoder needs of a frame.
struct FrameNeeds {
  bool has_pixels = true;    ///< false if a surface suffices.
  bool is_compared = false;  ///< The similarity gate compares it. That implies has_pixels.
};

struct RenderedFrame {
  ByteView pixels;         ///< Empty unless FrameNeeds::has_pixels.
  ByteView cosmetic_mask;  ///< Empty unless the renderer has written one.
  const FrameSurface* surface = nullptr;
  bool is_compared = false;
};

struct CompletedFrame {
  FrameHeader header;
  RenderedFrame image;
  TimePoint submission_time;
};

}  // namespace twinrender
