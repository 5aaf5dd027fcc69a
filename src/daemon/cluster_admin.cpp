#include "daemon/cluster_admin.h"

#include <fmt/format.h>

#include <atomic>
#include <set>
#include <thread>

#include "daemon/admin_paths.h"
#include "daemon/admin_token.h"
#include "daemon/keys.h"
#include "daemon/node_conditions.h"
#include "logic/consensus/membership.h"
#include "logic/state/site_registry.h"
#include "protocol/errors.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

constexpr Duration repeat_interval = 50ms;
constexpr int unauthorized_status = 401;
constexpr int not_found_status = 404;
constexpr int discovery_round_count_max = 2;
/// Outlasts an election, also one after the reconnections of a certificate renewal.
constexpr Duration directory_timeout = 10s;
/// Outlasts the lease of an edge that has just stopped.
constexpr Duration lease_expiry_timeout = 2 * get_tick_duration(site_lease_entry_count);

template <typename Status>
std::vector<NodeReply<Status>> query_in_parallel(const auto& nodes, const auto& query) {
  std::vector<NodeReply<Status>> replies(nodes.size());
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(nodes.size(), parallel_query_count_max)) {
    threads.emplace_back([&] {
      for (std::size_t index = next_index++; index < nodes.size(); index = next_index++) {
        try {
          replies[index].status = query(nodes[index]);
        } catch (const NodeUnavailableError& error) {
          replies[index] = {.error = error.describe_with_remedy(), .failure = QueryFailure::unavailable};
        } catch (const std::runtime_error& error) {
          replies[index].error = error.what();
        }
      }
    });
  }
  threads.clear();
  return replies;
}

/// Nodes that do not know their cluster yet do not count.
bool is_majority_cluster(const LogicReplies& replies, ClusterId cluster_id) {
  int balance = 0;
  for (const auto& [status, error, failure] : replies) {
    if (status && status->consensus.cluster_id == cluster_id) {
      ++balance;
    } else if (status && status->consensus.cluster_id != 0) {
      --balance;
    }
  }
  return balance > 0;
}

/// Those of the most advanced replica. The configuration may be outdated, so it counts only without one.
std::vector<NodeId> list_voter_ids(const ClusterConfig& config, const LogicReplies& replies) {
  std::vector<Member> members;
  std::ranges::transform(config.logic_nodes, std::back_inserter(members), &LogicConfig::get_member);
  Tick newest_tick = 0;
  for (const auto& [status, error, failure] : replies) {
    if (status && !status->members.empty() && status->statistics.applied_tick >= newest_tick) {
      newest_tick = status->statistics.applied_tick;
      members = status->members;
    }
  }
  std::vector<NodeId> ids;
  for (const Member& member : members) {
    if (member.is_voter) {
      ids.push_back(member.id);
    }
  }
  return ids;
}

/// Whether a leader and all its members answer, and none feeds an edge.
bool is_feed_unused(const LogicReplies& replies) {
  const std::optional<LogicStatus> leader = find_leader(replies);
  return leader && std::ranges::all_of(leader->members, [&](const Member& member) {
           return std::ranges::any_of(replies, [&](const NodeReply<LogicStatus>& reply) {
             return reply.status && reply.status->id == member.id &&
                    reply.status->statistics.subscribed_edge_count == 0;
           });
         });
}

std::string describe_missing_leader(const LogicReplies& replies) {
  std::string text = "no reachable logic node is the leader";
  for (const auto& [status, error, failure] : replies) {
    text += "\n  " + (status ? fmt::format("node {} has role={} and cluster_id={}", status->id, status->role,
                                           format_cluster_id(status->consensus.cluster_id))
                             : error);
  }
  return text;
}

NodeReply<EdgeStatus> describe_unknown_edges(const AdminError& leader_error) {
  return {.error = fmt::format("edges that the configuration lacks are unknown, since {}", leader_error.what())};
}

bool is_unavailable(const NodeReply<EdgeStatus>& reply) {
  return reply.failure == QueryFailure::unavailable;
}

