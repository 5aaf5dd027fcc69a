#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "client/attempts/attempt_reporter.h"
#include "client/sites/site_selector.h"

namespace twinrender {

/// Spaces replacements after a failure that may recur on every edge: a renderer that throws for the same scene, or a
/// feed that cannot carry the same view.
class ReplacementBackoff {
 public:
  /// Call it if the failure says nothing about one server.
  void record_failure(TimePoint now) {
    may_try_other_servers_ = false;
    unhealthy_time_ = now;
    end_time_ = now + std::exchange(next_delay_, std::clamp(2 * next_delay_, selection_interval, delay_max));
  }

  /// The delay spares the first few other servers, since the renderers of a few may fail for reasons of their own.
  void record_renderer_failure(TimePoint now, const std::string& server_id) {
    record_failure(now);
    if (std::ranges::count(failed_server_ids_, server_id) == 0 && failed_server_ids_.size() < server_sample_size) {
      failed_server_ids_.push_back(server_id);
    }
    may_try_other_servers_ = failed_server_ids_.size() < server_sample_size;
  }

  /// A source that stays healthy for settling_time resets the delay.
  void record_health(TimePoint now, bool is_source_healthy) {
    unhealthy_time_ = is_source_healthy ? unhealthy_time_ : now;
    if (now - unhealthy_time_ >= settling_time) {
      *this = {};
    }
  }

  [[nodiscard]] bool has_ended(TimePoint now) const { return now >= end_time_; }
  /// True if a replacement may start on a server that get_delayed_server_ids() omits.
  [[nodiscard]] bool can_start_replacement(TimePoint now) const { return has_ended(now) || may_try_other_servers_; }
  [[nodiscard]] std::span<const std::string> get_delayed_server_ids(TimePoint now) const {
    return std::span(failed_server_ids_).first(has_ended(now) ? 0 : failed_server_ids_.size());
  }

 private:
  /// Frames return within 2 s of the end of the cause.
  static constexpr Duration delay_max = 1500ms;

  Duration next_delay_{};
  TimePoint unhealthy_time_ = distant_past;
  TimePoint end_time_ = distant_past;
  std::vector<std::string> failed_server_ids_;
  bool may_try_other_servers_ = false;
};

}  // namespace twinrender
