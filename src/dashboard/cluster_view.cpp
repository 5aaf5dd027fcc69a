#include "dashboard/cluster_view.h"

#include <numeric>

#include "daemon/status_json.h"
#include "protocol/time.h"

namespace twinrender {
namespace {

using nlohmann::json;

constexpr std::size_t history_sample_count_max = 300;
/// Covers the time from a session's recovery until its freeze appears in a reply.
constexpr double freeze_report_delay_s = 10;

json describe_site(const EdgeConfig& edge, const NodeReply<EdgeStatus>& reply) {
  const SiteDescriptor& site = edge.settings.site;
  json result{{"id", site.id}, {"latitude", site.position.latitude}, {"longitude", site.position.longitude}};
  if (!reply.status) {
    result.update({{"state", edge.has_drained ? "drained" : "unreachable"}, {"error", reply.error}});
    return result;
  }
  const EdgeStatistics& statistics = reply.status->statistics;
  result.update({{"state", reply.status->get_state_name()},
                 {"conditions", reply.status->conditions},
                 {"instance_count", statistics.instance_count},
                 {"twin_count", statistics.twin_count},
                 {"capacity", statistics.capacity},
                 {"load", reply.status->get_load()},
                 {"utilization", reply.status->utilization},
                 {"feed_lag_s", statistics.feed_lag ? json(to_seconds(*statistics.feed_lag)) : json()},
                 {"is_slow", !statistics.slow_cause.empty()},
                 {"are_migrations_paused", statistics.are_migrations_paused}});
  return result;
}

json describe_sites(const ClusterConfig& config, const EdgeReplies& replies) {
  json sites = json::array();
  for (std::size_t index = 0; index < replies.size(); ++index) {
    sites.push_back(describe_site(config.edges[index], replies[index]));
  }
  return sites;
}

json describe_logic_nodes(const ClusterConfig& config, const LogicReplies& replies) {
  json nodes = json::array();
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const auto& [status, error, failure] = replies[index];
    nodes.push_back(status ? json(*status) : json{{"id", config.logic_nodes[index].id}, {"error", error}});
    nodes.back().erase("sites");
    nodes.back().erase("leased_site_ids");
  }
  return nodes;
}

}  // namespace

json ClusterView::update_view(double unix_s, ClusterConfig config, LogicReplies logic_replies, EdgeReplies edge_replies,
                              const EventBatch& events) {
  const std::optional<LogicStatus> leader = find_leader(logic_replies);
  if (leader) {
    add_unlisted_nodes(*leader, config, logic_replies, edge_replies);
  }
  const std::string outage = describe_outage(config, logic_replies, edge_replies);
  HistorySample sample = count_sessions(leader, config, edge_replies);
  sample.unix_s = unix_s;
  sample.is_outage = !outage.empty();
  if (leader) {
    const Tick restore_tick = leader->replica.last_restore_tick;
    sample.has_restore = std::exchange(last_restore_tick_, restore_tick).value_or(restore_tick) != restore_tick;
  }
  sample.counts = summary_.add_batch(unix_s, events);
  sample.has_lost_reports = events.has_gap;
  add_sample(std::move(sample));
  json view = summary_.describe_summary();
  view["unix_s"] = unix_s;
  view["leader_id"] = leader ? leader->id : 0;
  view["outage"] = outage;
  view["logic_nodes"] = describe_logic_nodes(config, logic_replies);
  view["sites"] = describe_sites(config, edge_replies);
  view["history"] = describe_history();
  return view;
}

