#pragma once

#include <map>

#include "protocol/feed_messages.h"

namespace twinrender {

/// How far each edge has received the log. Only an edge acknowledges inputs, so this bounds what was acknowledged.
class EdgePositions {
 public:
  void record_request(TimePoint now, const FeedRequest& request, std::uint64_t cluster_id) {
    reports_[request.boot_id] = {
        now, request.seen_cluster_id == cluster_id ? request.seen_position.position : LogPosition{}};
  }
  void clear_reports() { reports_.clear(); }

  /// Returns the latest position of any edge, if each of required_ids has reported its own at or after start_time.
  [[nodiscard]] std::optional<LogPosition> find_latest_position(TimePoint start_time,
                                                                std::span<const BootId> required_ids) const {
    const auto has_reported = [&](BootId id) { return reports_.contains(id) && reports_.at(id).time >= start_time; };
    return std::ranges::all_of(required_ids, has_reported) ? std::optional(get_latest_position()) : std::nullopt;
  }

  [[nodiscard]] LogPosition get_latest_position() const {
    LogPosition position;
    for (const auto& [id, report] : reports_) {
      position = std::max(position, report.position);
    }
    return position;
  }

 private:
  struct Report {
    TimePoint time;
    LogPosition position;
  };

  std::map<BootId, Report> reports_;
};

}  // namespace twinrender
