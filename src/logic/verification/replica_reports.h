#pragma once

#include <map>

#include "logic/peer_envelope.h"

namespace twinrender {

/// Selects ReplicaReport::rules_version_max or ReplicaReport::format_version_max.
using ReportedVersion = std::uint32_t ReplicaReport::*;

/// What the members have reported about their replicas. A leader chooses each entry's checkpoint and versions from it.
class ReplicaReports {
 public:
  void add_report(TimePoint now, NodeId node_id, const ReplicaReport& report);

  /// Returns the newest checkpoint after previous_tick on which a quorum of the voters agree. A silent voter
  /// does not count, since voters that diverge in turn could otherwise commit a hash that halts every correct replica.
  [[nodiscard]] std::optional<Checkpoint> find_agreed_checkpoint(TimePoint now, std::span<const Member> members,
                                                                 Tick previous_tick) const;
  /// Returns every member's newest version if they are equal, and at least current_version. A new cluster, whose
  /// current_version is 0, does not wait for members that have not reported.
  [[nodiscard]] std::uint32_t choose_version(TimePoint now, std::span<const Member> members, ReportedVersion reported,
                                             std::uint32_t current_version) const;
  /// Returns the members that lack the newest version that any member contains, or have not reported recently. It is
  /// empty unless that version is above current_version.
  [[nodiscard]] std::vector<NodeId> list_awaited_members(TimePoint now, std::span<const Member> members,
                                                         ReportedVersion reported, std::uint32_t current_version) const;
  /// Returns the members whose newest version is below version, or that have not reported recently.
  [[nodiscard]] std::vector<NodeId> list_members_below(TimePoint now, std::span<const Member> members,
                                                       ReportedVersion reported, std::uint32_t version) const;
  /// Returns the oldest version that every member contained at its last report.
  [[nodiscard]] RulesVersion get_common_version_min(std::span<const Member> members) const;

  /// Returns an empty report if there is none.
  [[nodiscard]] ReplicaReport get_last_report(NodeId node_id) const {
    return last_reports_.contains(node_id) ? last_reports_.at(node_id).report : ReplicaReport{};
  }
  [[nodiscard]] bool has_recent_report(TimePoint now, NodeId node_id) const;
  /// Returns the newest tick that another node than own_id has recently reported as applied, or 0.
  [[nodiscard]] Tick get_peer_tick_max(TimePoint now, NodeId own_id) const;
  /// Returns the ticks by which each node that feeds edges trails tick, in ascending order.
  [[nodiscard]] std::vector<TickCount> list_feed_lags(TimePoint now, Tick tick) const;

 private:
  struct LastReport {
    TimePoint time;
    ReplicaReport report;
  };

  /// Returns 0 without a recent report.
  [[nodiscard]] std::uint32_t get_version_max(TimePoint now, NodeId node_id, ReportedVersion reported) const;

  std::map<NodeId, LastReport> last_reports_;
  /// Each node's hash, for the recent checkpoints.
  std::map<Tick, std::map<NodeId, std::uint64_t>> hashes_;
};

}  // namespace twinrender
