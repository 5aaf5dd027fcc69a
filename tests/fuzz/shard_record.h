#pragma once

#include "protocol/stream_messages.h"

namespace twinrender {

/// A FrameShard with its length, so that one input can hold several.
struct ShardRecord {
  FrameShard shard;

  static void visit_fields(auto& self, auto& visit) { visit(self.shard); }
};
template <>
inline constexpr Encoding message_encoding<ShardRecord> = Encoding::delimited;

}  // namespace twinrender
