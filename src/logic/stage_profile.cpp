#include "logic/stage_profile.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

namespace twinrender {

StageProfile::Scope::Scope(StageProfile* profile, Stage stage)
    : profile_(profile), outer_stage_(profile != nullptr ? profile->switch_stage(stage) : std::nullopt) {}

StageProfile::Scope::~Scope() {
  if (profile_ != nullptr) {
    profile_->switch_stage(outer_stage_);
  }
}

std::optional<Stage> StageProfile::switch_stage(std::optional<Stage> stage) {
  const TimePoint now = read_clock_();
  if (stage_) {
    times_[static_cast<std::size_t>(*stage_)] += now - stage_start_time_;
  }
  stage_start_time_ = now;
  return std::exchange(stage_, stage);
}

void StageProfile::record_time(Stage stage, Duration time) {
  Duration& longest_time = times_[static_cast<std::size_t>(stage)];
  longest_time = std::max(longest_time, time);
}

void StageProfile::finish_entry() {
  switch_stage(stage_);
  if (entries_.size() == entry_count_max) {
    entries_.pop_front();
  }
  entries_.push_back(std::exchange(times_, {}));
}

StageSummary summarize_stage(const std::deque<StageProfile::EntryTimes>& entries, Stage stage) {
  if (entries.empty()) {
    return {};
  }
  std::vector<Duration> times(entries.size());
  std::ranges::transform(entries, times.begin(),
                         [&](const StageProfile::EntryTimes& entry) { return entry[static_cast<std::size_t>(stage)]; });
  std::ranges::sort(times);
  const auto get_percentile = [&](std::size_t percent) { return times[(times.size() * percent - 1) / 100]; };
  return {std::reduce(times.begin(), times.end()) / std::ssize(times), get_percentile(50), get_percentile(99),
          times.back()};
}

}  // namespace twinrender
