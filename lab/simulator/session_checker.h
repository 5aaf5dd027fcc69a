#pragma once

#include <set>

#include "history/records.h"
#include "simulator/input_ledger.h"

namespace twinrender {

/// Compares what each client process sent and received with the InputLedger:
/// - a session's applied inputs are a prefix of each of its processes' inputs, in the order of the processes' starts;
/// - each acknowledged input is among them at the acknowledged tick, unless a restore rolled that tick back;
/// - a process displays nothing of the world after its replacement, or after a restore that took an acknowledged input
/// or its session;
/// - no other process ends, and each end and start has the right reason.
class SessionChecker final : public HistorySink {
 public:
  explicit SessionChecker(InputLedger& ledger) : ledger_(ledger) {}

  /// The process has the next player_index.
  void add_process(std::string name, SessionId session_id);
  /// The logic tier had applied last_tick, and now continues from restored_tick. A cold copy may hold
  /// uncommitted entries up to copied_tick_max.
  void record_restore(Tick restored_tick, Tick last_tick, Tick copied_tick_max = 0);
  /// The ticks that the log skips after a restore's last_tick show the state before them, and so count as rolled back.
  void record_applied_tick(Tick tick);
  void record_session_start(std::size_t player_index, bool is_resumed) {
    processes_.at(player_index).is_resumed = is_resumed;
  }
  /// Returns whether the process is owed no more service, provided that check_sessions() accepts the end.
  [[nodiscard]] bool record_session_end(std::size_t player_index, AttemptReason reason);
  [[nodiscard]] std::optional<AttemptReason> get_end_reason(std::size_t player_index) const {
    return processes_.at(player_index).end_reason;
  }
  /// Throws InvariantError at the first violation.
  void check_sessions() const;

  void record_input(std::size_t player_index, InputSequence sequence, InputKind kind, ByteView payload,
                    std::int64_t created_us) override;
  void record_acknowledgement(std::size_t player_index, InputSequence sequence, Tick tick,
                              std::int64_t ack_us) override;
  void record_frame(std::size_t player_index, const FrameRecord& frame) override;
  void record_handover(std::size_t /*player_index*/, const HandoverRecord& /*handover*/) override {}
  void record_join_refusal(std::size_t /*player_index*/, std::int64_t /*time_us*/) override {}
  void record_leave(std::size_t /*player_index*/) override {}

 private:
  struct Process {
    std::string name;
    SessionId session_id = 0;
    std::vector<Bytes> payloads;
    std::vector<Tick> acknowledged_ticks;
    /// Of the displayed frames, or 0.
    Tick first_state_tick = 0;
    Tick last_state_tick = 0;
    Tick last_frame_tick = 0;
    std::optional<bool> is_resumed;
    std::optional<AttemptReason> end_reason;
    /// The restores with indexes in this range happened while the process ran.
    std::size_t first_restore_index = 0;
    std::size_t end_restore_index = std::numeric_limits<std::size_t>::max();
  };
  struct Restore {
    Tick restored_tick = 0;
    Tick last_tick = 0;
    Tick copied_tick_max = 0;
    std::set<std::pair<SessionId, Tick>> discarded_inputs;
    bool has_later_tick = false;

    [[nodiscard]] bool has_rolled_back(Tick tick) const { return restored_tick < tick && tick <= last_tick; }
  };
  using Processes = std::span<const Process* const>;
  using AppliedInputs = std::span<const InputLedger::Input>;

  /// Splits inputs into one prefix for each process. Returns nothing if that is impossible.
  [[nodiscard]] static std::optional<std::vector<AppliedInputs>> assign_inputs(Processes processes,
                                                                               AppliedInputs inputs);
  void check_acknowledgements(const Process& process, AppliedInputs inputs) const;
  void check_start(const Process& process, Processes predecessors) const;
  void check_opening(const Process& process) const;
  void check_replacement(const Process& process, Processes successors) const;
  void check_end(const Process& process, bool has_successor) const;
  [[nodiscard]] bool has_opening(const Process& process) const;
  [[nodiscard]] const Restore* find_restore(Tick rolled_back_tick) const;

  InputLedger& ledger_;
  std::vector<Process> processes_;
  std::vector<Restore> restores_;
  /// The last restore before which the ledger had an opening of the session.
  std::map<SessionId, std::size_t> last_open_restore_indexes_;
};

}  // namespace twinrender