/// Returns false if an unavailable edge holds a lease.
bool try_mark_down_edges(const LogicStatus& leader, const ClusterConfig& config, EdgeReplies& replies) {
  const std::set<std::string_view> leased_ids(leader.leased_site_ids.begin(), leader.leased_site_ids.end());
  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (QueryFailure& failure = replies[index].failure; failure != QueryFailure::error) {
      failure =
          leased_ids.contains(config.edges[index].settings.site.id) ? QueryFailure::unavailable : QueryFailure::down;
    }
  }
  return std::ranges::none_of(replies, is_unavailable);
}

/// A successor or another host may have taken the address of a discovered edge that has crashed.
void check_discovered_reply(const EdgeConfig& edge, std::string_view path, const HttpReply& reply) {
  if (reply.status == unauthorized_status || reply.status == not_found_status) {
    throw NodeUnavailableError(
        fmt::format("{} refused {} with status {}, so it does not belong to site_id={}, or has another admin secret",
                    edge.admin_address, path, reply.status, edge.settings.site.id));
  }
  check_http_reply(edge.admin_address, path, reply);
}

/// During an upgrade from 0.6.0, whose edges accept only the admin secret itself.
EdgeStatus describe_edge_without_nonce(const EdgeConfig& edge, bool has_command) {
  if (has_command) {
    throw AdminError(fmt::format(
        "site_id={} runs release 0.6.0 without an [[edge]] table, so this program sends it no command. Upgrade it, "
        "or use the program of 0.6.0",
        edge.settings.site.id));
  }
  return convert_to_status(*edge.heartbeat);
}

}  // namespace

AddressReplies resolve_edge_addresses(const ClusterConfig& config) {
  return query_in_parallel<std::vector<Address>>(
      config.edges, [](const EdgeConfig& edge) { return resolve_addresses(edge.address); });
}

ClusterConfig complete_edges(const ClusterConfig& config) {
  ClusterConfig result = config.edges.empty() ? ClusterAdmin(config).discover_edges() : config;
  if (result.edges.empty()) {
    throw AdminError("the configuration has no [[edge]] table, and no reachable logic node knows an edge");
  }
  return result;
}

std::optional<LogicStatus> find_leader(const LogicReplies& replies) {
  std::optional<LogicStatus> leader;
  for (const auto& [status, error, failure] : replies) {
    if (status && status->consensus.is_ready_leader && is_majority_cluster(replies, status->consensus.cluster_id) &&
        (!leader || status->consensus.term > leader->consensus.term)) {
      leader = status;
    }
  }
  return leader;
}

std::string describe_outage(const ClusterConfig& config, const LogicReplies& logic_replies,
                            const EdgeReplies& edge_replies) {
  const auto has_feed = [](const NodeReply<EdgeStatus>& reply) {
    return reply.status && reply.status->statistics.is_ready;
  };
  const auto knows_leader = [](const NodeReply<LogicStatus>& reply) {
    return reply.status && reply.status->consensus.leader_id != 0;
  };
  const auto has_answered = [](const auto& reply) { return reply.status.has_value(); };
  const auto lacks_renderers = [](const NodeReply<EdgeStatus>& reply) {
    return reply.status &&
           std::ranges::count(reply.status->conditions, "renderers_loading", &NodeCondition::code) > 0 &&
           have_renderers_failed(reply.status->statistics);
  };
  if (std::ranges::none_of(edge_replies, has_feed) && is_feed_unused(logic_replies)) {
    return "Play has stopped: no edge is connected to the logic tier. Start the edges, or check their network.";
  }
  if (!edge_replies.empty() && std::ranges::all_of(edge_replies, lacks_renderers)) {
    return "Play has stopped: no edge can start a renderer. The events renderer_failed in their logs have the cause.";
  }
  // Without any answer, the admin secret or the addresses may be wrong while the city plays.
  if (std::ranges::any_of(logic_replies, knows_leader) || std::ranges::any_of(edge_replies, has_feed) ||
      (std::ranges::none_of(logic_replies, has_answered) && std::ranges::none_of(edge_replies, has_answered))) {
    return "";
  }
  std::vector<NodeId> silent_voter_ids = list_voter_ids(config, logic_replies);
  const std::size_t voter_count = silent_voter_ids.size();
  for (const auto& [status, error, failure] : logic_replies) {
    std::erase(silent_voter_ids, status ? status->id : 0);
  }
  if (voter_count - silent_voter_ids.size() >= get_quorum_size(voter_count)) {
    return "Play has stopped: no logic node leads. If this lasts, check their conditions and the network between them.";
  }
  return fmt::format(
      "Play has stopped: the quorum is lost, since only {} of {} voters answer. Start logic node {} on the "
      "existing data, without --bootstrap. Play then resumes by itself. If too many will not return, run `recover`.",
      voter_count - silent_voter_ids.size(), voter_count, fmt::join(silent_voter_ids, ", "));
}

