#include "edge/replica/world_version.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <map>
#include <random>

#include "logic/feed/update_builder.h"
#include "support/brute_force_nearest.h"
#include "support/logic_script.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

/// Feeds the replicas of several edges straight from a LogicState.
class ReplicaSet : public LogicScript {
 public:
  static constexpr std::uint64_t edge_count = 3;

  explicit ReplicaSet(std::int32_t view_range_cm = 15'000) : LogicScript(view_range_cm) {
    apply_commands({});
    for (BootId boot_id = 0; boot_id < edge_count; ++boot_id) {
      subscribe_edge(boot_id);
    }
  }

  void subscribe_edge(BootId boot_id, bool should_corrupt_entities = false) {
    if (versions[boot_id]) {
      builder_.remove_edge(boot_id);
    }
    builder_.add_edge(boot_id, game.get_profile().visible_entity_count_max);
    versions[boot_id] = std::make_shared<WorldVersion>(game.get_profile(), should_corrupt_entities);
    receive_update(boot_id);
  }

  void run_tick(const std::vector<Command>& commands) {
    builder_.add_tick(apply_commands(commands));
    for (BootId boot_id = 0; boot_id < edge_count; ++boot_id) {
      receive_update(boot_id);
    }
  }

  /// Returns the state hash, and the visible entities in id order.
  static std::pair<std::uint64_t, std::vector<Entity>> get_view(const WorldVersion& version, SessionId session_id,
                                                                VisibilityCache cache = {}) {
    std::vector<const Entity*> entities;
    const std::uint64_t hash = version.collect_visible_entities(*version.find_session(session_id), cache, entities);
    std::ranges::sort(entities, {}, &Entity::id);
    return {hash, copy_entities(entities)};
  }

  std::array<WorldVersionPointer, edge_count> versions;
  std::array<Bytes, edge_count> messages;

 private:
  void receive_update(BootId boot_id) {
    messages[boot_id] = builder_.take_update(boot_id, 1, {});
    const FeedResponse response = *decode_message<FeedResponse>(messages[boot_id]);
    versions[boot_id] = versions[boot_id]->apply_update(std::get<FeedUpdate>(response));
    check_invariant(versions[boot_id] != nullptr, "the update of boot_id={} is inconsistent", boot_id);
  }

  UpdateBuilder builder_{state};
};

/// Sessions join, walk, teleport, gather on shared positions, tap, change edges and close at random.
class RandomCity : public ReplicaSet {
 public:
  explicit RandomCity(std::int32_t extent_cm) : extent_cm_(extent_cm) {}

  void run_random_tick() {
    std::vector<Command> commands;
    for (int index = 0; index < 60; ++index) {
      add_random_commands(1 + random_() % session_id_max, commands);
    }
    run_tick(commands);
    if (random_() % 20 == 0) {
      subscribe_edge(random_() % edge_count);
    }
  }

  void expect_replicas_equal_state() {
    const std::vector<Entity> entities =
        copy_entities(state.get_entities().find_nearest({}, std::numeric_limits<std::int32_t>::max(), SIZE_MAX));
    std::map<SessionId, std::uint64_t> hashes;
    std::size_t instance_count = 0;
    for (BootId boot_id = 0; boot_id < edge_count; ++boot_id) {
      for (const auto& [session_id, epoch] : versions[boot_id]->list_instances()) {
        ++instance_count;
        ASSERT_TRUE(find_session(session_id)->has_instance({epoch, boot_id}));
        const SessionView& session = *versions[boot_id]->find_session(session_id);
        ASSERT_EQ(session, find_session(session_id)->inputs);
        ASSERT_EQ(session.avatar, *state.get_entities().find_entity(session_id));
        const auto hint = static_cast<SquaredDistance>(random_() >> (1 + random_() % 31));
        const auto [hash, visible] = get_view(*versions[boot_id], session_id, {hint});
        ASSERT_EQ(visible, find_visible(entities, session.avatar)) << "session_id=" << session_id;
        ASSERT_EQ(hashes.emplace(session_id, hash).first->second, hash) << "session_id=" << session_id;
      }
    }
    ASSERT_EQ(instance_count, state.get_sessions().get_instance_count());
  }

 private:
  static constexpr std::uint64_t session_id_max = 400;

