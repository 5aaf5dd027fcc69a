// Compresses rows of symbols that resemble the rows before them. Stored files depend on every constant and every
// rounding in it, so it uses integers only. See journal/summary-size.md.
#pragma once

#include <array>
#include <vector>

#include "protocol/wire.h"

namespace twinrender {

/// A binary arithmetic coder that works in either direction.
class BitCoder {
 public:
  static constexpr unsigned probability_bit_count = 16;

  /// Encodes.
  BitCoder() = default;
  /// Decodes what finish() has returned.
  explicit BitCoder(ByteView input);

  /// An encoder writes bit and returns it. A decoder ignores bit and returns the next one. one_probability is above 0
  /// and below 2^probability_bit_count.
  bool code_bit(bool bit, std::uint32_t one_probability);
  [[nodiscard]] Bytes finish();
  /// False once a decoder has passed the end of its input.
  [[nodiscard]] bool is_valid() const { return !input_ || input_->is_valid(); }

 private:
  void shift_byte();

  std::optional<WireReader> input_;
  Bytes output_;
  std::uint32_t low_ = 0;
  std::uint32_t high_ = ~0U;
  std::uint32_t code_ = 0;
};

/// Predicts each symbol from its left and upper neighbors and from its column, by logistic mixing.
class RowCoder {
 public:
  explicit RowCoder(BitCoder& bits);

  /// An encoder writes row and returns it. A decoder takes only its size, and returns the next row.
  const Bytes& code_row(Bytes row);

 private:
  static constexpr std::size_t context_count = 6;
  using Contexts = std::array<std::uint64_t, context_count>;

  struct Counter {
    std::uint16_t one_probability = 1U << (BitCoder::probability_bit_count - 1);
    std::uint16_t update_count = 0;
  };

  /// Returns 0 outside the row. row_age is 0 for the current row.
  [[nodiscard]] std::uint8_t get_symbol(std::size_t row_age, std::size_t column) const;
  [[nodiscard]] bool is_block_constant(std::size_t row_age, std::size_t first_column) const;
  void code_symbol(std::size_t column);
  bool code_decision(bool bit, std::size_t decision_index, const Contexts& contexts);

  BitCoder& bits_;
  std::array<Bytes, 5> rows_;  ///< By age.
  /// Of the current row: how often its last symbol has repeated, and the symbols before that.
  std::size_t repeat_count_ = 0;
  std::uint16_t earlier_symbols_ = 0;
  std::vector<Counter> counters_;                                 ///< By the hash of a context and a decision.
  std::vector<std::array<std::int64_t, context_count>> weights_;  ///< By decision.
};

}  // namespace twinrender
