#include "dashboard/event_summary.h"

#include "daemon/telemetry/event_json.h"

namespace twinrender {
namespace {

using nlohmann::json;

constexpr double flow_window_s = 5;

bool is_completed(const AttemptSummary& attempt, AttemptKind kind) {
  return attempt.kind == kind && attempt.outcome == AttemptOutcome::completed;
}

}  // namespace

void EventCounts::add_event(const SessionEvent& event) {
  if (const std::optional<Freeze>& freeze = event.report.freeze) {
    missed_refresh_counts[std::string(get_name(freeze->cause))] += freeze->missed_refresh_count;
  }
  const std::optional<AttemptSummary>& attempt = event.report.attempt;
  if (attempt && is_completed(*attempt, AttemptKind::recovery)) {
    ++recovery_counts[std::string(get_name(attempt->reason))];
  } else if (attempt && has_handover_freeze(*attempt)) {
    const auto* bound =
        std::ranges::find_if(freeze_bucket_bounds_ms, [&](int bound_ms) { return attempt->freeze <= bound_ms * 1ms; });
    ++handover_freeze_counts[bound - freeze_bucket_bounds_ms.begin()];
  }
}

void EventSummary::LatestEvents::add_event(const SessionEvent& event) {
  events.insert(std::ranges::lower_bound(events, event.report.start_time, std::greater(),
                                         [](const SessionEvent& other) { return other.report.start_time; }),
                event);
  events.resize(std::min(events.size(), count_max));
}

json EventSummary::LatestEvents::describe_events() const {
  json rows = json::array();
  std::ranges::transform(events, std::back_inserter(rows), describe_stored_event);
  return rows;
}

void EventSummary::add_event(const SessionEvent& event) {
  totals_.add_event(event);
  if (event.report.freeze) {
    freezes_.add_event(event);
  }
  if (const std::optional<AttemptSummary>& attempt = event.report.attempt;
      attempt && attempt->kind != AttemptKind::join) {
    attempts_.add_event(event);
    if (attempt->kind == AttemptKind::recovery || attempt->freeze > Duration{}) {
      incidents_.add_event(event);
    }
  }
}

EventCounts EventSummary::add_batch(double unix_s, const EventBatch& batch) {
  start_time_ = batch.start_time;
  for (const SessionEvent& event : batch.earlier_events) {
    add_event(event);
  }
  std::erase_if(flows_, [&](const FlowSample& sample) { return sample.unix_s <= unix_s - flow_window_s; });
  FlowSample& flows = flows_.emplace_back(FlowSample{unix_s});
  EventCounts counts;
  for (const SessionEvent& event : batch.events) {
    add_event(event);
    counts.add_event(event);
    if (const auto& attempt = event.report.attempt; attempt && is_completed(*attempt, AttemptKind::handover)) {
      ++flows.counts[{attempt->source_site_id, attempt->destination_site_id}];
    }
  }
  return counts;
}

json EventSummary::describe_summary() const {
  json buckets = json::array();
  for (std::size_t index = 0; index < totals_.handover_freeze_counts.size(); ++index) {
    buckets.push_back(
        {{"upper_bound_ms", index < freeze_bucket_bounds_ms.size() ? json(freeze_bucket_bounds_ms[index]) : json()},
         {"count", totals_.handover_freeze_counts[index]}});
  }
  std::map<std::pair<std::string_view, std::string_view>, int> flow_counts;
  for (const FlowSample& sample : flows_) {
    for (const auto& [site_ids, count] : sample.counts) {
      flow_counts[site_ids] += count;
    }
  }
  json flows = json::array();
  for (const auto& [site_ids, count] : flow_counts) {
    flows.push_back({{"source_site_id", site_ids.first}, {"destination_site_id", site_ids.second}, {"count", count}});
  }
  return {{"totals_start_unix_s", to_seconds(start_time_)},
          {"freeze_buckets", std::move(buckets)},
          {"recovery_counts", totals_.recovery_counts},
          {"attempts", attempts_.describe_events()},
          {"incidents", incidents_.describe_events()},
          {"freezes", freezes_.describe_events()},
          {"flows", std::move(flows)}};
}

}  // namespace twinrender
