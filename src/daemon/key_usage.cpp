#include "daemon/key_usage.h"

#include <fmt/core.h>

namespace twinrender {

std::vector<std::string> list_key_uses(std::uint32_t key_id, std::int64_t issuing_end_unix_s, int token_lifetime_s,
                                       const EdgeReplies& replies, std::int64_t now_unix_s) {
  std::vector<std::string> uses;
  if (const std::int64_t remaining_s = issuing_end_unix_s + token_lifetime_s - now_unix_s;
      issuing_end_unix_s != 0 && remaining_s > 0) {
    uses.push_back(fmt::format("it issued tokens until {} s ago, so with --token-lifetime {} they expire in up to {} s",
                               now_unix_s - issuing_end_unix_s, token_lifetime_s, remaining_s));
  }
  for (const auto& [status, error] : replies) {
    if (!status) {
      uses.push_back("an edge did not report its tokens: " + error);
      continue;
    }
    for (const SessionToken& token : status->last_expiring_tokens) {
      if (token.key_id == key_id && token.expiry_unix_s > now_unix_s) {
        uses.push_back(fmt::format("site {} authenticated session {}, whose token expires in {} s", status->site.id,
                                   token.session_id, token.expiry_unix_s - now_unix_s));
      } else if (token.key_id == key_id && status->statistics.instance_count > 0) {
        uses.push_back(
            fmt::format("site {} has streams of this key, which would end; `drain` moves those with a renewed token",
                        status->site.id));
      }
    }
  }
  return uses;
}

}  // namespace twinrender
