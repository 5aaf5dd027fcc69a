#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/environment.h"
#include "protocol/time.h"

namespace twinrender {

/// Chooses the cluster that an edge belongs to: the configured one, or else that of most of its configured feed nodes.
/// The edge leaves it only for a cluster that continues its world or an earlier state of that, after `recover` or
/// `restore`, and never returns.
class ClusterChoice {
 public:
  explicit ClusterChoice(std::size_t feed_node_count, std::uint64_t configured_id = 0)
      : feed_node_count_(feed_node_count),
        cluster_id_(configured_id != 0 ? std::optional(configured_id) : std::nullopt) {}

  void follow_successor(std::uint64_t predecessor_id, std::uint64_t successor_id) {
    if (cluster_id_ == predecessor_id) {
      change_cluster(successor_id);
    }
  }

  /// Takes FeedPong::ancestor_ids. It follows a cluster that shares an ancestor with its own, as after the restore of a
  /// backup from before a recovery, if that cluster was created after the own one's last tick. Any other may be an
  /// abandoned continuation whose machines have returned.
  void handle_ancestors(std::uint64_t cluster_id, const std::vector<std::uint64_t>& ancestor_ids,
                        bool is_bootstrapped_since_last_tick) {
    if (is_bootstrapped_since_last_tick && cluster_id_ != cluster_id && !former_ids_.contains(cluster_id) &&
        std::ranges::any_of(ancestor_ids, [this](std::uint64_t id) { return former_ids_.contains(id); })) {
      change_cluster(cluster_id);
    }
    if (cluster_id_ == cluster_id) {
      former_ids_.insert(ancestor_ids.begin(), ancestor_ids.end());
    }
  }

  /// Records a node's answer. Returns true if the node serves the chosen cluster. See FeedPong for aliases.
  bool handle_answer(TimePoint now, ConnectionId connection_id, std::uint64_t cluster_id,
                     const std::vector<std::uint64_t>& aliases = {}) {
    answers_[connection_id] = cluster_id;
    first_answer_time_ = std::min(first_answer_time_, now);
    if (!cluster_id_) {
      const std::size_t count = count_answers(cluster_id);
      const bool is_final = answers_.size() >= feed_node_count_ || now - first_answer_time_ >= answer_timeout;
      const bool is_most_common =
          std::ranges::none_of(answers_, [&](const auto& other) { return count_answers(other.second) > count; });
      if (2 * count > feed_node_count_ || (is_final && is_most_common)) {
        cluster_id_ = cluster_id;
        aliases_ = aliases;
      }
    } else if (const auto alias = std::ranges::find(aliases_, cluster_id);
               alias != aliases_.end() && count_answers(cluster_id) > count_answers(*cluster_id_)) {
      std::swap(*alias, *cluster_id_);
    }
    return cluster_id_ == cluster_id;
  }

  void handle_disconnect(ConnectionId connection_id) { answers_.erase(connection_id); }

  [[nodiscard]] const std::optional<std::uint64_t>& get_cluster_id() const { return cluster_id_; }
  /// Returns whether the connection's last answer named another cluster.
  [[nodiscard]] bool is_foreign(ConnectionId connection_id) const {
    const auto answer = answers_.find(connection_id);
    return cluster_id_ && answer != answers_.end() && answer->second != *cluster_id_;
  }
  /// Returns the cluster of each foreign connection.
  [[nodiscard]] std::map<ConnectionId, std::uint64_t> list_foreign_nodes() const {
    std::map<ConnectionId, std::uint64_t> nodes = answers_;
    std::erase_if(nodes, [&](const auto& answer) { return !is_foreign(answer.first); });
    return nodes;
  }

 private:
  /// How long the choice waits for a majority, which may be down or out of reach.
  static constexpr Duration answer_timeout = 250ms;

  void change_cluster(std::uint64_t cluster_id) {
    former_ids_.insert(cluster_id_.value_or(0));
    cluster_id_ = cluster_id;
    aliases_.clear();
  }

  [[nodiscard]] std::size_t count_answers(std::uint64_t cluster_id) const {
    return std::ranges::count_if(answers_, [&](const auto& answer) { return answer.second == cluster_id; });
  }

  std::size_t feed_node_count_;
  std::map<ConnectionId, std::uint64_t> answers_;
  TimePoint first_answer_time_ = never;
  std::optional<std::uint64_t> cluster_id_;
  std::vector<std::uint64_t> aliases_;
  /// The clusters that the edge has left, and the ancestors of those and of the present one.
  std::set<std::uint64_t> former_ids_;
};

}  // namespace twinrender
