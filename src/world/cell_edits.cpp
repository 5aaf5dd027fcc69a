#include "world/cell_edits.h"

namespace twinrender {
namespace {

using EntityBytes = std::array<std::uint8_t, sizeof(Entity)>;
constexpr std::size_t word_size = 8;
/// More insertions than removals beyond this reallocate the new cell.
constexpr std::size_t expected_insertion_count = 4;

/// Reads a mask of one byte, and calls visit with the index of each bit that is set.
void visit_mask_bits(WireReader& reader, const auto& visit) {
  std::uint8_t mask = 0;
  reader(mask);
  for (unsigned bits = mask; bits != 0; bits &= bits - 1) {
    visit(std::countr_zero(bits));
  }
}

Entity read_patch(WireReader& reader, const Entity& base) {
  auto bytes = std::bit_cast<EntityBytes>(base);
  visit_mask_bits(reader, [&](std::size_t word_index) {
    visit_mask_bits(reader, [&](std::size_t byte_index) { reader(bytes[word_index * word_size + byte_index]); });
  });
  return std::bit_cast<Entity>(bytes);
}

}  // namespace

std::uint8_t* write_patch(const Entity& entity, ByteMask changed_bytes, std::uint8_t* output) {
  const auto bytes = std::bit_cast<EntityBytes>(entity);
  output[0] = 0;
  std::size_t size = 1;
  for (std::size_t word_index = 0; changed_bytes != 0; ++word_index, changed_bytes >>= word_size) {
    if (unsigned bits = changed_bytes & 0xFFU; bits != 0) {
      output[0] |= 1U << word_index;
      output[size++] = bits;
      for (; bits != 0; bits &= bits - 1) {
        output[size++] = bytes[word_index * word_size + std::countr_zero(bits)];
      }
    }
  }
  return output + size;
}

std::optional<Cell> apply_cell_edits(const Grid& grid, CellKey key, ByteView edits, const Cell& cell,
                                     absl::FunctionRef<void(EditKind, Entity&)> visit_before_store) {
  const std::span<const Entity> entities = cell.get_entities();
  Cell result;
  result.reserve_entities(entities.size() + expected_insertion_count);
  std::size_t index = 0;
  for (WireReader reader(edits); !reader.get_remainder().empty();) {
    Varint header;
    reader(header);
    const auto kind = static_cast<EditKind>(header.value % (1U << edit_kind_bit_count));
    const std::size_t skip_count = header.value >> edit_kind_bit_count;
    const bool is_insertion = kind == EditKind::insertion;
    if (!reader.is_valid() || kind > EditKind::removal ||
        index + skip_count >= entities.size() + (is_insertion ? 1 : 0)) {
      return std::nullopt;
    }
    result.append_entities(cell, index, skip_count);
    index += skip_count;
    if (kind != EditKind::removal) {
      Entity entity = read_patch(reader, is_insertion ? Entity{} : entities[index]);
      const std::span<const Entity> preceding = result.get_entities();
      const bool is_ordered = is_insertion ? (preceding.empty() || preceding.back().id < entity.id) &&
                                                 (index == entities.size() || entity.id < entities[index].id)
                                           : entity.id == entities[index].id;
      if (!reader.is_valid() || !is_ordered || grid.get_cell_key(entity.position) != key) {
        return std::nullopt;
      }
      visit_before_store(kind, entity);
      result.append_entity(grid, entity);
    }
    index += is_insertion ? 0 : 1;
  }
  result.append_entities(cell, index, entities.size() - index);
  return result;
}

}  // namespace twinrender
