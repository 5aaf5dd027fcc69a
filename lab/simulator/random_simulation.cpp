#include "simulator/random_simulation.h"

#include <atomic>
#include <thread>

#include "logic/consensus/membership.h"
#include "protocol/errors.h"
#include "protocol/time.h"
#include "simulator/random_faults.h"
#include "simulator/random_scenario.h"
#include "simulator/tiny_game.h"

namespace twinrender {
namespace {

/// A player who leaves this long after the faults is owed every acknowledgement, whatever the last outage was.
constexpr Duration leave_delay = 6100ms;
constexpr Duration procedure_timeout = 15s;
/// The site selector's longest backoff is 96 s.
constexpr Duration handover_timeout = 120s;
/// The longest lease of an edge is 6 s.
constexpr Duration lease_timeout = 8s;
/// The log drops the instance of a crashed edge and a vanished client only with its session.
constexpr Duration session_timeout = get_tick_duration(session_timeout_entry_count) + 5s;
/// A few players exceed this after a stall, so that the leader queues, drops and defers their inputs.
constexpr std::uint32_t small_entry_size_limit = 32;

enum class RandomStream : std::uint8_t { scenario, faults };

bool has_completed_handover(const SimulatedCluster& cluster, const SimulatedDevice& player) {
  return std::ranges::any_of(cluster.get_attempts(player.get_name()), [](const HandoverRecord& attempt) {
    return attempt.kind == AttemptKind::handover && attempt.outcome == AttemptOutcome::completed &&
           attempt.start_us >= fault_end_time / 1us;
  });
}

/// Each player leaves once it has completed a handover. Returns the name of one that has not, or nothing.
std::optional<std::string> wait_for_handovers(SimulatedCluster& cluster) {
  cluster.advance_time(leave_delay);
  std::optional<std::string> waiting_player;
  for (const Duration deadline = fault_end_time + handover_timeout; cluster.get_time() < deadline;) {
    waiting_player.reset();
    for (const auto& player : cluster.get_players()) {
      if (!player->has_left() && has_completed_handover(cluster, *player)) {
        player->leave();
      } else if (!player->has_left()) {
        waiting_player = player->get_name();
      }
    }
    if (!waiting_player) {
      break;
    }
    cluster.advance_time(100ms);
  }
  return waiting_player;
}

void check_promises(const Evaluation& evaluation) {
  for (const Promise promise : evaluation.violations.get_violated_promises()) {
    // A seed has too few handovers for a 99th percentile, so the caller pools frozen_handover_count instead.
    check_invariant(promise == Promise::freeze, "{}: {}", get_enum_name(promise_names, promise),
                    evaluation.violations.get_entry(promise).examples.front());
  }
}

void check_release(SimulatedCluster& cluster) {
  for (const auto& edge : cluster.get_sites()) {
    const bool is_empty = cluster.run_until([&] { return edge->get_statistics().instance_count == 0; }, lease_timeout);
    check_invariant(is_empty, "progress: {} holds an instance after all players have left", edge->get_name());
  }
  check_invariant(cluster.run_until([&] { return cluster.is_idle(); }, session_timeout),
                  "progress: the log holds an instance after all players have left");
  const Tick tick = cluster.find_leader()->get_node().get_statistics().applied_tick;
  for (const Member& voter : get_voters(cluster.get_members())) {
    const auto& node = cluster.get_logic_nodes()[voter.id - 1];
    const auto is_current = [&] {
      return node->get_status().is_caught_up && node->get_node().get_statistics().applied_tick >= tick;
    };
    check_invariant(cluster.run_until(is_current, 1s), "progress: {} has not applied tick={}", node->get_name(), tick);
  }
}

void add_figures(const Evaluation& evaluation, SimulationResult& result) {
  const auto get_count = [&](std::string_view name) { return std::llround(evaluation.get_figure(name).value_or(0)); };
  result.frame_count = get_count("frames_displayed");
  result.handover_count = get_count("handover_count");
  result.recovery_count = get_count("recovery_count");
  result.recovery_max_ms = evaluation.get_figure("recovery_max_ms").value_or(0);
  for (const Histogram::Bin& bin : evaluation.distributions.at("freeze_ms").histogram.get_bins()) {
    result.frozen_handover_count += bin.value > 0 ? bin.count : 0;
  }
}

ClusterOptions draw_options(const SimulationSettings& settings, SeededRandom& random) {
  return {.planted_bug = settings.planted_bug,
          .clock_drift_ppm_max = random.draw_bernoulli(0.3) ? 200.0 : 20.0,
          .first_tick = random.draw_bernoulli(0.2) ? (TickCount{1} << 32U) - random() % 900 : 1,
          .snapshot_interval_entry_count = 20 + random() % 600,
          .entry_size_limit_min =
              random.draw_bernoulli(0.3) ? small_entry_size_limit : LogicSettings{}.entry_size_limit_min,
          .records_logic_events = true,
          .log_stream = settings.log_stream,
          .player_restart_count_max = random_fault_count_max};
}

}  // namespace

SimulationResult run_random_simulation(const SimulationSettings& settings) {
  SimulationResult result;
  SeededRandom random(settings.seed, static_cast<std::uint64_t>(RandomStream::scenario));
  Scenario scenario = generate_random_scenario(settings.voter_count, random);
  std::optional<SimulatedCluster> cluster;
  try {
    cluster.emplace(std::move(scenario), get_tiny_game(), draw_options(settings, random));
    RandomFaults faults(*cluster, SeededRandom(settings.seed, static_cast<std::uint64_t>(RandomStream::faults)));
    cluster->advance_time(fault_end_time);
    check_invariant(cluster->run_until([&] { return !faults.is_procedure_running(); }, procedure_timeout),
                    "progress: an operator's procedure has not finished since the faults ended");
    const std::optional<std::string> waiting_player = wait_for_handovers(*cluster);
    const Evaluation evaluation = cluster->evaluate_run();
    add_figures(evaluation, result);
    check_promises(evaluation);
    check_invariant(!waiting_player, "progress: {} has completed no handover since the faults ended",
                    waiting_player.value_or(""));
    check_release(*cluster);
  } catch (const std::exception& error) {
    result.failure = error.what();
  }
  if (cluster) {
    std::ranges::for_each(cluster->get_logic_nodes(), &SimulatedLogicNode::log_status);
    result.trace_hash = cluster->get_context().trace.get_hash();
    result.event_counts = cluster->get_context().trace.get_event_counts();
    result.simulated_s = to_seconds(cluster->get_time());
    result.quorum_loss_count = cluster->get_outages().get_quorum_losses().size();
  }
  return result;
}

std::vector<SimulationResult> run_random_simulations(const SimulationSettings& settings, std::size_t seed_count,
                                                     std::size_t job_count) {
  std::vector<SimulationResult> results(seed_count);
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(job_count, seed_count));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next_index++; index < seed_count; index = next_index++) {
        SimulationSettings seed_settings = settings;
        seed_settings.seed += index;
        results[index] = run_random_simulation(seed_settings);
      }
    });
  }
  threads.clear();
  return results;
}

}  // namespace twinrender
