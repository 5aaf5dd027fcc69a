#pragma once

#include "daemon/cluster_admin.h"

namespace twinrender {

/// Returns one line for each reason why key_id may be in use: the key issued tokens less than
/// token_lifetime_s ago, an edge has authenticated an unexpired token or has a stream of it, or an edge did not reply.
/// issuing_end_unix_s is the result of load_issuing_end_unix_s().
[[nodiscard]] std::vector<std::string> list_key_uses(std::uint32_t key_id, std::int64_t issuing_end_unix_s,
                                                     int token_lifetime_s, const EdgeReplies& replies,
                                                     std::int64_t now_unix_s);

/// Returns one line for each retired key of the edge whose token_expiry_max_unix_s differs from that in keys.
[[nodiscard]] std::vector<std::string> list_expiry_limit_errors(const EdgeStatus& status,
                                                                std::span<const TokenKey> keys);

/// Returns an error if the edge reports the fingerprint of another secret for key.id.
[[nodiscard]] std::optional<std::string> find_fingerprint_error(const EdgeStatus& status, const TokenKey& key);

/// Returns one line for each difference between the edge's token keys and keys.
[[nodiscard]] std::vector<std::string> list_token_key_errors(const EdgeStatus& status, std::span<const TokenKey> keys);

}  // namespace twinrender
