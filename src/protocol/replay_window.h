#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace twinrender {

/// Accepts each packet number once, with the bitmap ring of RFC 6479.
class ReplayWindow {
  static constexpr std::uint64_t word_bit_count = 64;
  static constexpr std::uint64_t word_count = 32;

 public:
  /// A packet number more than this below the highest one is too old.
  static constexpr std::uint64_t size = (word_count - 1) * word_bit_count;

  [[nodiscard]] bool is_acceptable(std::uint64_t packet_number) const {
    return packet_number > highest_ ||
           (highest_ - packet_number <= size && (words_[get_word_index(packet_number)] & get_bit(packet_number)) == 0);
  }

  /// Requires is_acceptable(packet_number). Returns whether no higher number was inserted before.
  bool insert(std::uint64_t packet_number) {
    if (packet_number > highest_) {
      const std::uint64_t new_word_count = packet_number / word_bit_count - highest_ / word_bit_count;
      for (std::uint64_t offset = 0; offset < std::min(new_word_count, word_count); ++offset) {
        words_[get_word_index(packet_number - offset * word_bit_count)] = 0;
      }
      highest_ = packet_number;
    }
    words_[get_word_index(packet_number)] |= get_bit(packet_number);
    return packet_number == highest_;
  }

 private:
  static std::uint64_t get_word_index(std::uint64_t number) { return number / word_bit_count % word_count; }
  static std::uint64_t get_bit(std::uint64_t number) { return std::uint64_t{1} << (number % word_bit_count); }

  std::uint64_t highest_ = 0;
  std::array<std::uint64_t, word_count> words_{};
};

}  // namespace twinrender
