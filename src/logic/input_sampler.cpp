#include "logic/input_sampler.h"

namespace twinrender {
namespace {

/// One input is sampled in this many per apply thread. Samples thus add 3% to the leader's apply time, and a jump of
/// the cost delays an entry by about this many inputs.
constexpr int sample_interval = 32;
/// Samples are noisy, so they end an entry only well beyond the time limit that the measured entries set.
constexpr Duration sampled_entry_time_max = 4 * tick_period;

}  // namespace

std::optional<std::uint64_t> InputSampler::find_next_number() const {
  return find_last_number() ? std::nullopt : std::optional(last_sample_.number + sample_interval * thread_count_);
}

void InputSampler::sample_input(std::uint64_t number, const SessionInput& input) {
  last_sample_.number = number;
  const GameLogic* logic = state_.find_active_rules();
  if (logic == nullptr || state_.get_sessions().find(input.session_id) == nullptr) {
    return;
  }
  const InputApplier& applier = state_.get_input_applier();
  thread_count_ = applier.select_thread_count(*logic, entry_input_size_max);
  last_sample_.time = measure_input(*logic, input);
  if (last_sample_.time > 2 * static_cast<std::int64_t>(thread_count_) * estimate_input_time().value_or(0ns)) {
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
