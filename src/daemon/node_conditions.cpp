#include "daemon/node_conditions.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "edge/admission/delivery_failure.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

constexpr std::chrono::days certificate_warning_period{60};
constexpr TickCount notice_tick_count = 600 * ticks_per_second;
/// Edges leave a feed node long before, and a healthy node is a few ticks behind at most.
constexpr TickCount lag_tick_count_max = 2 * ticks_per_second;

bool is_member(const LogicStatus& status, NodeId id) {
  return std::ranges::count(status.members, id, &Member::id) != 0;
}

bool is_outside_known_membership(const LogicStatus& status) {
  return !status.members.empty() && !is_member(status, status.id);
}

std::string describe_awaited_voters(const LogicStatus& status) {
  if (status.diagnostics.needs_recovery && !status.replica.halt) {
    return "a quorum of the voters has empty data directories, so the remaining logs may lack acknowledged inputs. Put "
           "the directories back, or run `recover` to continue from the best remaining log";
  }
  if (const ClusterId successor_id = status.diagnostics.successor_id; successor_id != 0) {
    return fmt::format(
        "`recover` has replaced this node's cluster by cluster {}. Stop this node. It rejoins with that cluster_id, an "
        "empty data directory and `member add`",
        format_cluster_id(successor_id));
  }
  if (!status.diagnostics.later_log_holder_ids.empty() && !status.replica.halt) {
    return fmt::format(
        "most voters have copied data directories, which lack commits of nodes {}. Stop all logic nodes, and run "
        "`recover` to continue from the later log, or with --from to continue from the copy",
        status.diagnostics.later_log_holder_ids);
  }
  const std::vector<NodeId>& ids = status.diagnostics.awaited_voter_ids;
  // A halted node asks no voter, so starting one would change nothing.
  if (ids.empty() || status.replica.halt) {
    return "";
  }
  std::string removal_remedies;
  for (const NodeId id : ids) {
    removal_remedies += fmt::format(
        "If node {} has been removed, {}. ", id,
        is_member(status, id)
            ? "this node's log still lists it: put its [[logic]] table back, start it with an empty directory, "
              "and repeat `member remove`"
            : "delete it from this node's configuration");
  }
  return fmt::format(
      "this node waits for voter {}. Start it. If its disk is lost, start it with an empty data directory. {}If too "
      "many voters will not return, run `recover`. Use "
      "--bootstrap only if the whole cluster is new",
      fmt::join(ids, ", "), removal_remedies);
}

std::string describe_missing_membership(const LogicStatus& status) {
  if (is_member(status, status.id) || !status.diagnostics.awaited_voter_ids.empty() || status.replica.halt) {
    return "";
  }
  return status.members.empty()
             ? "this node knows no membership yet. It waits for a running member, or for `member add`. Start the "
               "voters with --bootstrap only if the whole cluster is new"
             : fmt::format(
                   "the membership in this node's log lacks node {0}. If the leader's lacks it too, run `member add "
                   "{0}`, or stop this node",
                   status.id);
}

std::string describe_blocked_disk(const LogicStatus& status) {
  return status.diagnostics.is_disk_blocked
             ? "a write to the log does not complete. Check the disk of data_directory; the node recovers with it"
             : "";
}

std::string describe_damaged_files(const LogicStatus& status) {
  const std::vector<std::string>& names = status.diagnostics.damaged_files;
  return names.empty() ? ""
                       : fmt::format(
                             "{} failed the checksum at this start, and the other nodes supply the missing entries. A "
                             "crash can tear the last write; otherwise check the disk",
                             fmt::join(names, ", "));
}

std::string describe_foreign_nodes(const std::map<NodeId, ClusterId>& nodes, ClusterId own_id, const char* remedy) {
  std::string text;
  for (const auto& [node_id, cluster_id] : nodes) {
    text += fmt::format("logic node {} has cluster_id={}, ", node_id, format_cluster_id(cluster_id));
  }
  return text.empty() ? ""
                      : fmt::format("{}and this node has cluster_id={}. {}", text, format_cluster_id(own_id), remedy);
}

