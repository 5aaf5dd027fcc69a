#include "protocol/erasure_code.h"

#include <gtest/gtest.h>

#include <future>
#include <numeric>

#include "hex.h"
#include "protocol/errors.h"
#include "protocol/seeded_random.h"

namespace twinrender {
namespace {

/// Encodes all 255 shards of a random payload and returns whether a random subset restores it.
bool restore_random_payload(SeededRandom& random, ShardAssembler& assembler, std::size_t payload_size,
                            std::size_t shard_size_max, std::size_t candidate_parity_count) {
  const ShardLayout layout = get_shard_layout(payload_size, shard_size_max);
  Bytes shards(shard_count_max * layout.shard_size);
  const MutableByteView view = shards;
  random.fill(view.first(payload_size));
  const std::size_t data_size = layout.data_count * layout.shard_size;
  encode_parity(layout, view.first(data_size), layout.data_count, view.subspan(data_size));

  std::vector<std::size_t> indexes(std::min(shard_count_max, layout.data_count + candidate_parity_count));
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::shuffle(indexes, random);
  assembler.reset(payload_size, layout);
  for (const std::size_t index : std::span(indexes).first(layout.data_count)) {
    EXPECT_FALSE(assembler.is_complete());
    assembler.add_shard(index, view.subspan(index * layout.shard_size, layout.shard_size));
  }
  return assembler.is_complete() && std::ranges::equal(assembler.get_payload(), view.first(payload_size));
}

TEST(ErasureCode, layout_has_the_fewest_equal_shards) {
  EXPECT_EQ(get_shard_layout(1000, 1000).data_count, 1U);
  EXPECT_EQ(get_shard_layout(1001, 1000).data_count, 2U);
  EXPECT_EQ(get_shard_layout(1001, 1000).shard_size, 501U);
  EXPECT_THROW((void)get_shard_layout(0, 1000), InvariantError);
  EXPECT_THROW((void)get_shard_layout(data_shard_count_max * 1000 + 1, 1000), InvariantError);
}

// Computed in Python: the coefficient is 1 / (parity_index XOR data_index) modulo the polynomial 0x11D.
TEST(ErasureCode, parity_matches_vector_for_any_first_index) {
  const Bytes data{1, 2, 3, 4};
  Bytes parity(4);
  encode_parity({2, 2}, data, 2, parity);
  EXPECT_EQ(format_hex(parity), "8ff67bf7");
  Bytes last_shard(2);
  encode_parity({2, 2}, data, 3, last_shard);
  EXPECT_EQ(format_hex(last_shard), format_hex(parity).substr(4));
  EXPECT_THROW(encode_parity({2, 2}, data, shard_count_max - 1, parity), InvariantError);
}

TEST(ErasureCode, any_data_count_shards_restore_the_payload_on_every_thread) {
  const auto test_payloads = [](std::uint64_t seed) {
    SeededRandom random(seed);
    ShardAssembler assembler;
    for (int trial = 0; trial < 300; ++trial) {
      const std::size_t payload_size = 1 + random() % (trial % 2 == 0 ? 100 : 8000);
      EXPECT_TRUE(restore_random_payload(random, assembler, payload_size, 1145, trial % 3 == 0 ? 255 : 2));
    }
    EXPECT_TRUE(restore_random_payload(random, assembler, 200 * 70, 70, 255));
    EXPECT_TRUE(restore_random_payload(random, assembler, 127 * 70, 70, 255));
  };
  auto other_thread = std::async(std::launch::async, test_payloads, 1);
  test_payloads(2);
  other_thread.get();
}

TEST(ErasureCode, a_payload_of_several_blocks_is_restored_once_from_any_order) {
  SeededRandom random(1);
  constexpr std::size_t payload_size = 250 * 70 - 9;
  const ShardLayout layout = get_shard_layout(payload_size, 70);
  ASSERT_EQ(layout.get_block_count(), 3U);
  Bytes padded(layout.get_padded_size());
  random.fill(MutableByteView(padded).first(payload_size));
  PayloadAssembler assembler;
  assembler.reset(payload_size, 70);
  EXPECT_FALSE(assembler.add_shard(3, 0, Bytes(70)));
  std::optional<Bytes> payload;
  for (const std::size_t block_index : {2, 0, 1}) {
    const auto [offset, block] = get_shard_block(layout, block_index);
    const ByteView data = ByteView(padded).subspan(offset, block.get_padded_size());
    Bytes parity(block.shard_size);
    encode_parity(block, data, block.data_count, parity);
    for (std::size_t index = 1; index < block.data_count; ++index) {
      EXPECT_FALSE(assembler.add_shard(block_index, index, data.subspan(index * 70, 70)));
    }
    payload = assembler.add_shard(block_index, block.data_count, parity);
    EXPECT_FALSE(assembler.add_shard(block_index, 0, data.first(70)));
  }
  padded.resize(payload_size);
  EXPECT_EQ(payload, padded);
}

TEST(ErasureCode, invalid_duplicate_and_surplus_shards_are_ignored) {
  ShardAssembler assembler;
  assembler.add_shard(0, {});
  EXPECT_FALSE(assembler.is_complete());
  assembler.reset(3, {2, 2});
  assembler.add_shard(0, Bytes{1, 2});
  assembler.add_shard(0, Bytes{9, 9});
  assembler.add_shard(1, Bytes{9});
  assembler.add_shard(shard_count_max, Bytes{9, 9});
  EXPECT_FALSE(assembler.is_complete());
  assembler.add_shard(1, Bytes{3, 0});
  assembler.add_shard(2, Bytes{9, 9});
  ASSERT_TRUE(assembler.is_complete());
  EXPECT_EQ(format_hex(assembler.get_payload()), "010203");
}

}  // namespace
}  // namespace twinrender
