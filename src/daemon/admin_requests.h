// The bodies of the admin API's commands. Every function throws InputError or a JSON error for an invalid body.
#pragma once

#include <nlohmann/json.hpp>

#include "logic/consensus/consensus.h"

namespace twinrender {

/// An empty text is an empty object.
[[nodiscard]] nlohmann::json parse_request_body(const std::string& text);

/// Checks the form of the address, and does not resolve it.
[[nodiscard]] Member parse_member(const nlohmann::json& body);
[[nodiscard]] NodeId parse_member_id(const nlohmann::json& body);
[[nodiscard]] std::string parse_site_id(const nlohmann::json& body);
[[nodiscard]] double parse_drain_rate(const nlohmann::json& body, double default_sessions_per_s);
[[nodiscard]] bool parse_flag(const nlohmann::json& body, const char* key);

}  // namespace twinrender
