#pragma once

#include <map>
#include <set>

#include "history/records.h"
#include "logic/state/session_table.h"
#include "scenario/scenario.h"
#include "simulator/trace.h"

namespace twinrender {

/// Checks what only an observer of all nodes can see, and throws InvariantError at the first violation:
/// - logic nodes have equal state hashes at equal ticks, and so do a session's twins;
/// - the log holds at most two instances of a session, and never revives an ended one.
class InvariantChecker final : public HistorySink {
 public:
  InvariantChecker(const Scenario& scenario, Trace& trace)
      : scenario_(scenario), trace_(trace), players_(scenario.players.size()) {}

  [[nodiscard]] static SessionId get_session_id(std::size_t player_index) { return player_index + 1; }

  /// Checks the state of the logic node named node_name after it has applied tick.
  void check_state(std::string_view node_name, Tick tick, std::uint64_t state_hash, const SessionTable& sessions);
  /// Discards what it knows about the ticks after restored_tick.
  void record_restore(Tick restored_tick);
  /// Starts a new series of record_diverged_state() calls.
  void discard_diverged_states() { diverged_states_.clear(); }
  /// Takes the place of check_state() for a diverged node. Twins may differ while such a node feeds an edge. Returns
  /// whether one of its states has equalled another node's.
  [[nodiscard]] bool record_diverged_state(Tick tick, std::uint64_t state_hash);
  /// Returns the player's finished attempts. A completed one appears 1 s after its switch.
  [[nodiscard]] const std::vector<HandoverRecord>& get_attempts(std::size_t player_index) const {
    return players_.at(player_index).attempts;
  }

  void record_input(std::size_t /*player_index*/, InputSequence /*sequence*/, InputKind /*kind*/, ByteView /*payload*/,
                    std::int64_t /*created_us*/) override {}
  void record_acknowledgement(std::size_t /*player_index*/, InputSequence /*sequence*/, Tick /*tick*/,
                              std::int64_t /*ack_us*/) override {}
  void record_frame(std::size_t player_index, const FrameRecord& frame) override;
  void record_handover(std::size_t player_index, const HandoverRecord& handover) override;
  void record_join_refusal(std::size_t player_index, std::int64_t time_us) override;
  void record_leave(std::size_t /*player_index*/) override {}

 private:
  struct Player {
    std::vector<HandoverRecord> attempts;
    std::optional<std::int64_t> last_display_us;
    /// As of the last tick at which the log held the session.
    Tick logged_tick = 0;
    std::vector<StreamEpoch> live_epochs;
    StreamEpoch highest_epoch = 0;
    std::set<IncarnationId> incarnation_ids;
  };

  void check_instances(Tick tick, const Session& session);

  const Scenario& scenario_;
  Trace& trace_;
  std::vector<Player> players_;
  std::map<Tick, std::uint64_t> state_hashes_;
  Tick newest_tick_ = 0;
  /// Ticks and state hashes of a diverged node.
  std::vector<std::pair<Tick, std::uint64_t>> diverged_states_;
  /// Those that led back to the common state. The log then verifies their snapshots, which other nodes may replay from.
  std::set<std::pair<Tick, std::uint64_t>> transient_states_;
};

}  // namespace twinrender
