// The preconditions of the actions.
#include <algorithm>
#include <bit>
#include <span>

#include "quorum_model/transitions.h"

namespace twinrender::quorum_model {
namespace {

class ActionLister {
 public:
  ActionLister(const Settings& settings, const State& state, std::uint8_t process_index, std::vector<Action>& actions)
      : settings_(settings),
        state_(state),
        rules_(state, settings.defect),
        processes_(state.processes.data(), state.process_count),
        process_(state.processes[process_index]),
        process_index_(process_index),
        actions_(actions) {}

  void add_actions() {
    if (!process_.is_running) {
      add_revert();
      return;
    }
    if (state_.release == Release::legacy) {
      add_proposals();
      add_appends();
      add_commit_notices();
      if (process_index_ == 0) {
        add_action(ActionKind::upgrade);
      }
      return;
    }
    if (process_.role == Role::gate) {
      add_gate_actions();
    } else {
      add_proposals();
      add_appends();
      add_campaign();
      add_election_actions();
    }
    add_term_increases();
    add_commit_notices();
    add_restarts();
    add_memory_copy();
    add_recoveries();
  }

 private:
  void add_action(ActionKind kind, int argument = 0, EntryId target = 0) {
    actions_.push_back({kind, process_index_, target, static_cast<std::uint16_t>(argument)});
  }

  [[nodiscard]] bool can_create_entry() const { return state_.entry_count <= settings_.entry_count_max; }
  [[nodiscard]] bool can_restart() const { return state_.restart_count < settings_.restart_count_max; }
  [[nodiscard]] bool can_roll_back() const { return state_.rollback_count < settings_.rollback_count_max; }

  /// Returns the running processes that satisfy is_selected, as nodes.
  [[nodiscard]] NodeSet select_nodes(const auto& is_selected) const {
    NodeSet nodes = 0;
    for (const Process& other : processes_) {
      nodes |= other.is_running && is_selected(other) ? get_node_bit(other.node) : 0;
    }
    return nodes;
  }

  [[nodiscard]] int count_other_rollbacks() const {
    return std::popcount(
        select_nodes([this](const Process& other) { return other.node != process_.node && other.rollback_end_entry; }));
  }

  void add_proposals() {
    if (process_.role != Role::leader || !can_create_entry()) {
      return;
    }
    const NodeSet voters = state_.entries[process_.last_entry].voters;
    add_action(ActionKind::propose, voters);
    if (can_restart()) {
      add_action(ActionKind::propose_and_tear, voters);
    }
    const Entry& committed = state_.entries[process_.committed_entry];
    if (committed.term != process_.term ||
        !state_.is_prefix(state_.get_membership_entry(process_.last_entry), process_.committed_entry)) {
      return;
    }
    const int voter_count_min = settings_.voter_count_min > 0 ? settings_.voter_count_min : settings_.voter_count;
    for (int node = 0; node < settings_.get_node_count(); ++node) {
      if (const NodeSet changed = voters ^ get_node_bit(node); std::popcount(changed) >= voter_count_min) {
        add_action(ActionKind::propose, changed);
      }
    }
  }

  void add_appends() {
    const EntryId own_log = process_.last_entry;
    for (EntryId sent = 1; sent < state_.entry_count; ++sent) {
      const Entry& entry = state_.entries[sent];
      const bool is_from_this_node = entry.leader == get_node_bit(process_.node);
      if (entry.term < process_.term || is_from_this_node ||
          (state_.release == Release::upgraded && state_.is_legacy_entry(sent)) ||
          (state_.are_branches(sent, own_log) && settings_.defect != Defect::append_overwrites_branch)) {
        continue;
      }
      if (state_.is_prefix(sent, own_log)) {
        if ((entry.acknowledgers & get_node_bit(process_.node)) == 0) {
          add_action(ActionKind::append, sent, sent);
        }
      } else if (state_.is_prefix(process_.committed_entry, sent) || settings_.defect == Defect::no_confirmation) {
        for (EntryId target = sent; !state_.is_prefix(target, own_log); target = state_.entries[target].parent) {
          if (target == sent || state_.entries[target].term < entry.term) {
            add_action(ActionKind::append, sent, target);
          }
        }
      }
    }
  }

