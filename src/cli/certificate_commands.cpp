#include <fmt/format.h>

#include <set>

#include "cli/config_option.h"
#include "cli/decimal_options.h"
#include "daemon/cluster_admin.h"
#include "daemon/key_usage.h"
#include "daemon/keys.h"
#include "daemon/node_conditions.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

/// Returns an error for each edge whose token keys differ from those in config.keys_directory.
std::vector<std::string> list_token_key_errors(const ClusterConfig& config, const EdgeReplies& replies) {
  std::set<std::uint32_t> ids;
  std::set<std::uint32_t> retired_ids;
  const std::vector<TokenKey> keys = load_token_keys(config.keys_directory);
  for (const TokenKey& key : keys) {
    (key.token_expiry_max_unix_s ? retired_ids : ids).insert(key.id);
  }
  std::vector<std::string> errors;
  for (const auto& [status, error] : replies) {
    if (!status) {
      continue;
    }
    std::ranges::copy(list_expiry_limit_errors(*status, keys), std::back_inserter(errors));
    for (const TokenKey& key : keys) {
      if (const std::optional<std::string> fingerprint_error = find_fingerprint_error(*status, key)) {
        errors.push_back(*fingerprint_error);
      }
    }
    std::set<std::uint32_t> edge_retired_ids;
    for (const RetiredTokenKey& key : status->retired_token_keys) {
      edge_retired_ids.insert(key.id);
    }
    if (!std::ranges::is_permutation(status->token_key_ids, ids) || edge_retired_ids != retired_ids) {
      errors.push_back(fmt::format(
          "{:?} has token_key_ids=[{}] and retired_token_keys=[{}], expected [{}] and [{}]: copy token_keys.toml to "
          "its machine",
          status->site.id, fmt::join(status->token_key_ids, ", "), fmt::join(edge_retired_ids, ", "),
          fmt::join(ids, ", "), fmt::join(retired_ids, ", ")));
    }
  }
  return errors;
}

/// Throws AdminError unless every node reloads, and then has a certificate that is valid until expiry_min_unix_s and
/// the same token keys.
void reload_nodes(const ClusterConfig& config, std::int64_t expiry_min_unix_s) {
  const ClusterAdmin admin(config);
  std::vector<std::string> errors;
  std::int64_t first_expiry_unix_s = std::numeric_limits<std::int64_t>::max();
  const auto check_nodes = [&](const auto& nodes, const auto& replies) {
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const auto& [status, error] = replies[index];
      if (!status) {
        errors.push_back(error);
      } else if (status->certificate_expiry_unix_s < expiry_min_unix_s) {
        errors.push_back(fmt::format("{} has a certificate that expires at {}", nodes[index].admin_address,
                                     format_unix_time(status->certificate_expiry_unix_s)));
      } else {
        first_expiry_unix_s = std::min(first_expiry_unix_s, status->certificate_expiry_unix_s);
      }
    }
  };
  check_nodes(config.logic_nodes, admin.query_logic_nodes(&AdminClient::reload_keys));
  const EdgeReplies edge_replies = admin.query_edges(&AdminClient::reload_keys);
  check_nodes(config.edges, edge_replies);
  if (!errors.empty()) {
    errors.push_back(fmt::format("Copy the .pem files of {} to those machines, and run `twinrender keys reload`.",
                                 config.keys_directory.string()));
  }
  // A machine that only renews certificates need not have the token keys.
  if (has_token_keys(config.keys_directory)) {
    std::ranges::copy(list_token_key_errors(config, edge_replies), std::back_inserter(errors));
  }
  const auto [unlisted_members, unlisted_edges] = admin.query_unlisted_nodes();
  std::ranges::transform(unlisted_members, std::back_inserter(errors), &NodeReply<LogicStatus>::error);
  std::ranges::transform(unlisted_edges, std::back_inserter(errors), &NodeReply<EdgeStatus>::error);
  if (!errors.empty()) {
    throw AdminError(fmt::format("{}", fmt::join(errors, "\n")));
  }
  fmt::print("every node has reloaded its keys; the first certificate expires at {}\n",
             format_unix_time(first_expiry_unix_s));
}

/// Throws InputError if certificates signed now would expire before the last change of keys_directory.
void check_clock(const std::filesystem::path& keys_directory, std::chrono::days validity_period) {
  if (exists(keys_directory) && last_write_time(keys_directory) - std::chrono::file_clock::now() >= validity_period) {
    throw InputError(fmt::format("this machine's clock is behind the modification time of {} by more than --days {}",
                                 keys_directory.string(), validity_period.count()));
  }
}

}  // namespace

void add_certificate_commands(CLI::App& keys) {
  CLI::App* renew = keys.add_subcommand("renew", "Renew the certificates, and make every node reload them");
  const CLI::Option* key_path =
      renew->add_option("--authority-key", "Default: authority.key in the keys directory")->type_name("FILE");
  const CLI::Option* days = renew->add_option("--days", "The new validity period")
                                ->type_name("N")
                                ->transform(make_decimal_transform())
                                ->check(CLI::Range(1, 36'500).description(""))
                                ->default_val(default_validity_day_count);
  set_config_callback(*renew, [=](const ClusterConfig& config) {
    const std::int64_t expiry_unix_s = std::time(nullptr) + std::chrono::days(days->as<int>()) / 1s;
    check_clock(config.keys_directory, std::chrono::days(days->as<int>()));
    renew_certificate_files(config.keys_directory,
                            key_path->empty() ? config.keys_directory / "authority.key"
                                              : std::filesystem::path(key_path->as<std::string>()),
                            days->as<int>());
    fmt::print("renewed the certificates in {}\n", config.keys_directory.string());
    std::fflush(stdout);
    reload_nodes(config, expiry_unix_s);
  });
  set_config_callback(*keys.add_subcommand("reload", "Make every node reload its certificates and token keys"),
                      [](const ClusterConfig& config) { reload_nodes(config, std::time(nullptr)); });
}

}  // namespace twinrender
