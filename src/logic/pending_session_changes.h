#pragma once

#include <absl/container/flat_hash_map.h>

#include "logic/state/logic_state.h"

namespace twinrender {

/// Tracks how a leader's entries in flight may change the SessionTable. An IndexedInput is valid only for a session
/// that keeps its index and its incarnation through all of them.
class PendingSessionChanges {
 public:
  /// Records a command of the next entry.
  void add_command(const Command& command);
  /// Marks every session as unstable until the next entry has been applied.
  void invalidate_all_sessions() { invalidating_entry_number_ = sealed_entry_count_ + 1; }
  void seal_entry() { ++sealed_entry_count_; }
  /// The commands of the last sealed entry then count for the next one.
  void discard_last_entry() { --sealed_entry_count_; }
  /// Reports that the oldest entry in flight has been applied.
  void retire_entry();

  /// Returns whether an unretired entry may close the session or replace its incarnation.
  [[nodiscard]] bool is_session_changing(SessionId session_id) const {
    return changing_entry_numbers_.contains(session_id);
  }
  /// Returns true if session certainly has the same index and incarnation after every sealed entry. state must hold
  /// session at session_index, and have applied exactly the retired entries.
  [[nodiscard]] bool is_session_stable(const LogicState& state, const Session& session,
                                       std::uint32_t session_index) const;

 private:
  /// Entries are numbered from 1.
  std::uint64_t sealed_entry_count_ = 0;
  std::uint64_t retired_entry_count_ = 0;
  std::uint64_t invalidating_entry_number_ = 0;
  /// For each session, the last unretired entry that may close it or replace its incarnation.
  absl::flat_hash_map<SessionId, std::uint64_t> changing_entry_numbers_;
};

}  // namespace twinrender