std::string describe_foreign_peers(const LogicStatus& status) {
  return describe_foreign_nodes(status.diagnostics.foreign_peers, status.consensus.cluster_id,
                                "Check the data_directory and address of both");
}

std::string describe_forked_peers(const LogicStatus& status) {
  const std::vector<NodeId>& ids = status.diagnostics.forked_peer_ids;
  return ids.empty() ? ""
                     : fmt::format(
                           "the log has forked: node {} has committed other entries than this node. Stop the side "
                           "whose history you abandon, keep its data directories, and start it with empty ones",
                           fmt::join(ids, ", "));
}

std::string describe_lost_commits(const LogicStatus& status) {
  const std::size_t edge_count = status.replica.refused_edge_count;
  return edge_count == 0
             ? ""
             : fmt::format(
                   "this node refuses edge_count={} edges that have received commits that the only voter's log lacks. "
                   "Put the current data directory and configuration back, or run `recover` "
                   "to continue from this log",
                   edge_count);
}

std::string describe_divergence(const LogicStatus& status) {
  const std::optional<ReplicaHalt>& halt = status.replica.halt;
  if (!halt || halt->cause != HaltCause::diverged) {
    return "";
  }
  return fmt::format(
      "halted: at tick={} the log has state_hash={:016x}, and this node computed {:016x} under rules_version={}. Its "
      "rules have changed without a new version, or are not deterministic. Restart it with the build that wrote the "
      "log, and if it halts again, with an empty data directory",
      halt->tick, halt->committed_hash, halt->own_hash, halt->rules_version);
}

std::string describe_dispute(const LogicStatus& status) {
  return status.replica.is_disputed ? "logic nodes have different state hashes, and no majority of the voters "
                                      "agrees on one. Play has stopped meanwhile. "
                                      "Start all voters, and check that they run the same build"
                                    : "";
}

std::string describe_lag(const LogicStatus& status) {
  return status.replica.lag_tick_count > lag_tick_count_max && !status.replica.halt
             ? fmt::format("this node is over {} ticks behind another one. {}", lag_tick_count_max,
                           is_outside_known_membership(status)
                               ? "The leader sends it entries only after `member add`"
                               : "If this lasts, check its connection to the leader, its disk and its CPU time")
             : "";
}

std::string describe_rule_failure(const LogicStatus& status) {
  const RuleFailures& failures = status.replica.rule_failures;
  return failures.count == 0 || status.statistics.applied_tick >= failures.last_tick + notice_tick_count
             ? ""
             : "a call of the game's rules threw and was undone; see replica.rule_failures in the status, and correct "
               "the rules. This notice lasts 10 minutes";
}

std::string describe_outbox(const LogicStatus& status) {
  return status.statistics.outbox_fill_ratio < 0.5 ? ""
                                                   : "over half of the outbox holds events that no backend has "
                                                     "acknowledged; once it is full, the rules can emit "
                                                     "none. Check the game's backend";
}

std::string describe_incompatible_edge(const LogicStatus& status) {
  const std::string& cause = status.statistics.edge_incompatibility;
  return cause.empty() ? "" : fmt::format("an edge gets no feed, since {}. Run one build on all nodes", cause);
}

std::string describe_replaced_world(const LogicStatus& status) {
  const Tick tick = status.replica.replaced_world_tick;
  return tick == 0 ? ""
                   : fmt::format(
                         "a restore replaced the world at tick={}, and the replaced world is not saved yet. "
                         "Run `twinrender backup --replaced FILE`",
                         tick);
}

std::string describe_recent_restore(const LogicStatus& status) {
  const Tick tick = status.replica.last_restore_tick;
  return tick == 0 || status.statistics.applied_tick >= tick + notice_tick_count
             ? ""
             : fmt::format("a restore at tick={} rolled back all play since its backup. This notice lasts 10 minutes",
                           tick);
}

