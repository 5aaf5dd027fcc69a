#pragma once

#include <algorithm>
#include <array>

#include "protocol/time.h"

namespace twinrender {

/// Measures the calls of one function of the rules, entry by entry.
class CallMeter {
 public:
  void begin_entry() {
    entry_time_ = {};
    call_counts_[++entry_count_ % call_counts_.size()] = 0;
  }
  void record_calls(std::size_t call_count, Duration time) {
    if (call_count > 0) {
      entry_time_ += time;
      call_time_ =
          entry_time_ / static_cast<std::int64_t>(call_counts_[entry_count_ % call_counts_.size()] += call_count);
    }
  }

  /// Returns the time of the last entry's calls.
  [[nodiscard]] Duration get_entry_time() const { return entry_time_; }
  /// Returns the mean of the last entry that had a call, or 0.
  [[nodiscard]] Duration get_call_time() const { return call_time_; }
  /// Returns for how many calls get_call_time() is a usable estimate. The cost can change at any time, so a count must
  /// grow from one that the last entries have measured.
  [[nodiscard]] std::size_t get_call_count_max() const {
    return std::max(unmeasured_call_count, 2 * std::ranges::max(call_counts_));
  }

 private:
  static constexpr std::size_t unmeasured_call_count = 16;

  std::array<std::size_t, 5> call_counts_{};
  std::size_t entry_count_ = 0;
  Duration entry_time_{};
  Duration call_time_{};
};

/// The functions that commands other than inputs call.
struct CallMeters {
  CallMeter joins;
  CallMeter closes;
  CallMeter backend_commands;

  void begin_entry() {
    joins.begin_entry();
    closes.begin_entry();
    backend_commands.begin_entry();
  }
  [[nodiscard]] Duration get_entry_time() const {
    return joins.get_entry_time() + closes.get_entry_time() + backend_commands.get_entry_time();
  }
};

}  // namespace twinrender
