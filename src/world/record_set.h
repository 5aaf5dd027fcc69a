#pragma once

#include <memory>
#include <optional>

#include "world/state_hash.h"

namespace twinrender {

/// An edge's copy of one account's records. Its own copies share the data.
class RecordSet {
 public:
  RecordSet() = default;
  explicit RecordSet(std::span<const SceneRecord> records) {
    for (const SceneRecord& record : records) {
      store_record(record.key, record.data);
    }
  }

  /// Without data, it removes the record.
  void store_record(RecordKey key, std::optional<ByteView> data) {
    const auto index = std::ranges::lower_bound(records_, key, {}, &SceneRecord::key) - records_.begin();
    if (index < std::ssize(records_) && records_[index].key == key) {
      hash_ -= hash_record(records_[index]);
      records_.erase(records_.begin() + index);
      buffers_.erase(buffers_.begin() + index);
    }
    if (data) {
      const Bytes& buffer =
          **buffers_.insert(buffers_.begin() + index, std::make_shared<Bytes>(data->begin(), data->end()));
      hash_ += hash_record(*records_.insert(records_.begin() + index, {key, buffer}));
    }
  }

  /// In ascending key order.
  [[nodiscard]] std::span<const SceneRecord> get_records() const { return records_; }
  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }

 private:
  std::vector<SceneRecord> records_;
  std::vector<std::shared_ptr<const Bytes>> buffers_;
  std::uint64_t hash_ = 0;
};

}  // namespace twinrender
