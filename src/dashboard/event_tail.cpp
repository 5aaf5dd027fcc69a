#include "dashboard/event_tail.h"

#include "daemon/telemetry/timeline.h"

namespace twinrender {
namespace {

/// Over 90 s at the design target, and several times the events of one reply.
constexpr std::size_t generation_key_count_max = 1'000'000;

}  // namespace

TimelinePosition EventTail::get_position(NodeId node_id) const {
  const auto node = nodes_.find(node_id);
  return node != nodes_.end() ? node->second.position : TimelinePosition{};
}

EventBatch EventTail::merge_replies(const std::map<NodeId, const TimelineReply*>& replies) {
  if (!start_time_) {
    for (const auto& [node_id, reply] : replies) {
      start_time_ = std::max(start_time_.value_or(Duration{}), reply->start_time);
    }
  }
  EventBatch batch{.start_time = std::min(start_time_.value_or(creation_time_), creation_time_)};
  for (auto& [node_id, node] : nodes_) {
    batch.has_gap |= std::exchange(node.has_replied, replies.contains(node_id)) && !replies.contains(node_id);
  }
  for (const auto& [node_id, reply] : replies) {
    const auto [node, is_first_reply] = nodes_.try_emplace(node_id);
    const TimelinePosition end{reply->process_id, reply->end_position};
    if (std::exchange(node->second.position, end) == end) {
      continue;
    }
    batch.has_gap |= !is_first_reply && !reply->is_continuation;
    const Duration earlier_end_time = is_first_reply ? creation_time_ : Duration::min();
    std::ignore = visit_records<SessionEvent>(reply->events, [&](SessionEvent& event, ByteView) {
      if (!try_insert_key(event)) {
        return;
      }
      if (event.report.start_time >= earlier_end_time) {
        batch.events.push_back(std::move(event));
      } else if (event.report.start_time >= batch.start_time) {
        batch.earlier_events.push_back(std::move(event));
      }
    });
  }
  return batch;
}

bool EventTail::try_insert_key(const SessionEvent& event) {
  if (keys_.size() >= generation_key_count_max) {
    previous_keys_ = std::exchange(keys_, {});
  }
  const std::uint64_t key = absl::HashOf(get_event_key(event));
  return !previous_keys_.contains(key) && keys_.insert(key).second;
}

}  // namespace twinrender
