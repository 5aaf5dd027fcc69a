#pragma once

#include "consensus/test_cluster.h"
#include "logic/consensus/log_store.h"
#include "protocol/wire.h"

namespace twinrender {

/// Returns the files of a log as release 0.5.2 wrote it, without hashes. It holds the first entry_count entries of
/// TestCluster::assume_history(). If later_members is not empty, that membership follows them, and then
/// later_entry_count more.
inline SimulatedDisk::Files encode_legacy_directory(NodeId node_id, const Membership& members,
                                                    std::uint64_t entry_count, const Membership& later_members = {},
                                                    std::uint64_t later_entry_count = 0) {
  constexpr Term term = bootstrap_term + 1;
  TimePoint now;
  SimulatedDisk disk([&now] { return now; }, node_id);
  LogStore store(disk);
  const auto append_entry = [&](const EntryView& entry) {
    const LogIndex last_index = store.get_log().get_last_index();
    store.advance_commit_index(last_index);
    store.put_entry(last_index + 1, entry);
  };
  store.set_identity({node_id, 0x052});
  store.advance_term(term);
  append_entry({bootstrap_term, EntryKind::membership, encode_message(members)});
  append_entry({term, EntryKind::barrier, encode_message(std::uint32_t{1})});
  for (std::uint64_t number = 1; number <= entry_count + later_entry_count; ++number) {
    if (number == entry_count + 1 && !later_members.empty()) {
      append_entry({term, EntryKind::membership, encode_message(later_members)});
    }
    Bytes data = encode_message(number);
    data.resize(ClusterSettings{}.entry_size);
    append_entry({term, EntryKind::command, data});
  }
  while (store.has_pending_operation()) {
    now = std::max(now, disk.get_deadline());
    store.handle_completion(disk.take_completion().value());
  }
  return disk.get_files();
}

}  // namespace twinrender
