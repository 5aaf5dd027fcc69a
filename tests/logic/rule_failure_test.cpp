#include <gmock/gmock.h>

#include "logic/replica.h"
#include "logic/scoring_cluster.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

using testing::HasSubstr;

/// One function changes, creates and removes entities and timers, and then throws.
class ThrowingRules final : public MarkerGame {
 public:
  Entity open_session(World& world, api::SessionId session_id, ByteView payload) const override {
    throw_if_selected(world, "open_session");
    return MarkerGame::open_session(world, session_id, payload);
  }
  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    MarkerGame::apply_input(world, session_id, payload);
    throw_if_selected(world, "apply_input");
  }
  [[nodiscard]] EntityId predict_input_target(const Entity&, api::Tick, ByteView) const override {
    if (throwing_function == "predict_input_target") {
      throw std::bad_alloc();
    }
    return 0;
  }
  void handle_timer(World& world, EntityId id) const override {
    MarkerGame::handle_timer(world, id);
    throw_if_selected(world, "handle_timer");
  }
  void close_session(World& world, api::SessionId) const override { throw_if_selected(world, "close_session"); }

  std::string_view throwing_function;

 private:
  void throw_if_selected(World& world, std::string_view function_name) const {
    if (function_name == throwing_function) {
      world.remove_entity(game_entity_bit | 1U);
      world.put_entity({.id = game_entity_bit | 1U, .position = {900'000, 0}});
      world.put_entity({.id = game_entity_bit | 7U});
      world.set_timer(game_entity_bit | 7U, world.get_tick() + 1);
      throw std::out_of_range("index");
    }
  }
};

class RuleFailure : public testing::Test {
 protected:
  RuleFailure() { apply_commands({make_join(1, 10), make_tap(1, 1)}); }

  const TickEvents& apply_commands(const std::vector<Command>& commands, TickCount tick_count = 1) {
    records = encode_commands(commands);
    return state.apply_entry({.tick = state.get_tick() + tick_count, .commands = records});
  }

  ThrowingRules rules;
  LogicState state{rules.get_profile(), rules};
  Bytes records;
};

TEST_F(RuleFailure, input_is_acknowledged_without_an_effect) {
  const std::uint64_t hash = state.get_entities().get_hash();
  rules.throwing_function = "apply_input";
  apply_commands({make_tap(1, 2)});
  EXPECT_EQ(state.get_entities().get_hash(), hash);
  EXPECT_EQ(state.get_entities().find_nearest({}, 100, 10).size(), 2U);
  EXPECT_EQ(state.get_rule_failures().count, 1U);
  EXPECT_THAT(state.get_rule_failures().last_description, HasSubstr(R"(apply_input threw "index" for id=1)"));

  rules.throwing_function = "predict_input_target";
  apply_commands({make_tap(1, 3)});
  EXPECT_EQ(state.get_entities().find_entity(1)->kind, 2U);
}

TEST_F(RuleFailure, join_is_refused) {
  const std::uint64_t hash = state.get_hash();
  rules.throwing_function = "open_session";
  EXPECT_EQ(apply_commands({make_join(2, 10)}).rejections.at(0).value.reason, AttemptReason::join_rejected);
  EXPECT_EQ(state.get_hash(), hash);
}

TEST_F(RuleFailure, timer_runs_once_and_session_closes) {
  rules.throwing_function = "handle_timer";
  apply_commands({}, 100);
  apply_commands({}, 100);
  EXPECT_EQ(state.get_rule_failures().count, 1U);
  rules.throwing_function = "close_session";
  apply_commands({CloseCommand{1, 1}});
  EXPECT_EQ(state.get_sessions().get_session_count(), 0U);
  EXPECT_THAT(state.get_entities().list_entity_ids(), testing::ElementsAre(game_entity_bit | 1U));
}

TEST_F(ScoringCluster, play_continues_after_the_rules_throw_on_every_voter) {
  static ThrowingRules rules;
  for (std::size_t index = 0; index < node_count; ++index) {
    restart_node(index, rules);
    run_for(2s);
  }
  rules.throwing_function = "apply_input";
  commit_tap();
  run_for(1s);
  EXPECT_EQ(get_score(), 1U);
  rules.throwing_function = {};
  commit_tap();
  EXPECT_EQ(get_score(), 2U);
  EXPECT_THAT(list_halted_nodes(), testing::IsEmpty());
  EXPECT_EQ(client.get_statistics().malformed_message_count, 0U);
}

class ThrowingMigration final : public MarkerGame {
 public:
  [[nodiscard]] std::uint32_t get_rules_version() const override { return 2; }
  [[nodiscard]] const GameLogic* get_previous_rules() const override { return &previous_; }
  void migrate_state(World& world, std::span<const EntityId> entity_ids) const override {
    Entity entity = *world.find_entity(entity_ids.front());
    entity.kind = 77;
    world.put_entity(entity);
    throw std::out_of_range("kind");
  }

 private:
  MarkerGame previous_;
};

TEST_F(ScoringCluster, rules_whose_migration_throws_do_not_activate_until_they_are_corrected) {
  static const ThrowingMigration rules;
  const auto roll_out = [this](const Game& build) {
    for (std::size_t index = 0; index < node_count; ++index) {
      restart_node(index, build);
      run_for(2s);
    }
    commit_tap();
  };
  roll_out(rules);
  EXPECT_EQ(get_score(), 2U);
  const ReplicaStatus status = get_status(find_leader());
  EXPECT_EQ(status.rules_version, 1U);
  EXPECT_EQ(status.rule_failures.count, 1U);
  EXPECT_THAT(status.rule_failures.last_description, HasSubstr(R"(migrate_state threw "kind")"));
  roll_out(revised_game);
  EXPECT_EQ(get_score(), 30U);
  EXPECT_THAT(list_halted_nodes(), testing::IsEmpty());
}

/// Its migration calls on_migration.
class ObservedMigration final : public MarkerGame {
 public:
  [[nodiscard]] std::uint32_t get_rules_version() const override { return 2; }
  [[nodiscard]] const GameLogic* get_previous_rules() const override { return &previous_; }
  void migrate_state(World& world, std::span<const EntityId>) const override { on_migration(world); }

  std::function<void(const World&)> on_migration = [](const World&) {};

 private:
  MarkerGame previous_;
};

/// A base class, so that the builds outlive the nodes.
struct ObservedBuilds {
  std::array<ObservedMigration, FeedCluster::node_count> builds;
};

class MigrationTrialTest : public ObservedBuilds, public ScoringCluster {
 protected:
  static void throw_error(const World&) { throw std::out_of_range("kind"); }

  void roll_out_builds() {
    for (std::size_t index = 0; index < node_count; ++index) {
      restart_node(index, builds[index]);
      run_for(2s);
    }
  }

  void expect_rules_version(RulesVersion expected_version) {
    commit_tap();
    EXPECT_THAT(list_halted_nodes(), testing::IsEmpty());
    for (std::size_t index = 0; index < node_count; ++index) {
      EXPECT_EQ(get_status(index).rules_version, expected_version) << "index=" << index;
    }
  }
};

TEST_F(MigrationTrialTest, corrected_leader_waits_for_the_members_whose_migration_throws) {
  for (ObservedMigration& build : builds) {
    build.on_migration = throw_error;
  }
  roll_out_builds();
  const std::size_t corrected_index = (find_leader() + 1) % node_count;
  restart_node(corrected_index, revised_game);
  run_for(2s);
  nodes[find_leader()]->logic->get_consensus().transfer_leadership(now, corrected_index + 1);
  run_for(2s);
  ASSERT_EQ(find_leader(), corrected_index);
  expect_rules_version(1);
  EXPECT_EQ(get_status(corrected_index).rules_awaited_member_ids.size(), 2U);
  EXPECT_TRUE(get_status((corrected_index + 1) % node_count).has_migration_failed);
}

TEST_F(MigrationTrialTest, one_throwing_follower_prevents_the_activation) {
  builds[2].on_migration = throw_error;
  roll_out_builds();
  ASSERT_NE(find_leader(), 2U);
  expect_rules_version(1);
  restart_node(2, builds[0]);
  run_for(2s);
  expect_rules_version(2);
}

TEST_F(MigrationTrialTest, is_repeated_if_the_state_has_changed_since) {
  // The first node that runs its second trial loses the leadership before it can commit another entry.
  std::optional<std::size_t> isolated_index;
  for (std::size_t index = 0; index < node_count; ++index) {
    builds[index].on_migration = [&, index, call_count = 0](const World& world) mutable {
      if (++call_count == 2 && !isolated_index) {
        isolated_index = index;
        nodes[index]->is_isolated = true;
      }
      if (world.find_entity(1)->kind > 1) {
        throw_error(world);
      }
    };
  }
  roll_out_builds();
  commit_tap();
  nodes[isolated_index.value()]->is_isolated = false;
  run_for(2s);
  nodes[find_leader()]->logic->get_consensus().transfer_leadership(now, *isolated_index + 1);
  run_for(2s);
  ASSERT_EQ(find_leader(), isolated_index);
  expect_rules_version(1);
}

TEST_F(MigrationTrialTest, is_repeated_by_a_member_that_skipped_a_failed_one) {
  bool should_throw = false;
  for (std::size_t index = 0; index < node_count; ++index) {
    builds[index].on_migration = [&](const World& world) {
      if (should_throw) {
        throw_error(world);
      }
    };
    should_throw = index == node_count - 1;
    restart_node(index, builds[index]);
    run_for(2s);
  }
  for (std::size_t index = 0; index < node_count; ++index) {
    EXPECT_TRUE(index == find_leader() || get_status(index).has_migration_failed) << "index=" << index;
  }
  expect_rules_version(1);
}

TEST_F(MigrationTrialTest, has_one_tick_on_all_nodes_and_is_not_repeated_by_the_activation) {
  std::vector<api::Tick> ticks;
  for (std::size_t index = 0; index < node_count; ++index) {
    builds[index].on_migration = [&, call_count = 0](const World& world) mutable {
      if (++call_count > 1) {
        ticks.push_back(world.get_tick());
      }
    };
    nodes[index]->egress_delay = 20ms;
  }
  roll_out_builds();
  expect_rules_version(2);
  EXPECT_EQ(ticks, std::vector(node_count, ticks.at(0)));
}

TEST_F(MigrationTrialTest, member_that_fails_in_it_causes_no_frame_gap) {
  builds[2].on_migration = [&, call_count = 0](const World&) mutable {
    if (++call_count == 2) {
      nodes[2]->is_isolated = true;
      std::ignore = take_longest_gap();
    }
  };
  roll_out_builds();
  ASSERT_TRUE(nodes[2]->is_isolated);
  EXPECT_LT(take_longest_gap(), 400ms);
  nodes[2]->is_isolated = false;
  restart_node(2, builds[0]);
  run_for(2s);
  expect_rules_version(2);
}

TEST_F(MigrationTrialTest, slow_member_does_not_pause_the_log) {
  builds[2].on_migration = [&](const World&) { nodes[2]->is_paused = nodes[2]->is_isolated = true; };
  roll_out_builds();
  std::ignore = take_longest_gap();
  for (int migration_count = 0; migration_count < 3; ++migration_count) {
    nodes[2]->is_paused = nodes[2]->is_isolated = false;
    run_for(1s);
  }
  EXPECT_LT(take_longest_gap(), 100ms);
  expect_rules_version(2);
}

TEST_F(MigrationTrialTest, known_issue_minority_that_throws_only_for_the_last_state_does_not_halt) {
  nodes[2]->egress_delay = 40ms;
  builds[2].on_migration = [call_count = 0](const World& world) mutable {
    if (++call_count > 1) {
      throw_error(world);
    }
  };
  roll_out_builds();
  commit_tap();
  EXPECT_KNOWN_FAILURE(EXPECT_FALSE(get_status(2).halt));
}

TEST_F(MigrationTrialTest, node_that_replays_the_activation_with_a_throwing_build_halts) {
  builds[0].on_migration = throw_error;
  Replica replica(builds[0]);
  ASSERT_NE(replica.apply_entry(encode_message(TickEntry{.tick = 1})), nullptr);
  EXPECT_EQ(replica.apply_entry(encode_message(TickEntry{.tick = 2, .rules_version = 2})), nullptr);
  EXPECT_EQ(replica.get_halt().value().cause, HaltCause::migration_failed);
}

}  // namespace
}  // namespace twinrender
