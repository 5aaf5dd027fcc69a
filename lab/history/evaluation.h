// The figures and the verdict of a run. docs/definitions.md defines each one.
#pragma once

#include <map>

#include "history/freeze_breakdown.h"
#include "history/guards.h"
#include "history/records.h"
#include "history/summary.h"
#include "scenario/scenario.h"

namespace twinrender {

struct Figure {
  std::string name;
  std::optional<double> value;  ///< Absent if nothing was measured.
};

/// Values are counted in units of scale.
struct Distribution {
  Histogram histogram;
  double scale = 1;
};

struct Evaluation {
  std::vector<Figure> figures;
  Violations violations;
  std::vector<GuardResult> guards;  ///< For the reference link on one machine.
  std::vector<GuardResult> real_conditions_guards;
  std::vector<ReasonCount> reason_counts;
  /// For each limit, its count in all regions and its most frequent region.
  std::vector<GateFailureCount> gate_failure_counts;
  FreezeBreakdown freezes;
  LongestGap longest_gap;
  std::map<std::string, Distribution> distributions;
  std::map<std::string, std::vector<double>> timelines;  ///< One value per second of scenario time.

  /// Fails check_invariant for an unknown name.
  [[nodiscard]] std::optional<double> get_figure(std::string_view name) const;
};

/// Attributes each gap to a fault, an outage or nothing, and checks the promises that depend on that.
/// A fault's target is edge:SITE_ID, logic:all, or one voter by id or role; any other target explains no gap.
/// A fault that makes an edge fail is any action but drain. Outages are quorum losses and total-loss link events.
[[nodiscard]] Evaluation evaluate_history(const Scenario& scenario, const HistorySummary& summary,
                                          std::span<const FaultRecord> faults,
                                          std::span<const SiteLoadRecord> site_loads);

}  // namespace twinrender
