#include "logic/consensus/history_comparison.h"

#include <algorithm>
#include <ranges>

#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

bool has_position(const IdentityReply& log, LogPosition position) {
  const auto term_end = std::ranges::lower_bound(log.term_ends, position.index, {}, &LogPosition::index);
  return term_end != log.term_ends.end() && position.index >= log.term_ends.front().index &&
         term_end->term == position.term;
}

/// The last common position ends a term in one of the logs.
std::optional<LogIndex> find_last_common_index(const IdentityReply& first, const IdentityReply& second) {
  std::optional<LogIndex> index;
  for (const IdentityReply* log : {&first, &second}) {
    for (const LogPosition position : log->term_ends) {
      if (has_position(first, position) && has_position(second, position)) {
        index = std::max(index.value_or(0), position.index);
      }
    }
  }
  return index;
}

std::optional<std::uint64_t> find_state_hash(const IdentityReply& log, LogIndex index) {
  const auto found = std::ranges::find(log.state_hashes, index, &IndexedHash::index);
  return found == log.state_hashes.end() ? std::nullopt : std::optional(found->hash);
}

/// Returns whether the committed entries of log can precede the snapshot of best.
bool can_precede_snapshot(const IdentityReply& log, const IdentityReply& best) {
  const LogPosition snapshot_position = best.term_ends.front();
  const auto term_end = std::ranges::lower_bound(log.term_ends, log.position.commit_index, {}, &LogPosition::index);
  return log.position.commit_index < snapshot_position.index && term_end != log.term_ends.end() &&
         term_end->term <= snapshot_position.term;
}

}  // namespace

HistoryComparison compare_histories(const std::map<NodeId, IdentityReply>& replies) {
  auto logs = replies | std::views::filter([](const auto& entry) {
                return entry.second.identity.cluster_id == 0 && !entry.second.term_ends.empty();
              });
  HistoryComparison result;
  if (logs.empty()) {
    return result;
  }
  const IdentityReply& best =
      std::ranges::max_element(logs, {}, [](const auto& entry) { return entry.second.position.get_rank(); })->second;
  // Any log that overlaps best may become the leader's, and would extend a log that reaches its earlier snapshot.
  const IdentityReply& earliest =
      std::ranges::min_element(logs, {}, [&](const auto& entry) {
        return std::pair(!find_last_common_index(entry.second, best), entry.second.term_ends.front().index);
      })->second;
  std::vector<NodeId> lagging_ids;
  for (const auto& [id, log] : logs) {
    const IdentityReply& reference =
        !find_last_common_index(log, best) && can_precede_snapshot(log, best) ? earliest : best;
    const std::optional<LogIndex> index = find_last_common_index(log, reference);
    if (&log == &best) {
      result.matching_ids.push_back(id);
    } else if (!index) {
      (can_precede_snapshot(log, reference) ? lagging_ids : result.conflicting_ids).push_back(id);
    } else if (*index < log.position.commit_index) {
      result.conflicting_ids.push_back(id);
    } else {
      result.hash_indexes.push_back(*index);
      const auto hash = find_state_hash(log, *index);
      const auto reference_hash = find_state_hash(reference, *index);
      result.is_complete = result.is_complete && hash && reference_hash;
      (hash == reference_hash ? result.matching_ids : result.conflicting_ids).push_back(id);
    }
  }
  // Without a majority, the most up-to-date log is another cluster's, or a disk has lost the entries that it committed.
  const auto is_matching = [&](NodeId id) { return std::ranges::count(result.matching_ids, id) > 0; };
  std::ranges::copy_if(lagging_ids, std::back_inserter(result.unverified_ids),
                       [&](NodeId id) { return !has_voter_majority(replies.at(id).position.members, is_matching); });
  std::ranges::copy(result.unverified_ids, std::back_inserter(result.conflicting_ids));
  return result;
}

std::vector<LogPosition> list_term_ends(const MemoryLog& log) {
  std::vector<LogPosition> positions;
  for (LogIndex index = log.get_base_index(); index <= log.get_last_index() && log.get_last_index() != 0; ++index) {
    if (index == log.get_base_index() || index == log.get_last_index() ||
        log.get_position(index).term != log.get_position(index + 1).term) {
      positions.push_back(log.get_position(index));
    }
  }
  return positions;
}

std::uint64_t compute_state_hash(const LogStore& store, const ReplicatedStateMachine& state_machine, LogIndex index) {
  const MemoryLog& log = store.get_log();
  std::vector<ByteView> entries;
  for (LogIndex entry_index = log.get_snapshot_position().index + 1; entry_index <= index; ++entry_index) {
    if (const EntryView entry = log.get_entry(entry_index); entry.kind == EntryKind::command) {
      entries.push_back(entry.data);
    }
  }
  Bytes buffer;
  const SnapshotView snapshot = decode_snapshot(store.get_encoded_snapshot().flatten(buffer)).value_or(SnapshotView{});
  return state_machine.compute_replay_hash(snapshot.state, entries);
}

}  // namespace twinrender
