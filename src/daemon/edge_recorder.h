#pragma once

#include <deque>
#include <filesystem>
#include <fstream>
#include <mutex>

#include "daemon/event_log.h"
#include "daemon/metrics.h"

namespace twinrender {

/// What an edge has observed since its previous report.
struct EdgeReport {
  std::int64_t unix_us = 0;
  SiteLoadSample load;
  bool is_ready = false;
  std::vector<ReportedAttempt> attempts;
  std::vector<RendererFailure> renderer_failures;
  std::vector<Freeze> freezes;
};

/// Turns an edge's reports into log lines, metrics and the load log, away from the render threads.
class EdgeRecorder {
 public:
  /// An empty load_log_path disables the load log. Throws InputError if the file cannot be opened.
  explicit EdgeRecorder(const std::filesystem::path& load_log_path);

  /// It may block. It and record_report() may run on one thread each.
  void write_load_row(std::int64_t unix_us, const SiteLoadSample& load);
  void record_report(const EdgeReport& report, EventLog& log);
  /// Thread-safe. Sets utilization, and everything that clients have reported.
  void complete_status(EdgeStatus& status) const;
  [[nodiscard]] const EdgeMetrics& get_metrics() const { return metrics_; }

 private:
  std::ofstream load_log_;
  bool is_ready_ = false;
  EdgeMetrics metrics_;
  mutable std::mutex mutex_;
  double utilization_ = 0;
  std::deque<ReportedAttempt> recent_attempts_;
};

}  // namespace twinrender
