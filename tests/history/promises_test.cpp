#include <gmock/gmock.h>

#include <functional>

#include "history/history_recorder.h"
#include "history/history_replay.h"
#include "history/history_tables.h"
#include "history/report_format.h"
#include "support/temporary_directory.h"
#include "test_history.h"

namespace twinrender {
namespace {

using enum Promise;

struct HistoryCase {
  std::string name;
  std::vector<Promise> expected_violations;
  std::function<void(TestHistory&)> change;
};

void add_total_loss(TestHistory& test, double start_s, double end_s) {
  test.scenario.link_events.push_back({start_s, end_s, {}, {}, {{&LinkParameters::loss_percent, 100}}});
}

void drop_acknowledgements_from(TestHistory& test, std::int64_t created_us) {
  for (TestInput& input : test.inputs) {
    input.ack_tick = input.created_us >= created_us ? std::nullopt : input.ack_tick;
  }
}

void delay_acknowledgements(TestHistory& test) {
  for (TestInput& input : test.inputs) {
    input.ack_us += 1'700'000;
  }
}

std::vector<HistoryCase> get_input_cases() {
  return {
      {"unchanged", {}, [](TestHistory&) {}},
      {"acknowledgements_after_their_frames", {}, delay_acknowledgements},
      {"wrong_digest", {inputs}, [](TestHistory& test) { test.get_frame(500).input_digest ^= 1U; }},
      {"wrong_digest_in_the_last_frame", {inputs}, [](TestHistory& test) { test.frames.back().input_digest ^= 1U; }},
      {"wrong_digest_before_its_acknowledgement",
       {inputs},
       [](TestHistory& test) {
         delay_acknowledgements(test);
         test.get_frame(500).input_digest ^= 1U;
       }},
      {"input_applied_one_tick_late",
       {inputs},
       [](TestHistory& test) {
         test.get_frame(483).input_sequence = test.get_frame(482).input_sequence;
         test.get_frame(483).input_digest = test.get_frame(482).input_digest;
       }},
      {"input_applied_one_tick_early",
       {inputs},
       [](TestHistory& test) {
         test.get_frame(482).input_sequence = test.get_frame(483).input_sequence;
         test.get_frame(482).input_digest = test.get_frame(483).input_digest;
       }},
      {"input_lost_after_the_switch",
       {inputs},
       [](TestHistory& test) { test.get_frame(360).input_sequence = test.get_frame(360).input_digest = 0; }},
      {"input_that_was_never_created", {inputs}, [](TestHistory& test) { test.frames.back().input_sequence = 99; }},
      {"repeated_sequence", {inputs}, [](TestHistory& test) { test.inputs.push_back(test.inputs.back()); }},
      {"acknowledged_tick_decreases", {inputs}, [](TestHistory& test) { test.inputs.back().ack_tick = 1; }},
      {"acknowledgement_skips_an_input", {inputs}, [](TestHistory& test) { test.inputs[37].ack_tick.reset(); }},
      {"no_acknowledgement_in_the_last_2_s", {}, [](TestHistory& test) { drop_acknowledgements_from(test, 18e6); }},
      {"no_acknowledgement_earlier", {inputs}, [](TestHistory& test) { drop_acknowledgements_from(test, 17.5e6); }},
      {"no_acknowledgement_in_a_final_outage",
       {},
       [](TestHistory& test) {
         drop_acknowledgements_from(test, 15e6);
         add_total_loss(test, 15, 20);
       }},
  };
}

/// samples are pairs of time_s and utilization.
HistoryCase create_load_case(std::string name, std::vector<Promise> expected_violations, const std::string& site_id,
                             const std::vector<std::pair<double, double>>& samples) {
  return {std::move(name), std::move(expected_violations), [=](TestHistory& test) {
            for (const auto& [time_s, utilization] : samples) {
              test.site_loads.push_back({site_id, std::llround(time_s * second_us), 1, utilization});
            }
          }};
}

std::vector<HistoryCase> get_frame_cases() {
  return {
      {"received_after_display", {frames}, [](TestHistory& test) { test.get_frame(50).received_us += 5001; }},
      {"state_tick_above_tick", {frames}, [](TestHistory& test) { ++test.frames.back().state_tick; }},
      {"prediction_of_30_ticks", {}, [](TestHistory& test) { test.frames.back().tick += 30; }},
      {"prediction_of_31_ticks", {frames}, [](TestHistory& test) { test.frames.back().tick += 31; }},
      {"off_the_grid", {frames}, [](TestHistory& test) { test.get_frame(50).display_us += 60; }},
      // The player counts twice at that tick, on a site with room for one.
      {"repeated_tick", {order, capacity}, [](TestHistory& test) { test.get_frame(49).tick += 1; }},
      {"state_tick_decreases", {order}, [](TestHistory& test) { test.get_frame(50).state_tick -= 2; }},
      {"two_sites_in_one_epoch", {order}, [](TestHistory& test) { test.get_frame(50).site_id = "b"; }},
      {"epoch_decreases", {order}, [](TestHistory& test) { test.frames.back().stream_epoch = 1; }},
      {"more_sessions_than_max_sessions",
       {capacity},
       [](TestHistory& test) { test.scenario.sites[1].max_sessions = 0; }},
      {"more_instances_than_max_sessions",
       {capacity},
       [](TestHistory& test) { test.site_loads[0].peak_instance_count = 2; }},
      // The handover to b is requested at 5.5 s.
      create_load_case("arrival_after_1_s_of_saturation", {capacity}, "b", {{4.4, 0.98}, {5, 1}, {5.5, 0.98}}),
      create_load_case("arrival_within_1_s_of_saturation", {}, "b", {{4.5, 1}, {5, 1}, {6, 1}}),
      create_load_case("arrival_after_interrupted_saturation", {}, "b", {{4, 1}, {5, 0.97}, {6, 1}}),
      create_load_case("arrival_after_the_saturation", {}, "b", {{4, 1}, {5.4, 1}, {6, 0.5}}),
      create_load_case("departure_from_a_saturated_site", {}, "a", {{4, 1}, {5, 1}, {6, 1}}),
      create_load_case("load_of_an_unknown_site", {history}, "c", {{4, 0}}),
  };
}

std::vector<HistoryCase> get_gap_cases() {
  const auto create_logic_case = [](std::string name, std::vector<Promise> expected_violations,
                                    const std::vector<std::string>& targets, std::int64_t resume_index) {
    return HistoryCase{std::move(name), std::move(expected_violations), [=](TestHistory& test) {
                         for (const std::string& target : targets) {
                           test.faults.push_back({"kill", target, 10 * second_us, 11 * second_us});
                         }
                         test.remove_frames(630, resume_index);
                       }};
  };
  return {
      {"gap_of_2_s", {}, [](TestHistory& test) { test.remove_frames(601, 720); }},
      {"gap_above_2_s", {recovery}, [](TestHistory& test) { test.remove_frames(601, 721); }},
      {"late_first_frame", {recovery}, [](TestHistory& test) { test.remove_frames(0, 121); }},
      {"frames_end_early", {recovery}, [](TestHistory& test) { test.remove_frames(1000, 1200); }},
      create_logic_case("gap_in_a_logic_restart", {}, {"logic:all"}, 960),
      create_logic_case("gap_beyond_a_logic_restart", {recovery}, {"logic:all"}, 961),
      create_logic_case("gap_in_a_quorum_loss", {}, {"logic:leader", "logic:follower"}, 900),
      create_logic_case("gap_in_a_leader_failover", {recovery}, {"logic:leader", "learner:4"}, 900),
      {"gap_in_a_link_outage",
       {},
       [](TestHistory& test) {
         add_total_loss(test, 10, 14);
         test.remove_frames(600, 960);
       }},
      {"gap_in_another_sites_link_outage",
       {recovery},
       [](TestHistory& test) {
         add_total_loss(test, 10, 14);
         test.scenario.link_events[0].site_indexes = {0};
         test.remove_frames(600, 960);
       }},
  };
}

std::vector<HistoryCase> get_handover_cases() {
  const auto create_fault_case = [](std::string name, std::vector<Promise> expected_violations,
                                    const std::string& action, const std::string& target) {
    return HistoryCase{std::move(name), std::move(expected_violations), [=](TestHistory& test) {
                         test.faults.push_back({action, target, 6'500'000});
                         test.remove_frames(400, 401);
                       }};
  };
  return {
      {"too_few_matched_frames", {gate}, [](TestHistory& test) { test.handovers[0].matched_frames = 5; }},
      {"missed_refresh_earlier", {}, [](TestHistory& test) { test.remove_frames(299, 300); }},
      {"missed_refresh_within_half_a_second_of_the_request",
       {freeze},
       [](TestHistory& test) { test.remove_frames(300, 301); }},
      {"late_decode", {}, [](TestHistory& test) { test.get_frame(350).decoded_us = 6 * second_us; }},
      {"blackout", {}, [](TestHistory& test) { test.blackouts = {{6'000'000, 6'040'000}}; }},
      {"missed_refresh_in_the_overlap", {freeze}, [](TestHistory& test) { test.remove_frames(330, 331); }},
      {"missed_refresh_within_1_s_of_the_switch", {freeze}, [](TestHistory& test) { test.remove_frames(420, 421); }},
      {"missed_refresh_later", {}, [](TestHistory& test) { test.remove_frames(421, 422); }},
      create_fault_case("freeze_from_a_killed_source", {}, "kill", "edge:b"),
      create_fault_case("freeze_while_another_edge_is_down", {freeze}, "kill", "edge:a"),
      create_fault_case("freeze_in_a_drain", {freeze}, "drain", "edge:b"),
      {"freeze_in_a_cancelled_handover",
       {freeze},
       [](TestHistory& test) {
         test.handovers.push_back(
             {AttemptKind::handover, "b", "a", 9'900'000, {}, 10'200'000, AttemptOutcome::cancelled});
         test.remove_frames(600, 601);
       }},
      {"freeze_in_an_unexplained_recovery",
       {freeze},
       [](TestHistory& test) {
         test.add_switch(AttemptKind::recovery, 610, "b");
         test.remove_frames(600, 610);
       }},
      {"switch_without_a_record", {history}, [](TestHistory& test) { test.handovers.clear(); }},
      {"record_without_a_switch",
       {history},
       [](TestHistory& test) { test.handovers.emplace_back(test.handovers[0]).switch_us = 9 * second_us; }},
      {"abandoned_before_the_leave",
       {history},
       [](TestHistory& test) { test.handovers.emplace_back(test.handovers[0]).outcome = AttemptOutcome::abandoned; }},
      {"unknown_site", {history}, [](TestHistory& test) { test.handovers[0].source_site_id = "c"; }},
      {"too_few_taps", {history}, [](TestHistory& test) { test.scenario.players[0].taps[0].taps_per_s = 10; }},
      {"fault_not_injected", {history}, [](TestHistory& test) { test.scenario.faults.emplace_back(); }},
  };
}

std::vector<HistoryCase> get_quorum_cases() {
  // The gap lasts from 10.5 s to 15 s.
  const auto create_case = [](std::string name, std::vector<Promise> expected_violations, std::size_t voter_count,
                              const std::vector<FaultRecord>& faults, int gap_start_index = 630) {
    return HistoryCase{std::move(name), std::move(expected_violations), [=](TestHistory& test) {
                         test.scenario.logic_voters = voter_count;
                         test.faults = faults;
                         test.remove_frames(gap_start_index, 900);
                       }};
  };
  const auto create_pause = [](std::string target, std::optional<std::uint32_t> node_id = {}) {
    return FaultRecord{"pause", std::move(target), 10 * second_us, 11 * second_us, node_id};
  };
  const auto create_role_kill_case = [](std::string name, std::vector<Promise> expected_violations,
                                        std::optional<std::int64_t> end_us) {
    return HistoryCase{std::move(name), std::move(expected_violations), [=](TestHistory& test) {
                         test.scenario.logic_voters = 6;
                         test.scenario.faults = {{10, FaultAction::kill, FaultTarget::logic_follower, 0, 1},
                                                 {10, FaultAction::kill, FaultTarget::logic_follower}};
                         test.faults = {{"kill", "logic:follower", 10 * second_us, end_us, 1},
                                        {"kill", "logic:follower", 10 * second_us, std::nullopt, 2}};
                       }};
  };
  return {
      create_case("gap_long_after_a_pause_beside_a_dead_voter", {recovery}, 3,
                  {{"kill", "logic:3", second_us}, {"pause", "logic:2", 2'000'000, 2'010'000}}),
      create_case("gap_in_a_pause_beside_a_dead_voter", {}, 3,
                  {{"kill", "logic:3", second_us}, create_pause("logic:2")}),
      create_case("gap_beside_two_dead_voters", {}, 3,
                  {{"kill", "logic:3", second_us}, {"kill", "logic:2", second_us}}),
      create_case("two_faults_of_one_voter", {recovery}, 3, {create_pause("logic:1"), create_pause("logic:1")}),
      create_case("one_voter_by_role_and_by_id", {recovery}, 3,
                  {create_pause("logic:leader", 1), create_pause("logic:1")}),
      create_case("two_voters_by_role_and_by_id", {}, 3, {create_pause("logic:leader", 2), create_pause("logic:1")}),
      create_case("two_learners", {recovery}, 3, {create_pause("logic:4"), create_pause("logic:5")}),
      create_case("half_of_the_voters", {}, 4, {create_pause("logic:1"), create_pause("logic:4")}),
      create_case("two_of_five_voters", {}, 5, {create_pause("logic:1"), create_pause("logic:4")}),
      create_case("two_of_six_voters", {recovery}, 6, {create_pause("logic:1"), create_pause("logic:4")}),
      create_case("gate_awaits_the_dead_one_of_three_voters", {}, 3,
                  {{"kill", "logic:3", second_us}, {"kill", "logic:2", 7'000'000, 7'010'000}}, 450),
      create_case("frames_prove_that_the_gate_has_not_awaited_the_dead_one_of_three_voters", {recovery}, 3,
                  {{"kill", "logic:3", second_us}, {"kill", "logic:2", 2'000'000, 2'010'000}}),
      create_case("a_later_outage_follows_a_gate_that_frames_disprove", {}, 3,
                  {{"kill", "logic:3", second_us}, {"kill", "logic:2", 2'000'000, 2'010'000}, create_pause("logic:1")}),
      create_case("gate_after_a_long_pause_awaits_the_dead_one_of_three_voters", {}, 3,
                  {{"kill", "logic:3", 0}, {"pause", "logic:2", 5 * second_us, 8 * second_us}}, 450),
      create_case("gate_does_not_await_the_dead_one_of_four_voters", {recovery}, 4,
                  {{"kill", "logic:3", second_us}, {"kill", "logic:2", 2'000'000, 2'010'000}}),
      create_case("gates_of_all_await_the_dead_one_of_four_voters", {}, 4,
                  {{"kill", "logic:3", second_us}, {"kill", "logic:all", 7'000'000, 7'010'000}}, 450),
      create_case("frames_prove_that_two_of_four_voters_have_passed_their_gates_in_turn", {recovery}, 4,
                  {{"kill", "logic:3", second_us},
                   {"restart", "logic:1", 2'000'000, 2'300'000},
                   {"restart", "logic:2", 2'001'000, 2'010'000}}),
      create_case("gates_of_all_do_not_await_the_dead_one_of_five_voters", {recovery}, 5,
                  {{"kill", "logic:3", second_us}, {"kill", "logic:all", 2'000'000, 2'010'000}}),
      create_case("gate_does_not_await_two_dead_voters_of_six", {recovery}, 6,
                  {{"kill", "logic:1", 0},
                   {"kill", "logic:2", 0},
                   {"kill", "logic:3", 1'000'000, 2'000'000},
                   {"kill", "logic:4", 3'000'000, 4'000'000}}),
      create_case("gates_of_two_voters_await_one_of_two_dead_voters_of_six", {}, 6,
                  {{"kill", "logic:1", 0},
                   {"kill", "logic:2", 0},
                   {"kill", "logic:3", 5'000'000, 7'500'000},
                   {"kill", "logic:4", 7'000'000, 8'000'000}},
                  450),
      create_case("outage_begins_before_the_limit_of_a_gap", {}, 3, {{"pause", "logic:all", 12'000'000, 12'010'000}}),
      create_case("outage_begins_after_the_limit_of_a_gap", {recovery}, 3,
                  {{"pause", "logic:all", 14'000'000, 14'010'000}}),
      create_role_kill_case("one_of_two_simultaneous_kills_is_permanent", {}, 11 * second_us),
      create_role_kill_case("temporary_one_of_two_simultaneous_kills_never_ends", {recovery}, std::nullopt),
      {"restarted_nodes_never_return",
       {recovery},
       [](TestHistory& test) {
         test.scenario.faults = {{10, FaultAction::restart_empty_disk, FaultTarget::logic_all, 0, 1}};
         test.faults = {{"restart_empty_disk", "logic:all", 10 * second_us}};
         test.remove_frames(630, 1200);
       }},
  };
}

std::vector<HistoryCase> get_excuse_cases() {
  const auto create_site_outage_case = [](std::string name, std::vector<Promise> expected_violations,
                                          std::size_t site_index) {
    return HistoryCase{std::move(name), std::move(expected_violations), [=](TestHistory& test) {
                         drop_acknowledgements_from(test, 15e6);
                         add_total_loss(test, 3, 20);
                         test.scenario.link_events[0].site_indexes = {site_index};
                       }};
  };
  const auto create_throttle_case = [](std::string name, std::vector<Promise> expected_violations, FreezeCause cause,
                                       const char* action = "throttle_feed") {
    return HistoryCase{std::move(name), std::move(expected_violations), [=](TestHistory& test) {
                         test.faults.push_back({action, "edge:b", 0});
                         test.remove_frames(400, 401);
                         test.get_frame(401).gap_cause = cause;
                       }};
  };
  return {
      create_site_outage_case("no_acknowledgement_in_a_former_sites_outage", {inputs}, 0),
      create_site_outage_case("no_acknowledgement_in_the_serving_sites_outage", {}, 1),
      create_throttle_case("throttled_feed_causes_a_freeze", {}, FreezeCause::feed),
      create_throttle_case("late_edge_with_a_throttled_feed", {freeze}, FreezeCause::edge_late),
      create_throttle_case("late_edge_with_a_cpu_limit", {}, FreezeCause::edge_late, "limit_cpu"),
      create_throttle_case("radio_gap_with_a_cpu_limit", {freeze}, FreezeCause::radio, "limit_cpu"),
      create_throttle_case("freeze_of_a_draining_edge", {freeze}, FreezeCause::edge_failed, "drain"),
      create_throttle_case("freeze_of_a_terminating_edge", {freeze}, FreezeCause::edge_failed, "restart"),
      create_throttle_case("freeze_of_a_killed_edge", {}, FreezeCause::edge_failed, "kill"),
      {"freeze_in_an_overridden_link_outage",
       {freeze},
       [](TestHistory& test) {
         add_total_loss(test, 0, 20);
         test.scenario.link_events.push_back({0, 8, {}, {}, {{&LinkParameters::loss_percent, 0.1}}});
         test.remove_frames(400, 401);
       }},
      {"corrupt_frame",
       {frames},
       [](TestHistory& test) { test.get_frame(50).is_verified = test.get_frame(50).is_corrupt = true; }},
  };
}

class PromiseTest : public testing::TestWithParam<HistoryCase> {};

TEST_P(PromiseTest, online_and_recorded_checks_find_the_expected_violations) {
  TestHistory test;
  GetParam().change(test);
  const Evaluation online = test.evaluate();
  EXPECT_EQ(online.violations.get_violated_promises(), GetParam().expected_violations)
      << format_verdict_text(online.violations);

  const TemporaryDirectory directory;
  HistoryRecorder recorder(test.scenario, directory.get_path(), "test");
  test.replay(recorder);
  recorder.finish();
  write_faults(directory.get_path() / "faults.csv", test.faults);
  write_site_loads(directory.get_path() / "site_load.csv", test.site_loads);
  Evaluation recorded = evaluate_recorded_history(test.scenario, directory.get_path());
  EXPECT_EQ(recorded.violations.get_violated_promises(), GetParam().expected_violations);
  recorded.violations = online.violations;
  EXPECT_EQ(format_evaluation_json(recorded), format_evaluation_json(online));
}

std::string get_case_name(const testing::TestParamInfo<HistoryCase>& parameter) {
  return parameter.param.name;
}

// NOLINTNEXTLINE(readability-identifier-naming): GoogleTest looks up this name
[[maybe_unused]] void PrintTo(const HistoryCase& history_case, std::ostream* stream) {
  *stream << history_case.name;
}

INSTANTIATE_TEST_SUITE_P(Inputs, PromiseTest, testing::ValuesIn(get_input_cases()), get_case_name);
INSTANTIATE_TEST_SUITE_P(Frames, PromiseTest, testing::ValuesIn(get_frame_cases()), get_case_name);
INSTANTIATE_TEST_SUITE_P(Gaps, PromiseTest, testing::ValuesIn(get_gap_cases()), get_case_name);
INSTANTIATE_TEST_SUITE_P(Handovers, PromiseTest, testing::ValuesIn(get_handover_cases()), get_case_name);
INSTANTIATE_TEST_SUITE_P(Quorum, PromiseTest, testing::ValuesIn(get_quorum_cases()), get_case_name);
INSTANTIATE_TEST_SUITE_P(Excuses, PromiseTest, testing::ValuesIn(get_excuse_cases()), get_case_name);

TEST(JoinTime, omits_players_that_never_join) {
  TestHistory test;
  test.scenario.players.resize(200, {"later", {{30, {}}, {40, {}}}});
  EXPECT_EQ(test.evaluate().get_figure("join_time_p99_ms"), 100);
}

TEST(LongestGap, names_its_site_and_only_a_fault_that_explains_it) {
  TestHistory test;
  test.remove_frames(601, 660);
  test.get_frame(660).gap_cause = FreezeCause::radio;
  for (const auto& [target, expected_cause] : {std::pair("edge:a", "radio"), {"edge:b", "edge_fault"}}) {
    test.faults = {{"pause", target, 10 * second_us, 11 * second_us}};
    EXPECT_EQ(format_evaluation_json(test.evaluate())["longest_gap"],
              ReportJson({{"time_s", 10}, {"length_ms", 1000}, {"site_id", "b"}, {"cause", expected_cause}}));
  }
}

TEST(Rollback, violates_the_inputs_promise_and_is_reported_first_with_its_cause) {
  TestHistory test;
  test.scenario.warmup_s = 15;
  test.faults.push_back({"restart_old_disk", "logic:all", 9'000'000, 9'500'000});
  test.add_switch(AttemptKind::recovery, 600, "b");
  test.handovers.back().reason = resumption_reason;
  test.frames.back().input_digest ^= 1U;
  const Evaluation evaluation = test.evaluate();
  EXPECT_THAT(format_verdict_text(evaluation.violations),
              testing::StartsWith(
                  "VIOLATED: inputs (count 2)\n  acknowledged inputs were rolled back by a fault beyond the stated "
                  "limits (every logic node restarted on an old disk): 1 sessions ended, and 1 of them resumed\n"));
  test.faults.clear();
  test.handovers.back().outcome = AttemptOutcome::abandoned;
  EXPECT_THAT(format_verdict_text(test.evaluate().violations),
              testing::HasSubstr("were rolled back: 1 sessions ended, and 0 of them resumed"));
}

TEST(LogicOutage, does_not_end_with_frames_that_a_stall_has_delayed) {
  TestHistory test;
  test.scenario.logic_voters = 3;
  test.faults = {{"kill", "logic:3", second_us}, {"kill", "logic:2", 7'000'000, 7'010'000}};
  test.remove_frames(450, 1000);
  for (FrameRecord& frame : test.frames) {
    if (frame.display_us > 7'300'000 && frame.display_us < 8'000'000) {
      frame.display_us += second_us;
      *frame.decoded_us += second_us;
    }
  }
  EXPECT_EQ(test.evaluate().violations.get_entry(recovery).count, 0);
}

TEST(LogicOutage, excuses_no_gap_after_frames_have_resumed) {
  TestHistory test;
  test.remove_frames(720, 890);
  ASSERT_EQ(test.evaluate().violations.get_entry(recovery).count, 1);
  test.faults = {{"pause", "logic:all", 10'000'000, 10'010'000}};
  EXPECT_EQ(test.evaluate().violations.get_entry(recovery).count, 1);
}

TEST(LogicOutage, excuses_its_own_gap_but_no_later_freeze_of_a_handover) {
  TestHistory test;
  test.faults = {{"kill", "logic:all", 1'000'000, 2'000'000}};
  test.remove_frames(90, 300);
  EXPECT_THAT(test.evaluate().violations.get_violated_promises(), testing::IsEmpty());
  test.remove_frames(330, 331);
  EXPECT_THAT(test.evaluate().violations.get_violated_promises(), testing::ElementsAre(freeze));
}

TEST(LogicOutage, excuses_a_gap_after_frames_that_a_stall_has_delayed) {
  TestHistory test;
  test.faults = {{"kill", "logic:all", 7'000'000, 7'010'000}};
  test.remove_frames(450, 700);
  for (FrameRecord& frame : test.frames) {
    if (frame.display_us > 7'300'000 && frame.display_us < 8'000'000) {
      frame.display_us += second_us;
      *frame.decoded_us += second_us;
    }
  }
  EXPECT_EQ(test.evaluate().violations.get_entry(recovery).count, 0);
}

TEST(LogicOutage, excuses_no_missing_acknowledgement_2_s_after_frames_have_resumed) {
  TestHistory test;
  test.faults = {{"kill", "logic:all", 14'000'000, 15'000'000}};
  drop_acknowledgements_from(test, 14e6);
  test.remove_frames(870, 1070);
  EXPECT_THAT(test.evaluate().violations.get_violated_promises(), testing::ElementsAre(inputs));
  test.remove_frames(1070, 1090);
  EXPECT_THAT(test.evaluate().violations.get_violated_promises(), testing::IsEmpty());
}

TEST(InputViolations, tell_a_late_input_from_a_lost_one_and_list_the_lost_one_first) {
  TestHistory test;
  drop_acknowledgements_from(test, 17.5e6);
  const Evaluation late = test.evaluate();
  EXPECT_EQ(late.get_figure("late_input_player_count"), 1);
  EXPECT_EQ(late.get_figure("input_contradiction_count"), 0);
  EXPECT_THAT(late.violations.get_entry(inputs).examples, testing::ElementsAre(testing::StartsWith("late input of p")));

  test.get_frame(500).input_digest ^= 1U;
  const Evaluation lost = test.evaluate();
  EXPECT_EQ(lost.get_figure("late_input_player_count"), 1);
  EXPECT_EQ(lost.get_figure("input_contradiction_count"), 1);
  EXPECT_THAT(lost.violations.get_entry(inputs).examples,
              testing::ElementsAre(testing::StartsWith("lost, repeated or reordered input of p"),
                                   testing::StartsWith("late input of p")));
}

}  // namespace
}  // namespace twinrender
