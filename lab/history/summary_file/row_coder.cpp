#include "history/summary_file/row_coder.h"

#include <algorithm>

namespace twinrender {
namespace {

constexpr std::int64_t probability_scale = 1 << BitCoder::probability_bit_count;
/// A logit is a binary logarithm with this many fractional bits.
constexpr int logit_fraction_bit_count = 8;
constexpr std::int64_t logit_scale = 1 << logit_fraction_bit_count;
constexpr std::int64_t logit_max = 13 * logit_scale;
constexpr std::int64_t weight_scale = 1 << 20;
constexpr std::int64_t learning_divisor = 1 << 12;
constexpr std::uint16_t update_count_max = 255;
constexpr unsigned counter_index_bit_count = 20;

/// A block that only repeats the symbol before it costs one decision.
constexpr std::size_t block_size = 32;
/// The decisions between these two are the inner nodes of a binary tree over the symbols.
constexpr std::size_t repeat_decision_index = 0;
constexpr std::size_t block_decision_index = 256;

/// Interpolates linearly between powers of two.
std::int64_t compute_logarithm(std::uint64_t value) {
  const std::uint64_t exponent = std::bit_width(value) - 1;
  return static_cast<std::int64_t>((exponent << logit_fraction_bit_count) +
                                   (value << logit_fraction_bit_count >> exponent));
}

std::int64_t to_logit(std::int64_t probability) {
  return compute_logarithm(probability) - compute_logarithm(probability_scale - probability);
}

std::int64_t to_probability(std::int64_t logit) {
  const std::int64_t magnitude = std::min(std::abs(logit), logit_max);
  const std::int64_t odds = (logit_scale + magnitude % logit_scale) << (magnitude / logit_scale);
  const std::int64_t smaller_probability = probability_scale * logit_scale / (logit_scale + odds);
  return logit < 0 ? smaller_probability : probability_scale - smaller_probability;
}

std::uint64_t compute_hash(const auto&... values) {
  std::uint64_t hash = 0;
  ((hash = (std::rotl(hash, 29) + static_cast<std::uint64_t>(values) + 1) * 0x9E37'79B9'7F4A'7C15), ...);
  return hash;
}

}  // namespace

BitCoder::BitCoder(ByteView input) : input_(input) {
  for (std::size_t index = 0; index < sizeof code_; ++index) {
    shift_byte();
  }
}

void BitCoder::shift_byte() {
  if (input_) {
    std::uint8_t byte = 0;
    (*input_)(byte);
    code_ = code_ << 8U | byte;
  } else {
    output_.push_back(low_ >> 24U);
  }
  low_ <<= 8U;
  high_ = high_ << 8U | 0xFFU;
}

bool BitCoder::code_bit(bool bit, std::uint32_t one_probability) {
  const std::uint32_t split = low_ + (std::uint64_t{high_ - low_} * one_probability >> probability_bit_count);
  bit = input_ ? code_ <= split : bit;
  (bit ? high_ : low_) = bit ? split : split + 1;
  while (low_ >> 24U == high_ >> 24U) {
    shift_byte();
  }
  return bit;
}

Bytes BitCoder::finish() {
  for (std::size_t index = 0; index < sizeof low_; ++index) {
    shift_byte();
  }
  return std::move(output_);
}

RowCoder::RowCoder(BitCoder& bits)
    : bits_(bits), counters_(1U << counter_index_bit_count), weights_(block_decision_index + 1) {
  for (auto& weights : weights_) {
    weights.fill(weight_scale / 4);
  }
}

std::uint8_t RowCoder::get_symbol(std::size_t row_age, std::size_t column) const {
  return column < rows_[row_age].size() ? rows_[row_age][column] : 0;
}

bool RowCoder::is_block_constant(std::size_t row_age, std::size_t first_column) const {
  const Bytes& row = rows_[row_age];
  const auto block = ByteView(row).subspan(std::min(first_column, row.size())) | std::views::take(block_size);
  return std::ranges::count(block, get_symbol(row_age, first_column - 1)) == std::ssize(block);
}

const Bytes& RowCoder::code_row(Bytes row) {
  std::shift_right(rows_.begin(), rows_.end(), 1);
  Bytes& symbols = rows_.front() = std::move(row);
  for (std::size_t first_column = 0; first_column < symbols.size() && bits_.is_valid(); first_column += block_size) {
    const std::size_t size = std::min(block_size, symbols.size() - first_column);
    const std::size_t repeat_class = std::bit_width(repeat_count_);
    const Contexts contexts{
        first_column, compute_hash(get_symbol(0, first_column - 1), repeat_class),
        compute_hash(is_block_constant(1, first_column), is_block_constant(2, first_column), repeat_class)};
    if (code_decision(is_block_constant(0, first_column), block_decision_index, contexts)) {
      std::fill_n(&symbols[first_column], size, get_symbol(0, first_column - 1));
      repeat_count_ += size;
      continue;
    }
    for (std::size_t column = first_column; column < first_column + size; ++column) {
      code_symbol(column);
    }
  }
  return symbols;
}

void RowCoder::code_symbol(std::size_t column) {
  std::uint8_t& symbol = rows_.front()[column];
  const std::uint8_t left = get_symbol(0, column - 1);
  const std::uint8_t upper = get_symbol(1, column);
  const Contexts contexts{
      compute_hash(left, get_symbol(0, column - 2), get_symbol(0, column - 3), get_symbol(0, column - 4)),
      compute_hash(left, earlier_symbols_, std::bit_width(repeat_count_)),
      compute_hash(left, upper, get_symbol(1, column - 1), get_symbol(1, column + 1)),
      compute_hash(left, upper, get_symbol(2, column), get_symbol(3, column), get_symbol(4, column)),
      compute_hash(left, column),
      left};
  if (code_decision(symbol == left, repeat_decision_index, contexts)) {
    symbol = left;
    ++repeat_count_;
    return;
  }
  std::size_t node_index = 1;
  for (unsigned mask = 0x80; mask != 0; mask >>= 1U) {
    node_index = 2 * node_index + (code_decision((symbol & mask) != 0, node_index, contexts) ? 1 : 0);
  }
  symbol = static_cast<std::uint8_t>(node_index);
  earlier_symbols_ = earlier_symbols_ << 8U | left;
  repeat_count_ = 0;
}

bool RowCoder::code_decision(bool bit, std::size_t decision_index, const Contexts& contexts) {
  auto& weights = weights_[decision_index];
  std::array<Counter*, context_count> counters{};
  std::array<std::int64_t, context_count> logits{};
  std::int64_t weighted_sum = 0;
  for (std::size_t index = 0; index < context_count; ++index) {
    counters[index] =
        &counters_[compute_hash(contexts[index], index, decision_index) >> (64 - counter_index_bit_count)];
    logits[index] = to_logit(counters[index]->one_probability);
    weighted_sum += weights[index] * logits[index];
  }
  const std::int64_t probability = to_probability(weighted_sum / weight_scale);
  bit = bits_.code_bit(bit, probability);
  const std::int64_t target = bit ? probability_scale - 1 : 1;
  for (std::size_t index = 0; index < context_count; ++index) {
    weights[index] += logits[index] * (target - probability) / learning_divisor;
    Counter& counter = *counters[index];
    counter.update_count = std::min<int>(counter.update_count + 1, update_count_max);
    counter.one_probability += (target - counter.one_probability) / (counter.update_count + 1);
  }
  return bit;
}

}  // namespace twinrender
