#pragma once

#include <atomic>
#include <filesystem>
#include <fstream>

#include "daemon/event_log.h"
#include "daemon/metrics.h"

namespace twinrender {

/// What an edge has observed since its previous report.
struct EdgeReport {
  std::int64_t unix_us = 0;
  SiteLoadSample load;
  bool is_ready = false;
  std::vector<SessionEvent> events;
  std::vector<RendererFailure> renderer_failures;
};

/// Turns an edge's reports into log lines, metrics and the load log, away from the render threads.
class EdgeRecorder {
 public:
  /// An empty load_log_path disables the load log. Throws InputError if the file cannot be opened.
  explicit EdgeRecorder(const std::filesystem::path& load_log_path);

  /// It may block. It and record_report() may run on one thread each.
  void write_load_row(std::int64_t unix_us, const SiteLoadSample& load);
  void record_report(const EdgeReport& report, EventLog& log);
  /// Thread-safe. Sets utilization, and the counts of what clients have reported.
  void complete_status(EdgeStatus& status) const;
  [[nodiscard]] const EdgeMetrics& get_metrics() const { return metrics_; }

 private:
  void record_event(const SessionEvent& event, EventLog& log);

  std::ofstream load_log_;
  bool is_ready_ = false;
  EdgeMetrics metrics_;
  std::atomic<double> utilization_ = 0;
};

}  // namespace twinrender
