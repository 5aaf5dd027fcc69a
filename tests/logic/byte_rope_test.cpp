#include "logic/byte_rope.h"

#include <gtest/gtest.h>

#include "logic/backup/backup_file.h"
#include "protocol/seeded_random.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

Bytes draw_bytes(SeededRandom& random, std::size_t size) {
  Bytes bytes(size);
  std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random()); });
  return bytes;
}

TEST(ByteRope, agrees_with_a_vector_through_appends_and_slices) {
  SeededRandom random(1);
  ByteRope rope;
  Bytes expected;
  for (int step = 0; step < 60; ++step) {
    const Bytes bytes = draw_bytes(random, random() % (step % 10 == 0 ? 3 * ByteRope::piece_size : 100));
    if (random() % 2 == 0) {
      rope.append_bytes(bytes);
    } else {
      ByteRope other = draw_bytes(random, random() % 3);
      other.append_bytes(draw_bytes(random, random() % 3));
      const std::size_t offset = other.size();
      other.append_bytes(bytes);
      rope.append_rope(other, offset);
    }
    expected.insert(expected.end(), bytes.begin(), bytes.end());
    const std::size_t offset = random() % (expected.size() + 1);
    const std::size_t size = random() % (expected.size() - offset + 1);
    ASSERT_TRUE(std::ranges::equal(rope.copy_bytes(offset, size), ByteView(expected).subspan(offset, size)));
  }
  Bytes buffer;
  EXPECT_TRUE(std::ranges::equal(rope.flatten(buffer), expected));
}

TEST(ByteRope, copy_shares_the_full_pieces_and_ignores_later_appends) {
  ByteRope rope;
  rope.append_bytes(Bytes(ByteRope::piece_size + 1, 7));
  const ByteRope copy = rope;
  rope.append_bytes(Bytes(ByteRope::piece_size, 8));
  EXPECT_EQ(copy.get_piece(0).data(), rope.get_piece(0).data());
  EXPECT_TRUE(copy.copy_bytes() == Bytes(ByteRope::piece_size + 1, 7));
}

TEST(BackupDecoder, accepts_pieces_of_any_size_and_detects_every_changed_byte) {
  SeededRandom random(2);
  const Bytes snapshot = draw_bytes(random, 203);
  const Bytes file = encode_backup({.game_name = "marker", .tick = 9, .snapshot = snapshot}).copy_bytes();
  EXPECT_EQ(decode_message<std::uint64_t>(ByteView(file).subspan(8)),
            hash_bytes(ByteView(file).subspan(backup_prefix_size)));
  const auto decode_in_pieces = [](ByteView bytes, std::size_t piece_size) {
    BackupDecoder decoder;
    Bytes decoded;
    for (std::size_t offset = 0; offset < bytes.size(); offset += piece_size) {
      std::ranges::copy(decoder.decode_bytes(bytes.subspan(offset, std::min(piece_size, bytes.size() - offset))),
                        std::back_inserter(decoded));
    }
    EXPECT_EQ(decoder.finish_decoding().tick, 9U);
    return decoded;
  };
  for (std::size_t index = 0; index < file.size(); ++index) {
    EXPECT_EQ(decode_in_pieces(file, index + 1), snapshot);
    Bytes changed = file;
    changed[index] ^= 0x80U;
    EXPECT_THROW(decode_in_pieces(changed, 7), InputError) << "index=" << index;
    EXPECT_THROW(decode_in_pieces(ByteView(file).first(index), 7), InputError) << "size=" << index;
  }
}

}  // namespace
}  // namespace twinrender
