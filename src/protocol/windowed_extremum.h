#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// The first value in Compare's order among the samples of the last one to two windows. It filters out queueing
/// delay, which moves a timing sample in one direction only. The value outlasts a pause in the samples.
template <typename Value, typename Compare>
class WindowedExtremum {
 public:
  explicit WindowedExtremum(Duration window) : window_(window) {}

  void add_sample(TimePoint now, Value sample) {
    if (!current_ || now - window_start_ >= window_) {
      previous_ = current_.value_or(sample);
      current_ = sample;
      window_start_ = now;
    }
    current_ = std::min(*current_, sample, Compare{});
  }

  [[nodiscard]] bool has_value() const { return current_.has_value(); }
  /// Requires has_value().
  [[nodiscard]] Value get_value() const { return std::min(*current_, previous_, Compare{}); }
  void reset() { current_.reset(); }

 private:
  Duration window_;
  TimePoint window_start_;
  std::optional<Value> current_;
  Value previous_{};
};

template <typename Value>
using WindowedMinimum = WindowedExtremum<Value, std::less<>>;

}  // namespace twinrender
