#include "logic/backend/record_store.h"

#include "world/record_set.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

std::uint64_t get_group_id(RecordId id) {
  return id.owner_id != 0 ? id.owner_id.get_value() : id.key;
}

}  // namespace

const RecordStore::RecordGroup* RecordStore::find_group(RecordId id) const {
  return (id.owner_id != 0 ? owned_groups_ : unowned_groups_).find(get_group_id(id));
}

std::uint64_t RecordStore::get_version(RecordId id) const {
  const RecordGroup* group = find_group(id);
  return group != nullptr ? group->version : 0;
}

std::optional<ByteView> RecordStore::find_record(RecordId id) const {
  const RecordGroup* group = find_group(id);
  if (group == nullptr) {
    return std::nullopt;
  }
  const auto record = std::ranges::find(group->records, id.key, &StoredRecord::key);
  return record != group->records.end() ? std::optional<ByteView>(*record->data) : std::nullopt;
}

std::span<const StoredRecord> RecordStore::list_records(AccountId owner_id) const {
  const RecordGroup* group = owned_groups_.find(owner_id);
  return group != nullptr ? std::span(group->records) : std::span<const StoredRecord>();
}

void RecordStore::store_record(RecordId id, std::optional<Bytes> data) {
  SnapshotTable<RecordGroup>& groups = id.owner_id != 0 ? owned_groups_ : unowned_groups_;
  RecordGroup* group = groups.find(get_group_id(id));
  group = group != nullptr ? group : &groups.insert({get_group_id(id)});
  group->version = ++last_version_;
  std::vector<StoredRecord>& records = group->records;
  auto position = std::ranges::lower_bound(records, id.key, {}, &StoredRecord::key);
  if (position != records.end() && position->key == id.key) {
    update_totals(id.owner_id, *position, -1);
    position = records.erase(position);
  }
  if (data) {
    const std::uint64_t digest = id.owner_id != 0 ? compute_record_digest(id.key, *data) : 0;
    position = records.insert(position, {id.key, std::make_shared<const Bytes>(std::move(*data)), digest, tick_});
    update_totals(id.owner_id, *position, 1);
  } else if (records.empty()) {
    groups.erase(get_group_id(id));
  }
  if (id.owner_id != 0) {
    changes_.push_back(id);
  }
}

void RecordStore::update_totals(AccountId owner_id, const StoredRecord& record, int sign) {
  const auto factor = static_cast<std::uint64_t>(sign);
  const std::uint64_t data_hash = hash_bytes(*record.data);
  hash_ += factor *
           extend_hash(extend_hash(extend_hash(extend_hash(0, owner_id), record.key), record.data->size()), data_hash);
  format_8_hash_ += factor * extend_hash(hash_record(record.key, data_hash), owner_id);
  record_count_ += factor;
  data_size_ += factor * record.data->size();
}

void RecordStore::save(WireWriter& writer) const {
  owned_groups_.save(writer);
  unowned_groups_.save(writer);
}

void RecordStore::start_snapshot() {
  owned_groups_.start_snapshot();
  unowned_groups_.start_snapshot();
}

bool RecordStore::load_part(WireReader& reader) {
  const auto load_groups = [&](SnapshotTable<RecordGroup>& groups, bool is_owned) {
    return groups.load_part(reader, [&](RecordGroup group) {
      std::vector<StoredRecord>& records = group.records;
      check_invariant(
          groups.find(group.id) == nullptr && records.size() <= account_record_count_max &&
              std::ranges::adjacent_find(records, std::greater_equal{}, &StoredRecord::key) == records.end(),
          "the snapshot's records of id={} are repeated, unordered or too many", group.id);
      for (StoredRecord& record : records) {
        check_invariant(record.data->size() <= record_size_max, "the snapshot has a record of size={}",
                        record.data->size());
        record.digest = is_owned ? compute_record_digest(record.key, *record.data) : 0;
        update_totals(is_owned ? group.id : 0, record, 1);
      }
      groups.insert(std::move(group));
    });
  };
  return load_groups(owned_groups_, true) && load_groups(unowned_groups_, false);
}

}  // namespace twinrender
