#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/time.h"
#include "twinrender/game.h"

namespace twinrender {

/// Identifies a record's key and data. It is a prefix of their SHA-256.
[[nodiscard]] std::uint64_t compute_record_digest(RecordKey key, ByteView data);

/// An edge's copy of one record, which all RecordSets with that record share. Its data may arrive later. Until then,
/// only the thread of the feed uses it, and afterwards it is immutable.
struct SharedRecord {
  RecordKey key = 0;
  std::uint64_t digest = 0;  ///< See compute_record_digest().
  std::size_t size = 0;
  std::optional<Bytes> data;
  std::uint64_t hash = 0;  ///< hash_record(), once it has data.
  /// The data is not requested again before this time.
  TimePoint request_deadline = distant_past;

  void store_data(ByteView bytes);
};

using SharedRecordPointer = std::shared_ptr<SharedRecord>;

[[nodiscard]] SharedRecordPointer create_shared_record(RecordKey key, ByteView data);

/// An edge's copy of one account's records.
class RecordSet {
 public:
  /// The keys of shared_records ascend.
  explicit RecordSet(std::vector<SharedRecordPointer> shared_records);

  [[nodiscard]] const std::vector<SharedRecordPointer>& get_shared_records() const { return shared_records_; }
  /// Returns null if there is none.
  [[nodiscard]] SharedRecordPointer find_shared_record(RecordKey key) const;
  /// Returns whether every record has its data by now.
  [[nodiscard]] bool has_all_data() const;
  /// Returns has_all_data() as it was at the construction. The functions below require it.
  [[nodiscard]] bool is_complete() const { return records_.size() == shared_records_.size(); }

  /// In ascending key order.
  [[nodiscard]] std::span<const SceneRecord> get_records() const { return records_; }
  /// Returns the sum of hash_record(), which the edges of every release put into a frame's state hash.
  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }
  /// Returns Scene::records_hash. It is cryptographic, since renderers take it for the records' identity.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }

 private:
  std::vector<SharedRecordPointer> shared_records_;
  std::vector<SceneRecord> records_;
  std::uint64_t hash_ = 0;
  std::uint64_t digest_ = 0;
};

using RecordSetPointer = std::shared_ptr<const RecordSet>;

}  // namespace twinrender