  void add_commit_notices() {
    if (state_.commit_notice_count == settings_.commit_notice_count_max) {
      return;
    }
    const bool can_copy_snapshot = process_.role == Role::gate || process_.role == Role::follower;
    for (EntryId entry = process_.committed_entry + 1; entry < state_.entry_count; ++entry) {
      if (state_.entries[entry].is_committed &&
          (state_.is_prefix(process_.committed_entry, entry) || settings_.defect == Defect::no_confirmation) &&
          (can_copy_snapshot || state_.is_prefix(entry, process_.last_entry))) {
        add_action(ActionKind::learn_commit, 0, entry);
      }
    }
  }

  /// Only a pre-vote and a gate depend on a term that has spread by itself.
  void add_term_increases() {
    const bool can_campaign = state_.election_count < settings_.election_count_max && can_create_entry();
    for (const Process& other : processes_) {
      if (other.is_running && other.term > process_.term && (can_campaign || other.fence_term != 0)) {
        add_action(ActionKind::raise_term, other.term);
      }
    }
  }

  void add_campaign() {
    const NodeSet pre_voters = select_nodes([this](const Process& other) {
      return other.role != Role::gate &&
             (other.term >= process_.term || settings_.defect == Defect::pre_vote_without_term);
    });
    if (state_.election_count < settings_.election_count_max && can_create_entry() && rules_.can_campaign(process_) &&
        rules_.is_joint_quorum(pre_voters, process_)) {
      add_action(ActionKind::campaign);
    }
  }

  void add_election_actions() {
    for (int index = 0; index < state_.election_count; ++index) {
      const Election& election = state_.elections[index];
      if (election.candidate != get_node_bit(process_.node)) {
        const EntryId reported_log = rules_.get_reported_log(election.last_entry, process_);
        const bool can_change_vote = election.term > process_.term || process_.vote == absent;
        if (election.term >= process_.term && election.grants != 0 && reported_log != absent &&
            (reported_log != election.reported_entries[process_.node] ||
             (can_change_vote && rules_.is_log_electable(election.last_entry, process_)))) {
          add_action(ActionKind::vote, index);
        }
      } else if (process_.role == Role::candidate && election.term == process_.term && can_create_entry() &&
                 (election.last_entry == process_.last_entry || settings_.defect == Defect::vote_without_hash) &&
                 rules_.is_joint_quorum(election.grants, process_) &&
                 !rules_.has_rival_branch(process_, election.reported_entries)) {
        add_action(ActionKind::win, index);
      }
    }
  }

  void add_gate_actions() {
    for (const Process& source : processes_) {
      if (!source.is_running || source.node == process_.node) {
        continue;
      }
      if (rules_.supersedes(source.last_entry, process_)) {
        for (EntryId target = source.last_entry; !state_.is_prefix(target, process_.last_entry);
             target = state_.entries[target].parent) {
          add_action(ActionKind::copy_log, 0, target);
        }
      } else if (process_.fence_term == 0 && has_gate_replies(0, source.term)) {
        add_action(ActionKind::fence_terms, source.term);
      }
    }
    if (process_.fence_term != 0 && has_gate_replies(process_.fence_term, absent)) {
      add_action(ActionKind::open_gate);
    }
  }

  /// All replies of a round describe the same instant.
  [[nodiscard]] bool has_gate_replies(Term term_min, Term term_max) const {
    const auto has_replied = [&](const Process& other) {
      return other.node != process_.node && other.term >= term_min && other.term <= term_max &&
             !rules_.supersedes(other.last_entry, process_);
    };
    const auto is_ready = [&](const Process& other) { return has_replied(other) && other.first_new_entry == 0; };
    return rules_.can_open_gate(process_, select_nodes(has_replied), select_nodes(is_ready));
  }

