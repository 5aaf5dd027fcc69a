#pragma once

#include <algorithm>
#include <utility>

#include "protocol/time.h"
#include "twinrender/types.h"

namespace twinrender {

/// Spreads a large frame over most of a tick, since a radio's queue drops the tail of a long burst.
class ShardPacer {
 public:
  /// A frame of up to this many shards leaves at once, unless earlier shards wait.
  static constexpr std::size_t burst_shard_count_min = 32;

  [[nodiscard]] bool is_empty() const { return plaintexts_.empty(); }

  void push(Bytes plaintext) {
    plaintexts_.push_back(std::move(plaintext));
    burst_shard_count_ = std::max(burst_shard_count_, (plaintexts_.size() + burst_count_max - 1) / burst_count_max);
  }

  /// Returns the shards that are due, oldest first.
  [[nodiscard]] std::vector<Bytes> take_burst(TimePoint now) {
    if (is_empty() || now - burst_time_ < burst_interval_min) {
      return {};
    }
    burst_time_ = now;
    const auto end =
        plaintexts_.begin() + static_cast<std::ptrdiff_t>(std::min(plaintexts_.size(), burst_shard_count_));
    std::vector<Bytes> burst(std::make_move_iterator(plaintexts_.begin()), std::make_move_iterator(end));
    plaintexts_.erase(plaintexts_.begin(), end);
    burst_shard_count_ = is_empty() ? burst_shard_count_min : burst_shard_count_;
    return burst;
  }

 private:
  /// With one burst per poll of the worker, any backlog has left before the next frame.
  static constexpr std::size_t burst_count_max = 3;
  static constexpr Duration burst_interval_min = 2ms;

  std::vector<Bytes> plaintexts_;
  std::size_t burst_shard_count_ = burst_shard_count_min;
  TimePoint burst_time_ = distant_past;
};

}  // namespace twinrender
