// The bodies of the admin API's commands. Every function throws InputError or a JSON error for an invalid body.
#pragma once

#include <nlohmann/json.hpp>

#include "logic/consensus/consensus.h"
#include "protocol/content_versions.h"
#include "runtime/tls/connection.h"

namespace twinrender {

/// A node waits this long for the log to verify a backup's state.
inline constexpr Duration backup_timeout = 30s;

/// Returns the additional time for a large state. It covers a snapshot in progress and the backup at 30 entries per
/// second, and the transfer.
[[nodiscard]] inline Duration get_serialization_timeout(std::size_t state_size) {
  return 100ns * static_cast<std::int64_t>(state_size);
}

/// The query parameters of a restore.
struct RestoreOptions {
  /// Random and nonzero. A repeated request with the same value restores only once.
  std::uint64_t restore_id = 0;
  bool allows_other_cluster = false;
  /// The restore waits for admin_paths::continue_restore, and the cluster retains the replaced world.
  bool is_staged = false;
};

[[nodiscard]] RestoreOptions parse_restore_options(const std::string& restore_id,
                                                   const std::string& allow_other_cluster, const std::string& staged);

using QueryParameters = std::map<std::string, std::string>;

[[nodiscard]] std::uint64_t parse_integer_parameter(const QueryParameters& parameters, const std::string& name);

/// An empty text is an empty object.
[[nodiscard]] nlohmann::json parse_request_body(const std::string& text);

/// Returns operator_request_lifetime after the body's request_time_ns, which the client has read from this node's
/// admin_paths::request_time, or after now if it has none. Throws InputError if that time has passed.
[[nodiscard]] TimePoint parse_request_deadline(const nlohmann::json& body, TimePoint now);

/// Checks the form of the address, and does not resolve it.
[[nodiscard]] Member parse_member(const nlohmann::json& body);
[[nodiscard]] NodeId parse_member_id(const nlohmann::json& body);
[[nodiscard]] std::string parse_site_id(const nlohmann::json& body);
/// Also refuses a version that this build lacks.
[[nodiscard]] FormatVersion parse_format_version(const nlohmann::json& body);
[[nodiscard]] ContentVersion parse_content_version(const nlohmann::json& body);
[[nodiscard]] double parse_drain_rate(const nlohmann::json& body, double default_sessions_per_s);
[[nodiscard]] bool parse_flag(const nlohmann::json& body, const char* key);

}  // namespace twinrender