void add_unlisted_nodes(const LogicStatus& leader, ClusterConfig& config, LogicReplies& logic_replies,
                        EdgeReplies& edge_replies, std::optional<GeoPosition> position) {
  for (const Member& member : leader.members) {
    if (std::ranges::count(config.logic_nodes, member.id, &LogicConfig::id) == 0) {
      config.logic_nodes.push_back({{}, member.id, member.is_voter});
      logic_replies.push_back(
          {.error = fmt::format("node {} is a member, but has no [[logic]] table: add it, or run `member remove`",
                                member.id)});
    }
  }
  std::set<std::string> configured_ids;
  for (const EdgeConfig& edge : config.edges) {
    configured_ids.insert(edge.settings.site.id);
  }
  for (const SiteDescriptor& site : leader.sites) {
    if (!configured_ids.contains(site.id) && (!position || site.position == *position)) {
      config.edges.emplace_back().settings.site = site;
      edge_replies.push_back({.error = fmt::format("{:?} is in the site directory, but has neither a heartbeat nor an "
                                                   "[[edge]] table: if it is gone, run `site remove`",
                                                   site.id),
                              .failure = QueryFailure::unavailable});
    }
  }
}

void check_replies(const EdgeReplies& replies) {
  std::string errors;
  std::size_t error_count = 0;
  for (const auto& [status, error, failure] : replies) {
    if (!status) {
      errors += "\n  " + error;
      ++error_count;
    }
  }
  if (error_count > 0) {
    throw AdminError(fmt::format("{} of {} edges failed:{}", error_count, replies.size(), errors));
  }
}

ClusterAdmin::ClusterAdmin(const ClusterConfig& config)
    : config_(config), secret_(load_admin_secret(config.keys_directory)) {}

void ClusterAdmin::check_cluster_name(const NodeConfig& node, const std::string& cluster_name) const {
  if (cluster_name != config_.name) {
    throw AdminError(fmt::format("{} belongs to cluster_name={:?}, and the configuration has cluster_name={:?}",
                                 node.admin_address, cluster_name, config_.name));
  }
}

void ClusterAdmin::check_identity(const EdgeConfig& edge, const EdgeStatus& status) const {
  check_cluster_name(edge, status.cluster_name);
  if (status.site.id != edge.settings.site.id) {
    throw AdminError(fmt::format("{} belongs to site_id={}, expected {}", edge.admin_address, status.site.id,
                                 edge.settings.site.id));
  }
}

EdgeStatus ClusterAdmin::query_edge(const EdgeConfig& edge) const {
  NodeReply<EdgeStatus> reply = std::move(query_edges({&edge, 1}, nullptr).front());
  if (reply.status) {
    return *std::move(reply.status);
  }
  if (is_unavailable(reply)) {
    throw NodeUnavailableError(reply.error);
  }
  throw AdminError(reply.error);
}

LogicStatus ClusterAdmin::query_logic_node(const LogicConfig& node, bool is_brief) const {
  const AdminClient client = create_client(node);
  LogicStatus status = is_brief ? client.get_brief_logic_status() : client.get_logic_status();
  check_cluster_name(node, status.cluster_name);
  if (status.id != node.id) {
    throw AdminError(fmt::format("{} belongs to logic node {}, expected {}", node.admin_address, status.id, node.id));
  }
  return status;
}

std::vector<NodeReply<TimelineReply>> ClusterAdmin::query_timelines(const TimelineQuery& query,
                                                                    std::vector<Member>& members) const {
  std::mutex mutex;
  Tick newest_tick = 0;
  return query_in_parallel<TimelineReply>(config_.logic_nodes, [&](const LogicConfig& node) {
    LogicStatus status = query_logic_node(node, /*is_brief=*/true);
    if (const std::scoped_lock lock(mutex); status.statistics.applied_tick > newest_tick) {
      newest_tick = status.statistics.applied_tick;
      members = std::move(status.members);
    }
    return create_client(node).find_timeline_events(query);
  });
}

