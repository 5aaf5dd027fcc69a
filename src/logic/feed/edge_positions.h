#pragma once

#include <algorithm>

#include "protocol/feed_messages.h"

namespace twinrender {

/// How far the edges have received the log. Only an edge acknowledges inputs.
class EdgePositions {
 public:
  void record_request(const FeedRequest& request, std::uint64_t cluster_id) {
    if (request.seen_cluster_id == cluster_id) {
      latest_position_ = std::max(latest_position_, request.seen_position.position);
    }
  }
  void clear_reports() { latest_position_ = {}; }
  [[nodiscard]] LogPosition get_latest_position() const { return latest_position_; }

 private:
  LogPosition latest_position_;
};

}  // namespace twinrender
