#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <utility>

#include "logic/state/chunked_vector.h"
#include "protocol/errors.h"
#include "protocol/prefetch.h"
#include "world/state_hash.h"

namespace twinrender {

/// A dense array of records with a hash index on their member `id`. A lookup takes two cache misses, each of which can
/// be prefetched. The order of the records follows from the sequence of insertions and erasures alone.
/// A pointer to a record is valid until the next insertion or erasure. The const functions write nothing.
///
/// The index uses linear hashing: it grows by splitting one bucket at a time, so no insertion rehashes the table.
template <typename Record>
class IdTable {
 public:
  static constexpr std::size_t record_count_max = 1U << 30U;

  IdTable() { buckets_.push_back({}); }

  /// Returns a random-access range.
  [[nodiscard]] auto get_records() const { return records_.get_values(); }

  [[nodiscard]] const Record* find(std::uint64_t id) const {
    const Slot& slot = find_slot(id);
    return slot.hash == 0 ? nullptr : &records_[slot.record_index];
  }
  [[nodiscard]] Record* find(std::uint64_t id) { return const_cast<Record*>(std::as_const(*this).find(id)); }
  [[nodiscard]] std::optional<std::uint32_t> find_index(std::uint64_t id) const {
    const Slot& slot = find_slot(id);
    return slot.hash == 0 ? std::nullopt : std::optional(slot.record_index);
  }
  /// Requires that id is present.
  [[nodiscard]] std::uint32_t get_index(std::uint64_t id) const { return find_slot(id).record_index; }

  /// Requires that record.id is absent.
  Record& insert(Record record) {
    if (records_.size() >= buckets_.size() * mean_bucket_load) {
      split_bucket();
    }
    const std::uint32_t hash = compute_hash(record.id);
    insert_slot(buckets_[get_bucket_index(hash)], {hash, static_cast<std::uint32_t>(records_.size())});
    return records_.push_back(std::move(record));
  }

  /// Requires that id is present. The last record moves into its position.
  void erase(std::uint64_t id) {
    const Slot& slot = find_slot(id);
    if (slot.record_index + 1 < records_.size()) {
      const_cast<Slot&>(find_slot(records_.back().id)).record_index = slot.record_index;
      records_[slot.record_index] = std::move(records_.back());
    }
    records_.pop_back();
    Bucket& bucket = buckets_[get_bucket_index(slot.hash)];
    erase_slot(bucket, &slot - bucket.data());
  }

  [[gnu::always_inline]] void prefetch_slot(std::uint64_t id) const {
    const std::uint32_t hash = compute_hash(id);
    __builtin_prefetch(&buckets_[get_bucket_index(hash)][wrap_index(hash)]);
  }

  /// Starts loading the records of the ids that are present. The cache misses of each loop overlap.
  [[gnu::always_inline]] void prefetch_records(const std::ranges::range auto& ids) const {
    for (const std::uint64_t id : ids) {
      prefetch_slot(id);
    }
    for (const std::uint64_t id : ids) {
      const std::uint32_t hash = compute_hash(id);
      if (const Slot& slot = probe(hash, [&](const Slot& other) { return other.hash == hash; }); slot.hash != 0) {
        prefetch_object(records_[slot.record_index]);
      }
    }
  }

 private:
  struct Slot {
    std::uint32_t hash = 0;  ///< 0 if the slot is empty.
    std::uint32_t record_index = 0;
  };

  static constexpr std::size_t bucket_size = 1024;
  /// A bucket holds about twice this just before its split. It overflows with a probability below 2^-130.
  static constexpr std::size_t mean_bucket_load = 320;
  /// Linear probing within the bucket.
  using Bucket = std::array<Slot, bucket_size>;
  /// The hash has no more bits.
  static constexpr std::size_t bucket_count_max = (1U << 31U) / bucket_size;

  /// The seed is an address, which differs between processes, so that no set of ids collides in all.
  static std::uint32_t compute_hash(std::uint64_t id) {
    return static_cast<std::uint32_t>(extend_hash(std::bit_cast<std::uintptr_t>(&bucket_size), id)) | 1U << 31U;
  }
  static std::size_t wrap_index(std::size_t index) { return index % bucket_size; }

  [[nodiscard]] std::size_t get_bucket_index(std::uint32_t hash) const {
    const std::size_t index = hash / bucket_size & bucket_mask_;
    return index & bucket_mask_ >> (index >= buckets_.size() ? 1U : 0U);
  }

  /// Returns the first slot from the home of hash that is empty or matches.
  [[nodiscard]] const Slot& probe(std::uint32_t hash, const auto& is_match) const {
    const Bucket& bucket = buckets_[get_bucket_index(hash)];
    std::size_t index = wrap_index(hash);
    while (bucket[index].hash != 0 && !is_match(bucket[index])) {
      index = wrap_index(index + 1);
    }
    return bucket[index];
  }

  [[nodiscard]] const Slot& find_slot(std::uint64_t id) const {
    const std::uint32_t hash = compute_hash(id);
    return probe(hash, [&](const Slot& slot) { return slot.hash == hash && records_[slot.record_index].id == id; });
  }

  static void insert_slot(Bucket& bucket, Slot slot) {
    std::size_t index = wrap_index(slot.hash);
    while (bucket[index].hash != 0) {
      index = wrap_index(index + 1);
    }
    bucket[index] = slot;
  }

  /// Shifts later slots back, so that no probe sequence has a gap.
  static void erase_slot(Bucket& bucket, std::size_t gap_index) {
    for (std::size_t index = wrap_index(gap_index + 1); bucket[index].hash != 0; index = wrap_index(index + 1)) {
      if (wrap_index(index - bucket[index].hash) >= wrap_index(index - gap_index)) {
        bucket[std::exchange(gap_index, index)] = bucket[index];
      }
    }
    bucket[gap_index] = {};
  }

  /// Adds a bucket, which takes half of the slots of the one whose index differs from its own in the highest bit.
  [[gnu::noinline]] void split_bucket() {
    if (buckets_.size() == bucket_count_max) {
      check_invariant(records_.size() < record_count_max, "a table has reached record_count_max={}", record_count_max);
      return;
    }
    const std::size_t source_index = buckets_.size() - std::bit_floor(buckets_.size());
    buckets_.push_back({});
    bucket_mask_ = std::bit_ceil(buckets_.size()) - 1;
    Bucket slots;
    std::size_t slot_count = 0;
    // Without a branch, which would be unpredictable.
    for (Slot& slot : buckets_[source_index]) {
      slots[slot_count] = std::exchange(slot, {});
      slot_count += slots[slot_count].hash != 0 ? 1 : 0;
    }
    for (const Slot& slot : std::span(slots).first(slot_count)) {
      insert_slot(buckets_[get_bucket_index(slot.hash)], slot);
    }
  }

  ChunkedVector<Record> records_;
  ChunkedVector<Bucket> buckets_;
  std::size_t bucket_mask_ = 0;
};

}  // namespace twinrender
