#include "quorum_model/model_search.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <random>

namespace twinrender::quorum_model {
namespace {

constexpr int schedule_step_count = 300;
constexpr std::array<std::string_view, action_kind_count> action_names{
    "propose",   "propose_and_tear", "append",   "learn_commit", "raise_term", "campaign",    "vote",
    "win",       "restart",          "copy_log", "fence_terms",  "open_gate",  "copy_memory", "revert",
    "load_disk", "upgrade",          "recover"};

/// Returns whether live_nodes, without any clone, pass their gates and elect a leader.
bool can_elect_leader(const Settings& settings, const State& state, NodeSet live_nodes) {
  const ProtocolRules rules(state, settings.defect);
  std::vector<Process> live;
  NodeSet ready_nodes = 0;
  for (const Process& process : std::span(state.processes).first(settings.get_node_count())) {
    if ((live_nodes & get_node_bit(process.node)) != 0) {
      live.push_back(process);
      ready_nodes |= process.first_new_entry == 0 ? get_node_bit(process.node) : 0;
    }
  }
  for (Process& process : live) {
    for (const Process& source : live) {
      if (process.role == Role::gate && rules.supersedes(source.last_entry, process)) {
        process.last_entry = source.last_entry;
        process.committed_entry = std::max(process.committed_entry, source.committed_entry);
      }
    }
    for (const Process& source : live) {
      if (settings.defect != Defect::vote_without_commit_index &&
          state.is_prefix(source.committed_entry, process.last_entry)) {
        process.committed_entry = std::max(process.committed_entry, source.committed_entry);
      }
    }
    if (rules.can_open_gate(process, live_nodes, ready_nodes)) {
      process.role = Role::follower;
    }
  }
  return std::ranges::any_of(live, [&](const Process& candidate) {
    Election election;
    for (const Process& voter : live) {
      if (voter.role != Role::gate) {
        election.grants |= rules.is_log_electable(candidate.last_entry, voter) ? get_node_bit(voter.node) : 0;
        election.reported_entries[voter.node] = rules.get_reported_log(candidate.last_entry, voter);
      }
    }
    return rules.can_campaign(candidate) && rules.is_joint_quorum(election.grants, candidate) &&
           !rules.has_rival_branch(candidate, election.reported_entries);
  });
}

bool has_loss(const State& state) {
  return state.has_conflicting_acknowledgements ||
         (state.recovered_entry != absent && !state.is_prefix(state.acknowledged_entry, state.recovered_entry));
}

Violation find_violation(const Settings& settings, const State& state) {
  if (has_loss(state)) {
    return Violation::loss;
  }
  for (unsigned live_nodes = 0; live_nodes < 1U << settings.get_node_count(); ++live_nodes) {
    if (std::popcount(live_nodes) == settings.get_node_count() - settings.dead_node_count &&
        state.recovered_entry == absent && state.release != Release::legacy &&
        !can_elect_leader(settings, state, live_nodes)) {
      return Violation::deadlock;
    }
  }
  return Violation::none;
}

/// Returns a hash of everything that state says about node, except its number.
std::uint64_t hash_node(const State& state, unsigned node) {
  const auto has_node = [node](NodeSet nodes) { return static_cast<unsigned>(nodes) >> node & 1U; };
  std::uint64_t entry_bits = 0;
  for (const Entry& entry : std::span(state.entries).first(state.entry_count)) {
    entry_bits = entry_bits << 4U | has_node(entry.leader) << 3U | has_node(entry.voters) << 2U |
                 has_node(entry.acknowledgers) << 1U | has_node(entry.appliers);
  }
  std::uint64_t election_bits = 0;
  for (const Election& election : std::span(state.elections).first(state.election_count)) {
    election_bits = election_bits << 10U | has_node(election.candidate) << 9U | has_node(election.grants) << 8U |
                    election.reported_entries[node];
  }
  std::uint64_t hash = absl::HashOf(entry_bits, election_bits);
  for (Process process : std::span(state.processes).first(state.process_count)) {
    if (std::exchange(process.node, 0) == node) {
      hash = absl::HashOf(hash, std::bit_cast<std::array<std::uint8_t, sizeof(Process)>>(process));
    }
  }
  return hash;
}

/// Equal for states that differ by a renaming of the nodes.
std::uint64_t compute_fingerprint(const Settings& settings, const State& state) {
  std::array<std::uint64_t, node_capacity> node_hashes{};
  for (int node = 0; node < settings.get_node_count(); ++node) {
    node_hashes[node] = hash_node(state, node);
  }
  std::ranges::sort(node_hashes);
  std::uint64_t hash = absl::HashOf(node_hashes, state.restart_count, state.rollback_count, state.commit_notice_count,
                                    state.acknowledged_entry, state.recovered_entry,
                                    state.has_conflicting_acknowledgements, state.release);
  for (const Entry& entry : std::span(state.entries).first(state.entry_count)) {
    hash = absl::HashOf(hash, entry.parent, entry.term, entry.is_committed);
  }
  for (const Election& election : std::span(state.elections).first(state.election_count)) {
    hash = absl::HashOf(hash, election.term, election.last_entry);
  }
  return hash;
}

std::string format_trace(const Settings& settings, std::span<const Action> actions) {
  std::string trace;
  State state = create_initial_state(settings);
  for (const Action& action : actions) {
    apply_action(settings, action, state);
    const Process& process = state.processes[action.process];
    trace += fmt::format("process={} node={} {} argument={} target={}: term={} last_entry={} acknowledged_entry={}\n",
                         action.process, process.node, action_names[static_cast<int>(action.kind)], action.argument,
                         action.target, process.term, process.last_entry, state.acknowledged_entry);
  }
  return trace;
}

/// Draws a kind by weight, and then one of its actions. Only the processes of a slowly changing partition act.
class ActionSampler {
 public:
  explicit ActionSampler(std::uint64_t seed) : random_(seed) {
    for (double& weight : weights_) {
      weight = std::exp2(static_cast<double>(random_() % 4));
    }
    for (const ActionKind kind : {ActionKind::append, ActionKind::vote, ActionKind::win, ActionKind::fence_terms,
                                  ActionKind::open_gate, ActionKind::copy_log, ActionKind::learn_commit}) {
      weights_[static_cast<int>(kind)] *= 8;
    }
  }

