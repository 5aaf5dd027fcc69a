#pragma once

#include <absl/container/btree_map.h>

#include "logic/backend/backend_state.h"
#include "twinrender/game.h"

namespace twinrender {

/// What one call of the rules has read from a BackendState, and will change in it.
struct CallEffects {
  std::vector<std::pair<RecordId, std::uint64_t>> read_versions;
  /// In the order of the calls, which determines the order of the store, and so the bytes of a snapshot.
  std::vector<std::pair<RecordId, std::optional<Bytes>>> record_changes;
  std::vector<Bytes> events;
  std::size_t event_size = 0;
  std::vector<SessionId> closed_session_ids;
  std::size_t refused_event_count = 0;
  /// The least size of the call's events that the outbox has had no room for.
  std::optional<std::size_t> refused_size_min;
  bool is_empty = true;

  /// Returns whether the call would have got the same results from state. It may return false although it would.
  [[nodiscard]] bool is_current(const BackendState& state) const;
  /// Moves the changes to state.
  void apply_changes(BackendState& state, Tick tick, FormatVersion format_version);
};

/// Implements World's functions for accounts, records and events. It only reads the BackendState and buffers every
/// change, so a call that throws leaves no trace, and several threads can each use one.
class EffectWorld : public World {
 public:
  [[nodiscard]] api::AccountId get_account(api::SessionId session_id) const final;
  [[nodiscard]] std::vector<api::SessionId> list_sessions(api::AccountId account_id) const final;
  void close_session(api::SessionId session_id) final;
  [[nodiscard]] std::optional<ByteView> find_record(api::AccountId owner_id, RecordKey key) const final;
  void put_record(api::AccountId owner_id, RecordKey key, ByteView data) final;
  void remove_record(api::AccountId owner_id, RecordKey key) final;
  [[nodiscard]] bool emit_event(ByteView payload) final;

  [[nodiscard]] bool has_effects() const { return !effects_.is_empty; }
  /// Returns the effects since the last call.
  CallEffects take_effects() {
    change_indexes_.clear();
    return std::exchange(effects_, {});
  }

 protected:
  void set_backend(const BackendState& state) { state_ = &state; }

 private:
  [[nodiscard]] CallEffects& get_effects() const {
    effects_.is_empty = false;
    return effects_;
  }
  [[nodiscard]] std::size_t count_records(AccountId owner_id) const;
  void add_change(RecordId id, std::optional<Bytes> data);

  const BackendState* state_ = nullptr;
  mutable CallEffects effects_;
  absl::btree_map<RecordId, std::size_t> change_indexes_;  ///< Of each record's last change.
};

}  // namespace twinrender
