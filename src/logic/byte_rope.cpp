#include "logic/byte_rope.h"

#include <utility>

namespace twinrender {

ByteRope::ByteRope(Bytes bytes) : tail_(std::move(bytes)) {
  seal_tail();
}

void ByteRope::seal_tail() {
  if (!tail_.empty()) {
    const std::size_t end_offset = size();
    const auto owner = std::make_shared<const Bytes>(std::exchange(tail_, {}));
    pieces_.push_back({owner, *owner, end_offset});
  }
}

void ByteRope::append_bytes(ByteView bytes) {
  while (!bytes.empty()) {
    const ByteView part = bytes.first(std::min(bytes.size(), piece_size - tail_.size()));
    if (size() + part.size() >= piece_size / 2) {
      tail_.reserve(piece_size);
    }
    tail_.insert(tail_.end(), part.begin(), part.end());
    bytes = bytes.subspan(part.size());
    if (tail_.size() == piece_size) {
      seal_tail();
    }
  }
}

void ByteRope::append_rope(const ByteRope& other, std::size_t offset) {
  for (const Piece& piece : other.pieces_) {
    if (piece.end_offset > offset) {
      seal_tail();
      const ByteView bytes = piece.bytes.last(std::min(piece.bytes.size(), piece.end_offset - offset));
      pieces_.push_back({piece.owner, bytes, size() + bytes.size()});
    }
  }
  append_bytes(other.get_piece(std::max(offset, other.get_tail_offset())));
}

ByteView ByteRope::get_piece(std::size_t offset) const {
  if (offset >= get_tail_offset()) {
    return ByteView(tail_).subspan(std::min(offset - get_tail_offset(), tail_.size()));
  }
  const Piece& piece = *std::ranges::upper_bound(pieces_, offset, {}, &Piece::end_offset);
  return piece.bytes.last(piece.end_offset - offset);
}

std::size_t ByteRope::copy_to(Bytes& output, std::size_t offset, std::size_t size_max) const {
  const std::size_t previous_size = output.size();
  visit_pieces([&](ByteView piece) { output.insert(output.end(), piece.begin(), piece.end()); }, offset, size_max);
  return output.size() - previous_size;
}

Bytes ByteRope::copy_bytes(std::size_t offset, std::size_t size_max) const {
  Bytes bytes;
  bytes.reserve(std::min(size_max, size() - std::min(offset, size())));
  copy_to(bytes, offset, size_max);
  return bytes;
}

ByteView ByteRope::flatten(Bytes& buffer) const {
  if (const ByteView piece = get_piece(0); piece.size() == size()) {
    return piece;
  }
  buffer = copy_bytes();
  return buffer;
}

}  // namespace twinrender
