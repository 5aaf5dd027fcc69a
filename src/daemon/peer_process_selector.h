#pragma once

#include <map>
#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// Selects one of the connected processes that claim the same node id, such as a moved node and its old machine.
///
/// Only a process that exchanges messages with a quorum confirms new ticks, so such a process takes precedence. Among
/// equals, the one at the node's configured address does, and then the one that connected last. The address alone
/// does not suffice, since a running node keeps the configuration with which it started.
class PeerProcessSelector {
 public:
  using ProcessId = std::uint64_t;

  /// is_dialed is true for the connection that this node has opened to the peer's address.
  void add_connection(ProcessId process_id, bool is_dialed);
  void remove_connection(ProcessId process_id, bool is_dialed);
  /// Call it for each message, also of a process that is not selected. Without these calls, the address decides.
  void record_confirmed_tick(TimePoint now, ProcessId process_id, Tick tick);

  /// Returns nothing without a connection.
  [[nodiscard]] std::optional<ProcessId> select_process(TimePoint now) const;

 private:
  struct Process {
    int connection_count = 0;
    int dialed_connection_count = 0;
    std::uint64_t last_connection_number = 0;
    Tick confirmed_tick = 0;
    TimePoint progress_time = distant_past;  ///< When confirmed_tick last rose.
  };

  std::map<ProcessId, Process> processes_;
  std::uint64_t connection_number_ = 0;
};

}  // namespace twinrender
