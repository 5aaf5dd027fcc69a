#pragma once

#include <algorithm>

#include "logic/state/id_table.h"
#include "protocol/wire.h"

namespace twinrender {

/// An IdTable that can be serialized in parts while it changes. The parts hold the records as of start_snapshot(),
/// because a record that is not saved yet is saved just before its first change.
///
/// The encoding is the record count (u32), and then each record's index (u32) and value, in any order.
template <typename Record>
class SnapshotTable : private IdTable<Record> {
  using Table = IdTable<Record>;

 public:
  using Table::get_records;
  using Table::insert;
  using Table::prefetch_records;

  [[nodiscard]] const Record* find(std::uint64_t id) const { return Table::find(id); }
  [[nodiscard]] Record* find(std::uint64_t id) {
    Record* record = Table::find(id);
    if (record != nullptr) {
      save_once(record - get_records().data(), early_bytes_);
    }
    return record;
  }

  [[nodiscard]] Record& get_mutable_record(std::size_t index) {
    save_once(index, early_bytes_);
    return const_cast<Record&>(get_records()[index]);
  }

  void erase(std::uint64_t id) {
    if (!is_saved_.empty()) {
      std::ignore = find(id);
      save_once(get_records().size() - 1, early_bytes_);
    }
    Table::erase(id);
  }

  /// Writes the whole table, in the order of its records.
  void save(WireWriter& writer) const {
    writer(get_record_count());
    for (std::uint32_t index = 0; index < get_record_count(); ++index) {
      write_record(writer, index);
    }
  }

  /// The parts start with header.
  void start_snapshot(Bytes header = {}) {
    early_bytes_ = std::move(header);
    WireWriter{early_bytes_}(get_record_count());
    early_bytes_.reserve(early_bytes_.size() + get_record_count() * encoded_size_estimate);
    is_saved_.assign(get_record_count(), false);
    early_offset_ = next_index_ = 0;
  }

  /// Returns true once all parts have been appended. Further calls then append nothing.
  bool append_snapshot_part(Bytes& output) {
    const std::size_t record_count = is_saved_.size() / part_count + 1;
    // The header can be much larger than the records.
    const std::size_t size_max = std::max(record_count * encoded_size_estimate, early_bytes_.size() / part_count);
    const std::size_t size = std::min(early_bytes_.size() - early_offset_, size_max);
    WireWriter{output}.write_raw(early_bytes_.data() + early_offset_, size);
    early_offset_ += size;
    if (early_offset_ < early_bytes_.size()) {
      return false;
    }
    for (const std::size_t end = std::min(next_index_ + record_count, is_saved_.size()); next_index_ < end;
         ++next_index_) {
      save_once(next_index_, output);
    }
    if (next_index_ < is_saved_.size()) {
      return false;
    }
    is_saved_.clear();
    early_bytes_ = Bytes();
    early_offset_ = next_index_ = 0;
    return true;
  }

  /// Returns the records of a saved table in their order, or nothing if the data is malformed.
  [[nodiscard]] static std::optional<std::vector<Record>> read_records(WireReader& reader) {
    std::uint32_t record_count = 0;
    reader(record_count);
    if (record_count > reader.get_remainder().size() / sizeof(Record::id)) {
      return std::nullopt;
    }
    std::vector<Record> records(record_count);
    std::vector<bool> is_read(record_count);
    for (std::uint32_t count = 0; count < record_count; ++count) {
      std::uint32_t index = 0;
      reader(index);
      if (index >= record_count || is_read[index]) {
        return std::nullopt;
      }
      is_read[index] = true;
      read_record(reader, records[index]);
    }
    return reader.is_valid() ? std::optional(std::move(records)) : std::nullopt;
  }

 private:
  static constexpr std::size_t part_count = 48;
  static constexpr std::size_t encoded_size_estimate = sizeof(std::uint32_t) + sizeof(Record);
  static constexpr bool is_raw = std::has_unique_object_representations_v<Record>;

  [[nodiscard]] std::uint32_t get_record_count() const { return get_records().size(); }

  void save_once(std::size_t index, Bytes& output) {
    if (index < is_saved_.size() && !is_saved_[index]) {
      is_saved_[index] = true;
      WireWriter writer(output);
      write_record(writer, index);
    }
  }

  void write_record(WireWriter& writer, std::uint32_t index) const {
    writer(index);
    if constexpr (is_raw) {
      writer.write_raw(&get_records()[index], sizeof(Record));
    } else {
      writer(get_records()[index]);
    }
  }

  static void read_record(WireReader& reader, Record& record) {
    if constexpr (is_raw) {
      std::ranges::copy(reader.read_raw(sizeof record), reinterpret_cast<std::uint8_t*>(&record));
    } else {
      reader(record);
    }
  }

  /// For each record that existed at start_snapshot(). Empty unless a snapshot is in progress.
  std::vector<bool> is_saved_;
  std::size_t next_index_ = 0;
  /// The header and the records that were saved before a change. The parts so far hold it up to early_offset_.
  Bytes early_bytes_;
  std::size_t early_offset_ = 0;
};

}  // namespace twinrender
