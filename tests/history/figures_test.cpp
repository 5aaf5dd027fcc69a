#include <gmock/gmock.h>

#include <fstream>

#include "history/history_recorder.h"
#include "history/history_replay.h"
#include "history/report_format.h"
#include "protocol/errors.h"
#include "support/temporary_directory.h"
#include "test_history.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

void expect_figures(const TestHistory& test, const std::map<std::string, std::optional<double>>& expected_figures) {
  const Evaluation evaluation = test.evaluate();
  for (const auto& [name, expected_value] : expected_figures) {
    EXPECT_EQ(evaluation.get_figure(name), expected_value) << name;
  }
}

std::vector<std::string_view> get_failed_guards(const TestHistory& test) {
  return list_missed_guards(test.evaluate().guards);
}

TEST(Figures, describe_a_valid_history) {
  const TestHistory test;
  expect_figures(test, {{"frames_displayed", 1194},
                        {"frames_measured", 1140},
                        {"tap_count", 39},
                        {"tap_latency_p99_ms", 50},
                        {"ack_latency_p99_ms", 30},
                        {"pose_age_p99_ms", 30},
                        {"join_time_p99_ms", 100},
                        {"handover_count", 1},
                        {"handovers_per_s", 0.05},
                        {"overlap_p50_ms", 500},
                        {"extra_frames_p99", 14},
                        {"flicker_p99", 0.25},
                        {"freeze_p99_ms", 0},
                        {"recovery_p99_ms", std::nullopt},
                        {"site_utilization_max", 0.5}});
  expect_figures(test,
                 {{"freeze_with_late_decodes_p99_ms", 0}, {"view_error_p99_deg", 0.5}, {"bytes_per_frame", 1000}});
  EXPECT_THAT(get_failed_guards(test), ElementsAre());
}

TEST(Figures, handover_pose_age_covers_only_the_window) {
  TestHistory test;
  for (const int index : {700, 701, 702, 703}) {
    test.get_frame(index).pose_us -= 100'000;
  }
  expect_figures(test, {{"handover_pose_age_p99_ms", 30}});
  for (const int index : {340, 341, 342}) {
    test.get_frame(index).pose_us -= 100'000;
  }
  expect_figures(test, {{"handover_pose_age_p99_ms", 130}, {"pose_age_p99_ms", 30}});
}

TEST(Figures, of_reprojection_count_only_reprojected_frames) {
  TestHistory test;
  expect_figures(test, {{"displayed_view_error_p99_deg", std::nullopt}, {"uncovered_frames_percent", std::nullopt}});
  test.get_frame(700).displayed_view_error_deg = 0.25;
  test.get_frame(701).displayed_view_error_deg = 0.125;
  test.get_frame(701).is_uncovered = true;
  expect_figures(test, {{"displayed_view_error_p99_deg", 0.25}, {"uncovered_frames_percent", 50}});
}

TEST(Figures, count_a_late_decode_as_a_missed_refresh_beside_the_headline) {
  TestHistory test;
  test.get_frame(340).decoded_us = test.get_frame(340).display_us;
  test.get_frame(700).decoded_us = test.get_frame(720).display_us;
  expect_figures(test, {{"freeze_with_late_decodes_p99_ms", 0}, {"late_decodes_percent", 0.0877}});
  test.get_frame(340).decoded_us = test.get_frame(341).decoded_us = test.get_frame(341).display_us + 1;
  expect_figures(test, {{"freeze_p99_ms", 0}, {"freeze_with_late_decodes_p99_ms", 33.333}});
  test.remove_frames(342, 343);
  expect_figures(test, {{"freeze_p99_ms", 16.666}, {"freeze_with_late_decodes_p99_ms", 49.999}});
}

TEST(Figures, count_a_subtracted_host_stall_beside_the_headline) {
  TestHistory test;
  const auto set_uncorrected_arrival = [&](int index, std::int64_t margin_us) {
    FrameRecord& frame = test.get_frame(index);
    frame.received_us = frame.display_us - 10'000;
    frame.host_stall_us = 10'000 - margin_us;
  };
  set_uncorrected_arrival(340, 2000);
  expect_figures(test, {{"freeze_with_host_stalls_p99_ms", 0}, {"missed_refreshes_with_host_stalls_percent", 0}});
  set_uncorrected_arrival(340, 1999);
  set_uncorrected_arrival(341, -5000);
  expect_figures(test, {{"freeze_p99_ms", 0},
                        {"missed_refreshes_percent", 0},
                        {"freeze_with_host_stalls_p99_ms", 33.333},
                        {"frozen_handovers_with_host_stalls_percent", 100},
                        {"missed_refreshes_with_host_stalls_percent", 0.1754}});
  const TemporaryDirectory directory;
  write_summary(directory.get_path() / "p.bin", test.summarize());
  const HistorySummary summary = read_summary(directory.get_path() / "p.bin");
  EXPECT_EQ(summary.players.at(0).host_stall_gaps, test.summarize().players.at(0).host_stall_gaps);
  EXPECT_EQ(summary.measured_host_stall_frame_count, 2);
}

