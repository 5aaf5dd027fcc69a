// The limits that make a freeze figure meaningful. They apply without faults or overload.
#pragma once

#include <functional>

#include "scenario/scenario.h"

namespace twinrender {

struct GuardResult {
  std::string_view figure_name;
  bool is_upper_limit = true;
  double limit = 0;
  std::optional<double> value;
  bool has_passed = false;  ///< false if value is absent.
};

using FigureLookup = std::function<std::optional<double>(std::string_view name)>;

/// For the reference link on one machine.
[[nodiscard]] std::vector<GuardResult> evaluate_reference_guards(const FigureLookup& get_figure);
/// For separate machines, or a link with blackouts, stalls or burst loss. The tap latency limit depends on the link.
[[nodiscard]] std::vector<GuardResult> evaluate_real_conditions_guards(const Scenario& scenario,
                                                                       const FigureLookup& get_figure);
/// Returns the figure names of the guards that did not pass.
[[nodiscard]] std::vector<std::string_view> list_missed_guards(std::span<const GuardResult> guards);

}  // namespace twinrender
