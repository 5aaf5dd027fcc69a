#pragma once

#include <algorithm>
#include <deque>

#include "logic/byte_rope.h"
#include "logic/state/id_table.h"
#include "logic/state/table_loader.h"

namespace twinrender {

/// A table adds at most this many bytes and one record to a part of a snapshot. That takes under 1 ms.
inline constexpr std::size_t snapshot_part_size_max = std::size_t{1} << 20U;

/// An IdTable that can be serialized in parts while it changes. The parts hold the records as of start_snapshot(),
/// because a record that is not saved yet is saved just before its first change. If Record has a member
/// is_copy_shallow, the table keeps a copy instead, and saves it in a later part.
///
/// The encoding is the record count (u32), and then each record's index (u32) and value, in any order.
template <typename Record>
class SnapshotTable : private IdTable<Record> {
  using Table = IdTable<Record>;

 public:
  using Table::find_index;
  using Table::get_index;
  using Table::get_records;
  using Table::insert;
  using Table::prefetch_records;
  using Table::prefetch_slot;

  [[nodiscard]] const Record* find(std::uint64_t id) const { return Table::find(id); }
  [[nodiscard]] Record* find(std::uint64_t id) {
    Record* record = Table::find(id);
    if (record != nullptr && !is_saved_.empty()) {
      save_early(get_index(id));
    }
    return record;
  }

  [[nodiscard]] Record& get_mutable_record(std::size_t index) {
    save_early(index);
    return const_cast<Record&>(get_records()[index]);
  }

  void erase(std::uint64_t id) {
    if (!is_saved_.empty()) {
      save_early(get_index(id));
      save_early(get_record_count() - 1);
    }
    Table::erase(id);
  }

  /// Omits what the records hold on the heap.
  [[nodiscard]] std::size_t estimate_snapshot_size() const { return get_record_count() * encoded_size_estimate; }

  /// Writes the whole table, in the order of its records.
  void save(WireWriter& writer) const {
    writer(get_record_count());
    for (std::uint32_t index = 0; index < get_record_count(); ++index) {
      write_record(writer, index, get_records()[index]);
    }
  }

  /// The parts start with header.
  void start_snapshot(Bytes header = {}) {
    WireWriter{header}(get_record_count());
    early_bytes_ = std::move(header);
    early_copies_.clear();
    is_saved_.assign(get_record_count(), false);
    early_offset_ = next_index_ = 0;
  }

  /// Returns true once all parts have been appended. Further calls then append nothing.
  bool append_snapshot_part(Bytes& output) {
    const std::size_t record_count = is_saved_.size() / part_count_min + 1;
    // The header can be much larger than the records.
    const std::size_t early_size_max =
        std::max(record_count * encoded_size_estimate, early_bytes_.size() / part_count_min);
    const std::size_t end_size = output.size() + snapshot_part_size_max;
    early_offset_ += early_bytes_.copy_to(output, early_offset_, std::min(early_size_max, snapshot_part_size_max));
    if (early_offset_ < early_bytes_.size()) {
      return false;
    }
    for (WireWriter writer(output); !early_copies_.empty() && output.size() < end_size; early_copies_.pop_front()) {
      write_record(writer, early_copies_.front().first, early_copies_.front().second);
    }
    for (const std::size_t end_index = std::min(next_index_ + record_count, is_saved_.size());
         next_index_ < end_index && output.size() < end_size; ++next_index_) {
      save_once(next_index_, output);
    }
    if (next_index_ < is_saved_.size() || !early_copies_.empty()) {
      return false;
    }
    is_saved_.clear();
    early_bytes_ = {};
    early_offset_ = next_index_ = 0;
    return true;
  }

  /// Loads a saved table into an empty one as its bytes arrive, and leaves an incomplete value in reader. Returns true
  /// once the table is complete. Further calls then read nothing. store_record receives each record in order, and must
  /// insert it. header_values receive the header. Throws InvariantError for an invalid index.
  [[nodiscard]] bool load_part(WireReader& reader, const auto& store_record, auto&... header_values) {
    return load_converted_part(reader, &read_record, store_record, header_values...);
  }

  /// Like load_part(), for records that an earlier release has encoded differently.
  [[nodiscard]] bool load_converted_part(WireReader& reader, const auto& read_stored_record, const auto& store_record,
                                         auto&... header_values) {
    const auto store_records = [&](std::span<Record> records) {
      for (const Record& record : records) {
        Table::prefetch_slot(record.id);
      }
      for (Record& record : records) {
        store_record(std::move(record));
      }
    };
    return loader_.load_header(reader, header_values...) &&
           loader_.load_records(reader, read_stored_record, store_records);
  }

 private:
  /// A small table is spread over this many parts too.
  static constexpr std::size_t part_count_min = 48;
  static constexpr std::size_t encoded_size_estimate = sizeof(std::uint32_t) + sizeof(Record);
  static constexpr bool is_raw = std::has_unique_object_representations_v<Record>;

  [[nodiscard]] std::uint32_t get_record_count() const { return get_records().size(); }

  void save_early(std::size_t index) {
    if (index >= is_saved_.size() || is_saved_[index]) {
      return;
    }
    if constexpr (requires { Record::is_copy_shallow; }) {
      is_saved_[index] = true;
      early_copies_.emplace_back(index, get_records()[index]);
    } else {
      early_record_.clear();
      save_once(index, early_record_);
      early_bytes_.append_bytes(early_record_);
    }
  }

  void save_once(std::size_t index, Bytes& output) {
    if (!is_saved_[index]) {
      is_saved_[index] = true;
      WireWriter writer(output);
      write_record(writer, index, get_records()[index]);
    }
  }

  static void write_record(WireWriter& writer, std::uint32_t index, const Record& record) {
    writer(index);
    if constexpr (is_raw) {
      writer.write_raw(&record, sizeof record);
    } else {
      writer(record);
    }
  }

  static void read_record(WireReader& reader, Record& record) {
    if constexpr (is_raw) {
      if (const ByteView bytes = reader.read_raw(sizeof record); !bytes.empty()) {
        std::memcpy(static_cast<void*>(&record), bytes.data(), sizeof record);
      }
    } else {
      reader(record);
    }
  }

  /// For each record that existed at start_snapshot(). Empty unless a snapshot is in progress.
  std::vector<bool> is_saved_;
  std::size_t next_index_ = 0;
  /// The header and the records that were saved before a change. The parts so far hold it up to early_offset_.
  ByteRope early_bytes_;
  std::size_t early_offset_ = 0;
  std::deque<std::pair<std::uint32_t, Record>> early_copies_;  ///< With their indexes.
  Bytes early_record_;                                         ///< A buffer of save_early().
  TableLoader<Record> loader_;
};

}  // namespace twinrender