TEST(Figures, count_a_freeze_before_the_request) {
  TestHistory test;
  test.remove_frames(320, 322);
  expect_figures(test, {{"freeze_max_ms", 33.333}, {"overlap_p50_ms", 500}});
}

TEST(Figures, count_the_blackouts_that_cost_no_refresh) {
  TestHistory test;
  test.blackouts = {{500'000, 540'000}, {10'000'000, 10'040'000}, {12'000'000, 12'040'000}};
  expect_figures(test, {{"blackout_count", 2}, {"blackouts_bridged_percent", 100}});
  test.remove_frames(605, 606);
  expect_figures(test, {{"blackouts_bridged_percent", 50}, {"missed_refresh_count", 1}});
}

TEST(Guards, for_real_conditions_have_their_own_limits) {
  TestHistory test;
  test.inputs[20].created_us -= 130'000;
  test.received_byte_count *= 3;
  for (FrameRecord& frame : test.frames) {
    frame.pose_us -= 50'000;
    frame.view_error_deg = 4;
  }
  EXPECT_THAT(get_failed_guards(test),
              ElementsAre("tap_latency_p99_ms", "pose_age_p99_ms", "view_error_p99_deg", "bytes_per_frame"));
  test.scenario.link.handover_blackout_ms = 40;
  EXPECT_THAT(list_missed_guards(test.evaluate().real_conditions_guards), ElementsAre("tap_latency_p99_ms"));
  test.scenario.link.handover_blackout_ms = 41;
  EXPECT_THAT(list_missed_guards(test.evaluate().real_conditions_guards), ElementsAre());
  test.add_switch(AttemptKind::recovery, 700, "b");
  EXPECT_THAT(list_missed_guards(test.evaluate().real_conditions_guards), ElementsAre("ungated_switch_percent"));
}

TEST(Figures, exclude_a_faults_gap_from_the_headline_only) {
  TestHistory test;
  test.faults.push_back({"pause", "edge:b", 6'400'000, 6'600'000});
  test.remove_frames(391, 402);
  expect_figures(test, {{"freeze_p99_ms", 0},
                        {"missed_refreshes_percent", 0},
                        {"freeze_with_faults_and_outages_p99_ms", 183.333},
                        {"freeze_nothing_excluded_p99_ms", 183.333},
                        {"recovery_count", 1},
                        {"recovery_max_ms", 200}});
  EXPECT_EQ(test.evaluate().timelines.at("missed_refreshes")[6], 11);
}

TEST(Figures, attribute_each_missed_refresh_and_frozen_handover_to_a_cause_and_a_server) {
  TestHistory test;
  test.faults.push_back({"pause", "edge:b", 6'400'000, 6'600'000});
  for (const auto& [first_index, end_index, cause] : {std::tuple(20, 25, FreezeCause::feed),
                                                      {320, 323, FreezeCause::edge_late},
                                                      {370, 371, FreezeCause::radio},
                                                      {391, 402, FreezeCause::network},
                                                      {800, 804, FreezeCause::radio}}) {
    test.remove_frames(first_index, end_index);
    test.get_frame(end_index).gap_cause = cause;
  }
  const ReportJson report = format_evaluation_json(test.evaluate());
  const ReportJson& freezes = report["freezes"];
  EXPECT_EQ(report["missed_refresh_count"], 8);
  EXPECT_EQ(report["frozen_handovers_percent"], 100);
  EXPECT_EQ(freezes["frame_count"], report["frames_measured"]);
  EXPECT_EQ(freezes["missed_refreshes"].dump(), R"({"radio":5,"edge_late":3})");
  EXPECT_EQ(freezes["by_server"]["a"]["frozen_handovers"].dump(), R"({"edge_late":1})");
  EXPECT_EQ(freezes["by_server"]["b"]["missed_refreshes"].dump(), R"({"radio":5})");
  EXPECT_THAT(format_figures_text(test.evaluate()), HasSubstr("50 ms at 5.317 s: p from a to b; edge_late on a"));

  const TemporaryDirectory directory;
  HistoryRecorder recorder(test.scenario, directory.get_path(), "test");
  test.replay(recorder);
  recorder.finish();
  EXPECT_EQ(evaluate_recorded_history(test.scenario, directory.get_path()).freezes.worst_freezes.at(0).cause,
            FreezeCause::network);
}

