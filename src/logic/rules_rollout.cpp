#include "logic/rules_rollout.h"

#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

/// How long the log first waits for the voters' results, beyond twice this node's trial. Edges predict for longer.
constexpr Duration result_timeout = 300ms;
/// The delay after a trial without enough results doubles between these, and the timeout grows by as much.
constexpr Duration retry_delay_min = 500ms;
constexpr Duration retry_delay_max = 64s;

}  // namespace

void RulesRollout::start_trial(TimePoint now, RulesVersion version, Tick state_tick) {
  retry_delay_ = version == trial_.version ? std::min(2 * retry_delay_, retry_delay_max) : retry_delay_min;
  trial_ = {version, state_tick};
  result_deadline_ = now + result_timeout + (retry_delay_ - retry_delay_min);
}

void RulesRollout::finish_trial(bool has_passed, Duration duration) {
  trial_.has_passed = has_passed;
  result_deadline_ += 2 * duration;
}

RulesRollout::Step RulesRollout::choose_step(TimePoint now, const std::vector<Member>& members,
                                             const LeaderState& leader) const {
  const RulesVersion version =
      reports_.choose_version(now, members, &ReplicaReport::rules_version_max, leader.sealed_version);
  // A long trial can cause an election, so this one may have been started by a predecessor.
  if (trial_.version > leader.sealed_version && trial_.state_tick == leader.applied_tick &&
      !leader.has_in_flight_entries) {
    const auto has_passed = [&](NodeId id) { return reports_.get_last_report(id).migration_trial == trial_; };
    if (version == trial_.version && trial_.has_passed && has_voter_quorum(members, has_passed)) {
      return Step::activate_rules;
    }
    const auto has_rules = [&](NodeId id) { return reports_.get_last_report(id).rules_version_max == trial_.version; };
    return now < result_deadline_ && std::ranges::all_of(members, has_rules, &Member::id) ? Step::postpone_entry
                                                                                          : Step::keep_rules;
  }
  // A member without a state reports its newest rules without a trial.
  const auto has_state = [&](NodeId id) { return reports_.get_last_report(id).applied_state.tick != 0; };
  const auto is_current = [&](NodeId id) {
    return reports_.get_last_report(id).applied_state.tick + count_ticks(result_timeout) >= leader.applied_tick;
  };
  if (version == leader.sealed_version || !leader.has_applied_entry || now < result_deadline_ + retry_delay_ ||
      !std::ranges::all_of(members, has_state, &Member::id) || !has_voter_quorum(members, is_current)) {
    return Step::keep_rules;
  }
  return leader.has_in_flight_entries ? Step::postpone_entry : Step::start_trial;
}

}  // namespace twinrender
