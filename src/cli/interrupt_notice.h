#pragma once

#include <string_view>

namespace twinrender {

inline constexpr std::string_view unknown_outcome_text =
    "The outcome is unknown: the change takes effect within 2 s, not counting an outage of the logic tier, or never. "
    "`twinrender status` then shows which";

/// From now on, a signal that terminates the process prints unknown_outcome_text first.
void install_interrupt_notice();

}  // namespace twinrender
