#include "dashboard/cluster_view.h"

#include <ranges>
#include <set>

#include "daemon/status_json.h"
#include "protocol/time.h"

namespace twinrender {
namespace {

using nlohmann::json;

constexpr std::size_t history_sample_count_max = 100;
constexpr std::size_t stored_attempt_count_max = 10'000;
constexpr std::size_t shown_attempt_count_max = 12;
constexpr double flow_window_s = 5;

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
                 {"are_migrations_paused", statistics.are_migrations_paused}});
  return result;
}

json describe_sites(const ClusterConfig& config, const EdgeReplies& replies, const SiteList& directory) {
  json sites = json::array();
  std::set<std::string_view> configured_ids;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    sites.push_back(describe_site(config.edges[index].settings.site, replies[index]));
    configured_ids.insert(config.edges[index].settings.site.id);
  }
  for (const SiteDescriptor& site : directory) {
    if (!configured_ids.contains(site.id)) {
      sites.push_back(describe_site(site, {.error = "it is in the site directory, but has no [[edge]] table"}));
    }
  }
  return sites;
}

json describe_logic_nodes(const ClusterConfig& config, const LogicReplies& replies) {
  json nodes = json::array();
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const auto& [status, error] = replies[index];
    nodes.push_back(status ? json(*status) : json{{"id", config.logic_nodes[index].id}, {"error", error}});
    nodes.back().erase("sites");
  }
  return nodes;
}

auto get_attempt_key(const ReportedAttempt& attempt) {
  return std::tuple(attempt.session_id, attempt.summary.epoch, attempt.summary.outcome, attempt.summary.ended_after);
}

}  // namespace

json ClusterView::update_view(double unix_s, const ClusterConfig& config, const LogicReplies& logic_replies,
                              const EdgeReplies& edge_replies) {
  record_replies(unix_s, edge_replies);
  json history = json::array();
  for (const HistorySample& sample : history_) {
    history.push_back({{"unix_s", sample.unix_s},
                       {"session_count", sample.session_count},
                       {"handovers_per_s", sample.handovers_per_s}});
  }
  const LogicStatus leader = find_leader(logic_replies).value_or(LogicStatus{});
  return {{"unix_s", unix_s},
          {"leader_id", leader.id},
          {"logic_nodes", describe_logic_nodes(config, logic_replies)},
          {"sites", describe_sites(config, edge_replies, leader.sites)},
          {"freeze_buckets", describe_freeze_buckets()},
          {"attempts", describe_attempts()},
          {"flows", describe_flows(unix_s)},
          {"history", std::move(history)}};
}

void ClusterView::record_replies(double unix_s, const EdgeReplies& replies) {
  HistorySample sample{unix_s};
  std::uint64_t handover_count = 0;
  for (const auto& [status, error] : replies) {
    if (status) {
      const auto [entry, is_first_reply] = last_statuses_.try_emplace(status->site.id);
      const EdgeStatus* previous = is_first_reply ? nullptr : &entry->second;
      handover_count += add_freeze_counts(*status, previous);
      add_attempts(unix_s, *status, previous);
      entry->second = *status;
      sample.session_count += status->statistics.instance_count - status->statistics.twin_count;
    }
  }
  if (!history_.empty()) {
    sample.handovers_per_s = static_cast<double>(handover_count) / (unix_s - history_.back().unix_s);
  }
  history_.push_back(sample);
  if (history_.size() > history_sample_count_max) {
    history_.pop_front();
  }
  attempts_.resize(std::min(attempts_.size(), stored_attempt_count_max));
}

std::uint64_t ClusterView::add_freeze_counts(const EdgeStatus& status, const EdgeStatus* previous) {
  const FreezeCounts& counts = status.handover_freeze_counts;
  // Only a restart lowers a counter.
  const bool is_same_process = previous != nullptr && status.cpu_seconds >= previous->cpu_seconds &&
                               std::ranges::equal(counts, previous->handover_freeze_counts, std::greater_equal());
  std::uint64_t added_count = 0;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    const std::uint64_t increase = counts[index] - (is_same_process ? previous->handover_freeze_counts[index] : 0);
    freeze_counts_[index] += increase;
    added_count += increase;
  }
  return previous != nullptr ? added_count : 0;
}

void ClusterView::add_attempts(double unix_s, const EdgeStatus& status, const EdgeStatus* previous) {
  for (const ReportedAttempt& attempt : status.recent_attempts) {
    if (attempt.summary.kind == AttemptKind::join) {
      continue;
    }
    if (previous == nullptr) {
      const auto report_unix_s = attempt.unix_us == 0
                                     ? std::nullopt
                                     : std::optional(std::min(static_cast<double>(attempt.unix_us) / 1e6, unix_s));
      attempts_.insert(std::ranges::lower_bound(attempts_, report_unix_s, std::greater(), &TimedAttempt::unix_s),
                       {report_unix_s, attempt});
    } else if (std::ranges::count(previous->recent_attempts, get_attempt_key(attempt), get_attempt_key) == 0) {
      attempts_.push_front({unix_s, attempt});
    }
  }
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

json ClusterView::describe_attempts() const {
  json attempts = json::array();
  for (const auto& [unix_s, attempt] : attempts_ | std::views::take(shown_attempt_count_max)) {
    // A JavaScript number cannot hold a session id.
    attempts.emplace_back(attempt).update(
        {{"unix_s", unix_s ? json(*unix_s) : json()}, {"session_id", std::to_string(attempt.session_id)}});
  }
  return attempts;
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
