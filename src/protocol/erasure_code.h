// Systematic Reed-Solomon coding of one frame, in blocks. Any data_count distinct shards of a block restore it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <bitset>
#include <optional>

#include "twinrender/types.h"

namespace twinrender {

/// Leaves indexes for a block's parity and for one resend of all of it.
inline constexpr std::size_t block_data_shard_count_max = 96;
inline constexpr std::size_t data_shard_count_max = 256 * block_data_shard_count_max;
/// Shards with an index from data_count up to this are parity.
inline constexpr std::size_t shard_count_max = 255;

/// Divides a payload into the fewest shards of equal size.
struct ShardLayout {
  std::size_t data_count = 0;
  std::size_t shard_size = 0;

  [[nodiscard]] std::size_t get_padded_size() const { return data_count * shard_size; }
  [[nodiscard]] std::size_t get_block_count() const {
    return (data_count + block_data_shard_count_max - 1) / block_data_shard_count_max;
  }
};

/// Consecutive data shards that share their parity.
struct ShardBlock {
  std::size_t offset = 0;  ///< In the payload, in bytes.
  ShardLayout layout;
};

/// Requires 0 < payload_size <= data_shard_count_max * shard_size_max.
[[nodiscard]] ShardLayout get_shard_layout(std::size_t payload_size, std::size_t shard_size_max);

/// Blocks differ by at most one shard. Requires block_index < layout.get_block_count().
[[nodiscard]] ShardBlock get_shard_block(const ShardLayout& layout, std::size_t block_index);

/// Fills parity with consecutive parity shards, starting at shard index first_index >= layout.data_count. data is the
/// block padded to data_count * shard_size bytes. A shard does not depend on how many others are computed.
void encode_parity(const ShardLayout& layout, ByteView data, std::size_t first_index, MutableByteView parity);

/// Collects the shards of one block. It keeps its buffers across reset().
class ShardAssembler {
 public:
  void reset(std::size_t payload_size, const ShardLayout& layout);
  /// Ignores a duplicate, a shard with an invalid index or size, and any shard once is_complete().
  void add_shard(std::size_t index, ByteView shard);
  [[nodiscard]] bool is_complete() const { return layout_.data_count > 0 && received_count_ == layout_.data_count; }
  [[nodiscard]] std::size_t count_missing_shards() const { return layout_.data_count - received_count_; }
  /// Requires is_complete().
  [[nodiscard]] ByteView get_payload() const { return ByteView(data_).first(payload_size_); }

 private:
  void restore_missing_shards();

  ShardLayout layout_;
  std::size_t payload_size_ = 0;
  std::size_t received_count_ = 0;
  std::bitset<shard_count_max> is_received_;
  /// The data shards, followed by the parity shards in the order of parity_indexes_.
  Bytes data_;
  std::vector<std::uint8_t> parity_indexes_;
};

/// Collects the blocks of one payload. It keeps its buffers across reset().
class PayloadAssembler {
 public:
  /// Has the requirements of get_shard_layout().
  void reset(std::size_t payload_size, std::size_t shard_size_max);
  /// Returns the payload if shard completes it. Ignores what ShardAssembler ignores, and an invalid block_index.
  [[nodiscard]] std::optional<Bytes> add_shard(std::size_t block_index, std::size_t index, ByteView shard);
  [[nodiscard]] bool is_complete() const { return missing_block_count_ == 0; }
  /// Returns the most shards that any block lacks.
  [[nodiscard]] std::size_t count_missing_shards() const;
  [[nodiscard]] std::size_t get_payload_size() const { return payload_size_; }

 private:
  std::size_t payload_size_ = 0;
  std::size_t missing_block_count_ = 0;
  absl::InlinedVector<ShardAssembler, 1> blocks_;
};

}  // namespace twinrender