TEST(Figures, count_returns_and_bursts) {
  TestHistory test;
  test.add_switch(AttemptKind::handover, 900, "a");
  test.add_switch(AttemptKind::handover, 960, "b");
  test.handovers.push_back({AttemptKind::handover, "b", "a", 18'000'000, {}, 18'010'000, AttemptOutcome::refused});
  expect_figures(test, {{"return_percent", 66.6667},
                        {"handover_refused_count", 1},
                        {"player_handovers_in_30_s_max", 3},
                        {"player_attempts_in_30_s_max", 4}});
  EXPECT_THAT(get_failed_guards(test), ElementsAre("return_percent"));
}

TEST(Figures, count_sites_and_not_servers_in_the_handover_rate_and_the_returns) {
  TestHistory test;
  test.scenario.sites.push_back({"a2", test.scenario.sites[0].position, 1});
  test.scenario.sites.push_back({"b2", test.scenario.sites[1].position, 1});
  test.add_switch(AttemptKind::handover, 480, "b2");
  test.add_switch(AttemptKind::handover, 600, "b");
  test.add_switch(AttemptKind::handover, 720, "a2");
  expect_figures(test, {{"handover_count", 4},
                        {"sibling_handover_count", 2},
                        {"handovers_per_s", 0.11},
                        {"return_percent", 25},
                        {"nearest_site_change_count", 1},
                        {"handovers_per_site_change", 4}});
}

TEST(Guards, fail_for_a_player_who_stays_on_a_distant_site) {
  TestHistory test;
  test.scenario.players[0].waypoints = {{0, {0, 0}}, {20, {0, 0}}};
  expect_figures(test, {{"overdue_percent", 50}});
  test.scenario.players[0].waypoints = {{0, {176, 0}}, {20, {176, 0}}};
  expect_figures(test, {{"overdue_percent", 0}});
}

TEST(Guards, fail_one_by_one) {
  TestHistory test;
  test.handovers[0].flicker = 1.001;
  test.handovers.push_back({AttemptKind::handover, "b", "a", 9'000'000, {}, 9'100'000, AttemptOutcome::cancelled});
  test.add_switch(AttemptKind::recovery, 700, "b");
  test.remove_frames(800, 801);
  test.inputs[20].created_us -= 71'000;
  for (std::int64_t index = 100; index < 112; ++index) {
    test.get_frame(index).pose_us -= 21'000;
    test.get_frame(index).state_tick -= 1;
  }
  EXPECT_THAT(get_failed_guards(test), ElementsAre("tap_latency_p99_ms", "pose_age_p99_ms", "predicted_frames_percent",
                                                   "missed_refreshes_percent", "handover_completed_percent",
                                                   "flicker_p99", "ungated_switch_count"));
  EXPECT_TRUE(test.evaluate().violations.is_empty());
}

TEST(Summary, merges_through_a_file_into_what_one_checker_computes) {
  TestHistory test;
  test.scenario.players.emplace_back(test.scenario.players[0]).id = "q";
  test.remove_frames(400, 403);
  test.get_frame(403).decoded_us = 7 * second_us;
  test.blackouts = {{6'600'000, 6'640'000}};
  HistoryChecker checker(test.scenario);
  test.replay(checker, 0);
  test.replay(checker, 1);

  const TemporaryDirectory directory;
  write_summary(directory.get_path() / "q.bin", test.summarize(1));
  HistorySummary merged = test.summarize(0);
  merged.merge(read_summary(directory.get_path() / "q.bin"));
  EXPECT_EQ(std::exchange(merged.players[1].load_generator_name, ""), "q");
  EXPECT_EQ(format_evaluation_json(evaluate_history(test.scenario, merged, {}, {})),
            format_evaluation_json(evaluate_history(test.scenario, checker.finish(), {}, {})));
}

TEST(Summary, with_a_missing_or_repeated_player_violates_the_history) {
  TestHistory test;
  HistorySummary repeated = test.summarize();
  repeated.merge(test.summarize());
  EXPECT_THAT(format_verdict_text(evaluate_history(test.scenario, repeated, {}, {}).violations),
              HasSubstr("p was recorded twice"));
  test.scenario.players.push_back({"q", {{3, {}}, {4, {}}}});
  EXPECT_THAT(format_verdict_text(test.evaluate().violations), HasSubstr("q is missing"));
}

TEST(Summary, of_format_version_1_has_every_figure_that_it_recorded) {
  TestHistory test;
  test.remove_frames(400, 403);
  const Evaluation expected = test.evaluate();
  const Evaluation evaluation =
      evaluate_history(test.scenario, read_summary(SUMMARY_VERSION_1_PATH), {}, test.site_loads);
  for (const auto& [name, value] : evaluation.figures) {
    const bool is_recorded =
        !testing::Matches(testing::ContainsRegex("late_decodes|view_error|bytes|handover_pose_age"))(name);
    EXPECT_EQ(value, is_recorded ? expected.get_figure(name) : std::nullopt) << name;
  }
}

