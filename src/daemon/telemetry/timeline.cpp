#include "daemon/telemetry/timeline.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include "daemon/telemetry/event_json.h"
#include "protocol/errors.h"
#include "protocol/feed_messages.h"

namespace twinrender {
namespace {

using nlohmann::json;

std::string_view explain_cause(FreezeCause cause) {
  switch (cause) {
    case FreezeCause::radio:
    case FreezeCause::network:
      return "frames did not arrive, and no server has reported a fault";
    case FreezeCause::edge_late:
      return "the server rendered late";
    case FreezeCause::feed:
      return "the logic tier's ticks did not reach the server";
    case FreezeCause::reference_lost:
      return "frames could not be decoded after a loss";
    case FreezeCause::client_late:
      return "the device decoded late, or its application had been hidden or suspended";
    case FreezeCause::edge_failed:
      return "the server stopped delivering frames";
    case FreezeCause::restore:
      return "an operator restored the world";
    case FreezeCause::unknown:
      return "servers refused the client, or an operator had just deleted a token key";
  }
  return "the client has named none that this release knows";
}

std::string describe_attempt(const AttemptSummary& attempt) {
  std::string text = fmt::format("{}: {}", get_name(attempt.outcome), get_name(attempt.reason));
  if (attempt.gate_failure) {
    text += fmt::format(" ({})", describe_gate_failure(*attempt.gate_failure));
  }
  return text;
}

/// Adds the two texts that the command and the dashboard display.
json create_row(const SessionEvent& event) {
  json row = describe_stored_event(event);
  if (const std::optional<AttemptSummary>& attempt = event.report.attempt) {
    row["servers"] = attempt->source_site_id.empty()
                         ? attempt->destination_site_id
                         : fmt::format("{} to {}", attempt->source_site_id, attempt->destination_site_id);
    row["details"] = describe_attempt(*attempt);
  } else if (const std::optional<Freeze>& freeze = event.report.freeze) {
    row["servers"] = event.report.frozen_site_id;
    const std::string suffix =
        row.contains("freeze_count") ? fmt::format(" (the sum of {} freezes)", row["freeze_count"].dump()) : "";
    row["details"] = fmt::format("{}: {}{}", get_name(freeze->cause), explain_cause(freeze->cause), suffix);
  } else {
    row.update({{"kind", "unknown"}, {"servers", ""}, {"details", "a report of a later release"}});
  }
  return row;
}

json create_gap_row(SessionEvent next_event, ReportSequence missing_count) {
  next_event.report = {.start_time = next_event.report.start_time};
  json row = describe_stored_event(next_event);
  row.update({{"kind", "missing"},
              {"missing_count", missing_count},
              {"servers", ""},
              {"details", fmt::format("{} earlier reports of this client are missing", missing_count)}});
  return row;
}

std::string_view explain_bound(TimelineBound bound) {
  switch (bound) {
    case TimelineBound::process_start:
      return "started then";
    case TimelineBound::retention:
      return "has dropped them after its timeline_retention_s";
    case TimelineBound::memory:
      return "has dropped them to stay within its timeline_memory_mib";
    case TimelineBound::reply_size:
      return "has more than fit into one reply";
  }
  return "no longer has them";
}

/// Names the latest start for each bound, and the nodes that did not answer.
std::vector<std::string> list_notes(std::span<const LogicConfig> nodes,
                                    std::span<const NodeReply<TimelineReply>> replies) {
  std::vector<std::string> notes;
  std::map<TimelineBound, std::pair<Duration, NodeId>> starts;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (const std::optional<TimelineReply>& reply = replies[index].status) {
      starts[reply->bound] = std::max(starts[reply->bound], {reply->start_time, nodes[index].id});
    } else {
      notes.push_back(
          fmt::format("Events that only logic node {} has are missing: {}", nodes[index].id, replies[index].error));
    }
  }
  for (const auto& [bound, start] : starts) {
    notes.push_back(fmt::format("Events before {} UTC may be missing: logic node {} {}", format_event_time(start.first),
                                start.second, explain_bound(bound)));
  }
  return notes;
}

}  // namespace

TimelineQuery parse_timeline_query(const QueryParameters& parameters) {
  const bool is_account = parameters.contains("account_id");
  if (is_account == parameters.contains("session_id")) {
    throw InputError("the query needs either session_id or account_id");
  }
  const char* name = is_account ? "account_id" : "session_id";
  const std::uint64_t id = parse_integer_parameter(parameters, name);
  if (id == 0) {
    throw InputError(fmt::format("{} must not be 0", name));
  }
  return {is_account, id};
}

json merge_timeline(std::span<const LogicConfig> nodes, std::span<const NodeReply<TimelineReply>> replies) {
  std::map<decltype(get_event_key({})), SessionEvent> events;
  for (const NodeReply<TimelineReply>& reply : replies) {
    std::ignore = visit_records<SessionEvent>(
        reply.status ? ByteView(reply.status->events) : ByteView(),
        [&](const SessionEvent& event, ByteView) { events.try_emplace(get_event_key(event), event); });
  }
  std::vector<json> rows;
  const SessionEvent* previous = nullptr;
  for (const auto& [key, event] : events) {
    const bool is_same_client = previous != nullptr && previous->session_id == event.session_id &&
                                previous->incarnation_id == event.incarnation_id;
    if (const ReportSequence expected = is_same_client ? previous->report.sequence + 1 : 1;
        event.report.sequence > expected) {
      rows.push_back(create_gap_row(event, event.report.sequence - expected));
    }
    rows.push_back(create_row(event));
    previous = &event;
  }
  std::ranges::stable_sort(rows, {}, [](const json& row) { return row["unix_s"].get<double>(); });
  return {{"events", rows}, {"notes", list_notes(nodes, replies)}};
}

json fetch_timeline(const ClusterConfig& config, const TimelineQuery& query) {
  LogicStatus membership;
  std::vector<NodeReply<TimelineReply>> replies = ClusterAdmin(config).query_timelines(query, membership.members);
  if (std::ranges::none_of(replies, [](const NodeReply<TimelineReply>& reply) { return reply.status.has_value(); })) {
    throw AdminError(fmt::format("no logic node has answered: {}", replies.front().error));
  }
  ClusterConfig complete_config{.logic_nodes = config.logic_nodes};
  LogicReplies unlisted_members;
  EdgeReplies unlisted_edges;
  add_unlisted_nodes(membership, complete_config, unlisted_members, unlisted_edges);
  for (const NodeReply<LogicStatus>& member : unlisted_members) {
    replies.push_back({.error = member.error});
  }
  return merge_timeline(complete_config.logic_nodes, replies);
}

std::string format_event_time(Duration unix_time) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%E3S", absl::FromUnixNanos(unix_time.count()), absl::UTCTimeZone());
}

}  // namespace twinrender
