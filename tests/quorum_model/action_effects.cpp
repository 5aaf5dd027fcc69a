// The effects of the actions.
#include <algorithm>
#include <span>

#include "quorum_model/transitions.h"

namespace twinrender::quorum_model {
namespace {

class ActionExecutor {
 public:
  ActionExecutor(const Settings& settings, State& state, std::uint8_t process_index)
      : settings_(settings),
        state_(state),
        rules_(state, settings.defect),
        process_(state.processes[process_index]),
        node_bit_(get_node_bit(process_.node)) {}

  void execute_action(const Action& action) {
    const auto argument = static_cast<std::uint8_t>(action.argument);
    switch (action.kind) {
      case ActionKind::propose:
        return append_own_entry(argument);
      case ActionKind::propose_and_tear:
        create_entry(argument);
        ++state_.restart_count;
        return restart_process();
      case ActionKind::append:
        return handle_append(argument, action.target);
      case ActionKind::learn_commit:
        return learn_commit(action.target);
      case ActionKind::raise_term:
        return raise_term(argument);
      case ActionKind::campaign:
        return start_election();
      case ActionKind::vote:
        return handle_vote_request(argument);
      case ActionKind::win:
        process_.role = Role::leader;
        return append_own_entry(state_.entries[process_.last_entry].voters);
      case ActionKind::restart:
        ++state_.restart_count;
        return restart_process();
      case ActionKind::copy_log:
        return store_log(action.target);
      case ActionKind::fence_terms:
        return fence_terms(argument);
      case ActionKind::open_gate:
        return open_gate();
      case ActionKind::copy_memory:
        state_.processes[state_.process_count] = process_;
        state_.processes[state_.process_count++].is_running = settings_.faults == Faults::clones;
        return;
      case ActionKind::revert:
        return revert_to_snapshot();
      case ActionKind::load_disk:
        return load_old_disk(action.target, argument);
      case ActionKind::upgrade:
        return upgrade_cluster();
      case ActionKind::recover:
        return recover_cluster(action.argument);
    }
  }

 private:
  /// Within the guarantee, the model is stricter than the product: it acknowledges a commit without confirmations.
  [[nodiscard]] bool awaits_confirmation() const {
    return settings_.faults == Faults::overlapping_rollbacks && settings_.defect != Defect::no_confirmation;
  }

  void acknowledge_to_client(EntryId entry) {
    if (state_.is_prefix(state_.acknowledged_entry, entry)) {
      state_.acknowledged_entry = entry;
    } else if (!state_.is_prefix(entry, state_.acknowledged_entry)) {
      state_.has_conflicting_acknowledgements = true;
    }
  }

  void count_acknowledgement(EntryId entry) {
    state_.entries[entry].acknowledgers |= node_bit_;
    if (!rules_.can_commit(entry)) {
      return;
    }
    for (EntryId ancestor = entry; !state_.entries[ancestor].is_committed; ancestor = state_.entries[ancestor].parent) {
      state_.entries[ancestor].is_committed = true;
    }
    if (!awaits_confirmation()) {
      acknowledge_to_client(entry);
    }
  }

  void acknowledge_log(EntryId log) {
    const Entry last = state_.entries[log];
    for (EntryId entry = 1; entry < state_.entry_count; ++entry) {
      const bool is_named = settings_.defect == Defect::acknowledgement_without_hash
                                ? state_.entries[entry].index <= last.index
                                : state_.is_prefix(entry, log);
      if (is_named && state_.entries[entry].term == last.term) {
        count_acknowledgement(entry);
      }
    }
  }

  EntryId create_entry(NodeSet voters) {
    state_.entries[state_.entry_count] = {
        .parent = process_.last_entry,
        .index = static_cast<std::uint8_t>(state_.entries[process_.last_entry].index + 1),
        .term = process_.term,
        .leader = node_bit_,
        .voters = voters};
    return state_.entry_count++;
  }

  void append_own_entry(NodeSet voters) {
    process_.last_entry = create_entry(voters);
    acknowledge_log(process_.last_entry);
  }

  void raise_term(Term term) {
    if (term > process_.term) {
      process_.term = term;
      process_.vote = absent;
      process_.role = std::min(process_.role, Role::follower);
    }
  }

  /// A membership entry proves that the previous one has committed.
  void store_log(EntryId log) {
    raise_term(state_.entries[log].term);
    process_.last_entry = log;
    while (!state_.is_prefix(process_.committed_entry, log)) {
      process_.committed_entry = state_.entries[process_.committed_entry].parent;
    }
    const EntryId previous_change =
        state_.get_membership_entry(state_.entries[state_.get_membership_entry(log)].parent);
    process_.committed_entry = std::max(process_.committed_entry, previous_change);
  }

  void handle_append(EntryId sent, EntryId target) {
    raise_term(state_.entries[sent].term);
    process_.role = Role::follower;
    if (!state_.is_prefix(target, process_.last_entry)) {
      store_log(target);
    }
    if (target == sent) {
      acknowledge_log(sent);
    }
  }

  void learn_commit(EntryId entry) {
    ++state_.commit_notice_count;
    if (!state_.is_prefix(entry, process_.last_entry) ||
        (settings_.defect == Defect::snapshot_discards_suffix && process_.role <= Role::follower)) {
      store_log(entry);
    }
    process_.committed_entry = entry;
    for (EntryId applied = entry; awaits_confirmation() && applied != 0; applied = state_.entries[applied].parent) {
      state_.entries[applied].appliers |= node_bit_;
      if (rules_.is_quorum(state_.entries[applied].appliers, state_.entries[applied].voters)) {
        acknowledge_to_client(applied);
      }
    }
    if (entry >= process_.first_new_entry) {
      process_.first_new_entry = 0;
      process_.fence_term = 0;
      process_.role = std::max(process_.role, Role::follower);
    }
    if (process_.rollback_end_entry != 0 && entry >= process_.rollback_end_entry &&
        state_.entries[entry].term > process_.rollback_term && state_.is_prefix(entry, state_.acknowledged_entry)) {
      end_rollback();
    }
  }

