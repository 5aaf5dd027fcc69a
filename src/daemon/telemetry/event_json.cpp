#include "daemon/telemetry/event_json.h"

#include "daemon/status_json.h"

namespace twinrender {

nlohmann::json describe_event(const SessionEvent& event) {
  const SessionReport& report = event.report;
  nlohmann::json fields = nlohmann::json::object();
  if (report.attempt) {
    fields = *report.attempt;
  } else if (report.freeze) {
    const std::int64_t missed_count =
        std::int64_t{report.freeze->missed_refresh_count} + report.uncounted_refresh_count;
    fields = {{"kind", "freeze"},
              {"cause", get_name(report.freeze->cause)},
              {"missed_refresh_count", missed_count},
              {"freeze", to_seconds(get_tick_duration(missed_count))},
              {"frozen_site_id", report.frozen_site_id}};
    // An edge of release 0.6.0 discards the rest.
    if (missed_count == count_ticks(reported_freeze_max)) {
      fields["is_lower_bound"] = true;
    }
    if (report.merged_freeze_count > 0) {
      fields["freeze_count"] = std::uint64_t{report.merged_freeze_count} + 1;
    }
  }
  // Many JSON libraries round numbers above 2^53.
  fields["session_id"] = std::to_string(event.session_id.get_value());
  fields["account_id"] = std::to_string(event.account_id);
  return fields;
}

nlohmann::json describe_stored_event(const SessionEvent& event) {
  nlohmann::json fields = describe_event(event);
  fields["unix_s"] = to_seconds(event.report.start_time);
  return fields;
}

}  // namespace twinrender
