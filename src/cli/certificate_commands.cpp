#include <ranges>
#include <thread>

#include <fmt/format.h>

#include "cli/config_option.h"
#include "cli/decimal_options.h"
#include "cli/down_nodes.h"
#include "daemon/fleet_conditions.h"
#include "daemon/key_usage.h"
#include "daemon/keys.h"
#include "daemon/node_conditions.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

/// Outlasts the reconnection of an edge that has read its renewed certificate.
constexpr Duration edge_return_timeout = 10s;
constexpr Duration discovery_interval = 100ms;
/// Each round after the first reaches the edges that have returned during the previous one.
constexpr int reload_round_count_max = 4;

/// While certificates are expired, the logic nodes may have no heartbeats, so the directory's edges are unknown until
/// they return by themselves. Returns the number of known edges once it has reached expected_count, or at the timeout.
std::size_t wait_for_edges(const ClusterConfig& file_config, std::size_t expected_count) {
  const ClusterAdmin admin(file_config);
  const TimePoint deadline = std::chrono::steady_clock::now() + edge_return_timeout;
  while (true) {
    const std::size_t edge_count = admin.discover_edges().edges.size();
    if (edge_count >= expected_count || std::chrono::steady_clock::now() >= deadline) {
      return edge_count;
    }
    std::this_thread::sleep_for(discovery_interval);
  }
}

/// Throws AdminError unless every node that is not down reloads, and then has a certificate that is valid until
/// expiry_min_unix_s and the same token keys.
void reload_nodes(const ClusterConfig& file_config, std::int64_t expiry_min_unix_s, int round = 1) {
  const ClusterConfig config = ClusterAdmin(file_config).discover_edges();
  const ClusterAdmin admin(config);
  LogicReplies logic_replies = admin.query_logic_nodes(&AdminClient::reload_keys);
  EdgeReplies edge_replies = admin.query_edges(&AdminClient::reload_keys);
  admin.complete_replies(logic_replies, edge_replies);
  const std::size_t known_count = config.edges.size();
  const std::size_t unknown_count = std::ranges::count(edge_replies | std::views::drop(known_count),
                                                       QueryFailure::unavailable, &NodeReply<EdgeStatus>::failure);
  if (unknown_count > 0 && round < reload_round_count_max &&
      wait_for_edges(file_config, known_count + unknown_count) > known_count) {
    reload_nodes(file_config, expiry_min_unix_s, round + 1);
    return;
  }
  std::vector<std::string> errors;
  std::int64_t first_expiry_unix_s = std::numeric_limits<std::int64_t>::max();
  const auto check_nodes = [&](const auto& nodes, const auto& replies) {
    for (std::size_t index = 0; index < replies.size(); ++index) {
      const auto& reply = replies[index];
      if (reply.status && reply.status->certificate_expiry_unix_s < expiry_min_unix_s) {
        errors.push_back(fmt::format("{} has a certificate that expires at {}", nodes[index].admin_address,
                                     format_unix_time(reply.status->certificate_expiry_unix_s)));
      } else if (reply.status) {
        first_expiry_unix_s = std::min(first_expiry_unix_s, reply.status->certificate_expiry_unix_s);
      } else if (!reply.is_down()) {
        errors.push_back(reply.error);
      }
    }
  };
  check_nodes(config.logic_nodes, logic_replies);
  check_nodes(config.edges, edge_replies);
  const std::size_t down_count =
      skip_down_nodes(logic_replies, "If its process still runs, repeat `twinrender keys reload` when it answers") +
      skip_down_nodes(edge_replies, missed_keys_consequence);
  if (!errors.empty()) {
    errors.push_back(fmt::format("Copy the .pem files of {} to those machines, and run `twinrender keys reload`.",
                                 config.keys_directory.string()));
  }
  for (const NodeReply<LogicStatus>& reply : logic_replies) {
    if (const auto error = reply.status ? find_issuer_error(*reply.status, edge_replies) : std::nullopt) {
      errors.push_back(*error);
    }
  }
  // A machine that only renews certificates need not have the token keys.
  if (has_token_keys(config.keys_directory)) {
    const std::vector<TokenKey> keys = load_token_keys(config.keys_directory);
    for (const NodeReply<EdgeStatus>& reply : edge_replies) {
      if (reply.status) {
        std::ranges::copy(list_token_key_errors(*reply.status, keys), std::back_inserter(errors));
      }
    }
  }
  if (!errors.empty()) {
    throw AdminError(fmt::format("{}", fmt::join(errors, "\n")));
  }
  fmt::print("every {}node has reloaded its keys; the first certificate expires at {}\n",
             down_count > 0 ? "other " : "", format_unix_time(first_expiry_unix_s));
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
