// The encoding of CellChange::edits, which turns the entities that an edge holds of a cell into their next version.
//
// The edits visit the entities in ascending id order. Each starts with a Varint: the number of unchanged entities to
// skip, followed by two bits of its EditKind. An update then has a patch of the next entity, and an insertion a patch
// of Entity{}.
//
// A patch is one byte with a bit for each 8-byte word that it changes. For each of these words follow one byte with a
// bit for each byte that it changes, and the new values of those bytes.
#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/wire.h"
#include "world/cell.h"

namespace twinrender {

/// One bit for each byte of an Entity.
using ByteMask = std::uint64_t;
static_assert(sizeof(Entity) == 64 && std::has_unique_object_representations_v<Entity>);

enum class EditKind : std::uint8_t { update, insertion, removal };
inline constexpr unsigned edit_kind_bit_count = 2;

[[nodiscard]] inline ByteMask find_changed_bytes(const Entity& before, const Entity& after) {
  constexpr std::uint64_t low_bits = 0x7F7F7F7F7F7F7F7FU;
  const auto old_words = std::bit_cast<std::array<std::uint64_t, 8>>(before);
  const auto new_words = std::bit_cast<std::array<std::uint64_t, 8>>(after);
  ByteMask mask = 0;
  for (std::size_t index = 0; index < old_words.size(); ++index) {
    const std::uint64_t difference = old_words[index] ^ new_words[index];
    // The high bit of each byte that is not 0. The multiplication gathers these bits in the highest byte.
    const std::uint64_t high_bits = (((difference & low_bits) + low_bits) | difference) & ~low_bits;
    mask |= high_bits * 0x0002040810204081U >> 56U << 8 * index;
  }
  return mask;
}

inline constexpr std::size_t patch_size_max = 1 + 8 + sizeof(Entity);
inline constexpr std::size_t edit_size_max = 10 + patch_size_max;

/// Both return the end of what they have written to output.
inline std::uint8_t* write_edit_header(std::size_t skip_count, EditKind kind, std::uint8_t* output) {
  std::uint64_t value = skip_count << edit_kind_bit_count | static_cast<std::uint64_t>(kind);
  for (; value >= 0x80; value >>= 7U) {
    *output++ = static_cast<std::uint8_t>(value | 0x80U);
  }
  *output = static_cast<std::uint8_t>(value);
  return output + 1;
}
std::uint8_t* write_patch(const Entity& entity, ByteMask changed_bytes, std::uint8_t* output);

inline void append_edit_header(std::size_t skip_count, EditKind kind, Bytes& edits) {
  std::array<std::uint8_t, edit_size_max> header{};
  edits.insert(edits.end(), header.data(), write_edit_header(skip_count, kind, header.data()));
}

inline void append_patch(const Entity& entity, ByteMask changed_bytes, Bytes& edits) {
  std::array<std::uint8_t, patch_size_max> patch{};
  edits.insert(edits.end(), patch.data(), write_patch(entity, changed_bytes, patch.data()));
}

inline void append_insertion(std::size_t skip_count, const Entity& entity, Bytes& edits) {
  append_edit_header(skip_count, EditKind::insertion, edits);
  append_patch(entity, find_changed_bytes({}, entity), edits);
}

/// Returns the next version of cell, or nothing if edits is malformed or puts an entity outside the cell of key.
[[nodiscard]] std::optional<Cell> apply_cell_edits(const Grid& grid, CellKey key, ByteView edits, const Cell& cell,
                                                   absl::FunctionRef<void(EditKind, Entity&)> visit_before_store);

}  // namespace twinrender
