#pragma once

#include <gtest/gtest.h>

#include "support/feed_cluster.h"

namespace twinrender {

/// Outlives the nodes that run these builds.
struct GameBuilds {
  GameBuilds() { undeclared_game.points_per_tap = 10; }

  MarkerGame undeclared_game;
  RevisedMarkerGame revised_game;
  RevisedMarkerGame revised_only_game{false};
};

/// A cluster in which session 1 has tapped once.
class ScoringCluster : public testing::Test, public GameBuilds, public FeedCluster {
 protected:
  ScoringCluster() {
    client.submit_command(make_join(1, boot_id));
    run_for(100ms);
    commit_tap();
  }

  void commit_tap() { EXPECT_TRUE(try_commit_tap(1)); }
  [[nodiscard]] std::uint32_t get_score() const { return version->find_session(1)->avatar.kind; }
  [[nodiscard]] ReplicaStatus get_status(std::size_t index) const { return nodes[index]->logic->get_replica_status(); }

  [[nodiscard]] std::vector<std::size_t> list_halted_nodes() const {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < node_count; ++index) {
      if (nodes[index]->logic && get_status(index).halt) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }
};

}  // namespace twinrender
