#include "protocol/incarnation_order.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

TEST(IncarnationOrder, an_id_holds_the_exact_tick_of_a_connect_up_to_4_hours_earlier) {
  for (TickCount age = 0; age < 4 * 3600 * ticks_per_second; age += 1 + age / 50) {
    for (const std::uint64_t random_value : {std::uint64_t{0}, incarnation_digits::random_count - 1}) {
      const IncarnationId id = create_incarnation_id(tick_max, random_value, age, 0xF00);
      ASSERT_EQ(get_connect_tick(id), static_cast<std::int64_t>(tick_max - age)) << "age=" << age;
      ASSERT_LE(tick_max - get_request_tick(id).get_value(), age / 32) << "age=" << age;
    }
  }
}

TEST(IncarnationOrder, follows_the_connects_in_one_epoch_and_the_requests_across_two) {
  const IncarnationId holder_id = create_incarnation_id(1000, 1, 0, 0x700);
  EXPECT_TRUE(is_successor(holder_id, create_incarnation_id(2000, 1, 1001, 0x700), 2000, 2000));
  EXPECT_FALSE(is_successor(holder_id, create_incarnation_id(2000, 1, 999, 0x700), 2000, 2000));
  EXPECT_FALSE(is_successor(holder_id, create_incarnation_id(2000, 1, 5000, 0x800), 2000, 2000));
}

TEST(IncarnationOrder, a_holder_from_the_backup_of_another_cluster_is_no_successor) {
  const IncarnationId own_id = create_incarnation_id(2000, 1, 1500, 0x100);
  EXPECT_FALSE(is_successor(create_incarnation_id(1000, 1, 0, 0x100), own_id, 2000, 2000, 1900));
  EXPECT_TRUE(is_successor(create_incarnation_id(1950, 1, 0, 0x100), own_id, 2000, 2000, 1900));
}

TEST(IncarnationOrder, a_holder_from_before_an_outage_of_any_length_is_no_successor) {
  const IncarnationId holder_id = create_incarnation_id(9990, 1, 0, 0x700);
  for (TickCount age = 0; age < 3600 * ticks_per_second; age += 1 + age / 50) {
    ASSERT_FALSE(is_successor(holder_id, create_incarnation_id(10000, 1, age, 0x800), 10000, 10000)) << "age=" << age;
  }
}

}  // namespace
}  // namespace twinrender
