#pragma once

#include <algorithm>
#include <deque>

#include "logic/state/logic_state.h"

namespace twinrender {

/// The first entry in each block of this many ticks is a checkpoint.
inline constexpr TickCount checkpoint_tick_interval = 16;
/// About one minute.
inline constexpr std::size_t checkpoint_count_max = 256;

[[nodiscard]] inline bool is_checkpoint(const LogicState& state) {
  return state.get_tick().get_value() / checkpoint_tick_interval !=
         state.get_previous_tick().get_value() / checkpoint_tick_interval;
}

/// The recent checkpoints that this replica has computed.
class CheckpointHistory {
 public:
  /// Call it after each entry.
  void record_state(const LogicState& state) {
    if (is_checkpoint(state)) {
      checkpoints_.push_back({state.get_tick(), state.get_hash()});
      if (checkpoints_.size() > checkpoint_count_max) {
        checkpoints_.pop_front();
      }
    }
  }

  [[nodiscard]] std::optional<std::uint64_t> find_hash(Tick tick) const {
    const auto own = std::ranges::lower_bound(checkpoints_, tick, {}, &Checkpoint::tick);
    return own != checkpoints_.end() && own->tick == tick ? std::optional(own->state_hash) : std::nullopt;
  }

  [[nodiscard]] Checkpoint get_latest() const { return checkpoints_.empty() ? Checkpoint{} : checkpoints_.back(); }

 private:
  std::deque<Checkpoint> checkpoints_;
};

}  // namespace twinrender
