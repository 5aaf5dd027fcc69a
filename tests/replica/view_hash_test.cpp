#include "world/view_hash.h"

#include <gtest/gtest.h>

#include <set>

#include "support/simd_targets.h"

namespace twinrender {
namespace {

TEST(ViewHash, is_equal_in_any_order_and_on_every_target) {
  const Entity first{.id = 1, .position = {5, -7}, .data = {1, 2, 3}};
  const Entity second{.id = 2, .kind = 9, .position_tick = 77};
  const std::uint64_t expected_hash = hash_entities(std::array{&first, &second});
  run_on_each_simd_target([&] { EXPECT_EQ(hash_entities(std::array{&second, &first}), expected_hash); });
}

TEST(ViewHash, depends_on_which_entity_receives_an_increment) {
  std::set<std::uint64_t> hashes;
  for (std::size_t entity_index = 0; entity_index < 3; ++entity_index) {
    for (std::size_t bit_index = 0; bit_index < 256; ++bit_index) {
      std::array entities{Entity{.id = 1}, Entity{.id = 2}, Entity{.id = (EntityId{1} << 63U) + 1}};
      entities[entity_index].data[bit_index / 8] += 1U << (bit_index % 8);
      hashes.insert(hash_entities(std::array<const Entity*, 3>{entities.data(), &entities[1], &entities[2]}));
    }
  }
  EXPECT_EQ(hashes.size(), 3 * 256U);
}

}  // namespace
}  // namespace twinrender
