#include <fmt/format.h>

#include <future>

#include "cli/config_option.h"
#include "cli/table.h"
#include "daemon/cluster_admin.h"
#include "daemon/fleet_conditions.h"
#include "daemon/node_conditions.h"
#include "daemon/status_json.h"
#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

using nlohmann::json;

std::string format_milliseconds(Duration duration) {
  return fmt::format("{:.1f} ms", std::chrono::duration<double, std::milli>(duration).count());
}

std::string format_percent(double share) {
  return fmt::format("{:.0f}%", 100 * share);
}

Row make_status_row(const LogicStatus& status) {
  const LogicStatistics& statistics = status.statistics;
  const CommitLatency& latency = status.commit_latency;
  return make_row(status.id, status.is_ready ? "ready" : "not ready", status.role, status.consensus.term,
                  statistics.applied_tick, statistics.session_count, statistics.subscribed_edge_count,
                  status.consensus.is_ready_leader ? format_milliseconds(latency.p99) : "-");
}

Row make_status_row(const EdgeStatus& status) {
  const EdgeStatistics& statistics = status.statistics;
  return make_row(status.site.id, status.get_state_name(), statistics.instance_count, statistics.twin_count,
                  statistics.capacity, format_percent(status.get_load()),
                  statistics.feed_lag ? format_milliseconds(*statistics.feed_lag) : "no feed",
                  statistics.are_migrations_paused ? "paused" : "on", format_percent(status.utilization));
}

NodeId get_id(const LogicConfig& node) {
  return node.id;
}

const std::string& get_id(const EdgeConfig& edge) {
  return edge.settings.site.id;
}

void print_replies(const Row& header, const auto& nodes, const auto& replies) {
  std::vector<Row> rows{header};
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const auto& [status, error, failure] = replies[index];
    rows.push_back(status ? make_status_row(*status) : make_row(get_id(nodes[index]), "unreachable", error));
  }
  print_table(rows);
}

/// The sums over the servers of one site.
struct SiteTotals {
  std::string first_server_id;
  std::map<std::string_view, std::size_t> state_counts;
  std::size_t slow_count = 0;
  std::size_t instance_count = 0;
  std::size_t capacity = 0;
  double load_max = 0;

  void add_server(const std::optional<EdgeStatus>& status) {
    ++state_counts[status ? status->get_state_name() : "unreachable"];
    if (status) {
      slow_count += status->statistics.slow_cause.empty() ? 0 : 1;
      instance_count += status->statistics.instance_count;
      capacity += status->is_ready() ? status->statistics.capacity : 0;
      load_max = std::max(load_max, status->get_load());
    }
  }
};

void print_sites(const ClusterConfig& config, const EdgeReplies& replies) {
  std::vector<SiteTotals> sites;
  std::map<std::pair<double, double>, std::size_t> site_indexes;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const SiteDescriptor& server = config.edges[index].settings.site;
    const auto [entry, is_new] =
        site_indexes.try_emplace({server.position.latitude, server.position.longitude}, sites.size());
    if (is_new) {
      sites.push_back({server.id});
    }
    sites[entry->second].add_server(replies[index].status);
  }
  std::vector<Row> rows{{"SITE OF", "INSTANCES", "READY CAPACITY", "HIGHEST LOAD", "SLOW", "SERVERS"}};
  for (const SiteTotals& site : sites) {
    std::string states;
    for (const auto& [state, count] : site.state_counts) {
      states += fmt::format("{}{} {}", states.empty() ? "" : ", ", count, state);
    }
    rows.push_back(make_row(site.first_server_id, site.instance_count, site.capacity, format_percent(site.load_max),
                            site.slow_count, states));
  }
  print_table(rows);
}

/// The second column repeats the node's state, so that it means the same in every table.
void append_condition_rows(std::string_view kind, const auto& replies, std::vector<Row>& rows) {
  for (const auto& [status, error, failure] : replies) {
    if (status) {
      const Row node_row = make_status_row(*status);
      for (const NodeCondition& condition : status->conditions) {
        rows.push_back(
            make_row(fmt::format("{}:{}", kind, node_row[0]), node_row[1], condition.code, condition.message));
      }
    }
  }
}

void print_conditions(const LogicReplies& logic_nodes, const EdgeReplies& edges) {
  std::vector<Row> rows{{"NODE", "STATE", "CONDITION", "DETAILS"}};
  append_condition_rows("logic", logic_nodes, rows);
  append_condition_rows("edge", edges, rows);
  if (rows.size() > 1) {
    fmt::print("\n");
    print_table(rows);
  }
}

json convert_replies(const auto& nodes, const auto& replies) {
  json array = json::array();
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const auto& [status, error, failure] = replies[index];
    array.push_back({{"id", get_id(nodes[index])},
                     {"is_reachable", status.has_value()},
                     status ? json{"status", *status} : json{"error", error}});
  }
  return array;
}

