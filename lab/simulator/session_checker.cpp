#include "simulator/session_checker.h"

#include <algorithm>
#include <utility>

#include "protocol/errors.h"

namespace twinrender {
namespace {

/// How far a received frame may be ahead of the displayed one.
constexpr TickCount buffered_tick_count_max = 16;

}  // namespace

void SessionChecker::add_process(std::string name, SessionId session_id) {
  processes_.push_back({.name = std::move(name), .session_id = session_id, .first_restore_index = restores_.size()});
}

void SessionChecker::record_restore(Tick restored_tick, Tick last_tick, Tick copied_tick_max) {
  Restore restore{restored_tick, last_tick, copied_tick_max};
  for (const Process& process : processes_) {
    if (has_opening(process)) {
      last_open_restore_indexes_[process.session_id] = restores_.size();
    }
    for (const InputLedger::Input& input : ledger_.get_session(process.session_id).inputs) {
      if (restore.has_rolled_back(input.tick)) {
        restore.discarded_inputs.emplace(process.session_id, input.tick);
      }
    }
  }
  ledger_.roll_back(restored_tick, last_tick);
  restores_.push_back(std::move(restore));
}

void SessionChecker::record_applied_tick(Tick tick) {
  if (!restores_.empty() && tick > restores_.back().last_tick &&
      !std::exchange(restores_.back().has_later_tick, true)) {
    restores_.back().last_tick = tick - 1;
  }
}

bool SessionChecker::record_session_end(std::size_t player_index, AttemptReason reason) {
  Process& process = processes_.at(player_index);
  // Without a restore, a closed session is a gap in the frames like any other.
  if (reason == AttemptReason::session_closed && process.first_restore_index == restores_.size()) {
    return false;
  }
  process.end_reason = reason;
  process.end_restore_index = restores_.size();
  return true;
}

void SessionChecker::record_input(std::size_t player_index, InputSequence /*sequence*/, InputKind /*kind*/,
                                  ByteView payload, std::int64_t /*created_us*/) {
  processes_.at(player_index).payloads.emplace_back(payload.begin(), payload.end());
}

void SessionChecker::record_acknowledgement(std::size_t player_index, InputSequence sequence, Tick tick,
                                            std::int64_t /*ack_us*/) {
  // HistoryChecker reports an acknowledgement that is repeated or out of order.
  if (std::vector<Tick>& ticks = processes_.at(player_index).acknowledged_ticks; sequence == ticks.size() + 1) {
    ticks.push_back(tick);
  }
}

void SessionChecker::record_frame(std::size_t player_index, const FrameRecord& frame) {
  Process& process = processes_.at(player_index);
  process.first_state_tick = process.first_state_tick == 0 ? frame.state_tick : process.first_state_tick;
  process.last_state_tick = frame.state_tick;
  process.last_frame_tick = frame.tick;
}

void SessionChecker::check_sessions() const {
  std::map<SessionId, std::vector<const Process*>> sessions;
  for (const Process& process : processes_) {
    sessions[process.session_id].push_back(&process);
  }
  for (const auto& [session_id, processes] : sessions) {
    const AppliedInputs inputs = ledger_.get_session(session_id).inputs;
    const std::optional<std::vector<AppliedInputs>> parts = assign_inputs(processes, inputs);
    check_invariant(parts.has_value(), "the {} inputs applied for {} are not its created inputs, once and in order",
                    inputs.size(), processes.front()->name);
    for (std::size_t index = 0; index < processes.size(); ++index) {
      const Processes successors = Processes(processes).subspan(index + 1);
      check_acknowledgements(*processes[index], (*parts)[index]);
      check_start(*processes[index], Processes(processes).first(index));
      check_opening(*processes[index]);
      check_replacement(*processes[index], successors);
      check_end(*processes[index], !successors.empty());
    }
  }
}

std::optional<std::vector<SessionChecker::AppliedInputs>> SessionChecker::assign_inputs(Processes processes,
                                                                                        AppliedInputs inputs) {
  if (processes.empty()) {
    return inputs.empty() ? std::optional(std::vector<AppliedInputs>{}) : std::nullopt;
  }
  const auto mismatch = std::ranges::mismatch(inputs, processes.front()->payloads, {}, &InputLedger::Input::payload);
  // A successor's first payloads may equal this process's unapplied ones.
  for (std::ptrdiff_t count = mismatch.in1 - inputs.begin(); count >= 0; --count) {
    if (auto parts = assign_inputs(processes.subspan(1), inputs.subspan(count))) {
      parts->insert(parts->begin(), inputs.first(count));
      return parts;
    }
  }
  return std::nullopt;
}

void SessionChecker::check_acknowledgements(const Process& process, AppliedInputs inputs) const {
  for (std::size_t index = 0; index < process.acknowledged_ticks.size(); ++index) {
    const Tick tick = process.acknowledged_ticks[index];
    if (index < inputs.size() && inputs[index].tick == tick) {
      continue;
    }
    // A cold copy repeats ticks, so several restores may have rolled this one back.
    const auto restore = std::ranges::find_if(restores_, [&](const Restore& candidate) {
      return candidate.discarded_inputs.contains({process.session_id, tick});
    });
    check_invariant(restore != restores_.end(), "{}: sequence={} was acknowledged at tick={}, but {}", process.name,
                    index + 1, tick,
                    index < inputs.size() ? fmt::format("applied at {}", inputs[index].tick) : "never applied");
    check_invariant(process.last_state_tick <= restore->last_tick,
                    "{} displayed state_tick={} after a restore rolled back its acknowledged sequence={}", process.name,
                    process.last_state_tick, index + 1);
  }
}

void SessionChecker::check_start(const Process& process, Processes predecessors) const {
  check_invariant(process.is_resumed != true || !predecessors.empty(), "{} resumed a session that nobody had opened",
                  process.name);
  const bool has_kept_session =
      ledger_.get_session(process.session_id).opening_ticks.size() == 1 &&
      std::ranges::any_of(predecessors, [&](const Process* predecessor) {
        return predecessor->first_state_tick != 0 && find_restore(predecessor->first_state_tick) == nullptr;
      });
  check_invariant(process.is_resumed != false || !has_kept_session, "{} opened a session that was open", process.name);
}

void SessionChecker::check_opening(const Process& process) const {
  // A join may open the session again, which loses nothing unless an input was acknowledged.
  if (process.last_state_tick == 0 || has_opening(process)) {
    return;
  }
  const auto restore_index = last_open_restore_indexes_.find(process.session_id);
  check_invariant(restore_index != last_open_restore_indexes_.end(),
                  "{} displayed state_tick={}, but its session was never opened", process.name,
                  process.last_state_tick);
  check_invariant(process.last_state_tick <= restores_[restore_index->second].last_tick,
                  "{} displayed state_tick={} after a restore rolled back the opening of its session", process.name,
                  process.last_state_tick);
}

void SessionChecker::check_replacement(const Process& process, Processes successors) const {
  for (const Process* successor : successors) {
    check_invariant(successor->first_state_tick == 0 || process.last_state_tick < successor->first_state_tick ||
                        find_restore(successor->first_state_tick) != nullptr,
                    "{} displayed state_tick={}, although {} had replaced it by state_tick={}", process.name,
                    process.last_state_tick, successor->name, successor->first_state_tick);
  }
}

void SessionChecker::check_end(const Process& process, bool has_successor) const {
  if (!process.end_reason || (process.end_reason == AttemptReason::session_replaced && has_successor)) {
    return;
  }
  check_invariant(process.end_reason == AttemptReason::session_rolled_back,
                  "{} ended with reason={}, but no other process has replaced it", process.name,
                  get_name(*process.end_reason));
  // The client learns of an applied input from its acknowledgement, or from a frame that may still be in its buffer.
  const Tick known_tick = std::max(process.acknowledged_ticks.empty() ? 0 : process.acknowledged_ticks.back(),
                                   process.last_frame_tick + buffered_tick_count_max);
  const auto has_lost_state = [&](const Restore& restore) {
    const bool has_lost_input =
        std::ranges::any_of(ledger_.get_session(process.session_id).discarded_input_ticks,
                            [&](Tick tick) { return restore.has_rolled_back(tick) && tick <= known_tick; });
    // A cold copy can hold an entry that the abandoned history replaced.
    const bool has_revived_input =
        std::ranges::any_of(ledger_.get_session(process.session_id).inputs, [&](const InputLedger::Input& input) {
          return restore.has_rolled_back(input.tick) && input.tick <= restore.copied_tick_max;
        });
    // Only a frame proves that the process's attach was in the restored state.
    return has_lost_input || has_revived_input || process.first_state_tick == 0 ||
           process.first_state_tick > restore.restored_tick;
  };
  check_invariant(std::any_of(restores_.begin() + process.first_restore_index,
                              restores_.begin() + process.end_restore_index, has_lost_state),
                  "{} ended with reason={}, but was not replaced and lost nothing in a restore", process.name,
                  get_name(*process.end_reason));
}

bool SessionChecker::has_opening(const Process& process) const {
  return !ledger_.get_session(process.session_id).opening_ticks.empty();
}

const SessionChecker::Restore* SessionChecker::find_restore(Tick rolled_back_tick) const {
  const auto restore = std::ranges::find_if(
      restores_, [&](const Restore& candidate) { return candidate.has_rolled_back(rolled_back_tick); });
  return restore != restores_.end() ? &*restore : nullptr;
}

}  // namespace twinrender
