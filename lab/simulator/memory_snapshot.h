#pragma once

#include "logic/logic_node.h"
#include "simulator/node_clock.h"
#include "simulator/simulated_disk.h"
#include "simulator/simulated_position_record.h"

namespace twinrender {

/// All inputs of one logic process. A LogicNode is deterministic, so their replay copies its memory.
struct ProcessHistory {
  struct Event {
    TimePoint time;
    Duration wall_clock_offset{};
    std::function<void(LogicNode&, TimePoint)> apply;
  };

  LogicSettings settings;
  const Game* game = nullptr;
  /// These four describe the start.
  SimulatedDisk::Files files;
  SimulatedPositionRecord record;
  TimePoint start_time;
  Duration wall_clock_offset{};
  std::vector<Event> events;
  /// Lets a replay prove that it equals the original.
  std::uint64_t sent_byte_count = 0;
};

/// A running logic node's machine, as a hypervisor saves it.
struct MemorySnapshot {
  ProcessHistory history;
  SimulatedDisk::State disk;
  SimulatedPositionRecord record;
  std::vector<ConnectionId> connection_ids;
  NodeClock clock;
  TimePoint time;
  Duration hidden_time{};
  ConsensusStatus status;
  std::optional<std::uint64_t> gate_last_index;
};

/// What the clocks of a machine show when it returns to a MemorySnapshot.
enum class ResumedClocks : std::uint8_t {
  /// Both have advanced, as after a pause.
  running,
  /// The monotonic clock continues from the snapshot, and the wall clock is corrected.
  lost_time,
  /// Both continue from the snapshot, and the peers' timestamps agree with them. No detector can notice this.
  undetectable,
};

}  // namespace twinrender
