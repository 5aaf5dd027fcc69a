#include "logic/state/entity_store.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <map>
#include <random>

#include "support/brute_force_nearest.h"

namespace twinrender {
namespace {

TEST(EntityStore, find_nearest_equals_brute_force) {
  constexpr std::int32_t limit = std::numeric_limits<std::int32_t>::max() - 40'000;
  std::mt19937 random(1);
  for (const auto& [view_range_cm, origin] : {std::pair{15'000, 0}, {21'844, limit}, {101, -limit}, {30'001, 0}}) {
    // Rounding makes many entities share a position or a distance.
    const auto draw_coordinate = [&, offset = origin] {
      const int rounding = random() % 2 == 0 ? 1 : 2500;
      return offset + std::uniform_int_distribution(-40'000, 40'000)(random) / rounding * rounding;
    };
    EntityStore store(view_range_cm);
    std::vector<Entity> entities;
    for (EntityId index = 0; index < 3000; ++index) {
      entities.push_back({.id = game_entity_bit | index, .position = {draw_coordinate(), draw_coordinate()}});
      store.put_entity(entities.back());
    }
    for (int query = 0; query < 300; ++query) {
      const WorldPosition center{draw_coordinate(), draw_coordinate()};
      const std::int32_t range_cm = std::array{0, 2500, view_range_cm, 50'000}[query % 4];
      const std::size_t count_max = random() % 100;
      ASSERT_EQ(copy_entities(store.find_nearest(center, range_cm, count_max)),
                find_nearest_by_brute_force(entities, center, range_cm, count_max))
          << "view_range_cm=" << view_range_cm << " query=" << query;
    }
  }
}

TEST(EntityStore, find_nearest_beyond_the_view_range_examines_only_nearby_entities) {
  std::mt19937 random(1);
  std::uniform_int_distribution coordinate(-200, 200);
  const auto draw_position = [&] { return WorldPosition{2500 * coordinate(random), 2500 * coordinate(random)}; };
  for (const std::int32_t view_range_cm : {15'000, 30'001}) {
    EntityStore store(view_range_cm);
    std::vector<Entity> entities;
    for (EntityId index = 0; index < 20'000; ++index) {
      entities.push_back({.id = game_entity_bit | index, .position = draw_position()});
      store.put_entity(entities.back());
    }
    for (int query = 0; query < 200; ++query) {
      const WorldPosition center = draw_position();
      const std::int32_t range_cm = query % 2 == 0 ? view_range_cm + 1 : std::numeric_limits<std::int32_t>::max();
      const std::size_t count_max = 1 + random() % 50;
      ASSERT_EQ(copy_entities(store.find_nearest(center, range_cm, count_max)),
                find_nearest_by_brute_force(entities, center, range_cm, count_max));
      std::vector<NearbyEntity> result;
      ASSERT_LT(store.collect_nearest({center, range_cm, count_max}, result), entities.size() / 20);
    }
  }
}

TEST(EntityStore, find_nearest_of_a_huge_range_skips_empty_space) {
  constexpr std::int32_t limit = std::numeric_limits<std::int32_t>::max();
  std::mt19937 random(1);
  std::uniform_int_distribution coordinate(-500'000, 500'000);
  EntityStore store(15'000);
  std::vector<Entity> entities;
  for (EntityId index = 0; index < 30'000; ++index) {
    entities.push_back({.id = game_entity_bit | index, .position = {coordinate(random), coordinate(random)}});
    store.put_entity(entities.back());
  }
  for (const WorldPosition position : {WorldPosition{limit, limit}, {-limit - 1, -limit - 1}, {-limit, 7}}) {
    store.put_entity(entities.emplace_back(Entity{.id = game_entity_bit | entities.size(), .position = position}));
  }
  for (const WorldPosition center :
       {WorldPosition{40'000'000, -30'000'000}, {limit, limit}, {-limit - 1, 1000}, {-1'000'000'000, -limit}}) {
    for (const std::int32_t range_cm : {10'000'000, limit}) {
      ASSERT_EQ(copy_entities(store.find_nearest(center, range_cm, 8)),
                find_nearest_by_brute_force(entities, center, range_cm, 8));
      std::vector<NearbyEntity> result;
      EXPECT_LT(store.collect_nearest({center, range_cm, 8}, result), entities.size() / 20);
    }
  }
}

TEST(EntityStore, find_nearest_sees_changes_after_an_earlier_query) {
  constexpr std::int32_t range_cm = 15'000;
  std::mt19937 random(1);
  std::uniform_int_distribution coordinate(-range_cm, range_cm);
  EntityStore store(range_cm);
  std::vector<Entity> entities;
  for (std::uint32_t step = 0; step < 3000; ++step) {
    const Entity entity{
        .id = game_entity_bit | random() % 40, .position = {coordinate(random), coordinate(random)}, .kind = step};
    std::erase_if(entities, [&](const Entity& other) { return other.id == entity.id; });
    if (step % 3 == 0) {
      store.remove_entity(entity.id);
    } else {
      store.put_entity(entities.emplace_back(entity));
    }
    ASSERT_EQ(copy_entities(store.find_nearest(entity.position, range_cm, 20)),
              find_nearest_by_brute_force(entities, entity.position, range_cm, 20))
        << "step=" << step;
  }
}

TEST(EntityStore, find_nearest_in_a_crowd_examines_few_entities_at_any_range) {
  std::mt19937 random(1);
  for (const std::int32_t radius_cm : {0, 15'000}) {
    std::uniform_int_distribution coordinate(-radius_cm, radius_cm);
    EntityStore store(15'000);
    std::vector<Entity> entities;
    for (EntityId index = 0; index < 30'000; ++index) {
      entities.push_back({.id = game_entity_bit | index, .position = {coordinate(random), coordinate(random)}});
      store.put_entity(entities.back());
    }
    for (const std::int32_t range_cm : {15'000, 20'000, std::numeric_limits<std::int32_t>::max()}) {
      for (const WorldPosition center : {entities[0].position, entities[1].position, {16'000, 100}, {-100, -16'000}}) {
        ASSERT_EQ(copy_entities(store.find_nearest(center, range_cm, 8)),
                  find_nearest_by_brute_force(entities, center, range_cm, 8));
        std::vector<NearbyEntity> result;
        EXPECT_LT(store.collect_nearest({center, range_cm, 8}, result), entities.size() / 30);
      }
    }
  }
}

TEST(EntityStore, find_nearest_at_tick_start_ignores_the_changes_of_the_tick) {
  for (std::uint32_t seed = 0; seed < 40; ++seed) {
    std::mt19937 random(seed);
    const std::int32_t extent_cm = std::array{10, 10'000, 100'000}[seed % 3];
    std::uniform_int_distribution coordinate(-extent_cm, extent_cm);
    EntityStore store(seed % 2 == 0 ? 15'000 : 30'001);
    std::vector<Entity> entities;
    for (std::uint32_t tick = 1; tick < 20; ++tick) {
      store.begin_tick(tick);
      const std::vector<Entity> start_entities = entities;
      for (std::uint32_t step = 0; step < 60; ++step) {
        const Entity entity{
            .id = game_entity_bit | random() % 100, .position = {coordinate(random), coordinate(random)}, .kind = step};
        std::erase_if(entities, [&](const Entity& other) { return other.id == entity.id; });
        step % 4 == 0 ? store.remove_entity(entity.id) : store.store_entity(entities.emplace_back(entity));
        // The first query comes in the middle of a tick.
        if (tick > 2 && random() % 8 == 0) {
          const NearestQuery query{entity.position, random() % 4 == 0 ? 10'000'000 : extent_cm, random() % 120};
          std::vector<NearbyEntity> expected;
          std::ranges::transform(
              find_nearest_by_brute_force(start_entities, query.center, query.range_cm, query.count_max),
              std::back_inserter(expected), describe_entity);
          ASSERT_EQ(store.find_nearest_at_tick_start(query), expected) << "seed=" << seed << " tick=" << tick;
          ASSERT_EQ(copy_entities(store.find_nearest(query.center, query.range_cm, query.count_max)),
                    find_nearest_by_brute_force(entities, query.center, query.range_cm, query.count_max));
        }
      }
    }
  }
}

TEST(EntityStore, timers_run_once_in_a_later_tick) {
  EntityStore store(15'000);
  store.begin_tick(10);
  store.set_timer(game_entity_bit | 1U, 11);
  store.set_timer(game_entity_bit | 1U, 30);
  store.set_timer(game_entity_bit | 2U, 3);
  store.set_timer(game_entity_bit | 3U, 11);
  store.remove_entity(game_entity_bit | 3U);
  EXPECT_EQ(store.take_due_timer(), std::nullopt);
  store.begin_tick(11);
  EXPECT_EQ(store.take_due_timer(), game_entity_bit | 2U);
  EXPECT_EQ(store.take_due_timer(), std::nullopt);
  store.begin_tick(99);
  EXPECT_EQ(store.take_due_timer(), game_entity_bit | 1U);
  EXPECT_EQ(store.take_due_timer(), std::nullopt);
}

TEST(EntityStore, timers_that_are_set_repeatedly_run_once_in_id_order) {
  EntityStore store(15'000);
  for (Tick tick = 1; tick <= 100; ++tick) {
    store.begin_tick(tick);
    ASSERT_EQ(store.take_due_timer(), std::nullopt);
    for (const api::Tick due_tick : {tick.get_value() + 1, api::Tick{200}}) {
      store.set_timer(game_entity_bit | 2U, due_tick);
      store.set_timer(game_entity_bit | 1U, due_tick);
    }
  }
  store.begin_tick(200);
  EXPECT_EQ(store.take_due_timer(), game_entity_bit | 1U);
  EXPECT_EQ(store.take_due_timer(), game_entity_bit | 2U);
  EXPECT_EQ(store.take_due_timer(), std::nullopt);
}

TEST(EntityStore, random_timers_run_in_the_order_of_their_ticks_and_ids) {
  std::mt19937 random(1);
  EntityStore store(15'000);
  std::map<EntityId, api::Tick> expected_ticks;
  for (api::Tick tick = 1; tick < 5000; tick += 1 + random() % 3) {
    store.begin_tick(tick);
    const auto change_timer = [&] {
      const EntityId id = game_entity_bit | random() % 200;
      const api::Tick due_tick = tick + 1 + random() % 20;
      const bool is_removal = random() % 4 == 0;
      store.begin_transaction();
      is_removal ? store.remove_entity(id) : store.set_timer(id, due_tick);
      if (random() % 4 == 0) {
        store.roll_back_transaction();
        return;
      }
      store.commit_transaction();
      expected_ticks[id] = due_tick;
      if (is_removal) {
        expected_ticks.erase(id);
      }
    };
    for (int count = 0; count < 20; ++count) {
      change_timer();
    }
    const auto find_earliest = [&] {
      return std::ranges::min_element(expected_ticks, {}, [](const auto& timer) { return timer.second; });
    };
    for (; find_earliest()->second <= tick; change_timer()) {
      ASSERT_EQ(store.take_due_timer(), find_earliest()->first);
      expected_ticks.erase(find_earliest());
    }
    ASSERT_EQ(store.take_due_timer(), std::nullopt);
  }
}

/// A queue that kept them would have to be rebuilt in some tick.
TEST(EntityStore, replaced_timers_take_no_memory) {
  constexpr EntityId timer_count = 5000;
  EntityStore store(15'000);
  const auto replace_timers = [&](api::Tick first_tick) {
    for (EntityId index = 0; index < timer_count; ++index) {
      store.set_timer(game_entity_bit | index, first_tick + index % 100);
    }
    return mallinfo2().uordblks;
  };
  const std::size_t first_size = replace_timers(1000);
  for (api::Tick round = 2; round <= 20; ++round) {
    ASSERT_LT(replace_timers(1000 * round), first_size + timer_count * sizeof(EntityId));
  }
}

TEST(EntityStore, game_neither_creates_nor_removes_avatars) {
  EntityStore store(15'000);
  store.put_entity({.id = 1});
  EXPECT_EQ(store.find_entity(1), nullptr);
  store.store_entity({.id = 1});
  store.remove_entity(1);
  EXPECT_NE(store.find_entity(1), nullptr);
}

TEST(EntityStoreSnapshot, keeps_overdue_timers_in_their_order) {
  EntityStore store(15'000);
  store.set_timer(game_entity_bit | 1U, 20);
  store.set_timer(game_entity_bit | 2U, 10);
  store.begin_tick(30);
  Bytes snapshot;
  WireWriter writer(snapshot);
  store.save(writer);
  EntityStore copy(15'000);
  WireReader reader(snapshot);
  ASSERT_TRUE(copy.load_part(reader));
  EXPECT_EQ(copy.get_hash(), store.get_hash());
  EXPECT_EQ(copy.take_due_timer(), game_entity_bit | 2U);
}

}  // namespace
}  // namespace twinrender
