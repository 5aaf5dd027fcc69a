#pragma once

#include <memory>

#include "logic/state/snapshot_table.h"
#include "protocol/identifiers.h"
#include "twinrender/entity.h"

namespace twinrender {

struct StoredRecord {
  RecordKey key = 0;
  /// Never null. A snapshot in progress shares it.
  std::shared_ptr<const Bytes> data;
  /// These two serve the feed, and are not saved. digest is compute_record_digest() of a record with an owner.
  std::uint64_t digest = 0;
  Tick change_tick = 0;  ///< 0 for a record from a snapshot.

  template <typename Self>
  static void visit_fields(Self& self, auto& visit) {
    if constexpr (std::is_const_v<Self>) {
      visit(self.key, *self.data);
    } else {
      const auto loaded_data = std::make_shared<Bytes>();
      visit(self.key, *loaded_data);
      self.data = loaded_data;
    }
  }
};

struct RecordId {
  AccountId owner_id = 0;
  RecordKey key = 0;

  auto operator<=>(const RecordId&) const = default;
};

/// The game's records. A result is valid until the next change.
class RecordStore {
 public:
  [[nodiscard]] std::optional<ByteView> find_record(RecordId id) const;
  /// Returns them in ascending key order. owner_id is not 0.
  [[nodiscard]] std::span<const StoredRecord> list_records(AccountId owner_id) const;
  /// Returns a number that changes with the record, and with every other record of its account.
  [[nodiscard]] std::uint64_t get_version(RecordId id) const;
  /// Without data, it removes the record.
  void store_record(RecordId id, std::optional<Bytes> data);

  /// Returns the owned records that have changed since begin_tick(), with repeats.
  [[nodiscard]] std::span<const RecordId> get_changes() const { return changes_; }
  void begin_tick(Tick tick) {
    tick_ = tick;
    changes_.clear();
  }

  /// It is 0 without records, and does not depend on the order of the changes.
  [[nodiscard]] std::uint64_t get_hash(FormatVersion format_version) const {
    return format_version >= 9 ? hash_ : format_8_hash_;
  }
  [[nodiscard]] std::size_t get_record_count() const { return record_count_; }
  [[nodiscard]] std::size_t get_data_size() const { return data_size_; }

  /// See SnapshotTable.
  void save(WireWriter& writer) const;
  void start_snapshot();
  bool append_snapshot_part(Bytes& output) {
    return owned_groups_.append_snapshot_part(output) && unowned_groups_.append_snapshot_part(output);
  }
  [[nodiscard]] bool load_part(WireReader& reader);

 private:
  /// The records of one account, or one record without an owner.
  struct RecordGroup {
    std::uint64_t id = 0;
    std::vector<StoredRecord> records;  ///< In ascending key order, and not empty.
    std::uint64_t version = 1;          ///< Local to this process.

    static void visit_fields(auto& self, auto& visit) { visit(self.id, self.records); }
    static constexpr bool is_copy_shallow = true;
  };

  [[nodiscard]] const RecordGroup* find_group(RecordId id) const;
  /// Adds the record to the totals for a sign of 1, and subtracts it for -1.
  void update_totals(AccountId owner_id, const StoredRecord& record, int sign);

  SnapshotTable<RecordGroup> owned_groups_;    ///< By account.
  SnapshotTable<RecordGroup> unowned_groups_;  ///< By key.
  std::vector<RecordId> changes_;
  Tick tick_ = 0;
  std::uint64_t last_version_ = 1;
  std::uint64_t hash_ = 0;
  /// Both hashes are always current, so that the activation of a format need not visit the records.
  std::uint64_t format_8_hash_ = 0;
  std::size_t record_count_ = 0;
  std::size_t data_size_ = 0;
};

}  // namespace twinrender
