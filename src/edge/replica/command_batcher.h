#pragma once

#include <utility>

#include "protocol/commands.h"
#include "protocol/time.h"

namespace twinrender {

/// Collects an edge's commands into batches, which bounds the messages that its feed node must read.
class CommandBatcher {
 public:
  /// Every other poll at the default interval, with 1 ms for its jitter. See journal/tap-latency.md.
  static constexpr Duration batch_interval_min = 2 * default_edge_poll_interval - 1ms;

  /// Returns false if the batch is full.
  [[nodiscard]] bool try_add_command(const Command& command) {
    if (commands_.size() >= batch_size_max) {
      return false;
    }
    WireWriter{commands_}(command);
    return true;
  }

  /// Returns no commands within batch_interval_min of the previous batch.
  [[nodiscard]] Bytes take_batch(TimePoint now) {
    if (commands_.empty() || now - batch_time_ < batch_interval_min) {
      return {};
    }
    batch_time_ = now;
    return std::exchange(commands_, {});
  }

 private:
  static constexpr std::size_t batch_size_max = 1U << 20U;

  Bytes commands_;
  TimePoint batch_time_ = distant_past;
};

}  // namespace twinrender
