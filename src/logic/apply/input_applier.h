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
  /// payload must be valid until apply_inputs() returns.
  void add_input(SessionId session_id, ByteView payload) { inputs_.push_back({session_id, payload}); }
  /// Applies the inputs that were added since the last call, in their order.
  void apply_inputs(const GameLogic& logic, RulesWorld world);

  /// Returns the elapsed time per input of recent entries, if there were any.
  [[nodiscard]] std::optional<Duration> get_input_time() const { return selector_.get_input_time(); }
  [[nodiscard]] const ApplyStatistics& get_statistics() const { return statistics_; }

 private:
  [[nodiscard]] std::size_t select_thread_count(const GameLogic& logic) const;

  ApplySettings settings_;
  std::vector<SessionInput> inputs_;
  ThreadCountSelector selector_;
  std::unique_ptr<ParallelApplier> parallel_applier_;
  ApplyStatistics statistics_;
};

}  // namespace twinrender
