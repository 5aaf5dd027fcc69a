#include "daemon/metrics.h"

#include <prometheus/text_serializer.h>

#include <numeric>

#include "daemon/node_conditions.h"

namespace twinrender {
namespace {

using Buckets = prometheus::Histogram::BucketBoundaries;

constexpr const char* prefix = "twinrender_";
constexpr const char* certificate_expiry_help = "When the node's or its authority's certificate expires, in Unix time.";

double to_nonnegative_seconds(Duration duration) {
  return to_seconds(std::max(duration, Duration{}));
}

prometheus::Histogram& add_histogram(prometheus::Registry& registry, const std::string& name, const std::string& help,
                                     const Buckets& buckets) {
  return prometheus::BuildHistogram().Name(prefix + name).Help(help).Register(registry).Add({}, buckets);
}

prometheus::Family<prometheus::Counter>& add_counters(prometheus::Registry& registry, const std::string& name,
                                                      const std::string& help) {
  return prometheus::BuildCounter().Name(prefix + name).Help(help).Register(registry);
}

NamedCounts sum_by_label(const prometheus::Family<prometheus::Counter>& counters, const std::string& label_name,
                         const prometheus::Labels& required_labels) {
  NamedCounts sums;
  for (const prometheus::MetricFamily& family : counters.Collect()) {
    for (const prometheus::ClientMetric& metric : family.metric) {
      prometheus::Labels labels;
      for (const auto& [name, value] : metric.label) {
        labels[name] = value;
      }
      if (std::ranges::includes(labels, required_labels)) {
        sums[labels.at(label_name)] += static_cast<std::uint64_t>(metric.counter.value);
      }
    }
  }
  return sums;
}

Buckets get_freeze_buckets() {
  Buckets buckets;
  std::ranges::transform(freeze_bucket_bounds_ms, std::back_inserter(buckets),
                         [](int bound_ms) { return bound_ms / 1e3; });
  return buckets;
}

Buckets get_phase_buckets() {
  return {0.05, 0.1, 0.2, 0.35, 0.5, 0.7, 1, 1.5, 2, 3};
}

/// A value that the node keeps itself. It is a counter if its name ends in "_total", and otherwise a gauge.
struct Sample {
  Sample(const char* sample_name, auto sample_value, const char* sample_help)
      : name(sample_name), value(static_cast<double>(sample_value)), help(sample_help) {}

