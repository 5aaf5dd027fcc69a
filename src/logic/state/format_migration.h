// Reads the stored formats of earlier releases.
#pragma once

#include "logic/state/session_table.h"
#include "logic/tick_entry.h"

namespace twinrender {

/// Reads the session table of a snapshot of any version. Returns nothing if it is malformed.
[[nodiscard]] std::optional<std::vector<Session>> read_sessions(WireReader& reader, std::uint32_t snapshot_version);
/// Decodes a log entry of version 2 or later. The result may point into both arguments. Returns nothing if it is
/// malformed.
[[nodiscard]] std::optional<TickEntry> decode_entry(ByteView encoding, Bytes& migrated_commands);

}  // namespace twinrender