ClusterView::HistorySample ClusterView::count_sessions(const std::optional<LogicStatus>& leader,
                                                       const ClusterConfig& config, const EdgeReplies& replies) {
  HistorySample sample{.has_leader = leader.has_value()};
  std::uint64_t served_count = 0;
  std::uint64_t stalled_count = 0;
  bool has_unreachable_lease_owner = false;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const std::optional<EdgeStatus>& status = replies[index].status;
    if (!status && config.edges[index].has_drained) {
      continue;
    }
    if (status) {
      stalled_count += status->statistics.stalled_session_count;
      sample.refused_player_count =
          std::max<std::uint64_t>(sample.refused_player_count, status->statistics.refused_player_count);
      served_count += status->count_sessions() -
                      std::min(std::max(status->statistics.stalled_session_count, status->count_frozen_sessions()),
                               status->count_sessions());
      sample.frozen_session_count += status->count_frozen_sessions();
    }
    // An edge that the feed does not reach loses its instances, and then counts no frozen sessions.
    if (!status ||
        status->statistics.feed_lag.value_or(Duration::max()) > get_tick_duration(prediction_tick_count_max)) {
      sample.has_unreachable_edge = true;
      has_unreachable_lease_owner |=
          leader && std::ranges::binary_search(leader->leased_site_ids, config.edges[index].settings.site.id);
    }
  }
  if (leader) {
    // The edges' counts are of different times, so a session that moves or joins is in none or in two of them.
    std::uint64_t missing_count =
        std::max<std::uint64_t>(leader->statistics.session_count, served_count) - served_count;
    if (leader->detached_session_count && !has_unreachable_lease_owner) {
      missing_count =
          std::min(missing_count, *leader->detached_session_count + leader->orphaned_session_count + stalled_count);
    }
    served_count = leader->statistics.session_count - missing_count;
    // An edge without a feed does not learn that its players have recovered elsewhere.
    sample.frozen_session_count = std::min(sample.frozen_session_count, missing_count);
    sample.unserved_session_count = missing_count - sample.frozen_session_count;
    // The log knows the sessions of an edge without a lease, also after `site remove` or a restart.
    const std::uint64_t orphaned_count = std::min(leader->orphaned_session_count, missing_count);
    sample.lost_session_count = has_unreachable_lease_owner
                                    ? sample.unserved_session_count
                                    : orphaned_count - std::min(orphaned_count, sample.frozen_session_count);
  }
  sample.session_count = served_count + sample.frozen_session_count;
  return sample;
}

void ClusterView::add_sample(HistorySample sample) {
  const double unix_s = sample.unix_s;
  if ((sample.has_unreachable_edge && sample.unserved_session_count > 0) || sample.lost_session_count > 0) {
    edge_loss_unix_s_ = unix_s;
  }
  // A client that no edge answers cannot tell their failure from its network's.
  if (NamedCounts& counts = sample.counts.missed_refresh_counts;
      edge_loss_unix_s_ > unix_s - freeze_report_delay_s && counts.contains("network")) {
    counts["unknown"] += counts.extract("network").mapped();
  }
  if (!history_.empty()) {
    sample.duration_s = unix_s - history_.back().unix_s;
  }
  history_.push_back(sample);
  if (history_.size() > history_sample_count_max) {
    history_.pop_front();
  }
}

json ClusterView::describe_history() const {
  json history = json::array();
  for (const HistorySample& sample : history_) {
    const FreezeCounts& freeze_counts = sample.counts.handover_freeze_counts;
    const std::uint64_t handover_count = std::reduce(freeze_counts.begin(), freeze_counts.end());
    history.push_back(
        {{"unix_s", sample.unix_s},
         {"duration_s", sample.duration_s},
         {"session_count", sample.session_count},
         {"frozen_session_count", sample.frozen_session_count},
         {"unserved_session_count", sample.unserved_session_count},
         {"has_unreachable_edge", sample.has_unreachable_edge},
         {"lost_session_count", sample.lost_session_count},
         {"refused_player_count", sample.refused_player_count},
         {"has_lost_reports", sample.has_lost_reports},
         {"has_leader", sample.has_leader},
         {"is_outage", sample.is_outage},
         {"has_restore", sample.has_restore},
         {"handovers_per_s", sample.duration_s > 0 ? static_cast<double>(handover_count) / sample.duration_s : 0},
         {"handover_count", handover_count},
         {"frozen_handover_count", handover_count - freeze_counts.front()},
         {"missed_refresh_counts", sample.counts.missed_refresh_counts},
         {"recovery_counts", sample.counts.recovery_counts}});
  }
  return history;
}

}  // namespace twinrender
