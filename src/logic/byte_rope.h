#pragma once

#include <algorithm>
#include <limits>
#include <memory>
#include <vector>

#include "twinrender/types.h"

namespace twinrender {

/// A byte string in immutable pieces, which copies and slices share, also between threads. Appending never moves more
/// than one piece, so a snapshot of any size can grow between two ticks.
class ByteRope {
 public:
  /// The size of the pieces that append_bytes() creates. Equal sizes let the allocator reuse their pages.
  static constexpr std::size_t piece_size = std::size_t{1} << 20U;
  static constexpr std::size_t unlimited_size = std::numeric_limits<std::size_t>::max();

  ByteRope() = default;
  /// bytes become one piece, without a copy.
  ByteRope(Bytes bytes);  // NOLINT(google-explicit-constructor): both are byte strings

  [[nodiscard]] std::size_t size() const { return get_tail_offset() + tail_.size(); }
  [[nodiscard]] bool empty() const { return size() == 0; }

  void append_bytes(ByteView bytes);
  /// Shares the pieces of other from offset on.
  void append_rope(const ByteRope& other, std::size_t offset = 0);

  /// Returns the bytes from offset to the end of their piece, which are none from size() on. The view is valid until
  /// the next change.
  [[nodiscard]] ByteView get_piece(std::size_t offset) const;
  /// Calls visit with consecutive views of up to size_max bytes in total, from offset on.
  void visit_pieces(const auto& visit, std::size_t offset = 0, std::size_t size_max = unlimited_size) const {
    while (size_max > 0 && offset < size()) {
      const ByteView piece = get_piece(offset);
      const std::size_t visited_size = std::min(piece.size(), size_max);
      visit(piece.first(visited_size));
      offset += visited_size;
      size_max -= visited_size;
    }
  }
  /// Appends up to size_max bytes from offset on to output, and returns their number.
  std::size_t copy_to(Bytes& output, std::size_t offset, std::size_t size_max) const;
  [[nodiscard]] Bytes copy_bytes(std::size_t offset = 0, std::size_t size_max = unlimited_size) const;
  /// Returns all bytes. They are copied into buffer unless they are one piece.
  [[nodiscard]] ByteView flatten(Bytes& buffer) const;

 private:
  struct Piece {
    std::shared_ptr<const Bytes> owner;
    ByteView bytes;
    std::size_t end_offset = 0;
  };

  [[nodiscard]] std::size_t get_tail_offset() const { return pieces_.empty() ? 0 : pieces_.back().end_offset; }
  void seal_tail();

  std::vector<Piece> pieces_;
  Bytes tail_;  ///< Follows the pieces, and is shorter than piece_size.
};

}  // namespace twinrender
