#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "daemon/cluster_admin.h"

namespace twinrender {

struct EventBatch {
  std::vector<SessionEvent> events;
  /// From before the dashboard's start, so they belong to no sample.
  std::vector<SessionEvent> earlier_events;
  /// A logic node has stopped answering, has restarted or had too many, so events may be missing.
  bool has_gap = false;
  /// No batch has an event from before this time, since the Unix epoch.
  Duration start_time{};
};

/// Merges the events that the logic nodes store into one stream without duplicates. It does no I/O.
class EventTail {
 public:
  /// now is since the Unix epoch.
  explicit EventTail(Duration now) : creation_time_(now) {}

  /// Returns where the next query of the node starts.
  [[nodiscard]] TimelinePosition get_position(NodeId node_id) const;
  /// Takes the latest reply of each node that has one, which may be that of the previous call.
  [[nodiscard]] EventBatch merge_replies(const std::map<NodeId, const TimelineReply*>& replies);

 private:
  struct Node {
    TimelinePosition position;
    bool has_replied = true;  ///< In the last call.
  };

  /// Returns false for a duplicate.
  [[nodiscard]] bool try_insert_key(const SessionEvent& event);

  Duration creation_time_;
  std::optional<Duration> start_time_;
  std::map<NodeId, Node> nodes_;
  /// The hashes of the recent events' keys, in two generations.
  absl::flat_hash_set<std::uint64_t> keys_;
  absl::flat_hash_set<std::uint64_t> previous_keys_;
};

}  // namespace twinrender