std::string describe_missing_rules(const LogicStatus& status) {
  const std::optional<ReplicaHalt>& halt = status.replica.halt;
  if (!halt || halt->cause == HaltCause::diverged || halt->cause == HaltCause::missing_format) {
    return "";
  }
  if (halt->cause == HaltCause::migration_failed) {
    return fmt::format(
        "halted: at tick={} the log activates rules_version={}, whose migrate_state throws in this build; see "
        "replica.rule_failures. Restart it with the build of the other members",
        halt->tick, halt->rules_version);
  }
  return fmt::format(
      "halted: at tick={} the log needs rules_version={}, which this build (newest version {}) lacks. Restart it with "
      "a build that has those rules",
      halt->tick, halt->rules_version, status.replica.rules_version_max);
}

std::string describe_missing_format(const LogicStatus& status) {
  const std::optional<ReplicaHalt>& halt = status.replica.halt;
  return !halt || halt->cause != HaltCause::missing_format
             ? ""
             : fmt::format(
                   "halted: the log has activated format_version={}, and this build's newest is {}. Restart it with "
                   "the release of the other members",
                   halt->format_version, status.replica.format_version_max);
}

std::string describe_format_upgrade(const LogicStatus& status) {
  const ReplicaStatus& replica = status.replica;
  const std::vector<NodeId>& ids = replica.format_awaited_member_ids;
  if (replica.halt || replica.rules_version == 0 ||
      (replica.format_version_max <= replica.format_version && ids.empty())) {
    return "";
  }
  return fmt::format("format_version={} is active, and this node's newest is {}. {}", replica.format_version,
                     replica.format_version_max,
                     ids.empty()
                         ? fmt::format("Once no node may be downgraded any more, run `twinrender format activate {}`",
                                       replica.format_version_max)
                         : fmt::format("A newer format waits for member {}", fmt::join(ids, ", ")));
}

std::string describe_rules_rollout(const LogicStatus& status) {
  const ReplicaStatus& replica = status.replica;
  const std::vector<NodeId>& ids = replica.rules_awaited_member_ids;
  if (replica.halt || replica.rules_version == 0 ||
      (replica.rules_version_max <= replica.rules_version && ids.empty())) {
    return "";
  }
  if (replica.has_migration_failed) {
    return fmt::format(
        "rules_version={} stays active, since migrate_state of version {} threw in a trial on this node; see "
        "replica.rule_failures. Restart it with a corrected build",
        replica.rules_version, replica.rules_version_max);
  }
  return fmt::format("rules_version={} is active, and this node's newest is {}. Newer rules wait for {}",
                     replica.rules_version, replica.rules_version_max,
                     ids.empty() ? "all members to have them, to catch up and to pass a trial of their migration"
                                 : fmt::format("member {}", fmt::join(ids, ", ")));
}

std::string describe_foreign_feed_nodes(const EdgeStatus& status) {
  return describe_foreign_nodes(
      status.foreign_feed_nodes, status.cluster_id,
      "It takes no feed from there. After `recover`, or if the cluster was created anew without a restore, correct "
      "cluster_id in the configuration and restart this edge. Otherwise stop those nodes");
}

std::string describe_lost_site(const EdgeStatus& status) {
  return status.statistics.site_registration.ownership == SiteOwnership::lost
             ? describe_site_conflict(status) + ". Stop one of them. This edge takes the site back when the other stops"
             : "";
}

std::string describe_removed_site(const EdgeStatus& status) {
  return status.statistics.site_registration.ownership == SiteOwnership::removed
             ? "`site remove` has taken this edge out of the directory, so no client finds it. Stop it, or restart it "
               "to register again"
             : "";
}

std::string describe_missing_content(const EdgeStatus& status) {
  const EdgeStatistics& statistics = status.statistics;
  return statistics.content_version != 0 && !statistics.content_versions.contains(statistics.content_version)
             ? fmt::format(
                   "content_version={} is active, and this build has {} to {}, so the edge serves nobody. Start a "
                   "build with that version, or run `twinrender content activate`",
                   statistics.content_version, statistics.content_versions.min, statistics.content_versions.max)
             : "";
}

