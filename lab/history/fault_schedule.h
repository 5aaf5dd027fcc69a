#pragma once

#include "history/records.h"
#include "history/time_interval.h"
#include "scenario/scenario.h"

namespace twinrender {

inline constexpr std::string_view edge_target_prefix = "edge:";
inline constexpr std::string_view logic_target_prefix = "logic:";
inline constexpr std::string_view learner_target_prefix = "learner:";
inline constexpr std::string_view all_logic_target = "logic:all";

enum class GapCause : std::uint8_t { none, edge_fault, outage };

struct GapExplanation {
  GapCause cause = GapCause::none;
  double resume_deadline_us = 0;
  std::string_view name;  ///< edge_fault, link_outage or logic_outage. Empty for GapCause::none.
};

/// The edge faults and outages of a run, and the time that each allows for frames and acknowledgements to resume.
class FaultSchedule {
 public:
  /// scenario must outlive the schedule.
  FaultSchedule(const Scenario& scenario, std::span<const FaultRecord> faults, std::span<const PlayerSummary> players);

  /// site_index is the serving site when the gap began, absent before the player's first frame. observed_cause is the
  /// cause that the player recorded.
  [[nodiscard]] GapExplanation explain_gap(const PlayerSummary& player, std::optional<std::size_t> site_index,
                                           const TimeInterval& gap, FreezeCause observed_cause) const;
  /// Every input that the player created before the returned time must be acknowledged.
  [[nodiscard]] double get_acknowledgement_cutoff_us(const PlayerSummary& player, double leave_us) const;

 private:
  struct Outage {
    TimeInterval interval;  ///< It explains the gaps that overlap this.
    double resume_deadline_us = 0;
    double acknowledgement_deadline_us = 0;  ///< Of the inputs that it has delayed.
    std::string_view name;
  };
  struct EdgeFault {
    TimeInterval interval;
    std::string action;
  };

  /// Returns the quorum losses, and the outages of the player's link to site_index, or to every site if it is absent.
  [[nodiscard]] std::vector<Outage> list_outages(const PlayerSummary& player,
                                                 std::optional<std::size_t> site_index) const;

  const Scenario& scenario_;
  std::vector<std::vector<EdgeFault>> edge_faults_;  ///< By site index.
  std::vector<TimeInterval> quorum_losses_;
};

/// Checks that every fault of scenario has one of fault_count records.
void check_fault_count(const Scenario& scenario, std::size_t fault_count, Violations& violations);

/// Checks that each logic node that the scenario restarted has returned. Its open record would otherwise excuse the
/// rest of the run.
void check_node_returns(const Scenario& scenario, std::span<const FaultRecord> faults, Violations& violations);

}  // namespace twinrender
