#include "protocol/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

#include "protocol/errors.h"
#include "protocol/vector_state.h"

namespace twinrender {
namespace {

/// ISA-L expands each coefficient into a multiplication table of this size.
constexpr std::size_t table_size = 32;

/// One thread's buffers for output_shards = matrix * input_shards in GF(256).
struct MatrixProduct {
  void clear() {
    matrix.clear();
    input_shards.clear();
    output_shards.clear();
  }

  void compute(std::size_t shard_size) {
    if (matrix != expanded_matrix) {
      expanded_matrix = matrix;
      tables.resize(matrix.size() * table_size);
      ec_init_tables(input_shards.size(), output_shards.size(), matrix.data(), tables.data());
    }
    ec_encode_data(shard_size, input_shards.size(), output_shards.size(), tables.data(), input_shards.data(),
                   output_shards.data());
    clear_upper_vector_state();
  }

  Bytes matrix;  ///< Row-major, with one row per output shard.
  std::vector<std::uint8_t*> input_shards;
  std::vector<std::uint8_t*> output_shards;
  Bytes expanded_matrix;  ///< The matrix that tables belongs to.
  Bytes tables;
};

MatrixProduct& start_product() {
  thread_local MatrixProduct product;
  product.clear();
  return product;
}

/// An element of a Cauchy matrix, of which every square submatrix is invertible.
std::uint8_t get_coefficient(std::size_t parity_index, std::size_t data_index) {
  return gf_inv(parity_index ^ data_index);
}

/// Returns the inverse of the coefficients of missing_indexes in parity_indexes, valid until the thread's next call.
ByteView invert_coefficients(ByteView parity_indexes, ByteView missing_indexes) {
  thread_local Bytes coefficients;
  thread_local Bytes inverse;
  coefficients.clear();
  for (const std::uint8_t parity_index : parity_indexes) {
    for (const std::uint8_t data_index : missing_indexes) {
      coefficients.push_back(get_coefficient(parity_index, data_index));
    }
  }
  inverse.resize(coefficients.size());
  check_invariant(gf_invert_matrix(coefficients.data(), inverse.data(), missing_indexes.size()) == 0,
                  "the Cauchy submatrix with row_count={} is singular", missing_indexes.size());
  return inverse;
}

}  // namespace

ShardLayout get_shard_layout(std::size_t payload_size, std::size_t shard_size_max) {
  check_invariant(payload_size > 0 && payload_size <= data_shard_count_max * shard_size_max,
                  "payload_size={} does not fit 1 to {} shards of shard_size_max={}", payload_size,
                  data_shard_count_max, shard_size_max);
  const std::size_t data_count = (payload_size + shard_size_max - 1) / shard_size_max;
  return {data_count, (payload_size + data_count - 1) / data_count};
}

ShardBlock get_shard_block(const ShardLayout& layout, std::size_t block_index) {
  const std::size_t first_index = layout.data_count * block_index / layout.get_block_count();
  const std::size_t end_index = layout.data_count * (block_index + 1) / layout.get_block_count();
  return {first_index * layout.shard_size, {end_index - first_index, layout.shard_size}};
}

void encode_parity(const ShardLayout& layout, ByteView data, std::size_t first_index, MutableByteView parity) {
  const std::size_t end_index = first_index + parity.size() / layout.shard_size;
  check_invariant(first_index >= layout.data_count && end_index <= shard_count_max &&
                      data.size() == layout.data_count * layout.shard_size,
                  "first_index={}, end_index={} or data_size={} is invalid for data_count={} and shard_size={}",
                  first_index, end_index, data.size(), layout.data_count, layout.shard_size);
  MatrixProduct& product = start_product();
  for (std::size_t index = 0; index < layout.data_count; ++index) {
    // ISA-L does not write to its inputs.
    product.input_shards.push_back(const_cast<std::uint8_t*>(&data[index * layout.shard_size]));
  }
  for (std::size_t parity_index = first_index; parity_index < end_index; ++parity_index) {
    product.output_shards.push_back(&parity[(parity_index - first_index) * layout.shard_size]);
    for (std::size_t data_index = 0; data_index < layout.data_count; ++data_index) {
      product.matrix.push_back(get_coefficient(parity_index, data_index));
    }
  }
  if (!product.output_shards.empty()) {
    product.compute(layout.shard_size);
  }
}

void ShardAssembler::reset(std::size_t payload_size, const ShardLayout& layout) {
  layout_ = layout;
  payload_size_ = payload_size;
  received_count_ = 0;
  is_received_.reset();
  parity_indexes_.clear();
  data_.resize(std::max(data_.size(), 2 * layout.data_count * layout.shard_size));
}

void ShardAssembler::add_shard(std::size_t index, ByteView shard) {
  if (received_count_ == layout_.data_count || index >= shard_count_max || shard.size() != layout_.shard_size ||
      is_received_[index]) {
    return;
  }
  is_received_[index] = true;
  ++received_count_;
  std::size_t slot_index = index;
  if (index >= layout_.data_count) {
    slot_index = layout_.data_count + parity_indexes_.size();
    parity_indexes_.push_back(index);
  }
  std::copy_n(shard.data(), shard.size(), &data_[slot_index * layout_.shard_size]);
  if (is_complete() && !parity_indexes_.empty()) {
    restore_missing_shards();
  }
}

// With A and B as the parity coefficients of the missing and the received data shards,
// missing = inverse(A) * B * received + inverse(A) * parity.
void ShardAssembler::restore_missing_shards() {
  const std::size_t missing_count = parity_indexes_.size();
  MatrixProduct& product = start_product();
  std::array<std::uint8_t, shard_count_max> missing_indexes{};
  for (std::size_t index = 0; index < layout_.data_count + missing_count; ++index) {
    std::uint8_t* shard = &data_[index * layout_.shard_size];
    if (index >= layout_.data_count || is_received_[index]) {
      product.input_shards.push_back(shard);
    } else {
      missing_indexes[product.output_shards.size()] = index;
      product.output_shards.push_back(shard);
    }
  }
  const ByteView inverse = invert_coefficients(parity_indexes_, ByteView(missing_indexes).first(missing_count));
  for (std::size_t row_index = 0; row_index < missing_count; ++row_index) {
    const ByteView row = inverse.subspan(row_index * missing_count, missing_count);
    for (std::size_t data_index = 0; data_index < layout_.data_count; ++data_index) {
      if (is_received_[data_index]) {
        std::uint8_t& element = product.matrix.emplace_back();
        for (std::size_t column = 0; column < missing_count; ++column) {
          element ^= gf_mul(row[column], get_coefficient(parity_indexes_[column], data_index));
        }
      }
    }
    product.matrix.insert(product.matrix.end(), row.begin(), row.end());
  }
  product.compute(layout_.shard_size);
}

void PayloadAssembler::reset(std::size_t payload_size, std::size_t shard_size_max) {
  const ShardLayout layout = get_shard_layout(payload_size, shard_size_max);
  payload_size_ = payload_size;
  missing_block_count_ = layout.get_block_count();
  blocks_.resize(missing_block_count_);
  for (std::size_t block_index = 0; block_index < blocks_.size(); ++block_index) {
    const ShardBlock block = get_shard_block(layout, block_index);
    blocks_[block_index].reset(std::min(block.layout.get_padded_size(), payload_size - block.offset), block.layout);
  }
}

std::size_t PayloadAssembler::count_missing_shards() const {
  return is_complete()
             ? 0
             : std::ranges::max_element(blocks_, {}, &ShardAssembler::count_missing_shards)->count_missing_shards();
}

std::optional<Bytes> PayloadAssembler::add_shard(std::size_t block_index, std::size_t index, ByteView shard) {
  if (is_complete() || block_index >= blocks_.size() || blocks_[block_index].is_complete()) {
    return std::nullopt;
  }
  // Most payloads are one shard, which needs no pass through the block's buffer.
  if (index == 0 && shard.size() == payload_size_) {
    missing_block_count_ = 0;
    return Bytes(shard.begin(), shard.end());
  }
  blocks_[block_index].add_shard(index, shard);
  if (!blocks_[block_index].is_complete() || --missing_block_count_ > 0) {
    return std::nullopt;
  }
  Bytes payload;
  payload.reserve(payload_size_);
  for (const ShardAssembler& block : blocks_) {
    payload.insert(payload.end(), block.get_payload().begin(), block.get_payload().end());
  }
  return payload;
}

}  // namespace twinrender
