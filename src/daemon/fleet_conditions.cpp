#include "daemon/fleet_conditions.h"

#include <fmt/format.h>

#include <ranges>

#include "daemon/key_usage.h"
#include "daemon/keys.h"
#include "protocol/errors.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

/// A client has one codec and one frame size. The format of most edges counts as the cluster's, and in a tie the first.
void compare_stream_formats(const std::vector<EdgeStatus*>& edges) {
  std::map<std::string_view, std::size_t> edge_counts;
  for (const EdgeStatus* edge : edges) {
    ++edge_counts[edge->stream_format];
  }
  const auto reference =
      std::ranges::max_element(edges, {}, [&](const EdgeStatus* edge) { return edge_counts[edge->stream_format]; });
  for (EdgeStatus* edge : edges) {
    if (edge->stream_format != (*reference)->stream_format) {
      edge->conditions.push_back(
          {"other_stream_format",
           fmt::format(
               "this edge has {}, and {:?} has {}, so no client can use both. Restart it with the same settings",
               edge->stream_format, (*reference)->site.id, (*reference)->stream_format),
           true});
    }
  }
}

void compare_token_keys(std::span<const TokenKey> keys, const std::vector<EdgeStatus*>& edges) {
  const auto has_issuing_key = [&](const EdgeStatus* edge) {
    return std::ranges::count(edge->token_key_ids, keys.front().id) > 0 && !find_fingerprint_error(*edge, keys.front());
  };
  // If no edge has that key, the caller's file may be the outdated one.
  const bool is_file_current = std::ranges::any_of(edges, has_issuing_key);
  for (EdgeStatus* edge : edges) {
    if (is_file_current && !has_issuing_key(edge)) {
      edge->conditions.push_back({"missing_token_key",
                                  fmt::format("this edge lacks key {}, so it ignores every new token. Copy "
                                              "token_keys.toml to its machine, and run `twinrender keys reload`",
                                              keys.front().id),
                                  true});
    } else if (const std::vector<std::string> errors = list_token_key_errors(*edge, keys); !errors.empty()) {
      edge->conditions.push_back({"other_token_keys", fmt::format("{}", fmt::join(errors, "; "))});
    }
  }
}

}  // namespace

void add_fleet_conditions(std::span<const TokenKey> token_keys, EdgeReplies& replies) {
  std::vector<EdgeStatus*> edges;
  for (NodeReply<EdgeStatus>& reply : replies) {
    if (reply.status) {
      edges.push_back(&*reply.status);
    }
  }
  compare_stream_formats(edges);
  if (!token_keys.empty()) {
    compare_token_keys(token_keys, edges);
  }
}

std::optional<std::string> find_issuer_error(const LogicStatus& node, const EdgeReplies& edges) {
  const auto has_answered = [](const NodeReply<EdgeStatus>& edge) { return edge.status.has_value(); };
  const auto accepts_key = [&](const NodeReply<EdgeStatus>& edge) {
    return edge.status && std::ranges::count(edge.status->token_key_ids, node.issuing_key_id) > 0 &&
           std::ranges::count(edge.status->token_key_fingerprints | std::views::values, node.issuing_key_fingerprint) >
               0;
  };
  if (node.issuing_key_fingerprint.empty() || std::ranges::none_of(edges, has_answered) ||
      std::ranges::any_of(edges, accepts_key)) {
    return std::nullopt;
  }
  return fmt::format(
      "logic node {} issues credentials with key {}, which the edges have retired or lack. Copy the current "
      "token_keys.toml to every machine, and run `twinrender keys reload`",
      node.id, node.issuing_key_id);
}

void add_issuer_conditions(const EdgeReplies& edges, LogicReplies& replies) {
  for (NodeReply<LogicStatus>& reply : replies) {
    if (const std::optional<std::string> error =
            reply.status ? find_issuer_error(*reply.status, edges) : std::nullopt) {
      reply.status->conditions.push_back({"unusable_issuing_key", *error, true});
      reply.status->is_ready = false;
    }
  }
}

void add_address_conditions(const AddressReplies& addresses, EdgeReplies& replies) {
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    std::optional<EdgeStatus>& edge = replies.at(index).status;
    if (const auto& resolved = addresses[index].status;
        edge && resolved && std::ranges::count(*resolved, edge->site.address) == 0) {
      edge->conditions.push_back(
          {"other_address",
           fmt::format("this edge advertises {}, and its configured address is {} on this machine. If clients cannot "
                       "reach the former, correct the edge's configuration or name resolution, and restart it",
                       format_address(edge->site.address), format_address(resolved->front()))});
    }
  }
}

std::vector<TokenKey> try_load_token_keys(const std::filesystem::path& keys_directory) {
  try {
    return load_token_keys(keys_directory);
  } catch (const InputError&) {
    return {};
  }
}

}  // namespace twinrender
