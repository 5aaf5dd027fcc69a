#pragma once

#include "logic/state/logic_state.h"

namespace twinrender {

/// Loads a snapshot into a new LogicState as its bytes arrive, in time proportional to each piece.
class SnapshotLoader {
 public:
  explicit SnapshotLoader(LogicState& state) : state_(state) {}

  /// Both throw InvariantError if the snapshot is malformed.
  void load_bytes(ByteView bytes);
  void finish_loading();

 private:
  void load_pending_bytes();

  LogicState& state_;
  /// Starts with an incomplete value. It is decoded again at twice its size, which keeps the total time linear.
  Bytes pending_bytes_;
  std::size_t incomplete_size_ = 0;
  bool is_complete_ = false;
};

/// Builds the world of a backup file from the parts of a restore. The result depends only on the file's bytes, so it
/// is no part of the replicated state.
class RestoreLoader {
 public:
  RestoreLoader(const GameProfile& profile, const GameLogic& logic) : state_(profile, logic) {}

  void load_bytes(ByteView bytes);
  /// Returns the backup without its snapshot, or nothing if the file is malformed.
  [[nodiscard]] std::optional<Backup> finish_loading();
  [[nodiscard]] LogicState& get_state() { return state_; }
  [[nodiscard]] const LogicState& get_state() const { return state_; }

 private:
  /// Runs step unless the file has proved to be malformed.
  void run_step(const auto& step);

  LogicState state_;
  BackupDecoder decoder_;
  SnapshotLoader snapshot_loader_{state_};
  bool is_malformed_ = false;
};

}  // namespace twinrender
