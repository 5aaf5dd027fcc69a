#pragma once

#include <absl/hash/hash.h>

#include <cstdint>
#include <ranges>
#include <span>
#include <utility>

#include "logic/state/huge_page_allocator.h"
#include "protocol/prefetch.h"

namespace twinrender {

/// A dense array of records with a hash index on their member `id`. A lookup takes two cache misses, each of which can
/// be prefetched. The order of the records follows from the sequence of insertions and erasures alone.
/// A pointer to a record is valid until the next insertion or erasure.
template <typename Record>
class IdTable {
 public:
  [[nodiscard]] std::span<const Record> get_records() const { return records_; }

  [[nodiscard]] const Record* find(std::uint64_t id) const {
    const Slot& slot = slots_[find_slot(id)];
    return slot.hash == 0 ? nullptr : &records_[slot.record_index];
  }
  [[nodiscard]] Record* find(std::uint64_t id) { return const_cast<Record*>(std::as_const(*this).find(id)); }

  /// Requires that record.id is absent.
  Record& insert(Record record) {
    if (2 * records_.size() >= slots_.size()) {
      for (const Slot& slot : std::exchange(slots_, HugePageVector<Slot>(2 * slots_.size()))) {
        if (slot.hash != 0) {
          insert_slot(slot);
        }
      }
    }
    if (records_.size() == large_record_count) {
      records_.reserve(reserved_record_count);
    }
    insert_slot({compute_hash(record.id), static_cast<std::uint32_t>(records_.size())});
    return records_.emplace_back(std::move(record));
  }

  /// Requires that id is present. The last record moves into its position.
  void erase(std::uint64_t id) {
    const std::size_t slot_index = find_slot(id);
    const std::uint32_t record_index = slots_[slot_index].record_index;
    if (record_index + 1 < records_.size()) {
      slots_[find_slot(records_.back().id)].record_index = record_index;
      records_[record_index] = std::move(records_.back());
    }
    records_.pop_back();
    erase_slot(slot_index);
  }

  /// Starts loading the records of the ids that are present. The cache misses of each loop overlap.
  [[gnu::always_inline]] void prefetch_records(const std::ranges::range auto& ids) const {
    for (const std::uint64_t id : ids) {
      __builtin_prefetch(&slots_[wrap_index(compute_hash(id))]);
    }
    for (const std::uint64_t id : ids) {
      const std::uint32_t hash = compute_hash(id);
      if (const Slot& slot = slots_[probe(hash, [&](const Slot& other) { return other.hash == hash; })];
          slot.hash != 0) {
        prefetch_object(records_[slot.record_index]);
      }
    }
  }

 private:
  struct Slot {
    std::uint32_t hash = 0;  ///< 0 if the slot is empty.
    std::uint32_t record_index = 0;
  };

  static constexpr std::size_t slot_count_min = 16;
  /// Copying a large array would stall every node at the same tick. Reserved pages cost no memory until they are used.
  static constexpr std::size_t large_record_count = 1U << 14U;
  static constexpr std::size_t reserved_record_count = 1U << 20U;

  static std::uint32_t compute_hash(std::uint64_t id) {
    return static_cast<std::uint32_t>(absl::Hash<std::uint64_t>{}(id)) | 1U << 31U;
  }
  [[nodiscard]] std::size_t wrap_index(std::size_t index) const { return index & (slots_.size() - 1); }

  /// Returns the index of the first slot from the home of hash that is empty or matches.
  [[nodiscard]] std::size_t probe(std::uint32_t hash, const auto& is_match) const {
    std::size_t index = wrap_index(hash);
    while (slots_[index].hash != 0 && !is_match(slots_[index])) {
      index = wrap_index(index + 1);
    }
    return index;
  }

  [[nodiscard]] std::size_t find_slot(std::uint64_t id) const {
    const std::uint32_t hash = compute_hash(id);
    return probe(hash, [&](const Slot& slot) { return slot.hash == hash && records_[slot.record_index].id == id; });
  }

  void insert_slot(Slot slot) {
    slots_[probe(slot.hash, [](const Slot&) { return false; })] = slot;
  }

  /// Shifts later slots back, so that no probe sequence has a gap.
  void erase_slot(std::size_t gap_index) {
    for (std::size_t index = wrap_index(gap_index + 1); slots_[index].hash != 0; index = wrap_index(index + 1)) {
      if (wrap_index(index - slots_[index].hash) >= wrap_index(index - gap_index)) {
        slots_[std::exchange(gap_index, index)] = slots_[index];
      }
    }
    slots_[gap_index] = {};
  }

  HugePageVector<Record> records_;
  /// Linear probing. The size is a power of two, and at most half of the slots are in use.
  HugePageVector<Slot> slots_ = HugePageVector<Slot>(slot_count_min);
};

}  // namespace twinrender
