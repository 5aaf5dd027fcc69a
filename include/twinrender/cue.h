// Side data that arrives with a displayed frame, such as a sound or a vibration. See docs/cues.md.
#pragma once

#include "twinrender/types.h"

namespace twinrender {

/// A frame has at most this many cues, with at most this many bytes of data in total.
inline constexpr std::size_t cue_count_max = 32;
inline constexpr std::size_t cue_data_size_max = 1024;

struct Cue {
  /// The application gets each id once, however many frames and renderers emit it. Derive it from the scene alone.
  std::uint64_t id = 0;
  ByteView data;
};

}  // namespace twinrender
