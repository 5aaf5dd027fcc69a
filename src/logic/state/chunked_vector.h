#pragma once

#include <future>
#include <ranges>

#include "logic/state/huge_page_allocator.h"

namespace twinrender {

/// An array that grows by one huge page at a time, and so never copies more than that. Every node grows its tables at
/// the same tick, which a longer copy would stall. A reference is valid until the next push_back() or pop_back().
template <typename Value>
class ChunkedVector {
 public:
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] const Value& operator[](std::size_t index) const {
    return chunks_[index / chunk_capacity][index % chunk_capacity];
  }
  [[nodiscard]] Value& operator[](std::size_t index) { return chunks_[index / chunk_capacity][index % chunk_capacity]; }
  [[nodiscard]] Value& back() { return (*this)[size_ - 1]; }
  /// Returns a random-access range of the present values.
  [[nodiscard]] auto get_values() const {
    return std::views::transform(std::views::iota(std::uint32_t{0}, static_cast<std::uint32_t>(size_)),
                                 [this](std::uint32_t index) -> const Value& { return (*this)[index]; });
  }

  Value& push_back(Value value) {
    if (size_ == chunks_.size() * chunk_capacity) {
      chunks_.push_back(chunks_.empty() ? Chunk() : take_spare_chunk());
    } else if (chunks_.front().capacity() < chunk_capacity) {
      grow_first_chunk();
    }
    return chunks_[size_++ / chunk_capacity].emplace_back(std::move(value));
  }

  /// The chunks stay allocated.
  void pop_back() { chunks_[--size_ / chunk_capacity].pop_back(); }

 private:
  using Chunk = HugePageVector<Value>;

  static constexpr std::size_t chunk_capacity = huge_page_size / sizeof(Value);

  /// In a virtual machine, the first access to a huge page takes up to 20 ms, so another thread makes it.
  static std::future<Chunk> prepare_chunk() {
    return std::async([] {
      Chunk chunk;
      chunk.reserve(chunk_capacity);
      madvise(chunk.data(), huge_page_size, MADV_POPULATE_WRITE);
      return chunk;
    });
  }

  Chunk take_spare_chunk() { return std::exchange(spare_chunk_, prepare_chunk()).get(); }

  /// It doubles like a vector, until a quarter of a huge page is full.
  void grow_first_chunk() {
    Chunk& first_chunk = chunks_.front();
    if (size_ == chunk_capacity / 8 && !spare_chunk_.valid()) {
      spare_chunk_ = prepare_chunk();
    } else if (size_ == chunk_capacity / 4) {
      Chunk chunk = take_spare_chunk();
      std::ranges::move(first_chunk, std::back_inserter(chunk));
      first_chunk = std::move(chunk);
    }
  }

  std::vector<Chunk> chunks_;
  std::size_t size_ = 0;
  std::future<Chunk> spare_chunk_;
};

}  // namespace twinrender
