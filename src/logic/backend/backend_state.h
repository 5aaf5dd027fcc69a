#pragma once

#include <numeric>

#include "logic/backend/login_table.h"
#include "logic/backend/outbox.h"
#include "logic/backend/producer_table.h"
#include "logic/backend/record_store.h"
#include "world/state_hash.h"

namespace twinrender {

/// The part of a world that docs/backend.md describes.
struct BackendState {
  RecordStore records;
  Outbox outbox;
  ProducerTable producers;
  LoginTable logins;

  /// Returns 0 for a world that uses none of this, whose hash is therefore that of earlier releases.
  [[nodiscard]] std::uint64_t get_hash(FormatVersion format_version) const {
    const std::array parts{records.get_hash(format_version), outbox.get_hash(), producers.get_command_count(),
                           logins.get_hash()};
    return parts == decltype(parts){} ? 0 : std::accumulate(parts.begin(), parts.end(), std::uint64_t{0}, extend_hash);
  }

  /// See SnapshotTable.
  void save(WireWriter& writer) const {
    logins.save(writer);
    producers.save(writer);
    outbox.save(writer);
    records.save(writer);
  }
  void start_snapshot() {
    logins.start_snapshot();
    producers.start_snapshot();
    outbox.start_snapshot();
    records.start_snapshot();
  }
  bool append_snapshot_part(Bytes& output) {
    return logins.append_snapshot_part(output) && producers.append_snapshot_part(output) &&
           outbox.append_snapshot_part(output) && records.append_snapshot_part(output);
  }
  [[nodiscard]] bool load_part(WireReader& reader) {
    return logins.load_part(reader) && producers.load_part(reader) && outbox.load_part(reader) &&
           records.load_part(reader);
  }
  [[nodiscard]] std::size_t estimate_snapshot_size() const {
    constexpr std::size_t record_overhead_size = 24;
    return producers.estimate_snapshot_size() + outbox.get_size() + records.get_data_size() +
           records.get_record_count() * record_overhead_size;
  }
};

}  // namespace twinrender
