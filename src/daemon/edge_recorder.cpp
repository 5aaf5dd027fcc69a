#include "daemon/edge_recorder.h"

#include "daemon/telemetry/event_json.h"
#include "protocol/errors.h"

namespace twinrender {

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

void EdgeRecorder::record_event(const SessionEvent& event, EventLog& log) {
  const SessionReport& report = event.report;
  nlohmann::json fields = describe_event(event);
  if (report.is_repeated) {
    fields["is_repeated"] = true;
  } else if (report.attempt) {
    metrics_.record_attempt(*report.attempt);
  } else if (report.freeze) {
    metrics_.record_freeze(*report.freeze);
  }
  if (report.attempt || report.freeze) {
    log.log_event(report.attempt ? "attempt" : "freeze", std::move(fields));
  }
}

void EdgeRecorder::record_report(const EdgeReport& report, EventLog& log) {
  if (std::exchange(is_ready_, report.is_ready) != report.is_ready) {
    log.log_event("readiness_changed", {{"is_ready", report.is_ready}});
  }
  for (const SessionEvent& event : report.events) {
    record_event(event, log);
  }
  for (const RendererFailure& failure : report.renderer_failures) {
    log.log_event("renderer_failed",
                  {{"session_id", std::to_string(failure.session_id.get_value())}, {"message", failure.message}});
  }
  utilization_ = report.load.utilization;
}

void EdgeRecorder::complete_status(EdgeStatus& status) const {
  status.utilization = utilization_;
  metrics_.fill_counts(status);
}

}  // namespace twinrender
