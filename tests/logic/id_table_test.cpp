#include "logic/state/id_table.h"

#include <gtest/gtest.h>

#include <map>

#include "protocol/seeded_random.h"

namespace twinrender {
namespace {

struct Record {
  std::uint64_t id = 0;
  std::uint64_t value = 0;
};

TEST(IdTableTest, agrees_with_a_map_through_insertions_and_erasures) {
  // The largest range splits buckets, and fills several chunks of records and buckets.
  for (const std::uint64_t id_count : {12, 5000, 700'000}) {
    SeededRandom random(id_count);
    IdTable<Record> table;
    std::map<std::uint64_t, std::uint64_t> expected;
    for (std::uint64_t step = 0; step < 100'000 + id_count; ++step) {
      const std::uint64_t id = random() % id_count;
      const Record* record = table.find(id);
      ASSERT_EQ(record != nullptr, expected.contains(id)) << "step=" << step;
      if (record == nullptr) {
        expected[id] = table.insert({id, step}).value;
      } else {
        ASSERT_EQ(record->value, expected.extract(id).mapped()) << "step=" << step;
        table.erase(id);
      }
      ASSERT_EQ(table.get_records().size(), expected.size());
    }
  }
}

TEST(IdTableTest, an_erasure_moves_only_the_last_record) {
  IdTable<Record> table;
  for (const std::uint64_t id : {7, 0, 9, 4}) {
    table.insert({.id = id});
  }
  table.erase(0);
  std::vector<std::uint64_t> ids;
  std::ranges::transform(table.get_records(), std::back_inserter(ids), &Record::id);
  EXPECT_EQ(ids, (std::vector<std::uint64_t>{7, 4, 9}));
}

}  // namespace
}  // namespace twinrender
