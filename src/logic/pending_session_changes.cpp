#include "logic/pending_session_changes.h"

namespace twinrender {

void PendingSessionChanges::add_command(const Command& command) {
  if (const auto* close = std::get_if<CloseCommand>(&command)) {
    changing_entry_numbers_[close->session_id] = sealed_entry_count_ + 1;
  } else if (const auto* finish = std::get_if<FinishCloseCommand>(&command)) {
    changing_entry_numbers_[finish->session_id] = sealed_entry_count_ + 1;
  } else if (const auto* attach = std::get_if<AttachCommand>(&command);
             attach != nullptr && attach->replaced_incarnation_id) {
    changing_entry_numbers_[attach->session_id] = sealed_entry_count_ + 1;
  } else if (std::holds_alternative<RestorePartCommand>(command)) {
    invalidate_all_sessions();
  }
}

void PendingSessionChanges::retire_entry() {
  ++retired_entry_count_;
  absl::erase_if(changing_entry_numbers_, [&](const auto& entry) { return entry.second <= retired_entry_count_; });
}

bool PendingSessionChanges::is_session_stable(const LogicState& state, const Session& session,
                                              std::uint32_t session_index) const {
  const std::uint64_t entry_count = sealed_entry_count_ - retired_entry_count_;
  if (entry_count == 0) {
    return true;
  }
  const SessionTable& sessions = state.get_sessions();
  // A closing moves only the table's last session. Each entry expires at most one slice. Joins enlarge that slice, but
  // never by more sessions than they add.
  const std::size_t closing_count_max =
      changing_entry_numbers_.size() + entry_count * (sessions.get_session_count() / expiry_slice_count + 1);
  return invalidating_entry_number_ <= retired_entry_count_ &&
         session_index + closing_count_max < sessions.get_session_count() &&
         !session.is_expired(state.get_entry_number() + entry_count) && !is_session_changing(session.id);
}

}  // namespace twinrender
