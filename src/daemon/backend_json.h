// The bodies of the backend API, which docs/backend-api.json describes. Each parser throws InputError, or an exception
// of the JSON library.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "logic/backend/backend_requests.h"
#include "protocol/site.h"

namespace twinrender {

/// It has room for the largest batch in base64.
inline constexpr std::size_t backend_body_size_max = 256U << 10U;
inline constexpr Duration event_wait_time_max = 10s;

struct CredentialsRequest {
  AccountId account_id = 0;
  std::optional<SessionId> session_id;  ///< Of a session whose credentials are renewed.
  std::int64_t lifetime_s = 0;
  GeoPosition position;
  bool is_for_browser = false;
};

[[nodiscard]] CommandBatch parse_command_batch(const std::string& body);
[[nodiscard]] EventQuery parse_event_query(const std::multimap<std::string, std::string>& parameters);
[[nodiscard]] EventCursor parse_acknowledgement(const std::string& body);
[[nodiscard]] SessionRevocation parse_revocation(const std::string& body);
[[nodiscard]] CredentialsRequest parse_credentials_request(const std::string& body);

[[nodiscard]] nlohmann::ordered_json format_batch_result(const BackendResult& result);
[[nodiscard]] nlohmann::ordered_json format_event_page(const EventPage& page);

}  // namespace twinrender