std::vector<HttpTarget> ClusterAdmin::find_targets(std::span<const EdgeConfig> edges,
                                                   std::vector<HttpReply>& nonce_replies) const {
  const AddressReplies addresses = query_in_parallel<std::vector<Address>>(
      edges, [](const EdgeConfig& edge) { return resolve_addresses(edge.admin_address); });
  std::vector<HttpTarget> targets(edges.size());
  std::vector<HttpTarget> nonce_targets(edges.size());
  for (std::size_t index = 0; index < edges.size(); ++index) {
    const std::vector<Address> resolved = addresses[index].status.value_or(std::vector<Address>{});
    if (edges[index].is_discovered) {
      nonce_targets[index].addresses = resolved;
    } else {
      targets[index] = {resolved, secret_};
    }
  }
  nonce_replies = get_concurrently(nonce_targets, admin_paths::nonce, admin_timeout);
  for (std::size_t index = 0; index < edges.size(); ++index) {
    if (const EdgeConfig& edge = edges[index]; nonce_replies[index].status == 200) {
      targets[index] = {
          std::move(nonce_targets[index].addresses),
          derive_admin_token(secret_, nonce_replies[index].body, edge.settings.site.id, edge.admin_address)};
    }
  }
  return targets;
}

EdgeReplies ClusterAdmin::query_edges(std::span<const EdgeConfig> edges, const Command& command) const {
  std::vector<HttpReply> nonce_replies;
  const std::vector<HttpTarget> targets = find_targets(edges, nonce_replies);
  const std::vector<HttpReply> replies = get_concurrently(targets, admin_paths::status, admin_timeout);
  // Only the edges that have answered can occupy a thread.
  return query_in_parallel<EdgeStatus>(edges, [&](const EdgeConfig& edge) {
    const auto index = static_cast<std::size_t>(&edge - edges.data());
    if (edge.has_drained && !replies[index].has_connected) {
      throw NodeUnavailableError("the edge has drained and exited, and stays listed while it has a table");
    }
    if (edge.is_discovered) {
      if (nonce_replies[index].status == unauthorized_status && edge.heartbeat) {
        return describe_edge_without_nonce(edge, command != nullptr);
      }
      check_discovered_reply(edge, admin_paths::nonce, nonce_replies[index]);
      check_discovered_reply(edge, admin_paths::status, replies[index]);
    }
    EdgeStatus status = parse_edge_status(edge.admin_address, replies[index]);
    check_identity(edge, status);
    if (command) {
      const AdminClient client(edge.admin_address, targets[index].bearer_token);
      command(client);
      status = client.get_edge_status();
    }
    return status;
  });
}

LogicReplies ClusterAdmin::query_logic_nodes(const Command& command) const {
  return query_in_parallel<LogicStatus>(config_.logic_nodes, [&](const LogicConfig& node) {
    LogicStatus status = query_logic_node(node);
    if (command) {
      command(AdminClient(node.admin_address, secret_));
      status = query_logic_node(node);
    }
    return status;
  });
}

std::pair<LogicReplies, EdgeReplies> ClusterAdmin::query_unlisted_nodes(std::optional<GeoPosition> position) const {
  std::pair<LogicReplies, EdgeReplies> replies;
  try {
    ClusterConfig config = config_;
    add_unlisted_nodes(query_leader(directory_timeout), config, replies.first, replies.second, position);
  } catch (const AdminError& error) {
    replies.second.push_back(describe_unknown_edges(error));
  }
  return replies;
}

