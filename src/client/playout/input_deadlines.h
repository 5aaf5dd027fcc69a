#pragma once

#include <optional>
#include <vector>

#include "protocol/identifiers.h"
#include "protocol/time.h"

namespace twinrender {

/// Bounds the latency of each input, whatever the state lag is: the last frame that is displayed within the bound names
/// the input, and the edge gives it the first state that includes the input. Only that frame and the next few, which
/// keep its state, have less slack. See journal/input-deadlines.md and journal/request-timeouts.md.
class InputDeadlines {
 public:
  struct Input {
    InputSequence sequence = 0;
    TimePoint creation_time;
  };

  void record_input(TimePoint now, InputSequence sequence) { inputs_.push_back({sequence, now}); }
  /// Returns the newest input from before creation_time, unless it is far overdue, and discards the earlier ones.
  [[nodiscard]] std::optional<Input> update_required_input(TimePoint creation_time);

 private:
  std::vector<Input> inputs_;  ///< Oldest first.
};

}  // namespace twinrender
