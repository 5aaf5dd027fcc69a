#include "runner/logic_benchmark/benchmark_report.h"

#include <gtest/gtest.h>

#include "protocol/errors.h"

namespace twinrender {
namespace {

/// Host 0 has a leader that applies 200 inputs per second. The two others offer 100 each.
ReportJson create_host_result(std::size_t host_index, Duration arrival_time = 5ms) {
  ReportJson nodes = ReportJson::array();
  DriverStatistics statistics;
  if (host_index == 0) {
    LogicStatus status{.role = "leader"};
    status.statistics.applied_input_count = 400;
    nodes.push_back(format_node_result({}, status, 2));
    nodes.back()["elections"] = 0;
  } else {
    statistics = {.commands = {.input_count = 200}, .update_count = 120};
    statistics.seal_to_arrival.add(arrival_time / benchmark_time_unit, statistics.update_count);
  }
  return {{"run", {{"hosts", 3}, {"edges", 2}}},
          {"host_index", host_index},
          {"nodes", nodes},
          {"driver", format_driver_result(statistics, 2)},
          {"hardware", nullptr}};
}

TEST(BenchmarkReport, states_the_cores_of_the_threads_between_two_profiles) {
  const auto create_profile = [](double user_s) {
    return nlohmann::json{{"stages", {{"apply", {{"p50", 0.002}, {"p99", 0.009}, {"mean", 0.003}}}}},
                          {"threads", {{"apply", {{"count", 9}, {"user", user_s}, {"system", 1}, {"runnable", 1}}}}}};
  };
  const ReportJson result = format_profile_result(create_profile(10), create_profile(16), 2);
  EXPECT_EQ(result["stages_ms"]["apply"]["p99"], 9);
  EXPECT_EQ(result["threads"]["apply"]["user_cores"], 3);
  EXPECT_EQ(result["threads"]["apply"]["system_cores"], 0);
}

TEST(BenchmarkReport, sums_the_hosts_and_includes_the_slowest) {
  std::array results{create_host_result(0), create_host_result(1), create_host_result(2)};
  EXPECT_EQ(create_benchmark_report(results)["has_logic_tier_kept_up"], true);
  results[2] = create_host_result(2, 60ms);
  const ReportJson report = create_benchmark_report(results);
  EXPECT_EQ(report["offered_inputs_per_s"], 200);
  EXPECT_EQ(report["updates_per_edge_per_s"], 60);
  EXPECT_EQ(report["seal_to_arrival_ms"]["p99"], 60);
  EXPECT_EQ(report["has_logic_tier_kept_up"], false);
}

TEST(BenchmarkReport, rejects_a_missing_or_repeated_host) {
  const std::array results{create_host_result(0), create_host_result(1), create_host_result(1)};
  EXPECT_THROW(std::ignore = create_benchmark_report(results), InputError);
  EXPECT_THROW(std::ignore = create_benchmark_report(std::span(results).first(2)), InputError);
}

}  // namespace
}  // namespace twinrender
