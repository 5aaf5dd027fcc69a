// The bearer token for an edge without a table. Its admin address comes from its heartbeat, and another host may have
// taken that address, so a command sends it this token instead of the admin secret.
#pragma once

#include <string>
#include <string_view>

namespace twinrender {

/// Only the edge process with that random nonce, site_id and advertised admin_address accepts the result, which reveals
/// nothing about admin_secret.
[[nodiscard]] std::string derive_admin_token(std::string_view admin_secret, std::string_view nonce,
                                             std::string_view site_id, std::string_view admin_address);

}  // namespace twinrender
