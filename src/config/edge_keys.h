// The keys of an edge that scenario files and cluster configurations share.
#pragma once

#include "config/toml_reader.h"
#include "protocol/time.h"

namespace twinrender {

/// Returns the value of poll_interval_ms, or the default if the key is absent.
[[nodiscard]] inline Duration read_edge_poll_interval(TomlReader& reader) {
  const std::optional<std::int64_t> interval_ms = reader.find_integer("poll_interval_ms", 1, edge_poll_interval_max_ms);
  return interval_ms ? std::chrono::milliseconds(*interval_ms) : default_edge_poll_interval;
}

/// Reads codec, bitrate_kbit_per_s and frame_scale into the members of settings. An absent key leaves its member.
void read_video_keys(TomlReader& reader, auto& settings) {
  settings.codec_name = reader.find_string("codec").value_or(settings.codec_name);
  settings.bitrate_kbit_per_s =
      reader.find_integer("bitrate_kbit_per_s", 10, 200'000).value_or(settings.bitrate_kbit_per_s);
  settings.frame_scale = reader.find_integer("frame_scale", 1, 512).value_or(settings.frame_scale);
}

}  // namespace twinrender