void ClusterAdmin::complete_replies(LogicReplies& logic_replies, EdgeReplies& edge_replies) const {
  try {
    ClusterConfig config = config_;
    LogicStatus leader = query_leader(directory_timeout);
    add_unlisted_nodes(leader, config, logic_replies, edge_replies);
    if (!edge_replies.empty() && std::ranges::all_of(edge_replies, is_unavailable)) {
      return;
    }
    for (NodeReply<LogicStatus>& reply : logic_replies) {
      if (reply.failure == QueryFailure::unavailable) {
        reply.failure = QueryFailure::down;
      }
    }
    const TimePoint deadline = std::chrono::steady_clock::now() + lease_expiry_timeout;
    while (!try_mark_down_edges(leader, config, edge_replies) && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(repeat_interval);
      leader = query_leader(directory_timeout);
    }
  } catch (const AdminError& error) {
    edge_replies.push_back(describe_unknown_edges(error));
  }
}

ClusterConfig ClusterAdmin::discover_edges(const LogicReplies& replies) const {
  std::vector<LogicConfig> nodes;
  SiteList directory;
  Tick directory_tick = 0;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (const std::optional<LogicStatus>& status = replies[index].status) {
      nodes.push_back(config_.logic_nodes[index]);
      if (status->statistics.applied_tick > directory_tick) {
        directory_tick = status->statistics.applied_tick;
        directory = status->sites;
      }
    }
  }
  Heartbeats heartbeats;
  // An edge that this misses is still in the directory, so complete_replies() reports it.
  for (const auto& [reply, error, failure] : query_in_parallel<HeartbeatReply>(
           nodes, [&](const LogicConfig& node) { return create_client(node).get_heartbeats(); })) {
    merge_heartbeats(reply.value_or(HeartbeatReply{}), heartbeats);
  }
  ClusterConfig config = config_;
  add_discovered_edges(heartbeats, directory, config);
  return config;
}

EdgeReplies ClusterAdmin::query_all_edges(const Command& command) const {
  for (int round = 1;; ++round) {
    const ClusterConfig config = discover_edges();
    const ClusterAdmin admin(config);
    LogicReplies logic_replies;
    EdgeReplies replies = admin.query_edges(command);
    admin.complete_replies(logic_replies, replies);
    // An edge may have started since the discovery.
    if (round == discovery_round_count_max ||
        std::ranges::none_of(replies | std::views::drop(config.edges.size()), is_unavailable)) {
      return replies;
    }
  }
}

LogicStatus ClusterAdmin::query_leader(Duration timeout) const {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    const LogicReplies replies = query_logic_nodes();
    if (std::optional<LogicStatus> leader = find_leader(replies)) {
      return *std::move(leader);
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      throw AdminError(describe_missing_leader(replies));
    }
    std::this_thread::sleep_for(repeat_interval);
  }
}

std::optional<LogicStatus> ClusterAdmin::confirm_leader(const LogicStatus& leader) const {
  try {
    LogicStatus status = query_logic_node(config_.get_logic_node(leader.id));
    if (status.consensus.is_ready_leader && status.consensus.term == leader.consensus.term &&
        status.consensus.cluster_id == leader.consensus.cluster_id) {
      return status;
    }
    return std::nullopt;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

bool ClusterAdmin::repeat_on_leader(const Command& command, const std::function<bool(const LogicStatus&)>& is_done,
                                    Duration timeout, const std::string& timeout_cause) const {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  std::optional<std::uint64_t> refusal_term;
  bool has_sent_command = false;
  std::optional<LogicStatus> leader;
  while (true) {
    // A silent node would delay every round by admin_timeout, so the others are asked only once the leader changes.
    leader = leader ? confirm_leader(*leader) : std::nullopt;
    const LogicReplies replies = leader ? LogicReplies{} : query_logic_nodes();
    leader = leader ? leader : find_leader(replies);
    if (leader && is_done(*leader)) {
      return has_sent_command;
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      throw AdminError("timeout: " + (leader ? timeout_cause : describe_missing_leader(replies)));
    }
    if (leader && leader->consensus.is_suspended) {
      // It refuses every command until it has checked its pause, and may have refused the last one for that.
      refusal_term.reset();
    } else if (leader) {
      has_sent_command = true;
      try {
        command(AdminClient(config_.get_logic_node(leader->id).admin_address, secret_));
      } catch (const AdminError&) {
        // The first failure in a term may come from a change of leader.
        if (std::exchange(refusal_term, leader->consensus.term) == leader->consensus.term) {
          throw;
        }
      }
    }
    std::this_thread::sleep_for(repeat_interval);
  }
}

}  // namespace twinrender
