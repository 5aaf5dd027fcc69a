#pragma once

#include "history/report_format.h"

namespace twinrender {

/// Returns report.html. report is the content of report.json; the other arguments add the map and the sites' loads.
[[nodiscard]] std::string build_report_page(const ReportJson& report, const Scenario& scenario,
                                            const HistorySummary& summary, std::span<const SiteLoadRecord> site_loads);

}  // namespace twinrender
