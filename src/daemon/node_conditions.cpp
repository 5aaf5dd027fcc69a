#include "daemon/node_conditions.h"

#include <fmt/format.h>

namespace twinrender {
namespace {

std::string describe_awaited_voters(const LogicStatus& status) {
  const std::vector<NodeId>& ids = status.diagnostics.awaited_voter_ids;
  return ids.empty() ? ""
                     : fmt::format(
                           "the rejoin gate waits for voter {}. Start it. If its disk is lost, start it with an empty "
                           "data directory. Use --bootstrap only if the whole cluster is new",
                           fmt::join(ids, ", "));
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

std::string describe_foreign_peers(const LogicStatus& status) {
  std::string text;
  for (const auto& [node_id, cluster_id] : status.diagnostics.foreign_peers) {
    text += fmt::format("node {} has cluster_id={}, ", node_id, format_cluster_id(cluster_id));
  }
  return text.empty() ? ""
                      : fmt::format("{}and this node has cluster_id={}. Check the data_directory and address of both",
                                    text, format_cluster_id(status.consensus.cluster_id));
}

constexpr std::array<ConditionType<LogicStatus>, 4> logic_condition_types{{
    {"awaiting_voters", true, describe_awaited_voters},
    {"disk_blocked", true, describe_blocked_disk},
    {"damaged_files", false, describe_damaged_files},
    {"foreign_peers", false, describe_foreign_peers},
}};

constexpr std::array<ConditionType<EdgeStatus>, 0> edge_condition_types{};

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

std::string format_cluster_id(ClusterId id) {
  return fmt::format("{:016x}", id);
}

}  // namespace twinrender
