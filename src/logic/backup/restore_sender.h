#pragma once

#include "logic/state/logic_state.h"

namespace twinrender {

enum class RestorePhase : std::uint8_t {
  idle,
  running,
  completed,
  /// The log refused the backup, or another restore completed first. The world is not this backup's.
  failed,
};

struct RestoreProgress {
  RestorePhase phase = RestorePhase::idle;
  std::uint64_t committed_size = 0;
  Tick tick = 0;  ///< Of the entry that replaced the world.
};

/// Submits a backup to the log in parts, and repeats each until the replica shows it.
class RestoreSender {
 public:
  explicit RestoreSender(const LogicState& state) : state_(state) {}

  /// restore_id is random.
  void start(std::uint64_t restore_id, Tick backup_tick, Bytes backup_file);
  /// Call it after each entry. Returns the command that is due.
  [[nodiscard]] std::optional<Command> take_command();
  [[nodiscard]] const RestoreProgress& get_progress() const { return progress_; }

 private:
  const LogicState& state_;
  RestoreProgress progress_;
  std::uint64_t restore_id_ = 0;
  std::uint64_t restore_count_ = 0;
  Tick backup_tick_ = 0;
  Bytes backup_file_;
  Tick retry_tick_ = 0;
};

}  // namespace twinrender
