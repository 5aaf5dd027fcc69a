// The Prometheus metrics. No label holds a node's or client's name.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include "daemon/node_status.h"

namespace twinrender {

/// Thread-safe.
class LogicMetrics {
 public:
  LogicMetrics();
  void record_commit_latency(Duration latency);
  void record_event_time(Duration cpu_time);
  [[nodiscard]] std::string format_metrics(const LogicStatus& status) const;

 private:
  prometheus::Registry registry_;
  prometheus::Histogram& commit_latency_;
  prometheus::Histogram& event_time_;
};

/// Thread-safe.
class EdgeMetrics {
 public:
  EdgeMetrics();
  void record_attempt(const AttemptSummary& summary);
  void record_freeze(const Freeze& freeze);
  /// Sets handover_freeze_counts, missed_refresh_counts and recovery_counts.
  void fill_counts(EdgeStatus& status) const;
  [[nodiscard]] std::string format_metrics(const EdgeStatus& status) const;

 private:
  prometheus::Registry registry_;
  prometheus::Family<prometheus::Counter>& attempts_;
  prometheus::Family<prometheus::Counter>& missed_refreshes_;
  prometheus::Histogram& handover_freeze_;
  prometheus::Histogram& recovery_freeze_;
  prometheus::Histogram& twin_lag_;
  prometheus::Histogram& overlap_;
};

}  // namespace twinrender