  /// Requires that actions is not empty.
  [[nodiscard]] Action draw_action(std::vector<Action>& actions) {
    const auto is_excluded = [this](const Action& action) { return (partition_ >> action.process & 1U) == 0; };
    while (random_() % 10 == 0 || std::ranges::all_of(actions, is_excluded)) {
      partition_ = random_();
      partition_ |= random_() % 2 == 0 ? random_() : 0;
    }
    std::erase_if(actions, is_excluded);
    std::array<double, action_kind_count> weights{};
    for (const Action& action : actions) {
      weights[static_cast<int>(action.kind)] = weights_[static_cast<int>(action.kind)];
    }
    const auto kind = static_cast<ActionKind>(std::discrete_distribution(weights.begin(), weights.end())(random_));
    std::erase_if(actions, [kind](const Action& action) { return action.kind != kind; });
    return actions[random_() % actions.size()];
  }

 private:
  std::mt19937_64 random_;
  std::array<double, action_kind_count> weights_{};
  std::uint64_t partition_ = 0;
};

}  // namespace

SearchResult search_all_states(const Settings& settings) {
  struct Step {
    std::uint32_t parent_index = 0;
    Action action;
  };
  // The states leave the queue in the order of steps.
  std::deque<Step> steps(1);
  std::deque<State> queue{create_initial_state(settings)};
  absl::flat_hash_set<std::uint64_t> fingerprints{compute_fingerprint(settings, queue.front())};
  std::vector<Action> actions;
  for (std::uint32_t index = 0; !queue.empty(); ++index, queue.pop_front()) {
    if (const Violation violation = find_violation(settings, queue.front()); violation != Violation::none) {
      for (actions.clear(); index > 0; index = steps[index].parent_index) {
        actions.insert(actions.begin(), steps[index].action);
      }
      return {violation, steps.size(), format_trace(settings, actions)};
    }
    list_actions(settings, queue.front(), actions);
    for (const Action& action : actions) {
      State next = queue.front();
      apply_action(settings, action, next);
      if (fingerprints.insert(compute_fingerprint(settings, next)).second) {
        steps.push_back({index, action});
        queue.push_back(next);
      }
    }
  }
  return {.state_count = steps.size()};
}

SearchResult sample_schedules(const Settings& settings, std::uint64_t seed_count) {
  SearchResult result;
  std::vector<Action> actions;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    ActionSampler sampler(seed);
    State state = create_initial_state(settings);
    std::vector<Action> schedule;
    for (list_actions(settings, state, actions);
         !actions.empty() && !has_loss(state) && schedule.size() < schedule_step_count;
         list_actions(settings, state, actions)) {
      apply_action(settings, schedule.emplace_back(sampler.draw_action(actions)), state);
    }
    result.state_count += schedule.size();
    result.violation = find_violation(settings, state);
    if (result.violation != Violation::none) {
      result.trace = fmt::format("seed={}\n{}", seed, format_trace(settings, schedule));
      break;
    }
  }
  return result;
}

SearchResult run_schedule(const Settings& settings, std::span<const Action> schedule) {
  State state = create_initial_state(settings);
  std::vector<Action> enabled_actions;
  std::vector<Action> executed_actions;
  for (const Action& action : schedule) {
    list_actions(settings, state, enabled_actions);
    if (std::ranges::count(enabled_actions, action) > 0) {
      apply_action(settings, executed_actions.emplace_back(action), state);
    }
  }
  return {find_violation(settings, state), executed_actions.size(), format_trace(settings, executed_actions)};
}

}  // namespace twinrender::quorum_model
