// The conditions that no edge can detect by itself, since they are differences from the others.
#pragma once

#include "daemon/cluster_admin.h"

namespace twinrender {

/// Appends them to each reply's conditions. token_keys are those of the caller's keys directory, or empty.
void add_fleet_conditions(std::span<const TokenKey> token_keys, EdgeReplies& replies);
/// Returns an error if edges have answered, and none accepts the key with which node issues credentials.
[[nodiscard]] std::optional<std::string> find_issuer_error(const LogicStatus& node, const EdgeReplies& edges);
/// Appends that error as a failure to each logic node.
void add_issuer_conditions(const EdgeReplies& edges, LogicReplies& replies);
/// Appends a condition to each edge that advertises none of the addresses to which its name resolves here.
void add_address_conditions(const AddressReplies& addresses, EdgeReplies& replies);
/// Returns nothing if the directory has no usable token keys, which a monitoring machine does not need.
[[nodiscard]] std::vector<TokenKey> try_load_token_keys(const std::filesystem::path& keys_directory);

}  // namespace twinrender
