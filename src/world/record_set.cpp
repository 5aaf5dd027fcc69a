#include "world/record_set.h"

#include "protocol/sha256.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

std::uint64_t compute_digest(std::span<const std::uint64_t> words, ByteView bytes = {}) {
  const SecretKey digest =
      compute_sha256({{reinterpret_cast<const std::uint8_t*>(words.data()), words.size_bytes()}, bytes});
  std::uint64_t prefix = 0;
  std::memcpy(&prefix, digest.data(), sizeof prefix);
  return prefix;
}

}  // namespace

std::uint64_t compute_record_digest(RecordKey key, ByteView data) {
  return compute_digest({&key, 1}, data);
}

void SharedRecord::store_data(ByteView bytes) {
  data.emplace(bytes.begin(), bytes.end());
  hash = hash_record(key, hash_bytes(bytes));
}

SharedRecordPointer create_shared_record(RecordKey key, ByteView data) {
  auto record = std::make_shared<SharedRecord>(SharedRecord{key, compute_record_digest(key, data), data.size()});
  record->store_data(data);
  return record;
}

RecordSet::RecordSet(std::vector<SharedRecordPointer> shared_records) : shared_records_(std::move(shared_records)) {
  if (!has_all_data()) {
    return;
  }
  std::vector<std::uint64_t> digests;
  digests.reserve(shared_records_.size());
  records_.reserve(shared_records_.size());
  for (const SharedRecordPointer& record : shared_records_) {
    records_.push_back({record->key, *record->data});
    digests.push_back(record->digest);
    hash_ += record->hash;
  }
  digest_ = records_.empty() ? 0 : std::max<std::uint64_t>(1, compute_digest(digests));
}

bool RecordSet::has_all_data() const {
  return std::ranges::all_of(shared_records_, [](const auto& record) { return record->data.has_value(); });
}

SharedRecordPointer RecordSet::find_shared_record(RecordKey key) const {
  const auto record = std::ranges::lower_bound(shared_records_, key, {}, &SharedRecord::key);
  return record != shared_records_.end() && (*record)->key == key ? *record : nullptr;
}

}  // namespace twinrender
