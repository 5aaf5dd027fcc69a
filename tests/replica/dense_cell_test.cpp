// Many entities that enter or leave one cell in one tick.
#include <gtest/gtest.h>

#include <ctime>
#include <random>
#include <set>

#include "logic/feed/viewed_cell.h"
#include "world/cell_edits.h"

namespace twinrender {
namespace {

constexpr std::int32_t view_range_cm = 15'000;
constexpr EntityId entity_count = 200'000;

double measure_cpu_time_s(const auto& action) {
  const std::clock_t start_time = std::clock();
  action();
  return static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
}

/// Returns true if action takes at most 10 times as long for the first entities of a cell as for its last ones.
testing::AssertionResult is_independent_of_order(const std::function<void(bool is_at_front)>& action) {
  const double back_time_s = measure_cpu_time_s([&] { action(false); });
  const double front_time_s = measure_cpu_time_s([&] { action(true); });
  return testing::AssertionResult(front_time_s < 10 * back_time_s)
         << "front_time_s=" << front_time_s << " back_time_s=" << back_time_s;
}

TEST(DenseCell, an_edge_removes_entities_in_linear_time) {
  const Grid grid(view_range_cm);
  const auto apply_edits = [&](const Bytes& edits, const Cell& cell) {
    return apply_cell_edits(grid, grid.get_cell_key({}), edits, cell, [](EditKind, Entity&) {}).value();
  };
  EXPECT_TRUE(is_independent_of_order([&](bool is_at_front) {
    constexpr EntityId removal_count = 2000;
    Bytes insertions;
    for (EntityId id = 1; id <= entity_count; ++id) {
      append_insertion(0, {.id = id}, insertions);
    }
    Bytes removals;
    for (EntityId index = 0; index < removal_count; ++index) {
      append_edit_header(index == 0 && !is_at_front ? entity_count - removal_count : 0, EditKind::removal, removals);
    }
    const Cell cell = apply_edits(removals, apply_edits(insertions, {}));
    ASSERT_EQ(cell.get_entities().size(), entity_count - removal_count);
    EXPECT_EQ(cell.get_entities().front().id, is_at_front ? removal_count + 1 : 1);
  }));
}

TEST(DenseCell, a_logic_node_inserts_entities_in_linear_time) {
  EXPECT_TRUE(is_independent_of_order([&](bool is_at_front) {
    constexpr EntityId insertion_count = 20'000;
    EntityStore store(view_range_cm);
    for (EntityId index = 0; index < entity_count; ++index) {
      store.put_entity({.id = game_entity_bit | (insertion_count + index),
                        .position = {static_cast<std::int32_t>(1 + index % 5000), 0}});
    }
    const CellKey key = store.get_grid().get_cell_key({});
    ViewedCell viewed_cell(store, key);
    viewed_cell.load_rows();
    ASSERT_EQ(store.find_nearest({}, 100, 1).size(), 1U);
    std::vector<EntityChange> changes;
    for (EntityId index = 0; index < insertion_count; ++index) {
      changes.push_back({key, game_entity_bit | (index + (is_at_front ? 0 : 2 * entity_count))});
      store.put_entity({.id = changes.back().id});
    }
    RowChanges row_changes;
    viewed_cell.add_changes(changes, row_changes);
    EXPECT_EQ(viewed_cell.get_entity_count(), entity_count + insertion_count);
    EXPECT_EQ(store.find_nearest({1, 0}, 0, 1).at(0)->id, game_entity_bit | insertion_count);
    EXPECT_EQ(store.list_cell_entity_ids(key).size(), entity_count + insertion_count);
  }));
}

TEST(DenseCell, the_index_equals_a_set_while_a_cell_grows_and_empties) {
  std::mt19937 random(1);
  CellIndex index;
  std::set<EntityId> expected_ids;
  for (int step = 0; step < 200'000; ++step) {
    const bool is_growing = step / 50'000 % 2 == 0;
    const EntityId id = random() % 4000;
    if (expected_ids.erase(id) > 0) {
      index.remove_entity(1, id);
    } else if (is_growing) {
      expected_ids.insert(id);
      index.add_entity(1, id);
    }
    if (random() % 3000 == 0) {
      ASSERT_TRUE(std::ranges::equal(index.list_entity_ids(1), expected_ids)) << "step=" << step;
    }
  }
  EXPECT_TRUE(std::ranges::equal(index.list_entity_ids(1), expected_ids));
}

}  // namespace
}  // namespace twinrender
