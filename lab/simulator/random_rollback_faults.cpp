// The fault of RandomFaults that returns a voter to an earlier state, or clones it.
#include "history/quorum_rules.h"
#include "logic/consensus/membership.h"
#include "simulator/random_faults.h"
#include "simulator/random_scenario.h"

namespace twinrender {
namespace {

enum class RollbackKind : std::uint8_t { old_disk, memory_snapshot, clone };

/// Three voters detect lost time from this on.
constexpr Duration detectable_age_min = 400ms;

}  // namespace

struct RandomFaults::Rollback {
  SimulatedLogicNode* node = nullptr;
  RollbackKind kind{};
  ResumedClocks clocks{};
  Duration age{};
  /// The lagging voters miss the commits that the node shares with the holders.
  std::vector<SimulatedLogicNode*> lagging_voters;
  std::vector<SimulatedLogicNode*> holders;
  bool is_partitioned = true;
  /// If false, the rolled-back side still receives.
  bool is_two_way = true;
  bool reaches_edges = false;
  std::shared_ptr<const MemorySnapshot> snapshot;
  SimulatedLogicNode* clone = nullptr;
  FaultEnd end_partition = [] {};

  /// A candidate may still win its term.
  [[nodiscard]] bool may_fork() const {
    const NodeId leader_id = snapshot->status.leader_id;
    return kind != RollbackKind::old_disk && (leader_id == node->get_id() || leader_id == 0);
  }
};

std::shared_ptr<RandomFaults::Rollback> RandomFaults::draw_rollback() {
  using enum RollbackKind;
  using enum ResumedClocks;
  auto rollback = std::make_shared<Rollback>();
  std::vector<Member> voters = get_voters(cluster_.get_members());
  std::ranges::shuffle(voters, random_);
  const SimulatedLogicNode* leader = cluster_.find_leader();
  const NodeId node_id = leader != nullptr && random_.draw_bernoulli(0.6) ? leader->get_id() : voters.front().id;
  // The largest minority is a majority together with the node, but may be more than a quorum can spare.
  const std::size_t lagging_count = random_.draw_bernoulli(0.7) ? get_spare_voter_count() : (voters.size() - 1) / 2;
  rollback->node = cluster_.get_logic_nodes()[node_id - 1].get();
  for (const Member& voter : voters) {
    if (voter.id != node_id) {
      (rollback->lagging_voters.size() < lagging_count ? rollback->lagging_voters : rollback->holders)
          .push_back(cluster_.get_logic_nodes()[voter.id - 1].get());
    }
  }
  rollback->age = from_seconds(std::exp(random_.draw_uniform(std::log(0.02), std::log(8))));
  rollback->reaches_edges = random_.draw_bernoulli(0.3);
  if (voters.size() >= 4) {
    rollback->kind =
        draw_element(std::array{old_disk, memory_snapshot, memory_snapshot, memory_snapshot, clone, clone});
    rollback->clocks = draw_element(std::array{running, lost_time, undetectable, undetectable, undetectable});
    rollback->is_partitioned = random_.draw_bernoulli(0.85);
    rollback->is_two_way = random_.draw_bernoulli(0.7);
  } else {
    rollback->kind = draw_element(std::array{old_disk, memory_snapshot});
    rollback->clocks = draw_element(std::array{running, lost_time});
    const bool resembles_pause = rollback->kind == memory_snapshot && rollback->clocks == running;
    rollback->age = draw_time(0ms, 500ms) + detectable_age_min + (resembles_pause ? pause_without_gate_max : 0ms);
  }
  return rollback;
}

/// The voter and the holders commit without the lagging voters. The voter then forgets that, and reaches only the
/// lagging voters. Later, just enough holders for a quorum join them. The operator may replace a voter meanwhile.
void RandomFaults::roll_back_voter() {
  const std::shared_ptr<Rollback> rollback = draw_rollback();
  const auto draw_phase_duration = [this] {
    return random_.draw_bernoulli(0.2) ? draw_time(0ms, 50ms) : draw_time(200ms, 1200ms);
  };
  const std::array phase_durations{draw_phase_duration(), draw_phase_duration(), draw_phase_duration()};
  const Duration total_duration = rollback->age + phase_durations[0] + phase_durations[1] + phase_durations[2];
  if (is_procedure_running_ || cluster_.get_time() + total_duration + 100ms > fault_end_time ||
      !try_save_machine(*rollback)) {
    return;
  }
  const Duration lag = random_.draw_bernoulli(0.7) ? rollback->age : draw_time(0ms, rollback->age);
  schedule_end(rollback->age - lag, [this, rollback, lag] {
    for (SimulatedLogicNode* voter : rollback->lagging_voters) {
      schedule_end(lag, start_logic_fault(cluster_, *voter, FaultAction::isolate));
    }
  });
  const auto is_replacing = std::make_shared<bool>(false);
  // A snapshot from a time with three voters has only their guarantee.
  if (cluster_.get_scenario().logic_voters >= 4 && random_.draw_bernoulli(0.35)) {
    *is_replacing = true;
    Procedure replacement{create_delay_step(cluster_, draw_time(0ms, rollback->age + phase_durations[0]))};
    append_steps(replacement, draw_voter_replacement());
    replacement.push_back(create_action_step([is_replacing] { *is_replacing = false; }));
    start_procedure(cluster_, std::move(replacement));
    cluster_.get_context().trace.count_event("rollbacks beside membership changes");
  }
  const auto return_to_machine = create_action_step([this, rollback] { return_to_saved_machine(*rollback); });
  Procedure procedure{create_delay_step(cluster_, rollback->age), return_to_machine,
                      create_delay_step(cluster_, phase_durations[0])};
  if (cluster_.get_scenario().logic_voters >= 4 && random_.draw_bernoulli(0.25)) {
    // Another voter then sees a third branch.
    append_steps(
        procedure,
        {create_action_step([rollback] { std::swap(rollback->lagging_voters.back(), rollback->holders.back()); }),
         return_to_machine, create_delay_step(cluster_, phase_durations[1])});
  }
  const std::size_t quorum_size = get_expected_quorum_size(cluster_.get_scenario().logic_voters);
  const std::size_t joining_count = quorum_size - std::min(quorum_size, 1 + rollback->lagging_voters.size());
  append_steps(
      procedure,
      {create_action_step([this, rollback, joining_count] { partition_rolled_back_voter(*rollback, joining_count); }),
       create_delay_step(cluster_, phase_durations[2]),
       create_action_step([this, rollback] { end_rollback(rollback); }), [is_replacing] { return !*is_replacing; }});
  try_start_procedure(std::move(procedure));
}

bool RandomFaults::try_save_machine(Rollback& rollback) {
  if (data_loss_count_ == 0 && rollback.node->get_disk_contents() == DiskContents::own) {
    rollback.snapshot = rollback.node->take_memory_snapshot();
  }
  data_loss_count_ += rollback.snapshot ? get_data_loss_count_max() : 0;
  return rollback.snapshot != nullptr;
}

void RandomFaults::return_to_saved_machine(Rollback& rollback) {
  SimulatedLogicNode& node = *rollback.node;
  Trace& trace = cluster_.get_context().trace;
  if (rollback.kind == RollbackKind::clone && rollback.clone == nullptr) {
    rollback.clone = &cluster_.create_duplicate_voter(node);
  }
  partition_rolled_back_voter(rollback, 0);
  if (rollback.kind == RollbackKind::old_disk) {
    crash_logic_node(node);
    if (random_.draw_bernoulli(0.5)) {
      node.restore_record(rollback.snapshot->record);
    }
    start_logic_fault(cluster_, node, FaultAction::restart_old_disk, rollback.snapshot->disk.files)();
    return;
  }
  trace.count_event(rollback.clone != nullptr ? "clones" : "memory rollbacks");
  if (rollback.clocks == ResumedClocks::undetectable) {
    trace.count_event(rollback.may_fork() ? "undetectable rollbacks of leaders"
                                          : "undetectable rollbacks of followers");
  }
  if (rollback.may_fork() && cluster_.get_scenario().logic_voters >= 4) {
    cluster_.set_forking_leader(node.get_id());
  }
  (rollback.clone != nullptr ? *rollback.clone : node).revert_to_snapshot(rollback.snapshot, rollback.clocks);
}

void RandomFaults::partition_rolled_back_voter(Rollback& rollback, std::size_t joining_count) {
  std::vector<SimulatedLogicNode*> side = rollback.lagging_voters;
  side.insert(side.end(), rollback.holders.begin(), rollback.holders.begin() + static_cast<int>(joining_count));
  side.push_back(rollback.clone != nullptr ? rollback.clone : rollback.node);
  std::array<std::vector<EndpointIndex>, 2> endpoints;
  std::ranges::transform(side, std::back_inserter(endpoints[0]), &SimulatedLogicNode::get_endpoint);
  for (const auto& node : cluster_.get_logic_nodes()) {
    if (std::ranges::count(side, node.get()) == 0) {
      endpoints[1].push_back(node->get_endpoint());
    }
  }
  if (!rollback.reaches_edges && joining_count == 0) {
    std::ranges::transform(cluster_.get_sites(), std::back_inserter(endpoints[1]), &SimulatedEdge::get_endpoint);
  }
  if (rollback.is_partitioned) {
    std::exchange(rollback.end_partition, block_paths(endpoints[0], endpoints[1], rollback.is_two_way))();
  }
}

/// The rollback lasts until the node holds a new commit: of a later term, or one that every voter holds.
void RandomFaults::end_rollback(const std::shared_ptr<Rollback>& rollback) {
  rollback->end_partition();
  if (rollback->clone != nullptr) {
    rollback->clone->retire();
    rollback->node->set_duplicate(nullptr);
  }
  const auto is_current = [tick = cluster_.get_applied_tick()](SimulatedLogicNode& node) {
    return node.is_retired() ||
           (node.get_status().is_caught_up && node.get_node().get_statistics().applied_tick > tick);
  };
  const auto has_ended = [this, rollback, is_current] {
    const auto is_voter_current = [&](const Member& voter) {
      return is_current(*cluster_.get_logic_nodes()[voter.id - 1]);
    };
    return is_current(*rollback->node) &&
           (!rollback->may_fork() || rollback->node->get_status().term > rollback->snapshot->status.term ||
            std::ranges::all_of(get_voters(cluster_.get_members()), is_voter_current));
  };
  cluster_.schedule_when(has_ended, [this] {
    cluster_.get_context().trace.log("the rollback has ended");
    cluster_.set_forking_leader(0);
    data_loss_count_ -= get_data_loss_count_max();
  });
}

}  // namespace twinrender