/// Debian maps a machine's own name to 127.0.1.1. An address that is written as a local one is intended.
std::string describe_local_address(const EdgeStatus& status) {
  if (!is_host_local(status.site.address) || status.configured_address.empty()) {
    return "";
  }
  const HostAndPort configured = split_address(status.configured_address);
  const bool is_numeric = configured.host.find(':') != std::string::npos ||
                          configured.host.find_first_not_of("0123456789.") == std::string::npos;
  return is_numeric || configured.host == "localhost" || configured.host.ends_with(".localhost")
             ? ""
             : fmt::format(
                   "address={:?} resolves to {} on the edge's machine, which it advertises and no other machine can "
                   "reach. "
                   "Correct /etc/hosts or write the address as a number, and restart the edge",
                   status.configured_address, format_address(status.site.address));
}

template <SlowCause cause>
std::string describe_slowness(const EdgeStatus& status) {
  // Indexed by SlowCause.
  constexpr std::array<std::string_view, slow_cause_names.size()> descriptions{
      "the send queue grows or overflows. Use a faster link, or lower max_sessions",
      "a receive buffer overflows. Raise net.core.rmem_max, and check the edge's CPU time",
      "frames start too late for their refresh. Check for a CPU quota, stolen time and shared cores",
      "the process stalls often. Check for a CPU quota, stolen time and shared cores"};
  constexpr auto index = static_cast<std::size_t>(cause);
  return status.statistics.slow_cause == slow_cause_names[index]
             ? fmt::format("players avoid and leave this edge, since {}", descriptions[index])
             : "";
}

std::string describe_blocked_workers(const EdgeStatus& status) {
  return status.statistics.blocked_worker_count > 0
             ? fmt::format(
                   "blocked_worker_count={}: a call of the game's renderer or codec does not return, so those workers "
                   "serve nobody. If it lasts, drain and restart the edge",
                   status.statistics.blocked_worker_count)
             : "";
}

std::string describe_first_renderer_loads(const EdgeStatus& status) {
  if (status.statistics.is_awaiting_renderers && have_renderers_failed(status.statistics)) {
    return "no renderer starts, so the edge serves nobody. The events renderer_failed in its log have the cause. It "
           "keeps trying, and is ready once a start succeeds";
  }
  return status.statistics.is_awaiting_renderers
             ? fmt::format(
                   "ready_renderer_count={}: the edge is ready once it has loaded its reserve for recoveries. "
                   "If this lasts, see renderer_failed in its log",
                   status.statistics.ready_renderer_count)
             : "";
}

std::string describe_overdue_renderers(const EdgeStatus& status) {
  return status.statistics.overdue_renderer_count > 0
             ? fmt::format(
                   "overdue_renderer_count={}: calls of the game do not return. No session waits for them, but they "
                   "keep their threads and memory until the edge restarts",
                   status.statistics.overdue_renderer_count)
             : "";
}

std::string describe_refused_joins(const EdgeStatus& status) {
  return status.statistics.refused_player_count > 0 ? "players cannot join, since this edge and its neighbors are "
                                                      "full. See statistics.refused_player_count, and "
                                                      "add capacity here or nearby"
                                                    : "";
}

std::string describe_limited_frame_rates(const EdgeStatus& status) {
  return status.statistics.limited_instance_count > 0
             ? "sessions above the capacity cannot leave, so the newest ones have a lower frame rate. See "
               "statistics.capacity_limit for the resource, and add capacity here or nearby"
             : "";
}

template <typename Status>
std::string describe_certificate_expiry(const Status& status) {
  const std::int64_t remaining_s = status.certificate_expiry_unix_s - std::time(nullptr);
  return std::chrono::seconds(remaining_s) > certificate_warning_period
             ? ""
             : fmt::format(
                   "the certificate {} at {}. From then on, nodes cannot connect to each other. Run `twinrender keys "
                   "renew`",
                   remaining_s > 0 ? "expires" : "expired", format_unix_time(status.certificate_expiry_unix_s));
}

