#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "logic/consensus/membership.h"

namespace twinrender {

/// How long each other voter takes for a reply that needs a write, such as a vote: a round trip and a sync.
class ReplyLatencies {
 public:
  /// One delayed reply, as after a pause, has no effect.
  void add_sample(NodeId id, Duration latency) {
    Samples& samples = samples_.try_emplace(id, Samples{latency, latency}).first->second;
    samples.previous = std::exchange(samples.latest, latency);
  }

  void retain_voters(const Membership& members) {
    std::erase_if(samples_, [&](const auto& entry) { return !has_voter(members, entry.first); });
  }

  /// Returns 0 without a sample.
  [[nodiscard]] Duration get_latency(NodeId id) const {
    const auto entry = samples_.find(id);
    return entry == samples_.end() ? Duration{} : std::min(entry->second.previous, entry->second.latest);
  }

  /// Returns the time in which node_id gets the votes of a quorum, even if the fastest other voter has failed.
  [[nodiscard]] Duration get_election_latency(NodeId node_id, const Membership& members) const {
    std::vector<Duration> latencies;
    for (const Member& member : members) {
      if (member.is_voter && member.id != node_id) {
        latencies.push_back(get_latency(member.id));
      }
    }
    std::ranges::sort(latencies);
    return latencies.empty() ? Duration{}
                             : latencies[std::min(get_quorum_size(latencies.size() + 1) - 1, latencies.size() - 1)];
  }

 private:
  struct Samples {
    Duration previous;
    Duration latest;
  };

  std::map<NodeId, Samples> samples_;
};

}  // namespace twinrender
