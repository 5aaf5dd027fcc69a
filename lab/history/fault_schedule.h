#pragma once

#include "history/records.h"
#include "history/time_interval.h"
#include "scenario/scenario.h"

namespace twinrender {

inline constexpr std::string_view edge_target_prefix = "edge:";
inline constexpr std::string_view logic_target_prefix = "logic:";
inline constexpr std::string_view all_logic_target = "logic:all";

enum class GapCause : std::uint8_t { none, edge_fault, outage };

struct GapExplanation {
  GapCause cause = GapCause::none;
  double resume_deadline_us = 0;
};

/// The edge faults and outages of a run, and the time that each allows for frames and acknowledgements to resume.
class FaultSchedule {
 public:
  /// scenario must outlive the schedule.
  FaultSchedule(const Scenario& scenario, std::span<const FaultRecord> faults);

  /// site_index is the serving site when the gap began, absent before the player's first frame.
  [[nodiscard]] GapExplanation explain_gap(std::size_t player_index, std::optional<std::size_t> site_index,
                                           const TimeInterval& gap) const;
  /// Every input that the player created before the returned time must be acknowledged.
  [[nodiscard]] double get_acknowledgement_cutoff_us(std::size_t player_index, double leave_us) const;

 private:
  struct Outage {
    TimeInterval interval;
    double resume_deadline_us = 0;
    const LinkEvent* link_event = nullptr;  ///< Null for a quorum loss, which affects everyone.

    [[nodiscard]] bool affects_player(std::size_t player_index) const;
    [[nodiscard]] bool affects_site(std::optional<std::size_t> site_index) const;
  };

  void add_quorum_losses(std::span<const TimeInterval> voter_faults, std::size_t voter_count);

  std::vector<std::vector<TimeInterval>> edge_faults_;  ///< By site index.
  std::vector<Outage> outages_;
};

}  // namespace twinrender
