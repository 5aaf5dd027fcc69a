#pragma once

#include "logic/consensus/consensus.h"
#include "logic/tick_entry.h"

namespace twinrender {

enum class HaltCause : std::uint8_t {
  diverged,          ///< The state's hash differs from the committed one.
  missing_rules,     ///< The log needs a version of the rules that this build lacks.
  migration_failed,  ///< The log activates rules whose migration throws in this build.
  missing_format,    ///< The log has activated a later FormatVersion than this build's newest.
};

/// Why a replica has stopped applying the log.
struct ReplicaHalt {
  HaltCause cause{};
  Tick tick = 0;
  RulesVersion rules_version = 0;  ///< The active version, or the missing one.
  std::uint64_t committed_hash = 0;
  std::uint64_t own_hash = 0;
  FormatVersion format_version = 0;  ///< The missing one.
};

/// The calls of the game's rules that have thrown in this process. Each was undone.
struct RuleFailures {
  std::uint64_t count = 0;
  Tick last_tick = 0;
  std::string last_description;
};

struct ReplicaStatus {
  RulesVersion rules_version = 0;      ///< Active. 0 before the first entry.
  RulesVersion rules_version_max = 0;  ///< The newest in this build.
  bool has_migration_failed = false;   ///< The migration to rules_version_max has thrown in a trial of this process.
  /// On the leader: the members for which newer rules wait.
  std::vector<NodeId> rules_awaited_member_ids;
  FormatVersion format_version = 0;      ///< Active.
  FormatVersion format_version_max = 0;  ///< The newest in this build.
  /// On the leader: the members that lack the newest format of any member.
  std::vector<NodeId> format_awaited_member_ids;
  ContentVersion content_version = 0;  ///< Active. 0 before the first edge has registered.
  /// The last checkpoint at which this replica's hash equalled the committed one.
  Checkpoint verified_checkpoint;
  std::optional<ReplicaHalt> halt;
  /// Two nodes have had different state hashes for 1 s, and no majority of the voters agrees on one. Until it does, no
  /// node serves an edge and the leader seals no entry.
  bool is_disputed = false;
  std::uint64_t restore_count = 0;
  std::uint64_t last_restore_id = 0;
  Tick last_restore_tick = 0;
  Tick replaced_world_tick = 0;  ///< Of the ReplacedWorld that awaits its saving, or 0.
  std::size_t state_size = 0;    ///< An estimate of a snapshot's bytes.
  /// By how many ticks another node is at least ahead of this one.
  TickCount lag_tick_count = 0;
  RuleFailures rule_failures;
  /// The edges that have received commits that this sole voter's log lacks.
  std::size_t refused_edge_count = 0;
};

}  // namespace twinrender