  void end_rollback() {
    process_.rollback_end_entry = 0;
    process_.rollback_term = 0;
    if (settings_.faults == Faults::successive_rollbacks) {
      state_.process_count = settings_.get_node_count();
    }
  }

  void start_election() {
    raise_term(process_.term + 1);
    process_.role = Role::candidate;
    process_.vote = state_.election_count;
    state_.elections[state_.election_count++] = {process_.term, node_bit_, process_.last_entry, node_bit_};
  }

  void handle_vote_request(std::uint8_t election_index) {
    Election& election = state_.elections[election_index];
    raise_term(election.term);
    const auto is_same_request = [&](const Election& other) {
      return other.candidate == election.candidate &&
             (other.last_entry == election.last_entry || settings_.defect == Defect::vote_is_repeated_for_another_log);
    };
    const bool can_vote = process_.vote == absent ||
                          (process_.vote != Process::abstention && is_same_request(state_.elections[process_.vote]));
    if (can_vote && rules_.is_log_electable(election.last_entry, process_)) {
      process_.vote = election_index;
      election.grants |= node_bit_;
    }
    election.reported_entries[process_.node] = rules_.get_reported_log(election.last_entry, process_);
  }

  void restart_process() {
    process_.role = settings_.defect == Defect::no_gate ? Role::follower : Role::gate;
    process_.first_new_entry = state_.entry_count;
    process_.fence_term = 0;
  }

  void fence_terms(Term highest_term) {
    process_.term = std::max(process_.term, highest_term) + (settings_.defect == Defect::gate_keeps_term ? 0 : 1);
    process_.fence_term = process_.term;
    process_.vote = Process::abstention;
    if (settings_.defect == Defect::gate_without_fence) {
      open_gate();
    }
  }

  void open_gate() {
    process_.fence_term = 0;
    process_.role = Role::follower;
  }

  void revert_to_snapshot() {
    ++state_.rollback_count;
    Process& reverted = state_.processes[process_.node];
    const Term rollback_term =
        std::max(reverted.rollback_term, process_.role >= Role::candidate ? process_.term : Term{});
    reverted = process_;
    reverted.is_running = true;
    reverted.rollback_end_entry = state_.entry_count;
    reverted.rollback_term = rollback_term;
  }

  void load_old_disk(EntryId log, Term term) {
    ++state_.rollback_count;
    process_ = {.node = process_.node, .term = term, .rollback_end_entry = state_.entry_count};
    store_log(log);
    restart_process();
  }

  void upgrade_cluster() {
    state_.release = Release::upgraded;
    for (std::uint8_t index = 0; index < state_.process_count; ++index) {
      ActionExecutor(settings_, state_, index).restart_process();
    }
  }

  /// The new incarnation ignores the old one, which goes on without the fenced survivors.
  void recover_cluster(unsigned survivors) {
    state_.recovered_entry = process_.last_entry;
    process_.is_running = false;
    for (unsigned index = 0; settings_.defect != Defect::recovery_without_fence && index < process_capacity; ++index) {
      state_.processes[index].is_running &= (survivors >> index & 1U) == 0;
    }
  }

  const Settings& settings_;
  State& state_;
  ProtocolRules rules_;
  Process& process_;
  NodeSet node_bit_;
};

/// Resets what can no longer affect any action, so that more states are equal.
void discard_obsolete_state(const Settings& settings, State& state) {
  const std::span processes = std::span(state.processes).first(state.process_count);
  const bool can_win = state.entry_count <= settings.entry_count_max;
  for (Election& election : std::span(state.elections).first(state.election_count)) {
    const auto can_become_candidate = [&](const Process& process) {
      return get_node_bit(process.node) == election.candidate &&
             (process.term == election.term ? process.role == Role::candidate
                                            : settings.defect == Defect::vote_without_hash);
    };
    if (!can_win || std::ranges::none_of(processes, can_become_candidate)) {
      election = {election.term, election.candidate, election.last_entry};
    }
  }
  for (Process& process : processes) {
    process.vote = can_win ? process.vote : absent;
    process.role = can_win ? process.role : std::min(process.role, Role::follower);
  }
  for (Entry& entry : std::span(state.entries).first(state.entry_count)) {
    entry.acknowledgers = entry.is_committed && settings.faults != Faults::old_disks ? absent : entry.acknowledgers;
  }
}

}  // namespace

State create_initial_state(const Settings& settings) {
  State state{.process_count = static_cast<std::uint8_t>(settings.get_node_count()), .release = settings.first_release};
  state.entries[0] = {.leader = get_node_bit(0),
                      .voters = static_cast<NodeSet>(get_node_bit(settings.voter_count) - 1),
                      .is_committed = true};
  for (std::uint8_t node = 0; node < state.process_count; ++node) {
    state.processes[node] = {.node = node, .role = node == 0 ? Role::leader : Role::follower};
  }
  return state;
}

void apply_action(const Settings& settings, const Action& action, State& state) {
  ActionExecutor(settings, state, action.process).execute_action(action);
  discard_obsolete_state(settings, state);
}

}  // namespace twinrender::quorum_model
