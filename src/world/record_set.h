#pragma once

#include <memory>
#include <optional>

#include "protocol/sha256.h"
#include "world/state_hash.h"

namespace twinrender {

/// An edge's copy of one account's records. Its own copies share the data.
class RecordSet {
 public:
  /// Without data, it removes the record.
  void store_record(RecordKey key, std::optional<ByteView> data) {
    const auto index = std::ranges::lower_bound(records_, key, {}, &SceneRecord::key) - records_.begin();
    if (index < std::ssize(records_) && records_[index].key == key) {
      hash_ -= hash_record(key, hash_bytes(records_[index].data));
      records_.erase(records_.begin() + index);
      buffers_.erase(buffers_.begin() + index);
      record_digests_.erase(record_digests_.begin() + index);
    }
    if (data) {
      const Bytes& buffer =
          **buffers_.insert(buffers_.begin() + index, std::make_shared<Bytes>(data->begin(), data->end()));
      records_.insert(records_.begin() + index, {key, buffer});
      hash_ += hash_record(key, hash_bytes(buffer));
      record_digests_.insert(record_digests_.begin() + index, compute_digest({&key, 1}, buffer));
    }
    digest_ = records_.empty() ? 0 : std::max<std::uint64_t>(1, compute_digest(record_digests_));
  }

  /// In ascending key order.
  [[nodiscard]] std::span<const SceneRecord> get_records() const { return records_; }
  /// Returns the sum of hash_record(), which the edges of every release put into a frame's state hash.
  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }
  /// Returns Scene::records_hash. It is cryptographic, since renderers take it for the records' identity.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }

 private:
  [[nodiscard]] static std::uint64_t compute_digest(std::span<const std::uint64_t> words, ByteView bytes = {}) {
    const SecretKey digest =
        compute_sha256({{reinterpret_cast<const std::uint8_t*>(words.data()), words.size_bytes()}, bytes});
    std::uint64_t prefix = 0;
    std::memcpy(&prefix, digest.data(), sizeof prefix);
    return prefix;
  }

  std::vector<SceneRecord> records_;
  std::vector<std::shared_ptr<const Bytes>> buffers_;
  std::vector<std::uint64_t> record_digests_;
  std::uint64_t hash_ = 0;
  std::uint64_t digest_ = 0;
};

using RecordSetPointer = std::shared_ptr<const RecordSet>;

}  // namespace twinrender
