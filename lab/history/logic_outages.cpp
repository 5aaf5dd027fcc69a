#include "history/logic_outages.h"

#include <map>
#include <ranges>
#include <set>

#include "history/fault_records.h"
#include "history/fault_schedule.h"
#include "history/quorum_rules.h"
#include "protocol/time.h"

namespace twinrender {
namespace {

/// A frame needs a commit within this time before its display: its prediction, and as much for its delay.
constexpr double commit_age_max_us = 2.0 * prediction_tick_count_max * second_us / ticks_per_second;
/// The tick clock may have stopped since an earlier frame.
constexpr double origin_age_max_us = 5 * second_us;

struct Voter {
  std::vector<const FaultRecord*> faults;
  bool has_failed = false;
  bool is_in_gate = false;
  bool is_ready = true;
  bool was_paused = false;  ///< Before its last gate.
};

/// Returns the distinct voters that have faults.
std::map<std::string, Voter> group_voter_faults(std::span<const FaultRecord> faults, std::size_t voter_count) {
  std::map<std::string, Voter> voters;
  for (const FaultRecord& fault : faults) {
    const bool is_role = fault.target == "logic:leader" || fault.target == "logic:follower";
    if (is_role && !fault.node_id) {
      // A role never selects a voter with an active fault.
      voters[fmt::format("{} {}", fault.target, voters.size())].faults.push_back(&fault);
    }
    for (std::size_t node_id = 1; node_id <= voter_count; ++node_id) {
      const std::string target = fmt::format("{}{}", logic_target_prefix, node_id);
      if (fault.target == target || fault.target == all_logic_target || (is_role && fault.node_id == node_id)) {
        voters[target].faults.push_back(&fault);
      }
    }
  }
  return voters;
}

/// The record of a lost disk ends only when the voter has caught up, and so includes its gate.
bool ends_in_gate(const FaultRecord& fault) {
  return has_action(fault, FaultAction::kill) || has_action(fault, FaultAction::restart) ||
         (has_action(fault, FaultAction::pause) && (*fault.end_us - fault.start_us) * 1us > pause_without_gate_max);
}

void update_voter(Voter& voter, double time_us) {
  voter.has_failed = false;
  for (const FaultRecord* fault : voter.faults) {
    const TimeInterval interval = get_fault_interval(*fault);
    voter.has_failed |= interval.start_us <= time_us && time_us < interval.end_us;
    if (fault->end_us && interval.end_us == time_us && ends_in_gate(*fault)) {
      voter.is_in_gate = true;
      voter.is_ready = false;
      voter.was_paused = has_action(*fault, FaultAction::pause);
    }
  }
}

/// Lets the voters pass their gates and become ready where they can. Returns whether they have a quorum.
bool try_commit(std::map<std::string, Voter>& voters, std::size_t voter_count) {
  const auto count_voters_except = [&](const auto& is_excluded) {
    const auto has_fault = [&](const Voter& voter) { return voter.has_failed || is_excluded(voter); };
    return voter_count -
           std::min<std::size_t>(voter_count, std::ranges::count_if(std::views::values(voters), has_fault));
  };
  const std::size_t running_count = count_voters_except([](const Voter& /*voter*/) { return false; });
  const std::size_t ready_count = count_voters_except([](const Voter& voter) { return !voter.is_ready; });
  const std::size_t suspect_count =
      running_count - count_voters_except([](const Voter& voter) { return voter.is_in_gate && voter.was_paused; });
  const bool can_pass_gate = can_pass_rejoin_gate(voter_count, {running_count, ready_count, suspect_count});
  const bool has_quorum = count_voters_except([&](const Voter& voter) { return voter.is_in_gate && !can_pass_gate; }) >=
                          get_expected_quorum_size(voter_count);
  for (Voter& voter : std::views::values(voters)) {
    voter.is_in_gate &= voter.has_failed || !(can_pass_gate || has_quorum);
    voter.is_ready |= !voter.has_failed && has_quorum;
  }
  return has_quorum;
}

/// Returns the first run of player that lasts until time_us.
auto find_run(const PlayerSummary& player, double time_us) {
  return std::ranges::lower_bound(player.runs, time_us, {},
                                  [](const FrameRun& run) { return static_cast<double>(run.last_display_us); });
}

/// Returns when run would display tick 0.
double get_origin_us(const FrameRun& run) {
  return static_cast<double>(run.first_display_us) - static_cast<double>(run.first_tick) * second_us / ticks_per_second;
}

/// Returns the origin of the least delayed run of the last seconds before time_us, or infinity.
double find_earliest_origin_us(std::span<const PlayerSummary> players, double time_us) {
  double origin_us = std::numeric_limits<double>::infinity();
  for (const PlayerSummary& player : players) {
    for (auto run = find_run(player, time_us - origin_age_max_us);
         run != player.runs.end() && static_cast<double>(run->first_display_us) <= time_us; ++run) {
      origin_us = std::min(origin_us, get_origin_us(*run));
    }
  }
  return origin_us;
}

/// Returns the first time within displays at which a frame proves a commit after start_us, or displays.end_us.
double find_proof_us(std::span<const PlayerSummary> players, double start_us, const TimeInterval& displays) {
  const double origin_us = find_earliest_origin_us(players, start_us);
  double display_us = displays.end_us;
  for (const PlayerSummary& player : players) {
    for (auto run = find_run(player, displays.start_us);
         run != player.runs.end() && static_cast<double>(run->first_display_us) < display_us; ++run) {
      // A stall of the link can deliver old ticks late.
      const double proof_us = std::max({static_cast<double>(run->first_display_us), displays.start_us,
                                        start_us + commit_age_max_us + std::max(get_origin_us(*run) - origin_us, 0.0)});
      display_us = proof_us <= static_cast<double>(run->last_display_us) ? std::min(display_us, proof_us) : display_us;
    }
  }
  return display_us;
}

/// Returns the earliest time for the first commit within interval that a displayed frame proves, if any.
std::optional<double> find_first_commit_us(std::span<const PlayerSummary> players, const TimeInterval& interval) {
  const double display_us = find_proof_us(players, interval.start_us, interval);
  return display_us < interval.end_us ? std::optional(display_us - commit_age_max_us) : std::nullopt;
}

/// Lets every running voter pass its gate, if they are a quorum. Returns whether they are.
bool try_pass_gates(std::map<std::string, Voter>& voters, std::size_t voter_count) {
  std::map<std::string, Voter> passed_voters = voters;
  for (Voter& voter : std::views::values(passed_voters)) {
    voter.is_in_gate &= voter.has_failed;
  }
  if (!try_commit(passed_voters, voter_count)) {
    return false;
  }
  voters = std::move(passed_voters);
  return true;
}

}  // namespace

std::vector<TimeInterval> list_logic_outages(std::span<const FaultRecord> faults, std::size_t voter_count,
                                             std::span<const PlayerSummary> players) {
  std::map<std::string, Voter> voters = group_voter_faults(faults, voter_count);
  std::set<double> boundaries_us;
  for (const Voter& voter : std::views::values(voters)) {
    for (const FaultRecord* fault : voter.faults) {
      boundaries_us.insert({get_fault_interval(*fault).start_us, get_fault_interval(*fault).end_us});
    }
  }
  std::vector<TimeInterval> outages;
  bool had_quorum = true;
  for (const double time_us : boundaries_us) {
    for (Voter& voter : std::views::values(voters)) {
      update_voter(voter, time_us);
    }
    const bool has_quorum = try_commit(voters, voter_count);
    if (had_quorum && !has_quorum) {
      outages.push_back({time_us, std::numeric_limits<double>::infinity()});
    } else if (!had_quorum && has_quorum) {
      outages.back().end_us = time_us;
    }
    had_quorum = has_quorum;
    if (!has_quorum) {
      const auto next = boundaries_us.upper_bound(time_us);
      const std::optional<double> commit_us =
          find_first_commit_us(players, {time_us, next != boundaries_us.end() ? *next : outages.back().end_us});
      had_quorum = commit_us && try_pass_gates(voters, voter_count);
      outages.back().end_us = had_quorum ? *commit_us : outages.back().end_us;
    }
  }
  return outages;
}

double find_resume_time_us(const PlayerSummary& player, const TimeInterval& outage, double deadline_us) {
  return find_proof_us({&player, 1}, outage.start_us, {outage.end_us + commit_age_max_us, deadline_us});
}

}  // namespace twinrender
