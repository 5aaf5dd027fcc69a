#pragma once

#include <algorithm>
#include <deque>

#include "protocol/tick_clock.h"

namespace twinrender {

/// Older ticks than these are beyond the prediction bound anyway.
inline constexpr std::size_t unacknowledged_update_count_max = prediction_tick_count_max;
inline constexpr std::size_t unacknowledged_byte_count_max = 16U << 20U;

/// The flow control of one feed connection. See journal/bugs/feed/feed-snapshot-loop.md.
class SendWindow {
 public:
  void add_update(std::size_t size) {
    if (size > largest_size_) {
      largest_size_ = size;
      later_update_count_ = 0;
    } else {
      ++later_update_count_;
    }
    sizes_.push_back(size);
    byte_count_ += size;
  }

  /// Removes the updates that the edge has acknowledged.
  void retain_newest_updates(std::size_t unacknowledged_count) {
    for (; sizes_.size() > unacknowledged_count; sizes_.pop_front()) {
      byte_count_ -= sizes_.front();
    }
    if (2 * sizes_.size() < unacknowledged_update_count_max) {
      reset_largest_update();
    }
  }

  /// Removes an update that will not be sent.
  void remove_newest_update() {
    byte_count_ -= sizes_.back();
    sizes_.pop_back();
    reset_largest_update();
  }

  [[nodiscard]] bool is_empty() const { return sizes_.empty(); }

  /// True if the backlog has reached a limit, and a snapshot may be cheaper than continuing. The largest update, such
  /// as the last snapshot or a dense cell that came into view, estimates the size of a snapshot.
  [[nodiscard]] bool is_full() const {
    const std::size_t other_byte_count = byte_count_ - (later_update_count_ < sizes_.size() ? largest_size_ : 0);
    return other_byte_count >= unacknowledged_byte_count_max ||
           (sizes_.size() >= unacknowledged_update_count_max && other_byte_count >= largest_size_);
  }

 private:
  void reset_largest_update() {
    const auto largest = std::ranges::max_element(sizes_);
    largest_size_ = sizes_.empty() ? 0 : *largest;
    later_update_count_ = sizes_.empty() ? 0 : sizes_.end() - largest - 1;
  }

  /// Of the unacknowledged updates.
  std::deque<std::size_t> sizes_;
  std::size_t byte_count_ = 0;
  /// The largest update since the edge last had caught up, and the number of updates after it.
  std::size_t largest_size_ = 0;
  std::size_t later_update_count_ = 0;
};

}  // namespace twinrender