TEST(Summary, of_format_version_2_or_3_has_every_figure) {
  TestHistory test;
  test.remove_frames(400, 403);
  test.get_frame(403).decoded_us = 7 * second_us;
  test.blackouts = {{6'600'000, 6'640'000}};
  for (const char* path : {SUMMARY_VERSION_2_PATH, SUMMARY_VERSION_3_PATH}) {
    HistorySummary summary = read_summary(path);
    summary.players.at(0).load_generator_name.clear();
    // Format version 4 added it.
    EXPECT_EQ(summary.handover_pose_age_ms.get_total_count(), 0);
    summary.handover_pose_age_ms = test.summarize().handover_pose_age_ms;
    EXPECT_EQ(format_evaluation_json(evaluate_history(test.scenario, summary, {}, test.site_loads)),
              format_evaluation_json(test.evaluate()));
  }
}

TEST(Summary, is_refused_if_truncated_or_missing) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "p.bin";
  EXPECT_THROW(std::ignore = read_summary(path), InputError);
  write_summary(path, TestHistory().summarize());
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_THROW(std::ignore = read_summary(path), InputError);
}

TEST(Histogram, returns_nearest_rank_percentiles_over_all_ranges) {
  Histogram histogram;
  EXPECT_EQ(histogram.get_percentile(50), std::nullopt);
  histogram.add(1'000'000);
  histogram.add(7, 98);
  histogram.add(-3);
  EXPECT_EQ(histogram.get_percentile(1), -3);
  EXPECT_EQ(histogram.get_percentile(99), 7);
  EXPECT_EQ(histogram.get_percentile(99.1), 1'000'000);
}

TEST(RecordedHistory, shows_an_acknowledgement_that_names_another_tick) {
  const TestHistory test;
  const TemporaryDirectory directory;
  HistoryRecorder recorder(test.scenario, directory.get_path(), "test");
  test.replay(recorder);
  recorder.record_acknowledgement(0, 39, 7, 20 * second_us);
  recorder.finish();
  EXPECT_THAT(format_verdict_text(evaluate_recorded_history(test.scenario, directory.get_path()).violations),
              testing::AllOf(HasSubstr("acknowledgement sequence=39 tick=7"), HasSubstr("table faults is missing")));
}

TEST(RecordedHistory, with_a_truncated_table_violates_history_and_shows_no_lost_input) {
  const TestHistory test;
  for (const std::uintmax_t size : {0, 100}) {
    const TemporaryDirectory directory;
    HistoryRecorder recorder(test.scenario, directory.get_path(), "test-0");
    test.replay(recorder);
    recorder.finish();
    std::filesystem::resize_file(directory.get_path() / "inputs-test-0.csv", size);
    const Violations violations = evaluate_recorded_history(test.scenario, directory.get_path()).violations;
    EXPECT_THAT(violations.get_entry(Promise::history).examples.at(0), HasSubstr("inputs-test-0.csv is truncated"));
    EXPECT_EQ(violations.get_entry(Promise::inputs).count, 0U);
  }
}

TEST(RecordedHistory, with_a_malformed_row_is_refused_with_file_and_line) {
  const TestHistory test;
  const TemporaryDirectory directory;
  for (const char* row : {"nobody,1,tap,00,5,,", "p,1,jump,00,5,,", "p,1,tap,0,5,,", "p,1,tap,00,soon,,"}) {
    std::ofstream(directory.get_path() / "inputs.csv")
        << "player_id,sequence,kind,payload_hex,created_us,ack_us,ack_tick\n"
        << row;
    EXPECT_THAT([&] { return evaluate_recorded_history(test.scenario, directory.get_path()); },
                ThrowsMessage<InputError>(HasSubstr("inputs.csv:2")));
  }
}

TEST(HistoryRecorder, reports_a_full_disk) {
  const TestHistory test;
  const TemporaryDirectory directory;
  std::filesystem::create_symlink("/dev/full", directory.get_path() / "frames-test.csv");
  HistoryRecorder recorder(test.scenario, directory.get_path(), "test");
  test.replay(recorder);
  EXPECT_THROW(recorder.finish(), std::system_error);
}

TEST(Report, is_valid_json_for_any_text) {
  TestHistory test;
  test.scenario.players[0].id = "\"<script>\xFF";
  test.handovers.clear();
  const ReportJson report = ReportJson::parse(serialize_report(format_evaluation_json(test.evaluate())));
  EXPECT_THAT(report["violations"]["history"]["examples"][0].get<std::string>(), HasSubstr("\"<script>"));
  EXPECT_TRUE(report["freeze_p99_ms"].is_null());
}

}  // namespace
}  // namespace twinrender
