#pragma once

#include "logic/verification/replica_reports.h"

namespace twinrender {

/// Decides when a leader activates newer rules: only directly after a state that a quorum of the voters has migrated
/// in a trial. Every member has passed one on an earlier state. See journal/bugs/state/throwing-migration.md.
class RulesRollout {
 public:
  enum class Step : std::uint8_t {
    keep_rules,
    postpone_entry,
    start_trial,  ///< And postpone the entry.
    activate_rules,
  };

  /// A leader's state when an entry is due.
  struct LeaderState {
    RulesVersion sealed_version = 0;
    Tick applied_tick = 0;
    bool has_in_flight_entries = false;
    /// In its term. Until then, the pause of a trial would add to that of the election.
    bool has_applied_entry = false;
  };

  explicit RulesRollout(const ReplicaReports& reports) : reports_(reports) {}

  void start_trial(TimePoint now, RulesVersion version, Tick state_tick);
  void finish_trial(bool has_passed, Duration duration);
  /// Returns this node's last trial.
  [[nodiscard]] const MigrationTrial& get_trial() const { return trial_; }

  [[nodiscard]] Step choose_step(TimePoint now, const std::vector<Member>& members, const LeaderState& leader) const;

 private:
  const ReplicaReports& reports_;
  MigrationTrial trial_;
  TimePoint result_deadline_ = distant_past;
  Duration retry_delay_{};
};

}  // namespace twinrender
