// The states of AttemptStateMachine. Each has one deadline.
//
//   handover:         Idle -> Probing -> Requesting -> Matching  -> Idle
//                                                       |    ^
//                                          source fails v    | source returns
//   join or recovery: Idle ------------> Requesting -> Replacing -> Idle
//
// A join that meets another incarnation returns to Requesting through Resuming.
// A failure in any state returns to Idle, and the end of the session leads to Closed.
#pragma once

#include <variant>

#include "client/attempts/handover_planner.h"
#include "client/sites/destination_probe.h"

namespace twinrender::attempt_state {

/// Asks the site selector for a destination at the deadline. Without a working source, SiteSearch supplies one.
struct Idle {
  TimePoint deadline = distant_past;
};

/// Waits for the status of a handover's destination, and gives up at the deadline.
struct Probing {
  TimePoint deadline;
  HandoverPlan plan;
  DestinationProbe probe;
};

/// Retransmits the attach request until a reply comes, and fails at the deadline.
struct Requesting {
  TimePoint deadline;
  TimePoint retransmission_time;
};

/// A join has met another incarnation, and repeats its request at the deadline in order to replace it.
struct Resuming {
  TimePoint deadline;
  Candidate destination;
};

/// The source serves while the twin warms up and is compared. Fails at the deadline.
struct Matching {
  TimePoint deadline;
};

/// No source works, so the twin's first frame is displayed without the similarity gate. Fails at the deadline.
struct Replacing {
  TimePoint deadline;
};

struct Closed {
  AttemptReason reason{};
};

using State = std::variant<Idle, Probing, Requesting, Resuming, Matching, Replacing, Closed>;

}  // namespace twinrender::attempt_state
