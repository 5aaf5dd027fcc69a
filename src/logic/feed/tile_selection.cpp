#include "logic/feed/tile_selection.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "logic/feed/tile_selection.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinrender::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<std::uint8_t, rows_per_block>;
using Vector = hn::Vec<Tag>;
constexpr Tag tag;

/// Returns a table with the bytes of word, followed by zeros.
HWY_INLINE Vector load_table(std::uint64_t word) {
  alignas(16) const auto bytes = std::bit_cast<std::array<std::uint8_t, 16>>(std::array{word, std::uint64_t{0}});
  return hn::LoadDup128(tag, bytes.data());
}

/// Returns one bit for each row of a block, which is set if mask_table has its tile.
HWY_INLINE std::uint64_t select_rows(const TileIndex* tiles, Vector mask_table, Vector bit_table) {
  std::uint64_t rows = 0;
  for (std::size_t index = 0; index < rows_per_block; index += hn::Lanes(tag)) {
    const Vector tile = hn::LoadU(tag, tiles + index);
    const Vector mask_byte = hn::TableLookupBytes(mask_table, hn::ShiftRight<3>(tile));
    const Vector bit = hn::TableLookupBytes(bit_table, hn::And(tile, hn::Set(tag, 7)));
    std::array<std::uint8_t, 8> bits{};
    hn::StoreMaskBits(tag, hn::Eq(hn::And(mask_byte, bit), bit), bits.data());
    rows |= std::bit_cast<std::uint64_t>(bits) << index;
  }
  return rows;
}

std::size_t find_edits(const CellRows& rows, TileMask previous_mask, TileMask mask, EditedRow* edits) {
  const Vector previous_table = load_table(previous_mask);
  const Vector table = load_table(mask);
  const Vector bit_table = load_table(0x8040201008040201U);
  std::size_t edit_count = 0;
  std::uint32_t held_count = 0;
  std::uint32_t change_count = 0;
  for (std::uint32_t first_index = 0; const std::uint64_t is_changed : rows.changed_rows) {
    const std::uint64_t was_held = select_rows(&rows.previous_tiles[first_index], previous_table, bit_table);
    const std::uint64_t is_held = select_rows(&rows.tiles[first_index], table, bit_table);
    for (std::uint64_t edited = (was_held ^ is_held) | (is_held & is_changed); edited != 0; edited &= edited - 1) {
      const auto index = static_cast<std::uint32_t>(hwy::Num0BitsBelowLS1Bit_Nonzero64(edited));
      const std::uint64_t earlier_rows = (edited - 1) & ~edited;
      static_assert(EditKind{1} == EditKind::insertion && EditKind{2} == EditKind::removal);
      edits[edit_count++] = {first_index + index,
                             held_count + static_cast<std::uint32_t>(__builtin_popcountll(was_held & earlier_rows)),
                             change_count + static_cast<std::uint32_t>(__builtin_popcountll(is_changed & earlier_rows)),
                             static_cast<EditKind>((~was_held >> index & 1U) | (~is_held >> index & 1U) << 1U)};
    }
    held_count += __builtin_popcountll(was_held);
    change_count += __builtin_popcountll(is_changed);
    first_index += rows_per_block;
  }
  return edit_count;
}

}  // namespace
}  // namespace twinrender::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinrender {

HWY_EXPORT(find_edits);

std::size_t find_edited_rows(const CellRows& rows, TileMask previous_mask, TileMask mask, EditedRow* edits) {
  return HWY_DYNAMIC_DISPATCH(find_edits)(rows, previous_mask, mask, edits);
}

}  // namespace twinrender
#endif
