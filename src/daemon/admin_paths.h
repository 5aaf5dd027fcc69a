// The endpoints of the admin API. docs/operations.md describes their bodies.
#pragma once

namespace twinrender::admin_paths {

inline constexpr const char* liveness = "/healthz";
inline constexpr const char* readiness = "/readyz";
inline constexpr const char* metrics = "/metrics";
inline constexpr const char* nonce = "/nonce";
inline constexpr const char* status = "/status";
inline constexpr const char* brief_status = "/status/brief";
inline constexpr const char* profile = "/profile";
inline constexpr const char* heartbeats = "/heartbeats";
inline constexpr const char* timeline = "/timeline";
inline constexpr const char* timeline_tail = "/timeline/tail";
inline constexpr const char* request_time = "/time";
inline constexpr const char* add_member = "/members/add";
inline constexpr const char* remove_member = "/members/remove";
inline constexpr const char* remove_site = "/sites/remove";
inline constexpr const char* activate_format = "/format/activate";
inline constexpr const char* activate_content = "/content/activate";
inline constexpr const char* backup = "/backup";
inline constexpr const char* restore = "/restore";
inline constexpr const char* continue_restore = "/restore/continue";
inline constexpr const char* replaced_world = "/restore/replaced";
inline constexpr const char* release_replaced_world = "/restore/release";
inline constexpr const char* start_drain = "/drain/start";
inline constexpr const char* cancel_drain = "/drain/cancel";
inline constexpr const char* migrations = "/migrations";
inline constexpr const char* reload_keys = "/keys/reload";

}  // namespace twinrender::admin_paths
