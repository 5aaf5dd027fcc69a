#pragma once

#include "logic/state/logic_state.h"

namespace twinrender {

/// In bytes per second. The leader sends one part per commit, and a commit may take a round trip of 100 ms and a sync.
inline constexpr double restore_rate_min = 200'000;

struct RestoreRequest {
  /// Random and nonzero. A repeated request with the same value restores only once.
  std::uint64_t restore_id = 0;
  bool should_retain_world = true;  ///< See RestoreStep.
  ByteRope backup_file;
};

/// Submits a backup to the log in parts, and repeats each until the replica shows it. The parts grow for as long as
/// they delay neither the commits nor the feeds.
class RestoreSender {
 public:
  RestoreSender(const LogicState& state, RestoreRequest request, Tick backup_tick);

  [[nodiscard]] std::uint64_t get_restore_id() const { return request_.restore_id; }
  /// Returns true once the log has accepted or refused this backup or another one.
  [[nodiscard]] bool is_finished() const { return state_.get_restore_buffer().restore_count != restore_count_; }
  /// Returns the command that is due. feed_lag is that of the slowest node that serves edges.
  [[nodiscard]] std::optional<Command> take_command(TimePoint now, TickCount feed_lag);

 private:
  void adapt_part_size(Duration commit_latency, TickCount feed_lag);

  const LogicState& state_;
  RestoreRequest request_;
  Tick backup_tick_;
  std::uint64_t restore_count_;
  /// The log holds parts of another file, such as a previous leader's conversion, until RestoreBuffer discards them.
  bool has_foreign_parts_;
  std::size_t committed_size_ = 0;
  Tick retry_tick_ = 0;
  std::size_t part_size_;
  std::optional<TimePoint> send_time_;  ///< Of the last part.
  Duration commit_latency_min_ = Duration::max();
};

}  // namespace twinrender
