#pragma once

#include "logic/apply/apply_settings.h"
#include "logic/apply/thread_count_selector.h"
#include "logic/state/rules_world.h"

namespace twinrender {

class ParallelApplier;

/// An input that its session has accepted.
struct SessionInput {
  SessionId session_id = 0;
  ByteView payload;
};

/// Calls GameLogic::apply_input() for each input, on this thread.
void apply_inputs_serially(const GameLogic& logic, RulesWorld& world, std::span<const SessionInput> inputs);

/// Applies a sequence of inputs, serially or in parallel. Both give the same state.
class InputApplier {
 public:
  InputApplier();
  InputApplier(InputApplier&& other) noexcept;
  ~InputApplier();

  void set_settings(ApplySettings settings) { settings_ = std::move(settings); }
  [[nodiscard]] TaskPool* get_pool() const { return settings_.pool; }
  [[nodiscard]] TimePoint read_clock() const { return settings_.read_clock(); }
  [[nodiscard]] std::size_t select_thread_count(const GameLogic& logic, std::size_t input_count) const;
  [[nodiscard]] bool can_speculate_early(const GameLogic& logic) const;
  /// Starts running the inputs that the entry of tick will probably have, unless threads would not pay. storage holds
  /// their payloads. base must not change until begin_entry() or discard_speculation().
  void speculate_early(const GameLogic& logic, const RulesWorld& base, Tick tick, std::vector<SessionInput> inputs,
                       Bytes storage);
  [[nodiscard]] bool is_speculating() const;
  void discard_speculation();
  /// Waits for an early speculation, which the next apply_inputs() then uses if it is of tick and logic. Only timers
  /// may run in between.
  void begin_entry(const GameLogic* logic, Tick tick);
  /// payload must be valid until apply_inputs() returns.
  void add_input(SessionId session_id, ByteView payload) { inputs_.push_back({session_id, payload}); }
  /// Applies the inputs that were added since the last call, in their order.
  void apply_inputs(const GameLogic& logic, RulesWorld world);

  /// Returns the elapsed time per input of recent entries, if there were any.
  [[nodiscard]] std::optional<Duration> get_input_time() const { return selector_.get_input_time(); }
  /// Returns that of the last entry with inputs, or 0.
  [[nodiscard]] Duration get_last_input_time() const { return selector_.get_last_input_time(); }
  /// Returns the input count of the largest of the recent entries.
  [[nodiscard]] std::size_t get_measured_input_count() const { return selector_.get_measured_input_count(); }
  /// Returns whether the inputs of the last entry ran ahead of it.
  [[nodiscard]] bool was_entry_early() const { return was_entry_early_; }
  [[nodiscard]] const ApplyStatistics& get_statistics() const { return statistics_; }

 private:
  /// The arguments of speculate_early().
  struct EarlySpeculation {
    const GameLogic* logic = nullptr;
    Tick tick = 0;
    std::vector<SessionInput> inputs;
    Bytes storage;
    std::size_t thread_count = 0;
  };

  /// Returns the number of inputs that it has applied.
  std::size_t commit_early_speculation(const GameLogic& logic, RulesWorld& world);
  void run_inputs(const GameLogic& logic, RulesWorld& world, std::span<const SessionInput> inputs);
  /// Commits the finished speculation, and returns the number of inputs that it has applied.
  std::size_t commit_speculation(const GameLogic& logic, RulesWorld& world, std::span<const SessionInput> inputs,
                                 bool is_early);

  ApplySettings settings_;
  std::vector<SessionInput> inputs_;
  ThreadCountSelector selector_;
  EarlySpeculation early_;
  /// The entries that get no early speculation, since timers have made the last one useless.
  std::size_t remaining_late_entry_count_ = 0;
  bool was_entry_early_ = false;
  /// After what its threads use.
  std::unique_ptr<ParallelApplier> parallel_applier_;
  ApplyStatistics statistics_;
};

}  // namespace twinrender
