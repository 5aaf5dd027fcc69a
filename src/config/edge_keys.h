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

}  // namespace twinrender
