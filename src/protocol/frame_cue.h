// The side data of frames. See docs/cues.md.
#pragma once

#include <vector>

#include "protocol/identifiers.h"

namespace twinrender {

/// Bounds the encoding of FrameHeader::cues, which also repeats the cues of earlier frames.
inline constexpr std::size_t carried_cue_size_max = 8192;

struct FrameCue {
  std::uint64_t id = 0;
  Tick tick = 0;  ///< Of the frame for which the renderer first emitted it.
  Bytes data;

  /// The tags, the lengths and the two numbers take at most 28 bytes.
  [[nodiscard]] std::size_t get_encoded_size_max() const { return data.size() + 28; }
  static void visit_fields(auto& self, auto& visit) { visit(self.id, self.tick, self.data); }
};

}  // namespace twinrender
