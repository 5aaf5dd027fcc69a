// The two forms of a report. docs/definitions.md lists the keys.
#pragma once

#include <nlohmann/json.hpp>

#include "history/evaluation.h"

namespace twinrender {

using ReportJson = nlohmann::ordered_json;

/// Returns null for an absent value, and an integer for a whole one.
[[nodiscard]] ReportJson format_json_number(std::optional<double> value);
[[nodiscard]] ReportJson format_evaluation_json(const Evaluation& evaluation);
/// Indents objects, and keeps each array of numbers on one line.
[[nodiscard]] std::string serialize_report(const ReportJson& report);

/// Returns the main figures and the guards, in whole lines.
[[nodiscard]] std::string format_figures_text(const Evaluation& evaluation);
/// Returns each violated promise with its examples, or one line that says that all held.
[[nodiscard]] std::string format_verdict_text(const Violations& violations);

}  // namespace twinrender
