#include "daemon/edge_recorder.h"

#include "daemon/status_json.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr std::size_t recent_attempt_count_max = 16;

}  // namespace

EdgeRecorder::EdgeRecorder(const std::filesystem::path& load_log_path) {
  if (load_log_path.empty()) {
    return;
  }
  load_log_.open(load_log_path, std::ios::app | std::ios::ate);
  if (!load_log_) {
    throw InputError(fmt::format("cannot open load_log_path {}: {}", load_log_path.string(),
                                 std::generic_category().message(errno)));
  }
  if (load_log_.tellp() == 0) {
    load_log_ << "unix_us,peak_instance_count,utilization\n" << std::flush;
  }
}

void EdgeRecorder::write_load_row(std::int64_t unix_us, const SiteLoadSample& load) {
  if (load_log_.is_open()) {
    load_log_.clear();  // A full disk loses rows only while it is full.
    load_log_ << fmt::format("{},{},{:.4f}\n", unix_us, load.peak_instance_count, load.utilization) << std::flush;
  }
}

void EdgeRecorder::record_report(const EdgeReport& report, EventLog& log) {
  if (std::exchange(is_ready_, report.is_ready) != report.is_ready) {
    log.log_event("readiness_changed", {{"is_ready", report.is_ready}});
  }
  for (const ReportedAttempt& attempt : report.attempts) {
    metrics_.record_attempt(attempt.summary);
    log.log_event("attempt", attempt);
  }
  for (const Freeze& freeze : report.freezes) {
    metrics_.record_freeze(freeze);
  }
  for (const RendererFailure& failure : report.renderer_failures) {
    log.log_event("renderer_failed", {{"session_id", failure.session_id.get_value()}, {"message", failure.message}});
  }
  const std::scoped_lock lock(mutex_);
  utilization_ = report.load.utilization;
  for (const ReportedAttempt& attempt : report.attempts) {
    recent_attempts_.emplace_back(attempt).unix_us = report.unix_us;
  }
  while (recent_attempts_.size() > recent_attempt_count_max) {
    recent_attempts_.pop_front();
  }
}

void EdgeRecorder::complete_status(EdgeStatus& status) const {
  const std::scoped_lock lock(mutex_);
  status.utilization = utilization_;
  metrics_.fill_counts(status);
  status.recent_attempts.assign(recent_attempts_.begin(), recent_attempts_.end());
}

}  // namespace twinrender
