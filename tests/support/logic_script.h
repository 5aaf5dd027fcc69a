// Builds log entries for tests that drive a LogicState without consensus.
#pragma once

#include "logic/state/logic_state.h"
#include "support/marker_game.h"

namespace twinrender {

inline AttachCommand make_join(SessionId session_id, BootId boot_id, WorldPosition position = {}) {
  return {session_id, 1, 0, boot_id, MarkerGame::encode_position(position)};
}

inline InputCommand make_tap(SessionId session_id, InputSequence sequence, InputSequence confirmed_sequence = 0) {
  return {session_id, sequence, confirmed_sequence, {1}};
}

inline Bytes encode_commands(const std::vector<Command>& commands) {
  Bytes records;
  for (const Command& command : commands) {
    WireWriter{records}(command);
  }
  return records;
}

class LogicScript {
 public:
  explicit LogicScript(std::int32_t view_range_cm = 15'000) : game(view_range_cm), state(game.get_profile(), game) {}

  /// Applies one entry, tick_count ticks after the last.
  const TickEvents& apply_commands(const std::vector<Command>& commands, TickCount tick_count = 1) {
    records_ = encode_commands(commands);
    return state.apply_entry(
        {.version = format_version, .tick = state.get_tick() + tick_count, .clock_epoch = 1, .commands = records_});
  }

  void apply_empty_entries(std::uint64_t entry_count) {
    for (std::uint64_t index = 0; index < entry_count; ++index) {
      apply_commands({});
    }
  }

  /// In each entry, an edge without instances renews its lease, so sessions can expire.
  void apply_entries_with_connected_edge(std::uint64_t entry_count) {
    for (std::uint64_t index = 0; index < entry_count; ++index) {
      apply_commands({RegisterSiteCommand{.site = {.id = "connected"}, .boot_id = 9999}});
    }
  }

  /// Applies an entry that removes the closing sessions, as a leader does.
  void finish_closes() {
    std::vector<Command> commands;
    for (const SessionId session_id : state.get_backend().logins.get_closing_sessions()) {
      commands.emplace_back(FinishCloseCommand{session_id});
    }
    apply_commands(commands);
  }

  [[nodiscard]] const Session* find_session(SessionId session_id) const {
    return state.get_sessions().find(session_id);
  }

  MarkerGame game;
  LogicState state;
  FormatVersion format_version = tick_entry_version;  ///< Of the next entries.

 private:
  Bytes records_;
};

}  // namespace twinrender
