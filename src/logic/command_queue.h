#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <list>

#include "logic/apply/call_meter.h"
#include "logic/entry_budget.h"
#include "protocol/commands.h"

namespace twinrender {

/// A command that waits for room in an entry.
struct QueuedCommand {
  Command command;
  std::size_t size = 0;
  /// Of the function of the rules that it calls call_count times. It is null if there is none.
  const CallMeter* meter = nullptr;
  std::size_t call_count = 0;
  /// The commands of one session keep their order.
  std::optional<SessionId> session_id;
  std::uint64_t input_number = 0;  ///< Of the last input that must precede it.
  /// Its sender has given it up by this tick, or repeats it.
  Tick expiry_tick = std::numeric_limits<std::uint64_t>::max();
};

/// The time that a queue's commands had in one entry, and the time that they were expected to take.
struct TimeCharge {
  Duration allowance{};
  Duration estimate{};
};

/// Passes commands to entries in their order of arrival. A command is indivisible, so the first one may exceed the
/// queue's allowance. The excess is a debt, which later allowances pay before the next command leaves.
class CommandQueue {
 public:
  /// Returns false if the queue is full.
  [[nodiscard]] bool try_add_command(QueuedCommand command);
  /// Returns how much of limit the queue could use once the inputs up to input_number have left theirs.
  [[nodiscard]] EntryCost compute_demand(const EntryCost& limit, std::uint64_t input_number) const;
  /// Pays off debt with the allowance of an entry that spans tick_count ticks. Returns how much of it that has used.
  EntryCost pay_debt(const EntryCost& allowance, TickCount tick_count);
  /// Like pay_debt(), and appends the commands that fit the remainder to output. Their time is an estimate until
  /// correct_debt() gets charge.
  EntryCost take_commands(const EntryCost& allowance, TickCount tick_count, std::uint64_t input_number,
                          std::vector<Command>& output, TimeCharge& charge);
  /// Replaces the estimate of charge in the debt by measured_time.
  void correct_debt(const TimeCharge& charge, Duration measured_time);
  /// Moves the commands of these sessions, which have just opened, to the front. Their joins call no rules any more.
  void promote_sessions(const absl::flat_hash_set<SessionId>& session_ids);
  /// Removes and returns those whose expiry_tick is at most tick.
  [[nodiscard]] std::vector<Command> take_expired_commands(Tick tick);

  [[nodiscard]] bool has_session(SessionId session_id) const { return session_command_counts_.contains(session_id); }
  [[nodiscard]] std::size_t get_size() const { return size_; }

 private:
  using Iterator = std::list<QueuedCommand>::const_iterator;

  struct Selection {
    std::vector<Iterator> commands;
    EntryCost cost;
  };

  [[nodiscard]] Selection select_commands(const EntryCost& limit, std::uint64_t input_number) const;
  Command remove_command(Iterator command);

  std::list<QueuedCommand> commands_;
  absl::flat_hash_map<SessionId, std::size_t> session_command_counts_;
  std::size_t size_ = 0;
  EntryCost debt_;
};

}  // namespace twinrender
