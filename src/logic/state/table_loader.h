#pragma once

#include <absl/container/btree_map.h>

#include "protocol/errors.h"
#include "protocol/wire.h"

namespace twinrender {

/// Reads values if reader holds all of them. Otherwise it returns false and leaves reader unchanged.
[[nodiscard]] bool try_read_values(WireReader& reader, auto&... values) {
  WireReader attempt = reader;
  attempt(values...);
  reader = attempt.is_valid() ? attempt : reader;
  return attempt.is_valid();
}

/// Decodes the encoding of a SnapshotTable as its bytes arrive, and yields the records in the order of their indexes.
template <typename Record>
class TableLoader {
 public:
  /// Reads header_values and the record count, unless an earlier call has. Returns false if reader lacks them.
  [[nodiscard]] bool load_header(WireReader& reader, auto&... header_values) {
    has_header_ = has_header_ || try_read_values(reader, header_values..., record_count_);
    return has_header_;
  }

  /// Passes batches of consecutive records to store_records, and leaves an incomplete record in reader. Returns true
  /// after the last record. Throws InvariantError for an invalid index.
  [[nodiscard]] bool load_records(WireReader& reader, const auto& read_record, const auto& store_records) {
    std::vector<Record> batch;
    while (next_index_ < record_count_) {
      if (!early_records_.empty() && early_records_.begin()->first == next_index_) {
        batch.push_back(std::move(early_records_.extract(early_records_.begin()).mapped()));
        ++next_index_;
      } else if (!try_read_record(reader, read_record, batch)) {
        break;
      }
      if (batch.size() == batch_size) {
        store_records(std::span(batch));
        batch.clear();
      }
    }
    store_records(std::span(batch));
    return next_index_ == record_count_;
  }

 private:
  /// The cache misses of this many insertions overlap.
  static constexpr std::size_t batch_size = 32;

  bool try_read_record(WireReader& reader, const auto& read_record, std::vector<Record>& batch) {
    WireReader attempt = reader;
    std::uint32_t index = 0;
    Record record;
    attempt(index);
    read_record(attempt, record);
    if (!attempt.is_valid()) {
      return false;
    }
    reader = attempt;
    if (index == next_index_) {
      batch.push_back(std::move(record));
      ++next_index_;
      return true;
    }
    const bool is_new =
        index > next_index_ && index < record_count_ && early_records_.emplace(index, std::move(record)).second;
    check_invariant(is_new, "the snapshot's record index={} is repeated or not below record_count={}", index,
                    record_count_);
    return true;
  }

  bool has_header_ = false;
  std::uint32_t record_count_ = 0;
  std::uint32_t next_index_ = 0;
  /// Those that were saved before their turn, because they changed during the snapshot.
  absl::btree_map<std::uint32_t, Record> early_records_;
};

}  // namespace twinrender
