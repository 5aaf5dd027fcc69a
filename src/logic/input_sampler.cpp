#include "logic/input_sampler.h"

#include "logic/apply_time_limit.h"

namespace twinrender {
namespace {

/// One input is sampled in this many per apply thread. Samples thus add 3% to the leader's apply time, and a jump of
/// the cost delays an entry by about this many inputs.
constexpr int sample_interval = 32;
/// Samples and single entries are noisy, so they end an entry only well beyond the time limit.
constexpr Duration sampled_entry_time_max = 4 * tick_period;
/// The leader sends no heartbeat during a sample, and two runs of a longer one could cause an election.
constexpr Duration repeated_sample_time_max = 2 * tick_period;
/// Without samples, an entry has at most this multiple of the inputs of a measured one.
constexpr std::size_t input_count_growth_max = 4;

}  // namespace

bool InputSampler::can_sample() const {
  const GameLogic* logic = state_.find_active_rules();
  return logic != nullptr && logic->is_thread_safe();
}

std::size_t InputSampler::count_filling_inputs(std::uint64_t dequeued_count) const {
  if (const std::optional<std::uint64_t> last_number = find_last_number()) {
    return *last_number - dequeued_count;
  }
  return can_sample() ? entry_input_size_max
                      : count_inputs(sampled_entry_time_max, state_.get_input_applier().get_last_input_time());
}

std::size_t InputSampler::compute_input_count_max(std::uint64_t dequeued_count) const {
  const std::size_t growth_count_max = std::max(
      unmeasured_input_count_max, input_count_growth_max * state_.get_input_applier().get_measured_input_count());
  return std::min(count_filling_inputs(dequeued_count), can_sample() ? entry_input_size_max : growth_count_max);
}

std::optional<std::uint64_t> InputSampler::find_next_number() const {
  return find_last_number() ? std::nullopt : std::optional(last_sample_.number + sample_interval * thread_count_);
}

void InputSampler::sample_input(std::uint64_t number, const SessionInput& input) {
  last_sample_.number = number;
  if (!can_sample()) {
    last_sample_.time = {};
    return;
  }
  if (state_.get_sessions().find(input.session_id) == nullptr) {
    return;
  }
  const GameLogic* logic = state_.find_active_rules();
  const InputApplier& applier = state_.get_input_applier();
  thread_count_ = applier.select_thread_count(*logic, entry_input_size_max);
  last_sample_.time = measure_input(*logic, input);
  if (last_sample_.time > 2 * static_cast<std::int64_t>(thread_count_) * estimate_input_time().value_or(0ns) &&
      last_sample_.time < repeated_sample_time_max) {
    // Preemption and cache misses rarely lengthen both runs.
    last_sample_.time = std::min(last_sample_.time, measure_input(*logic, input));
  }
  samples_.push_back(last_sample_);
  queued_time_ += last_sample_.time;
}

Duration InputSampler::measure_input(const GameLogic& logic, const SessionInput& input) {
  const InputApplier& applier = state_.get_input_applier();
  const TimePoint start_time = applier.read_clock();
  world_.reset(state_.get_entities(), state_.get_backend(), state_.get_tick() + 1);
  world_.run_transaction([&] { logic.apply_input(world_, input.session_id, input.payload); });
  return applier.read_clock() - start_time;
}

std::optional<std::uint64_t> InputSampler::find_last_number() const {
  return sample_interval * queued_time_ > sampled_entry_time_max ? std::optional(samples_.back().number) : std::nullopt;
}

void InputSampler::remove_samples(std::uint64_t number) {
  for (; !samples_.empty() && samples_.front().number <= number; samples_.pop_front()) {
    queued_time_ -= samples_.front().time;
  }
  if (number >= last_sample_.number + sample_interval * thread_count_) {
    // Those inputs were discarded.
    last_sample_.number = number;
  }
}

std::optional<Duration> InputSampler::estimate_input_time() const {
  const InputApplier& applier = state_.get_input_applier();
  const std::optional<Duration> input_time = applier.get_input_time();
  const Duration sampled_time = last_sample_.time / static_cast<std::int64_t>(thread_count_);
  return input_time ? std::optional(std::max(*input_time, std::min(sampled_time, applier.get_last_input_time())))
                    : std::nullopt;
}

}  // namespace twinrender