  void add_restarts() {
    if (can_restart()) {
      add_action(ActionKind::restart);
    }
    if (settings_.faults != Faults::old_disks || !can_roll_back() || count_other_rollbacks() >= 2) {
      return;
    }
    for (EntryId entry = 0; entry < state_.entry_count; ++entry) {
      if (state_.is_prefix(entry, process_.last_entry) ||
          (state_.entries[entry].acknowledgers & get_node_bit(process_.node)) != 0) {
        add_action(ActionKind::load_disk, state_.entries[entry].term, entry);
      }
    }
  }

  [[nodiscard]] bool has_snapshots() const {
    return settings_.faults == Faults::successive_rollbacks || settings_.faults == Faults::overlapping_rollbacks;
  }

  void add_memory_copy() {
    const std::span copies = processes_.subspan(settings_.get_node_count());
    const bool is_faulty_node = copies.empty() || copies.front().node == process_.node;
    if (state_.process_count < process_capacity && std::ssize(copies) < settings_.rollback_count_max &&
        can_roll_back() && (has_snapshots() || (settings_.faults == Faults::clones && is_faulty_node))) {
      add_action(ActionKind::copy_memory);
    }
  }

  [[nodiscard]] bool is_growth_complete() const {
    const EntryId change = state_.get_membership_entry(state_.acknowledged_entry);
    const NodeSet voters = state_.entries[change].voters;
    const NodeSet holders =
        select_nodes([&](const Process& other) { return state_.is_prefix(change, other.last_entry); });
    return std::popcount(voters) == 4 && (holders == voters || settings_.defect == Defect::growth_without_all_voters);
  }

  void add_revert() {
    if (has_snapshots() && process_index_ >= settings_.get_node_count() && can_roll_back() &&
        count_other_rollbacks() == 0 && (!settings_.reverts_after_growth || is_growth_complete())) {
      add_action(ActionKind::revert);
    }
  }

  void add_recoveries() {
    if (settings_.recovery_overlap == 0 || state_.recovered_entry != absent) {
      return;
    }
    for (unsigned survivors = 0; survivors < 1U << processes_.size(); ++survivors) {
      if ((survivors >> process_index_ & 1U) != 0 && is_recovery_lossless(survivors)) {
        add_action(ActionKind::recover, static_cast<int>(survivors));
      }
    }
  }

  /// Returns the verdict of a recovery that continues from the log of process_.
  [[nodiscard]] bool is_recovery_lossless(unsigned survivors) const {
    const ProtocolRules rules(state_, settings_.defect == Defect::recovery_takes_longest_branch
                                          ? Defect::longest_branch_wins
                                          : settings_.defect);
    ReportedLogs logs = Election{}.reported_entries;
    NodeSet nodes = 0;
    for (std::size_t index = 0; index < processes_.size(); ++index) {
      if (const Process& survivor = processes_[index]; (survivors >> index & 1U) != 0) {
        if (logs[survivor.node] != absent || !rules.is_log_electable(process_.last_entry, survivor)) {
          return false;
        }
        logs[survivor.node] = survivor.last_entry;
        nodes |= get_node_bit(survivor.node);
      }
    }
    return !rules.has_rival_branch(process_, logs) &&
           std::ranges::all_of(rules.get_memberships(process_), [&](NodeSet voters) {
             const int absent_count = std::popcount(static_cast<NodeSet>(voters & ~nodes));
             return rules.get_holder_count_min(process_.last_entry, voters) - absent_count >=
                    settings_.recovery_overlap;
           });
  }

  const Settings& settings_;
  const State& state_;
  ProtocolRules rules_;
  std::span<const Process> processes_;
  const Process& process_;
  std::uint8_t process_index_;
  std::vector<Action>& actions_;
};

}  // namespace

void list_actions(const Settings& settings, const State& state, std::vector<Action>& actions) {
  actions.clear();
  for (std::uint8_t process_index = 0; process_index < state.process_count; ++process_index) {
    ActionLister(settings, state, process_index, actions).add_actions();
  }
}

}  // namespace twinrender::quorum_model
