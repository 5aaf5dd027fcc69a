// The steps that the modelled processes, the network and the faults can take.
#pragma once

#include <vector>

#include "quorum_model/protocol_rules.h"

namespace twinrender::quorum_model {

enum class Faults : std::uint8_t {
  restarts,
  /// One node runs several times. An idle original makes a clone a return to a memory snapshot of any age.
  clones,
  /// Any node returns to a memory snapshot that was taken after the previous rollback ended.
  successive_rollbacks,
  /// The same, but the snapshot may be older. This exceeds the guarantee.
  overlapping_rollbacks,
  /// Up to two nodes at once restart with an old or empty disk.
  old_disks,
};

/// Node 0 leads term 1 at the start.
struct Settings {
  int voter_count = 4;
  Faults faults = Faults::clones;
  Defect defect = Defect::none;
  /// The leader may add or remove one node at a time within this range. 0 stands for voter_count.
  int voter_count_min = 0;
  int voter_count_max = 0;
  /// Besides the root, and including the first entry of each term.
  int entry_count_max = 3;
  int election_count_max = 1;
  int restart_count_max = 0;
  int rollback_count_max = 1;
  /// How often a process learns of a commit, by counting, by a notice or by the copy of a snapshot.
  int commit_notice_count_max = 0;
  /// If positive, an operator may recover from survivors that share this many voters with every quorum.
  int recovery_overlap = 0;
  /// Progress must be possible without any set of this many nodes. If negative, progress is not checked.
  int dead_node_count = 0;
  Release first_release = Release::current;
  /// A return to a memory snapshot awaits the end of a `member add` that leaves four voters.
  bool reverts_after_growth = false;

  [[nodiscard]] int get_node_count() const { return voter_count_max > 0 ? voter_count_max : voter_count; }
};

enum class ActionKind : std::uint8_t {
  propose,           ///< argument: the entry's voters.
  propose_and_tear,  ///< The leader sends an entry, and restarts without it.
  append,            ///< argument: the leader's entry. target: the part of its log that is written.
  learn_commit,      ///< target: the committed entry, which arrives as a snapshot if the log lacks it.
  raise_term,        ///< argument: the term of another process.
  campaign,
  vote,  ///< argument: an index into State::elections.
  win,   ///< argument: likewise.
  restart,
  copy_log,     ///< target: the part of a superseding log that is written.
  fence_terms,  ///< argument: the highest term in the first round of replies.
  open_gate,
  copy_memory,  ///< Starts a clone or takes a snapshot.
  revert,       ///< process is the snapshot.
  load_disk,    ///< target and argument: the last entry and the term on the old disk.
  upgrade,      ///< Restarts all processes.
  recover,      ///< process has the best log. argument: the surviving processes as bits.
};

inline constexpr int action_kind_count = static_cast<int>(ActionKind::recover) + 1;

struct Action {
  ActionKind kind{};
  std::uint8_t process = 0;
  EntryId target = 0;
  std::uint16_t argument = 0;

  bool operator==(const Action&) const = default;
};

[[nodiscard]] State create_initial_state(const Settings& settings);
/// Replaces actions with those that are enabled in state.
void list_actions(const Settings& settings, const State& state, std::vector<Action>& actions);
void apply_action(const Settings& settings, const Action& action, State& state);

}  // namespace twinrender::quorum_model
