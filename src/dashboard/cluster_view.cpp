#include "dashboard/cluster_view.h"

#include <ranges>

#include "daemon/status_json.h"
#include "protocol/time.h"

namespace twinrender {
namespace {

using nlohmann::json;

constexpr std::size_t history_sample_count_max = 300;
constexpr std::size_t stored_attempt_count_max = 10'000;
constexpr std::size_t shown_attempt_count_max = 12;
constexpr std::size_t incident_count_max = 50;
constexpr double flow_window_s = 5;
/// Covers the time from a session's recovery until its freeze appears in a reply.
constexpr double freeze_report_delay_s = 10;

json describe_site(const SiteDescriptor& site, const NodeReply<EdgeStatus>& reply) {
  json result{{"id", site.id}, {"latitude", site.position.latitude}, {"longitude", site.position.longitude}};
  if (!reply.status) {
    result.update({{"state", "unreachable"}, {"error", reply.error}});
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
    sites.push_back(describe_site(config.edges[index].settings.site, replies[index]));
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

void add_increases(const NamedCounts& counts, NamedCounts previous_counts, NamedCounts& sums) {
  for (const auto& [name, count] : counts) {
    if (count > previous_counts[name]) {
      sums[name] += count - previous_counts[name];
    }
  }
}

auto get_attempt_key(const ReportedAttempt& attempt) {
  return std::tuple(attempt.session_id, attempt.summary.epoch, attempt.summary.outcome, attempt.summary.ended_after);
}

}  // namespace

json ClusterView::update_view(double unix_s, ClusterConfig config, LogicReplies logic_replies,
                              EdgeReplies edge_replies) {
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
  record_replies(std::move(sample), edge_replies);
  return {{"unix_s", unix_s},
          {"leader_id", leader ? leader->id : 0},
          {"outage", outage},
          {"logic_nodes", describe_logic_nodes(config, logic_replies)},
          {"sites", describe_sites(config, edge_replies)},
          {"freeze_buckets", describe_freeze_buckets()},
          {"attempts", describe_attempts(attempts_, shown_attempt_count_max)},
          {"incidents", describe_attempts(incidents_, incident_count_max)},
          {"recovery_counts", recovery_counts_},
          {"flows", describe_flows(unix_s)},
          {"history", describe_history()}};
}

ClusterView::HistorySample ClusterView::count_sessions(const std::optional<LogicStatus>& leader,
                                                       const ClusterConfig& config, const EdgeReplies& replies) {
  HistorySample sample{.has_leader = leader.has_value()};
  std::uint64_t served_count = 0;
  bool has_unreachable_lease_owner = false;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const std::optional<EdgeStatus>& status = replies[index].status;
    if (status) {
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
          leader && std::ranges::count(leader->leased_site_ids, config.edges[index].settings.site.id) > 0;
    }
  }
  if (leader) {
    const std::uint64_t missing_count =
        std::max<std::uint64_t>(leader->statistics.session_count, served_count) - served_count;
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

void ClusterView::record_replies(HistorySample sample, const EdgeReplies& replies) {
  const double unix_s = sample.unix_s;
  std::set<std::string> replied_site_ids;
  for (const auto& [status, error, failure] : replies) {
    if (status) {
      const auto [entry, is_first_reply] = last_statuses_.try_emplace(status->site.id);
      const EdgeStatus* previous = is_first_reply ? nullptr : &entry->second;
      add_counts(*status, previous, sample);
      add_attempts(unix_s, *status, previous);
      entry->second = *status;
      replied_site_ids.insert(status->site.id);
    }
  }
  sample.has_lost_reports |= !std::ranges::includes(replied_site_ids, last_replied_site_ids_);
  last_replied_site_ids_ = std::move(replied_site_ids);
  if ((sample.has_unreachable_edge && sample.unserved_session_count > 0) || sample.lost_session_count > 0) {
    edge_loss_unix_s_ = unix_s;
  }
  // A client that no edge answers cannot tell their failure from its network's.
  if (NamedCounts& counts = sample.missed_refresh_counts;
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
  attempts_.resize(std::min(attempts_.size(), stored_attempt_count_max));
  incidents_.resize(std::min(incidents_.size(), incident_count_max));
}

void ClusterView::add_counts(const EdgeStatus& status, const EdgeStatus* previous, HistorySample& sample) {
  const FreezeCounts& counts = status.handover_freeze_counts;
  // Only a restart lowers a counter.
  const bool is_same_process = previous != nullptr && status.cpu_seconds >= previous->cpu_seconds &&
                               std::ranges::equal(counts, previous->handover_freeze_counts, std::greater_equal());
  sample.has_lost_reports |= previous != nullptr && !is_same_process;
  const EdgeStatus initial_status;
  const EdgeStatus& baseline = is_same_process ? *previous : initial_status;
  // A first reply holds counts of any age, so they enter only the histogram.
  HistorySample discarded_sample;
  HistorySample& sums = previous != nullptr ? sample : discarded_sample;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    const std::uint64_t increase = counts[index] - baseline.handover_freeze_counts[index];
    freeze_counts_[index] += increase;
    sums.handover_count += increase;
    sums.frozen_handover_count += index > 0 ? increase : 0;
  }
  add_increases(status.missed_refresh_counts, baseline.missed_refresh_counts, sums.missed_refresh_counts);
  add_increases(status.recovery_counts, baseline.recovery_counts, sums.recovery_counts);
  add_increases(status.recovery_counts, baseline.recovery_counts, recovery_counts_);
}

void ClusterView::add_attempts(double unix_s, const EdgeStatus& status, const EdgeStatus* previous) {
  for (const ReportedAttempt& attempt : status.recent_attempts) {
    const AttemptSummary& summary = attempt.summary;
    if (summary.kind == AttemptKind::join ||
        (previous != nullptr &&
         std::ranges::count(previous->recent_attempts, get_attempt_key(attempt), get_attempt_key) > 0)) {
      continue;
    }
    std::optional report_unix_s = unix_s;
    if (previous == nullptr) {
      report_unix_s = attempt.unix_us == 0
                          ? std::nullopt
                          : std::optional(std::min(static_cast<double>(attempt.unix_us) / 1e6, unix_s));
    }
    const auto insert_attempt = [&](std::deque<TimedAttempt>& attempts) {
      attempts.insert(std::ranges::lower_bound(attempts, report_unix_s, std::greater(), &TimedAttempt::unix_s),
                      {report_unix_s, attempt});
    };
    insert_attempt(attempts_);
    if (summary.kind == AttemptKind::recovery || summary.freeze > Duration{}) {
      insert_attempt(incidents_);
    }
  }
}

json ClusterView::describe_history() const {
  json history = json::array();
  for (const HistorySample& sample : history_) {
    history.push_back({{"unix_s", sample.unix_s},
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
                       {"handovers_per_s",
                        sample.duration_s > 0 ? static_cast<double>(sample.handover_count) / sample.duration_s : 0},
                       {"handover_count", sample.handover_count},
                       {"frozen_handover_count", sample.frozen_handover_count},
                       {"missed_refresh_counts", sample.missed_refresh_counts},
                       {"recovery_counts", sample.recovery_counts}});
  }
  return history;
}

json ClusterView::describe_freeze_buckets() const {
  json buckets = json::array();
  for (std::size_t index = 0; index < freeze_counts_.size(); ++index) {
    buckets.push_back(
        {{"upper_bound_ms", index < freeze_bucket_bounds_ms.size() ? json(freeze_bucket_bounds_ms[index]) : json()},
         {"count", freeze_counts_[index]}});
  }
  return buckets;
}

json ClusterView::describe_attempts(const std::deque<TimedAttempt>& attempts, std::size_t count_max) {
  json rows = json::array();
  for (const auto& [unix_s, attempt] : attempts | std::views::take(count_max)) {
    // A JavaScript number cannot hold a session id.
    rows.emplace_back(attempt).update(
        {{"unix_s", unix_s ? json(*unix_s) : json()}, {"session_id", std::to_string(attempt.session_id)}});
  }
  return rows;
}

json ClusterView::describe_flows(double unix_s) const {
  std::map<std::pair<std::string_view, std::string_view>, int> counts;
  for (const auto& [attempt_unix_s, attempt] : attempts_) {
    const AttemptSummary& summary = attempt.summary;
    if (attempt_unix_s > unix_s - flow_window_s && summary.kind == AttemptKind::handover &&
        summary.outcome == AttemptOutcome::completed) {
      ++counts[{summary.source_site_id, summary.destination_site_id}];
    }
  }
  json flows = json::array();
  for (const auto& [site_ids, count] : counts) {
    flows.push_back({{"source_site_id", site_ids.first}, {"destination_site_id", site_ids.second}, {"count", count}});
  }
  return flows;
}

}  // namespace twinrender