constexpr auto logic_condition_types = std::to_array<ConditionType<LogicStatus>>({
    {"diverged", true, describe_divergence},
    {"disputed", true, describe_dispute},
    {"missing_rules", true, describe_missing_rules},
    {"missing_format", true, describe_missing_format},
    {"awaiting_voters", true, describe_awaited_voters},
    {"disk_blocked", true, describe_blocked_disk},
    {"lagging", true, describe_lag},
    {"lost_commits", true, describe_lost_commits},
    {"no_membership", false, describe_missing_membership},
    {"damaged_files", false, describe_damaged_files},
    {"foreign_peers", false, describe_foreign_peers},
    {"forked_peers", false, describe_forked_peers},
    {"replaced_world_unsaved", false, describe_replaced_world},
    {"world_restored", false, describe_recent_restore},
    {"rules_rollout", false, describe_rules_rollout},
    {"format_upgrade", false, describe_format_upgrade},
    {"rules_threw", false, describe_rule_failure},
    {"outbox_filling", false, describe_outbox},
    {"incompatible_edge", false, describe_incompatible_edge},
    {"certificate_expiring", false, describe_certificate_expiry<LogicStatus>},
});

constexpr auto edge_condition_types = std::to_array<ConditionType<EdgeStatus>>({
    {"site_lost", true, describe_lost_site},
    {"site_removed", true, describe_removed_site},
    {"missing_content", true, describe_missing_content},
    {"local_address", true, describe_local_address},
    {"slow_egress", false, describe_slowness<SlowCause::egress>},
    {"slow_receive_drops", false, describe_slowness<SlowCause::receive_drops>},
    {"slow_late_frames", false, describe_slowness<SlowCause::late_frames>},
    {"slow_stalls", false, describe_slowness<SlowCause::stalls>},
    {"workers_blocked", false, describe_blocked_workers},
    {"renderers_loading", false, describe_first_renderer_loads},
    {"renderers_overdue", false, describe_overdue_renderers},
    {"joins_refused", false, describe_refused_joins},
    {"frame_rates_limited", false, describe_limited_frame_rates},
    {"foreign_feed_nodes", false, describe_foreign_feed_nodes},
    {"certificate_expiring", false, describe_certificate_expiry<EdgeStatus>},
});

}  // namespace

std::span<const ConditionType<LogicStatus>> get_condition_types(const LogicStatus& /*status*/) {
  return logic_condition_types;
}

std::span<const ConditionType<EdgeStatus>> get_condition_types(const EdgeStatus& /*status*/) {
  return edge_condition_types;
}

void log_condition_changes(NodeConditions conditions, NodeConditions& logged_conditions, EventLog& log) {
  for (const NodeCondition& condition : logged_conditions) {
    if (std::ranges::count(conditions, condition.code, &NodeCondition::code) == 0) {
      log.log_event("condition_cleared", {{"code", condition.code}});
    }
  }
  for (const NodeCondition& condition : conditions) {
    if (std::ranges::count(logged_conditions, condition) == 0) {
      log.log_event("condition_raised", {{"code", condition.code}, {"message", condition.message}});
    }
  }
  logged_conditions = std::move(conditions);
}

bool have_renderers_failed(const EdgeStatistics& statistics) {
  return statistics.renderer_failure_count > 0 && statistics.ready_renderer_count == 0;
}

std::string describe_site_conflict(const EdgeStatus& status) {
  return fmt::format("site_id={:?} belongs to the running edge at {}, and this edge is at {}", status.site.id,
                     format_address(status.statistics.site_registration.owner.value_or(SiteDescriptor{}).address),
                     format_address(status.site.address));
}

std::string format_unix_time(std::int64_t unix_s) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(unix_s));
}

std::string format_cluster_id(ClusterId id) {
  return fmt::format("{:016x}", id);
}

}  // namespace twinrender
