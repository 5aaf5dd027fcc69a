// Reads the stored formats of earlier releases.
#pragma once

#include "logic/state/session_table.h"

namespace twinrender {

/// Reads the session table of a snapshot of any version. Returns nothing if it is malformed.
[[nodiscard]] std::optional<std::vector<Session>> read_sessions(WireReader& reader, std::uint32_t snapshot_version);
/// Returns the current layout of a log entry of version 2 to 4. Returns nothing for any other input.
[[nodiscard]] std::optional<Bytes> migrate_entry(ByteView encoding);

}  // namespace twinrender
