#pragma once

#include "history/report_format.h"

namespace twinrender {

/// Returns text such as "7 (network 5, radio 2)", with the most frequent cause first.
[[nodiscard]] std::string format_cause_counts_text(const CauseCounts& counts);
[[nodiscard]] ReportJson format_freeze_totals_json(const FreezeTotals& counts);

[[nodiscard]] std::string format_freezes_text(const FreezeBreakdown& freezes);
[[nodiscard]] ReportJson format_freezes_json(const FreezeBreakdown& freezes);

}  // namespace twinrender