/// A draining edge counts as healthy while another edge admits its sessions.
bool is_cluster_healthy(const LogicReplies& logic_nodes, const EdgeReplies& edges) {
  const auto is_ready = [](const NodeReply<LogicStatus>& reply) { return reply.status && reply.status->is_ready; };
  const auto is_serving = [](const NodeReply<EdgeStatus>& reply) {
    return reply.status && reply.status->statistics.is_ready && !has_failure(reply.status->conditions);
  };
  const auto is_admitting = [](const NodeReply<EdgeStatus>& reply) { return reply.status && reply.status->is_ready(); };
  return std::ranges::all_of(logic_nodes, is_ready) && std::ranges::all_of(edges, is_serving) &&
         std::ranges::any_of(edges, is_admitting);
}

std::string describe_full_drain(const EdgeReplies& edges) {
  const auto is_draining = [](const NodeReply<EdgeStatus>& reply) {
    return reply.status && reply.status->statistics.is_draining;
  };
  return !edges.empty() && std::ranges::all_of(edges, is_draining)
             ? "Nobody can join these edges, since all of them drain. Run `drain --cancel` for one, or start another."
             : "";
}

/// Returns an empty text if leader has enough voters to tolerate a rollback.
std::string describe_voter_shortage(const LogicStatus& leader) {
  const std::size_t voter_count = count_voters(leader.members);
  if (voter_count >= rollback_tolerant_voter_count_min) {
    return "";
  }
  return fmt::format(
      "hint: with voter_count={}, the rollback of one voter's machine can lose acknowledged inputs. Add voters with "
      "`member add`: at least {} in total, and in production 6 in three zones.",
      voter_count, rollback_tolerant_voter_count_min);
}

/// Returns is_cluster_healthy(). With a site_id, it shows only the edges at that one's position.
bool print_status(const ClusterConfig& file_config, const std::optional<std::string>& site_id, bool is_json,
                  bool is_by_site) {
  const ClusterAdmin admin(file_config);
  LogicReplies logic_nodes = admin.query_logic_nodes();
  ClusterConfig config = admin.discover_edges(logic_nodes);
  std::optional<GeoPosition> position;
  if (site_id) {
    config = config.select_site(*site_id);
    position = config.edges.front().settings.site.position;
  }
  std::future<AddressReplies> addresses = std::async(std::launch::async, resolve_edge_addresses, std::cref(config));
  EdgeReplies edges = ClusterAdmin(config).query_edges();
  add_fleet_conditions(try_load_token_keys(config.keys_directory), edges);
  add_issuer_conditions(edges, logic_nodes);
  add_address_conditions(addresses.get(), edges);
  const std::optional<LogicStatus> leader = find_leader(logic_nodes);
  // The leader may itself be a node that the configuration lacks.
  if (const std::optional<LogicStatus> source = leader ? leader : logic_nodes.front().status) {
    add_unlisted_nodes(*source, config, logic_nodes, edges, position);
  }
  const std::string outage = describe_outage(config, logic_nodes, edges);
  if (is_json) {
    fmt::print("{}\n", format_json({{"logic", convert_replies(config.logic_nodes, logic_nodes)},
                                    {"edges", convert_replies(config.edges, edges)},
                                    {"outage", outage}}));
  } else {
    print_replies({"LOGIC", "STATE", "ROLE", "TERM", "TICK", "SESSIONS", "EDGES", "COMMIT P99"}, config.logic_nodes,
                  logic_nodes);
    if (leader) {
      fmt::print("rules_version={}\ncontent_version={}\nformat_version={}\ncluster_id={}\n",
                 leader->replica.rules_version, leader->replica.content_version, leader->replica.format_version,
                 format_cluster_id(leader->consensus.cluster_id));
    }
    fmt::print("\n");
    if (is_by_site) {
      print_sites(config, edges);
    } else {
      print_replies({"SITE", "STATE", "INSTANCES", "TWINS", "CAPACITY", "LOAD", "FEED LAG", "MIGRATIONS", "CPU"},
                    config.edges, edges);
    }
    print_conditions(logic_nodes, edges);
    const std::string problem = outage.empty() ? describe_full_drain(edges) : outage;
    if (const std::string advice = problem.empty() && leader ? describe_voter_shortage(*leader) : problem;
        !advice.empty()) {
      // Scripts expect only tables on standard output.
      std::fflush(stdout);
      fmt::print(stderr, "\n{}\n", advice);
    }
  }
  return is_cluster_healthy(logic_nodes, edges);
}

}  // namespace

void add_status_command(CLI::App& app, CommandContext& context) {
  CLI::App* status = app.add_subcommand(
      "status", "Show every node. Exits with 1 if one is unreachable or not ready, or no edge admits");
  CLI::Option* is_json = status->add_flag("--json")->description("Print every statistic as JSON");
  const CLI::Option* is_by_site =
      status->add_flag("--by-site")->description("Sum the servers with equal coordinates")->excludes(is_json);
  const CLI::Option* site =
      status->add_option("--site", "Query only the edges with this one's coordinates")->type_name("ID");
  set_config_callback(*status, [=, &context](const ClusterConfig& config) {
    const auto site_id = site->empty() ? std::nullopt : std::optional(site->as<std::string>());
    context.exit_status = print_status(config, site_id, is_json->as<bool>(), is_by_site->as<bool>()) ? 0 : 1;
  });
}

}  // namespace twinrender
