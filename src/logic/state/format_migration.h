// Reads the stored formats of earlier releases.
#pragma once

#include "logic/state/session_table.h"
#include "logic/tick_entry.h"

namespace twinrender {

/// read_snapshot_format() needs only this many bytes.
inline constexpr std::size_t snapshot_prefix_size = sizeof(std::uint32_t) + sizeof(FormatVersion);

/// Returns the FormatVersion that a snapshot of any release needs, or 0 if it is older than version 7.
[[nodiscard]] FormatVersion read_snapshot_format(ByteView snapshot);
/// Reads a lease of a snapshot of version 3 to 6.
[[nodiscard]] SiteLease read_version_3_lease(WireReader& reader);
/// Reads a session of a snapshot of any version.
void read_session(WireReader& reader, Session& session, std::uint32_t snapshot_version);
/// Decodes a log entry of version 2 or later. The result may point into both arguments. Returns nothing if it is
/// malformed.
[[nodiscard]] std::optional<TickEntry> decode_entry(ByteView encoding, Bytes& migrated_commands);

}  // namespace twinrender
