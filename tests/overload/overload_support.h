// Measurements that the overload tests share.
#pragma once

#include "support/simulated_street.h"

namespace twinrender {

inline std::size_t count_served_players(const SimulatedCluster& cluster, std::string_view site_id) {
  return std::ranges::count_if(cluster.get_players(), [&](const auto& player) {
    return !player->has_left() && player->get_status().serving_site_id == site_id;
  });
}

/// Counts the finished attempts of all players that satisfy predicate.
inline std::size_t count_attempts(const SimulatedCluster& cluster,
                                  const std::function<bool(const HandoverRecord&)>& predicate) {
  std::size_t count = 0;
  for (const ScenarioPlayer& player : cluster.get_scenario().players) {
    count += std::ranges::count_if(cluster.get_attempts(player.id), predicate);
  }
  return count;
}

inline std::size_t count_attempts(const SimulatedCluster& cluster, std::string_view reason) {
  return count_attempts(cluster, [&](const HandoverRecord& attempt) { return attempt.reason == reason; });
}

/// Returns the largest number of attempts that start within 30 s. attempts is in time order.
inline std::ptrdiff_t get_peak_attempt_count(std::span<const HandoverRecord> attempts) {
  std::ptrdiff_t peak_count = 0;
  for (auto first = attempts.begin(); first != attempts.end(); ++first) {
    const auto end = std::ranges::lower_bound(attempts, first->start_us + 30s / 1us, {}, &HandoverRecord::start_us);
    peak_count = std::max(peak_count, end - first);
  }
  return peak_count;
}

/// Returns a figure of evaluation, and records it in the output of --gtest_output.
inline double record_figure(const Evaluation& evaluation, const std::string& name) {
  const double value = evaluation.get_figure(name).value();
  testing::Test::RecordProperty(name, fmt::format("{}", value));
  return value;
}

}  // namespace twinrender
