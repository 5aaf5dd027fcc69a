#pragma once

#include "logic/consensus/consensus.h"
#include "logic/tick_entry.h"

namespace twinrender {

enum class EnvelopeKind : std::uint8_t { consensus, commands };

/// A migration of a copy of the state of state_tick to the rules of version. Each voter with that state repeats it.
struct MigrationTrial {
  RulesVersion version = 0;
  Tick state_tick = 0;
  bool has_passed = false;

  bool operator==(const MigrationTrial&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(Compact(self.version), Compact(self.state_tick), self.has_passed);
  }
};

/// What a node tells its peers about its replica.
struct ReplicaReport {
  RulesVersion rules_version_max = 0;  ///< The active version until a trial has passed.
  Checkpoint checkpoint;               ///< The latest that the node has computed. Its tick is 0 before the first.
  Tick disputed_tick = 0;              ///< Of the last checkpoint about which the node knows a disagreement, or 0.
  Tick fed_tick = 0;                   ///< The confirmed tick if the node has subscribed edges, and otherwise 0.
  /// Changes when the node restarts or replaces its state by a snapshot, which voids its earlier checkpoints.
  std::uint32_t replica_id = 0;
  Tick first_undecided_tick = 0;  ///< Of the first disagreement that no majority has settled, or 0.
  RulesVersion rules_version_min = 0;
  Checkpoint applied_state;  ///< Its tick is 0 for a halted replica.
  /// See StateConfirmation. It serves a peer that reaches too few voters itself.
  Checkpoint confirmed_state;
  MigrationTrial migration_trial;
  std::uint32_t format_version_max = 0;  ///< The newest FormatVersion of the node's build.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.rules_version_max, self.checkpoint, Compact(self.disputed_tick), Compact(self.fed_tick), self.replica_id,
          Compact(self.first_undecided_tick), Compact(self.rules_version_min), self.applied_state, self.confirmed_state,
          self.migration_trial, self.format_version_max);
  }
};

/// Every message between logic nodes.
struct PeerEnvelope {
  TickClockReading clock;
  EnvelopeKind kind = EnvelopeKind::consensus;
  ByteView body;  ///< A message of Consensus, or Command records.
  /// A node of another cluster reads only a message of Consensus, which refuses it.
  ClusterId cluster_id = 0;
  ReplicaReport report;
  bool is_clock_first_hand = false;  ///< See LogicClock.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.clock, self.kind, self.body, self.cluster_id, self.report, self.is_clock_first_hand);
  }
  static constexpr std::size_t fixed_field_count = 2;
};
template <>
inline constexpr Encoding message_encoding<PeerEnvelope> = Encoding::tagged;

}  // namespace twinrender