  static std::vector<Entity> find_visible(std::vector<Entity> entities, const Entity& avatar) {
    std::erase(entities, avatar);
    entities = find_nearest_by_brute_force(std::move(entities), avatar.position, 15'000, 64);
    std::ranges::sort(entities, {}, &Entity::id);
    return entities;
  }

  WorldPosition draw_position(WorldPosition center, std::int32_t range_cm) {
    std::uniform_int_distribution offset(-range_cm, range_cm);
    const std::int32_t rounding = random_() % 2 == 0 ? 1 : 3750;
    return {(center.east_cm + offset(random_)) / rounding * rounding,
            (center.north_cm + offset(random_)) / rounding * rounding};
  }

  void add_random_commands(SessionId id, std::vector<Command>& commands) {
    const Session* session = find_session(id);
    if (session == nullptr) {
      commands.emplace_back(make_join(id, random_() % edge_count, draw_position({}, extent_cm_)));
      return;
    }
    const InputSequence last = session->inputs.input_sequence;
    const StreamEpoch epoch = session->highest_epoch;
    const WorldPosition position = random_() % 10 == 0
                                       ? draw_position({}, extent_cm_)
                                       : draw_position(state.get_entities().find_entity(id)->position, 2000);
    const std::array<Command, 5> choices{
        InputCommand{id, last + 1, last, MarkerGame::encode_position(position)}, make_tap(id, last + 1),
        make_tap(id, last + 2, last), AttachCommand{id, epoch + 1, epoch, random_() % edge_count},
        random_() % 30 == 0 ? Command(CloseCommand{id, epoch}) : Command(DetachCommand{id, epoch})};
    for (int index = 0; index < 3; ++index) {
      commands.push_back(choices[random_() % choices.size()]);
    }
  }

  std::int32_t extent_cm_;
  std::mt19937 random_{1};
};

TEST(WorldVersion, equals_brute_force_on_every_instruction_set) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const std::int32_t extent_cm : {3000, 20'000, 100'000}) {
      RandomCity city(extent_cm);
      for (int tick = 1; tick <= 100; ++tick) {
        city.run_random_tick();
        if (tick % 10 == 0) {
          ASSERT_NO_FATAL_FAILURE(city.expect_replicas_equal_state())
              << hwy::TargetName(target) << " extent_cm=" << extent_cm << " tick=" << tick;
        }
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

/// Edge 0 has the first few sessions, edge 1 has their twins, and the others' edge is not fed.
class Crowd : public ReplicaSet {
 public:
  static constexpr std::uint64_t viewer_count = 6;

  Crowd(std::uint64_t session_count, std::int32_t extent_cm, std::int32_t view_range_cm = 15'000)
      : ReplicaSet(view_range_cm), session_count_(session_count) {
    std::vector<Command> commands;
    for (SessionId id = 1; id <= session_count; ++id) {
      commands.emplace_back(make_join(id, id <= viewer_count ? 0 : edge_count, draw_position({}, extent_cm)));
      if (id <= viewer_count) {
        commands.emplace_back(AttachCommand{id, 2, 1, 1});
      }
    }
    run_tick(commands);
  }

  /// Moves each session for which should_move(avatar) holds by up to step_cm along each axis.
  void move_sessions(std::int32_t step_cm, const auto& should_move) {
    std::vector<Command> commands;
    for (SessionId id = 1; id <= session_count_; ++id) {
      if (const Entity& avatar = *state.get_entities().find_entity(id); should_move(avatar)) {
        const InputSequence last = find_session(id)->inputs.input_sequence;
        commands.emplace_back(
            InputCommand{id, last + 1, last, MarkerGame::encode_position(draw_position(avatar.position, step_cm))});
      }
    }
    run_tick(commands);
  }

  void expect_exact_views() {
    for (SessionId id = 1; id <= viewer_count; ++id) {
      const Entity avatar = *state.get_entities().find_entity(id);
      std::vector<Entity> expected =
          copy_entities(state.get_entities().find_nearest(avatar.position, game.get_profile().view_range_cm, 65));
      std::erase(expected, avatar);
      expected.resize(std::min<std::size_t>(expected.size(), 64));
      std::ranges::sort(expected, {}, &Entity::id);
      ASSERT_EQ(get_view(*versions[0], id).second, expected) << "session_id=" << id << " tick=" << state.get_tick();
      ASSERT_EQ(get_view(*versions[0], id), get_view(*versions[1], id));
    }
  }

  std::mt19937 random{1};

 private:
  WorldPosition draw_position(WorldPosition center, std::int32_t range_cm) {
    std::uniform_int_distribution offset(-range_cm, range_cm);
    return {center.east_cm + offset(random), center.north_cm + offset(random)};
  }

  std::uint64_t session_count_;
};

TEST(WorldVersion, views_stay_exact_while_a_crowd_moves_and_disperses) {
  for (const std::int32_t range_cm : {15'000, 21'000, 50}) {
    Crowd crowd(4000, range_cm * 2 / 3, range_cm);
    for (int tick = 1; tick <= 600; ++tick) {
      if (tick % 50 == 0) {
        // A viewer's neighbors all leave in one tick.
        const WorldPosition center =
            crowd.state.get_entities().find_entity(1 + tick / 50 % Crowd::viewer_count)->position;
        crowd.move_sessions(2 * range_cm, [&](const Entity& avatar) {
          return avatar.id > Crowd::viewer_count && std::abs(avatar.position.east_cm - center.east_cm) < range_cm / 4 &&
                 std::abs(avatar.position.north_cm - center.north_cm) < range_cm / 4;
        });
      } else {
        crowd.move_sessions(range_cm / 15, [&](const Entity&) { return crowd.random() % 30 == 0; });
      }
      if (tick % 7 == 0) {
        crowd.subscribe_edge(1);
      }
      ASSERT_NO_FATAL_FAILURE(crowd.expect_exact_views()) << "range_cm=" << range_cm;
    }
  }
}

TEST(WorldVersion, feed_follows_the_visible_entities_and_not_the_crowd) {
  constexpr std::size_t session_count = 15'000;
  Crowd crowd(session_count, 13'000);
  crowd.move_sessions(100, [](const Entity&) { return true; });
  // A move takes at least 4 bytes, and every viewer has over a third of the crowd in its neighborhood.
  EXPECT_LT(crowd.messages[0].size(), 2 * session_count);
  crowd.expect_exact_views();
}

TEST(WorldVersion, tiles_that_no_session_needs_are_dropped) {
  Crowd crowd(15'000, 13'000);
  crowd.move_sessions(5000, [](const Entity& avatar) { return avatar.id <= Crowd::viewer_count; });
  for (int tick = 0; tick < 128; ++tick) {
    crowd.run_tick({});
  }
  crowd.subscribe_edge(1);
  crowd.move_sessions(100, [](const Entity& avatar) { return avatar.id > Crowd::viewer_count; });
  EXPECT_EQ(crowd.messages[0].size(), crowd.messages[1].size());
}

TEST(WorldVersion, supports_a_view_range_beyond_sixteen_bits) {
  ReplicaSet replicas(100'000);
  replicas.run_tick({make_join(1, 0, {49'999, 0}), make_join(2, 1, {149'900, 0}), make_join(3, 1, {-50'100, 0}),
                     make_join(4, 1, {-99'000, -99'000})});
  const std::vector<Entity> visible = ReplicaSet::get_view(*replicas.versions[0], 1).second;
  ASSERT_EQ(visible.size(), 1U);
  EXPECT_EQ(visible[0].id, 2U);
}

TEST(WorldVersion, hash_covers_the_view_and_nothing_else) {
  ReplicaSet replicas;
  const auto get_hash = [&](BootId boot_id) { return ReplicaSet::get_view(*replicas.versions[boot_id], 1).first; };
  replicas.run_tick(
      {make_join(1, 0), AttachCommand{1, 2, 1, 1}, make_join(2, 2, {9000, 0}), make_join(3, 0, {90'000})});
  const WorldVersionPointer first_version = replicas.versions[0];
  const auto first_view = ReplicaSet::get_view(*first_version, 1);
  replicas.run_tick({make_tap(3, 1)});
  EXPECT_EQ(get_hash(0), first_view.first);
  replicas.run_tick({make_tap(2, 1)});
  EXPECT_NE(get_hash(0), first_view.first);
  EXPECT_EQ(get_hash(0), get_hash(1));
  EXPECT_EQ(ReplicaSet::get_view(*first_version, 1), first_view) << "an old version must not change";
  replicas.subscribe_edge(1, true);
  EXPECT_NE(get_hash(0), get_hash(1));
}

TEST(WorldVersion, entity_hash_is_part_of_the_protocol) {
  EXPECT_EQ(hash_entity({1, {2, -3}, {4, 5}, 6, 7, {8}}), 0x1156BE60A0EAF208U);
}

TEST(WorldVersion, edge_receives_and_keeps_only_its_own_cells) {
  ReplicaSet replicas;
  replicas.run_tick({make_join(1, 0), make_join(2, 1, {90'000, 0})});
  replicas.run_tick({make_tap(2, 1)});
  EXPECT_EQ(replicas.messages[0].size(), replicas.messages[2].size());
  EXPECT_GT(replicas.messages[1].size(), replicas.messages[2].size());
  EXPECT_EQ(replicas.versions[1]->get_cell_count(), 1U);
  replicas.run_tick({DetachCommand{2, 1}});
  EXPECT_EQ(replicas.versions[1]->get_cell_count(), 0U);
}

TEST(WorldVersion, damaged_update_is_rejected_or_stays_usable) {
  ReplicaSet replicas;
  replicas.run_tick({make_join(1, 0), make_join(2, 0, {9000, 0})});
  const WorldVersionPointer base = replicas.versions[0];
  replicas.run_tick({make_tap(1, 1), make_join(3, 0, {100, 0}), make_join(4, 0), CloseCommand{2, 1}});
  std::size_t rejected_count = 0;
  for (std::size_t bit = 0; bit < replicas.messages[0].size() * 8; ++bit) {
    Bytes message = replicas.messages[0];
    message[bit / 8] ^= 1U << bit % 8;
    const std::optional<FeedResponse> response = decode_message<FeedResponse>(message);
    const auto* update = response ? std::get_if<FeedUpdate>(&*response) : nullptr;
    const WorldVersionPointer version = update != nullptr ? base->apply_update(*update) : nullptr;
    if (!version) {
      ++rejected_count;
      continue;
    }
    for (const auto& [session_id, epoch] : version->list_instances()) {
      EXPECT_LE(ReplicaSet::get_view(*version, session_id).second.size(), 5U);
    }
  }
  EXPECT_GT(rejected_count, 400U);
}

}  // namespace
}  // namespace twinrender
