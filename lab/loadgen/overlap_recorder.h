#pragma once

#include <mutex>

#include "client/client.h"
#include "picture/handover_picture.h"

namespace twinrender {

/// Keeps the refreshes of one handover that switches. It follows one player at a time, and is thread-safe.
class OverlapRecorder {
 public:
  struct Recording {
    std::size_t player_index = 0;
    std::vector<HandoverPictureRow> rows;
  };

  void record_snapshot(std::size_t player_index, const OverlapSnapshot& snapshot);
  /// Returns nothing if no followed handover has switched.
  [[nodiscard]] std::optional<Recording> get_recording() const;

 private:
  [[nodiscard]] bool has_switched() const { return !recording_.rows.empty() && recording_.rows.back().has_switched; }

  mutable std::mutex mutex_;
  Recording recording_;
};

}  // namespace twinrender
