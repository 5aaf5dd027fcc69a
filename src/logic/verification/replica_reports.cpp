#include "logic/verification/replica_reports.h"

#include <algorithm>
#include <set>

#include "logic/consensus/membership.h"
#include "logic/verification/checkpoint_history.h"

namespace twinrender {
namespace {

/// Shorter than a restart with another build.
constexpr Duration report_lifetime = 100ms;
/// The edges of a node that is silent for longer have changed to another.
constexpr Duration feed_report_lifetime = 250ms;
/// Outlasts the pauses between the messages to a node that does not reply.
constexpr Duration progress_report_lifetime = 5s;

}  // namespace

void ReplicaReports::add_report(TimePoint now, NodeId node_id, const ReplicaReport& report) {
  const ReplicaReport previous = std::exchange(last_reports_[node_id], {now, report}).report;
  // A hash counts only while the state that had it continues. A halted replica reports tick 0.
  const Tick valid_tick_max = previous.replica_id == report.replica_id ? report.checkpoint.tick : Tick{};
  for (auto entry = hashes_.upper_bound(valid_tick_max); entry != hashes_.end(); ++entry) {
    entry->second.erase(node_id);
  }
  if (report.checkpoint.tick != 0) {
    hashes_[report.checkpoint.tick][node_id] = report.checkpoint.state_hash;
    if (hashes_.size() > checkpoint_count_max) {
      hashes_.erase(hashes_.begin());
    }
  }
}

std::optional<Checkpoint> ReplicaReports::find_agreed_checkpoint(TimePoint now, std::span<const Member> members,
                                                                 Tick previous_tick) const {
  const auto quorum_size = static_cast<std::ptrdiff_t>(get_quorum_size(count_voters(members)));
  for (auto entry = hashes_.rbegin(); entry != hashes_.rend() && entry->first > previous_tick; ++entry) {
    const auto& [tick, node_hashes] = *entry;
    absl::InlinedVector<std::uint64_t, 8> votes;
    for (const Member& member : members) {
      if (const auto vote = node_hashes.find(member.id);
          member.is_voter && vote != node_hashes.end() && has_recent_report(now, member.id)) {
        votes.push_back(vote->second);
      }
    }
    const auto agreed =
        std::ranges::find_if(votes, [&](std::uint64_t hash) { return std::ranges::count(votes, hash) >= quorum_size; });
    if (agreed != votes.end()) {
      return Checkpoint{tick, *agreed};
    }
  }
  return std::nullopt;
}

std::vector<TickCount> ReplicaReports::list_feed_lags(TimePoint now, Tick tick) const {
  std::vector<TickCount> lags;
  for (const auto& [node_id, last] : last_reports_) {
    if (last.report.fed_tick != 0 && now - last.time <= feed_report_lifetime) {
      lags.push_back(tick - std::min(tick, last.report.fed_tick));
    }
  }
  std::ranges::sort(lags);
  return lags;
}

Tick ReplicaReports::get_peer_tick_max(TimePoint now, NodeId own_id) const {
  Tick tick = 0;
  for (const auto& [node_id, last] : last_reports_) {
    if (node_id != own_id && now - last.time <= progress_report_lifetime) {
      tick = std::max(tick, last.report.checkpoint.tick);
    }
  }
  return tick;
}

RulesVersion ReplicaReports::get_common_version_min(std::span<const Member> members) const {
  RulesVersion version = 0;
  for (const Member& member : members) {
    if (const auto report = last_reports_.find(member.id); report != last_reports_.end()) {
      version = std::max(version, report->second.report.rules_version_min);
    }
  }
  return version;
}

bool ReplicaReports::has_recent_report(TimePoint now, NodeId node_id) const {
  const auto report = last_reports_.find(node_id);
  return report != last_reports_.end() && now - report->second.time <= report_lifetime;
}

std::uint32_t ReplicaReports::get_version_max(TimePoint now, NodeId node_id, ReportedVersion reported) const {
  return has_recent_report(now, node_id) ? last_reports_.at(node_id).report.*reported : 0;
}

std::uint32_t ReplicaReports::choose_version(TimePoint now, std::span<const Member> members, ReportedVersion reported,
                                             std::uint32_t current_version) const {
  std::set<std::uint32_t> versions;
  for (const Member& member : members) {
    versions.insert(get_version_max(now, member.id, reported));
  }
  if (current_version == 0) {
    versions.erase(0);
    return versions.empty() ? 0 : *versions.begin();
  }
  // A build with a higher version may lack a lower one, such as that of a withdrawn rollout.
  return versions.size() == 1 ? std::max(*versions.begin(), current_version) : current_version;
}

std::vector<NodeId> ReplicaReports::list_awaited_members(TimePoint now, std::span<const Member> members,
                                                         ReportedVersion reported,
                                                         std::uint32_t current_version) const {
  std::uint32_t newest_version = current_version;
  for (const Member& member : members) {
    newest_version = std::max(newest_version, get_version_max(now, member.id, reported));
  }
  return newest_version > current_version ? list_members_below(now, members, reported, newest_version)
                                          : std::vector<NodeId>{};
}

std::vector<NodeId> ReplicaReports::list_members_below(TimePoint now, std::span<const Member> members,
                                                       ReportedVersion reported, std::uint32_t version) const {
  std::vector<NodeId> ids;
  for (const Member& member : members) {
    if (get_version_max(now, member.id, reported) < version) {
      ids.push_back(member.id);
    }
  }
  return ids;
}

}  // namespace twinrender