  std::string name;
  double value;
  const char* help;
};

prometheus::MetricFamily collect_conditions(const auto& status) {
  prometheus::MetricFamily family{prefix + std::string("condition"),
                                  "Whether the node has the condition with this code.", prometheus::MetricType::Gauge};
  for (const auto& type : get_condition_types(status)) {
    const auto count = std::ranges::count(status.conditions, type.code, &NodeCondition::code);
    family.metric.push_back({.label = {{"code", type.code}}, .gauge = {static_cast<double>(count)}});
  }
  return family;
}

std::string serialize_metrics(const prometheus::Registry& registry, const auto& status,
                              std::initializer_list<Sample> samples) {
  std::vector<prometheus::MetricFamily> families = registry.Collect();
  families.push_back(collect_conditions(status));
  for (const Sample& sample : samples) {
    const auto type = sample.name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    families.push_back(
        {prefix + sample.name, sample.help, type, {{.counter = {sample.value}, .gauge = {sample.value}}}});
  }
  const prometheus::Serializer& serializer = prometheus::TextSerializer();
  return serializer.Serialize(families);
}

}  // namespace

LogicMetrics::LogicMetrics()
    : commit_latency_(add_histogram(registry_, "logic_commit_latency_seconds",
                                    "Time from sealing an entry to its commit, on the leader.",
                                    {0.001, 0.002, 0.004, 0.008, 0.016, 0.033, 0.066, 0.15, 0.5})),
      event_time_(add_histogram(registry_, "logic_event_cpu_seconds",
                                "CPU time for which one event, such as a tick, has occupied the node's main thread.",
                                {0.002, 0.004, 0.008, 0.012, 0.016, 0.024, 0.033, 0.066, 0.15, 0.5, 2})) {}

void LogicMetrics::record_event_time(Duration cpu_time) {
  event_time_.Observe(to_nonnegative_seconds(cpu_time));
}

void LogicMetrics::record_commit_latency(Duration latency) {
  commit_latency_.Observe(to_nonnegative_seconds(latency));
}

std::string LogicMetrics::format_metrics(const LogicStatus& status) const {
  const LogicStatistics& statistics = status.statistics;
  return serialize_metrics(
      registry_, status,
      {{"ready", status.is_ready, "Whether the node is ready."},
       {"cpu_seconds_total", status.cpu_seconds, "User and system CPU time."},
       {"certificate_expiry_timestamp_seconds", status.certificate_expiry_unix_s, certificate_expiry_help},
       {"logic_leader", status.consensus.is_ready_leader, "Whether this node leads."},
       {"logic_term", status.consensus.term, "The Raft term."},
       {"logic_awaited_voters", status.diagnostics.awaited_voter_ids.size(), "Voters that the node waits for."},
       {"logic_rules_version", status.replica.rules_version, "The active version of the game's rules."},
       {"logic_rules_version_max", status.replica.rules_version_max, "The newest version of the rules in this build."},
       {"logic_rules_awaited_members", status.replica.rules_awaited_member_ids.size(),
        "Members that a rollout waits for."},
       {"logic_content_version", status.replica.content_version, "The active version of the game's content."},
       {"logic_format_version", status.replica.format_version, "The active version of the log's format."},
       {"logic_format_version_max", status.replica.format_version_max, "The newest format in this build."},
       {"logic_verified_tick", status.replica.verified_checkpoint.tick, "The last tick whose state hash was verified."},
       {"logic_restores_total", status.replica.restore_count, "Restores of a backup."},
       {"logic_members", status.members.size(), "Voters and learners."},
       {"logic_applied_tick", statistics.applied_tick, "The last applied tick."},
       {"logic_sessions", statistics.session_count, "Open sessions."},
       {"logic_instances", statistics.instance_count, "Attached render instances."},
       {"logic_entities", statistics.entity_count, "Entities in the world."},
       {"logic_sites", status.sites.size(), "Sites in the directory."},
       {"logic_subscribed_edges", statistics.subscribed_edge_count, "Edges that this node feeds."},
       {"logic_applied_inputs_total", statistics.applied_input_count, "Inputs applied."},
       {"logic_speculated_inputs_total", statistics.speculated_input_count, "Inputs that ran in parallel."},
       {"logic_repeated_inputs_total", statistics.repeated_input_count, "Of those, inputs that ran again serially."},
       {"logic_input_apply_seconds_total", statistics.input_apply_seconds, "Time spent on applying inputs."},
       {"logic_records", statistics.record_count, "Records in the world."},
       {"logic_backend_commands_total", statistics.backend_command_count, "Commands of backends applied."},
       {"logic_events_total", statistics.event_count, "Events for backends emitted."},
       {"logic_refused_events_total", statistics.refused_event_count, "Events that a full outbox refused."},
       {"logic_outbox_fill_ratio", statistics.outbox_fill_ratio, "Used part of the outbox, from 0 to 1."},
       {"logic_dropped_commands_total", statistics.dropped_command_count, "Commands of edges that were dropped."},
       {"logic_entry_size_limit_bytes", statistics.entry_size_limit, "The leader's limit for one entry."},
       {"logic_deferred_share", statistics.deferred_share, "Share of sessions whose inputs edges defer in a tick."},
       {"logic_malformed_messages_total", statistics.malformed_message_count, "Malformed messages received."},
       {"logic_feed_bytes_total", statistics.feed_byte_count, "Bytes sent to edges."},
       {"logic_peer_bytes_total", statistics.peer_byte_count, "Bytes sent to other logic nodes."},
       {"logic_feed_snapshots_total", statistics.feed_snapshot_count, "Snapshots sent to edges."}});
}

EdgeMetrics::EdgeMetrics()
    : attempts_(
          add_counters(registry_, "edge_attempts_total", "Joins, handovers and recoveries that clients reported.")),
      missed_refreshes_(add_counters(registry_, "edge_missed_refreshes_total",
                                     "Refreshes without a new frame, which a client reports when its freeze ends.")),
      handover_freeze_(add_histogram(registry_, "edge_handover_freeze_seconds",
                                     "Client-reported freeze of completed and cancelled handovers.",
                                     get_freeze_buckets())),
      recovery_freeze_(add_histogram(registry_, "edge_recovery_freeze_seconds",
                                     "Client-reported freeze of completed recoveries.", get_freeze_buckets())),
      twin_lag_(add_histogram(registry_, "edge_twin_lag_seconds",
                              "Client-reported time from a handover request to the twin's first frame.",
                              get_phase_buckets())),
      overlap_(add_histogram(registry_, "edge_overlap_seconds",
                             "Client-reported time from a handover request to the switch.", get_phase_buckets())) {
  // Prometheus counts no increase for the first sample of a series.
  for (const std::string_view cause : freeze_cause_names) {
    missed_refreshes_.Add({{"cause", std::string(cause)}});
  }
}

void EdgeMetrics::record_freeze(const Freeze& freeze) {
  missed_refreshes_.Add({{"cause", std::string(get_name(freeze.cause))}}).Increment(freeze.missed_refresh_count);
}

void EdgeMetrics::record_attempt(const AttemptSummary& summary) {
  attempts_
      .Add({{"kind", std::string(get_name(summary.kind))},
            {"outcome", std::string(get_name(summary.outcome))},
            {"reason", std::string(get_name(summary.reason))}})
      .Increment();
  const bool is_completed = summary.outcome == AttemptOutcome::completed;
  if (summary.kind == AttemptKind::recovery && is_completed) {
    recovery_freeze_.Observe(to_nonnegative_seconds(summary.freeze));
  }
  if (summary.kind != AttemptKind::handover) {
    return;
  }
  if (has_handover_freeze(summary)) {
    handover_freeze_.Observe(to_nonnegative_seconds(summary.freeze));
  }
  if (summary.first_frame_after) {
    twin_lag_.Observe(to_nonnegative_seconds(*summary.first_frame_after));
  }
  if (summary.switched_after) {
    overlap_.Observe(to_nonnegative_seconds(*summary.switched_after));
  }
}

void EdgeMetrics::fill_counts(EdgeStatus& status) const {
  FreezeCounts& counts = status.handover_freeze_counts;
  std::ranges::transform(handover_freeze_.Collect().histogram.bucket, counts.begin(),
                         &prometheus::ClientMetric::Bucket::cumulative_count);
  std::adjacent_difference(counts.begin(), counts.end(), counts.begin());
  status.missed_refresh_counts = sum_by_label(missed_refreshes_, "cause", {});
  status.recovery_counts = sum_by_label(attempts_, "reason", {{"kind", "recovery"}, {"outcome", "completed"}});
}

std::string EdgeMetrics::format_metrics(const EdgeStatus& status) const {
  const EdgeStatistics& statistics = status.statistics;
  return serialize_metrics(
      registry_, status,
      {{"ready", status.is_ready(), "Whether the node is ready."},
       {"cpu_seconds_total", status.cpu_seconds, "User and system CPU time."},
       {"certificate_expiry_timestamp_seconds", status.certificate_expiry_unix_s, certificate_expiry_help},
       {"edge_browser_connections", status.gateway.connection_count, "Open data channels."},
       {"edge_browser_opened_connections_total", status.gateway.opened_count, "Data channels opened."},
       {"edge_browser_refusals_total", status.gateway.refused_count,
        "Connectivity checks and paths that a limit refused."},
       {"edge_browser_rejected_datagrams_total", status.gateway.rejected_datagram_count,
        "Malformed or forged STUN, DTLS and SCTP, and datagrams beyond a session's rate limit."},
       {"edge_browser_sent_bytes_total", status.gateway.sent_byte_count, "Bytes sent to browsers."},
       {"edge_draining", statistics.is_draining, "Whether the edge drains."},
       {"edge_migrations_paused", statistics.are_migrations_paused, "Whether the edge refuses optional handovers."},
       {"edge_utilization_ratio", status.utilization, "Busy share of the workers."},
       {"edge_capacity", statistics.capacity, "Instances that admission allows."},
       {"edge_limited_instances", statistics.limited_instance_count, "Instances at a lowered frame rate."},
       {"edge_ready_renderers", statistics.ready_renderer_count, "Spare renderers in the pool."},
       {"edge_loading_renderers", statistics.loading_renderer_count, "Renderers that load or reset."},
       {"edge_overdue_renderers", statistics.overdue_renderer_count, "Renderers whose call may never return."},
       {"edge_renderer_memory_bytes", statistics.renderer_memory_bytes, "As reported, or of child processes."},
       {"edge_slow_score", statistics.slow_score, "Recent late deliveries. The edge is slow from 3.5 on."},
       {"edge_slow_periods_total", statistics.slow_period_count, "Changes from healthy to slow."},
       {"edge_instances", statistics.instance_count, "Served sessions, twins and reservations."},
       {"edge_stereo_instances", statistics.stereo_instance_count, "Instances that take twice the capacity."},
       {"edge_frozen_sessions", status.count_frozen_sessions(), "Sessions without frames for lack of a feed."},
       {"edge_stalled_sessions", statistics.stalled_session_count, "Sessions whose clients decode no frames."},
       {"edge_reservations", statistics.twin_count, "Admitted instances that no client displays yet."},
       {"edge_incoming_overlaps", statistics.incoming_overlap_count, "Handovers in progress to this site."},
       {"edge_outgoing_overlaps", statistics.outgoing_overlap_count, "Handovers in progress from this site."},
       {"edge_admissions_total", statistics.admitted_count, "Requests admitted."},
       {"edge_refusals_total", statistics.refused_count, "Requests refused."},
       {"edge_refused_players", statistics.refused_player_count,
        "Players whose joins found this edge and its neighbors full within 3 s."},
       {"edge_rendered_frames_total", statistics.rendered_frame_count, "Frames rendered, one per eye in stereo."},
       {"edge_predicted_frames_total", statistics.predicted_frame_count, "Frames from an older state, one per eye."},
       {"edge_second_frames_total", statistics.second_frame_count, "Second renderings, one per eye."},
       {"edge_retransmitted_frames_total", statistics.retransmitted_frame_count, "Frames sent again."},
       {"edge_sent_bytes_total", statistics.sent_byte_count, "Bytes sent to clients."},
       {"edge_rejected_datagrams_total", statistics.rejected_datagram_count,
        "Malformed, forged or replayed datagrams."},
       {"edge_socket_drops_total", status.dropped_datagram_count,
        "A lower bound of the datagrams that the UDP sockets dropped."},
       {"edge_rate_limited_inputs_total", statistics.rate_limited_input_count, "Inputs deferred by the rate limit."},
       {"edge_renderer_failures_total", statistics.renderer_failure_count, "Failed renderers and encoders."},
       {"edge_feed_lag_seconds",
        statistics.feed_lag ? to_nonnegative_seconds(*statistics.feed_lag) : std::numeric_limits<double>::infinity(),
        "Age of the newest committed tick; +Inf before the first."},
       {"edge_feed_connections", status.connected_feed_node_ids.size(), "Open connections to logic nodes."},
       {"edge_feed_bytes_total", statistics.feed.received_byte_count, "Bytes received from logic nodes."},
       {"edge_feed_snapshots_total", statistics.feed.snapshot_count, "Snapshots received."},
       {"edge_feed_failovers_total", statistics.feed.failover_count, "Changes of the feed node."}});
}

}  // namespace twinrender
