// Frames that complete after their tick, and the resources that their renderers report.
#include "renderers/engine_fixture.h"

namespace twinrender {
namespace {

using testing::Field;

class AsyncFrames : public EngineFixture {
 protected:
  /// Returns the sessions that one worker, which takes 1 ms per frame, serves at the full frame rate.
  double count_served_sessions() {
    Scenario scenario = create_street(1, 30);
    scenario.sites[0].render_extra_cost = 1000;
    add_arrivals(scenario, 30, join_time_s, 0.2);
    start_cluster(scenario);
    cluster->advance_time(20s);
    return measure_frame_rate(5s) / ticks_per_second;
  }

  /// Lets 16 players join an edge with two cores, and expects that those admitted miss nothing.
  void expect_capacity(std::uint32_t capacity, std::string_view limit_name, HostMemory memory = {}) {
    Scenario scenario = create_street(1, 30);
    add_arrivals(scenario, 16, join_time_s, 0.4);
    start_cluster(scenario);
    SimulatedEdge& edge = cluster->get_site("s1");
    edge.get_host().set_cpu_quota(2, true);
    while (cluster->get_time() < 22s) {
      edge.set_memory({memory.available_bytes - static_cast<double>(live_count * frame_usage.memory_bytes)});
      cluster->advance_time(10ms);
      ASSERT_LE(get_statistics().instance_count, capacity);
    }
    EXPECT_EQ(get_statistics().capacity_limit, limit_name);
    EXPECT_GE(get_statistics().instance_count, capacity - 2);
    EXPECT_NEAR(measure_frame_rate(), get_statistics().instance_count * ticks_per_second, 1);
  }

  void expect_only_one_session_to_fail(std::string_view message) {
    cluster->advance_time(3s);
    EXPECT_THAT(cluster->get_site("s1").get_node().take_renderer_failures(),
                testing::ElementsAre(Field(&RendererFailure::message, testing::HasSubstr(message))));
    EXPECT_NEAR(measure_frame_rate(), 8 * ticks_per_second, 1);
    EXPECT_EQ(get_statistics().admitted_count, 9U);
    EXPECT_LT(cluster->evaluate_run().get_figure("missed_refresh_count"), 2 * ticks_per_second);
  }
};

TEST_F(AsyncFrames, a_fence_of_4_ms_costs_a_worker_under_10_percent_of_its_sessions) {
  const double session_count = count_served_sessions();
  ASSERT_GT(session_count, 10);
  frame_latency = 4ms;
  for (const bool is_async : {true, false}) {
    is_asynchronous = is_async;
    EXPECT_GE(count_served_sessions(), 0.9 * session_count) << "is_async=" << is_async;
  }
}

TEST_F(AsyncFrames, an_overloaded_worker_leaves_its_oldest_sessions_unaffected) {
  frame_latency = 4ms;
  start_with_players(1, 12);
  cluster->get_site("s1").set_frame_cost(2ms);
  cluster->advance_time(600ms);
  EXPECT_GE(count_unaffected_players(400ms), 6);
}

TEST_F(AsyncFrames, an_overloaded_worker_keeps_serving_as_many_sessions_as_it_can) {
  frame_latency = 4ms;
  start_with_players(1, 12);
  cluster->get_site("s1").set_frame_cost(2ms);
  cluster->advance_time(600ms);
  EXPECT_GE(measure_frame_rate(400ms), 7 * ticks_per_second);
}

TEST_F(AsyncFrames, a_sudden_overload_of_the_device_leaves_a_third_of_the_sessions_unaffected) {
  frame_usage.device_time = 1ms;
  frame_hook = [this, idle_time = Duration{}](auto&&...) mutable {
    idle_time = std::max(idle_time, cluster->get_time()) + frame_usage.device_time;
    frame_latency = idle_time - cluster->get_time();
    return true;
  };
  start_with_players(1, 12);
  ASSERT_EQ(count_unaffected_players(1s), 12);
  frame_usage.device_time = 2ms;
  cluster->advance_time(600ms);
  const std::int64_t unaffected_count = count_unaffected_players(400ms);
  EXPECT_GE(unaffected_count, 12 / 3);
  cluster->advance_time(3s);
  EXPECT_GE(count_unaffected_players(1s), 12 / 3);
}

class StolenTime : public AsyncFrames {
 protected:
  /// Six engines take 4 ms per frame on two stated cores.
  void start_engines() {
    frame_usage.cpu_time = 4ms;
    frame_hook = [this, idle_time = Duration{}](auto&&...) mutable {
      idle_time =
          std::max(idle_time, cluster->get_time()) + from_seconds(to_seconds(frame_usage.cpu_time) / core_count);
      frame_latency = idle_time - cluster->get_time();
      return true;
    };
    start_with_players(1, 6);
    cluster->get_site("s1").get_host().set_cpu_quota(2, true);
    cluster->advance_time(1s);
    ASSERT_EQ(get_statistics().capacity, 7U);
  }

  double core_count = 2;
};

TEST_F(StolenTime, lowers_the_capacity_of_pooled_renderers_while_it_lasts) {
  start_engines();
  core_count = 1.2;
  cluster->advance_time(3s);
  EXPECT_LE(get_statistics().capacity, 4U);
  core_count = 2;
  cluster->advance_time(1s);
  EXPECT_EQ(get_statistics().capacity, 7U);
  EXPECT_EQ(count_unaffected_players(1s), 6);
}

TEST_F(StolenTime, leaves_a_third_of_the_sessions_unaffected_without_a_neighbor) {
  start_engines();
  core_count = 1.2;
  cluster->advance_time(3s);
  EXPECT_GE(count_unaffected_players(1s), 6 / 3);
}

TEST_F(StolenTime, leaves_the_oldest_sessions_unaffected_while_the_edge_probes_the_latency) {
  start_engines();
  core_count = 1.2;
  cluster->advance_time(1s);
  EXPECT_GE(count_unaffected_players(14s), 6 / 3);
}

TEST_F(StolenTime, costs_only_the_newest_sessions_and_only_while_it_lasts) {
  start_engines();
  for (int burst = 0; burst < 5; ++burst) {
    core_count = 1.2;
    cluster->advance_time(500ms);
    EXPECT_GE(count_unaffected_players(1s), 6 / 3) << "burst=" << burst;
    core_count = 2;
    cluster->advance_time(200ms);
    EXPECT_EQ(count_unaffected_players(1s), 6) << "burst=" << burst;
  }
}

TEST_F(AsyncFrames, a_rise_of_every_latency_without_a_shared_bottleneck_defers_no_frame) {
  frame_latency = 3ms;
  start_with_players(1, 8);
  frame_latency = 15ms;
  cluster->advance_time(500ms);
  EXPECT_EQ(count_unaffected_players(2s), 8);
}

TEST_F(AsyncFrames, a_rise_of_every_latency_above_a_tick_defers_frames_for_under_3_s) {
  frame_latency = 3ms;
  start_with_players(1, 8);
  frame_latency = 30ms;
  cluster->advance_time(3s);
  EXPECT_EQ(count_unaffected_players(10s), 8);
}

TEST_F(AsyncFrames, a_slow_renderer_defers_no_frame_of_another_whose_latency_varies) {
  frame_hook = [this, slow_id = EntityId{}](const RenderRequest& request, auto&&...) mutable {
    slow_id = slow_id != 0 ? slow_id : request.scene.avatar->id;
    const bool is_slow = request.scene.avatar->id == slow_id && cluster->get_time() > 12s;
    frame_latency = is_slow ? 70ms : (request.scene.tick + request.scene.avatar->id) % 8 == 0 ? 7ms : 2ms;
    return true;
  };
  start_with_players(1, 6);
  EXPECT_EQ(count_unaffected_players(5s), 5);
}

TEST_F(AsyncFrames, a_burst_of_due_ticks_waits_for_the_renderer_while_it_has_slack) {
  frame_latency = 4ms;
  Scenario scenario = create_street(1, 40);
  add_arrivals(scenario, 4, join_time_s, 0.2);
  start_cluster(scenario);
  cluster->advance_time(12s);
  // The clients learn these stalls, and add slack for them.
  for (int count = 0; count < 10; ++count) {
    cluster->get_site("s1").stall(70ms);
    cluster->advance_time(1s);
  }
  cluster->get_site("s1").stall(70ms);
  EXPECT_EQ(count_unaffected_players(1s), 4);
}

TEST_F(AsyncFrames, three_frames_in_flight_keep_the_rendered_frame_rate_at_a_latency_of_40_ms) {
  frame_latency = 40ms;
  start_with_players(1, 4);
  const std::uint64_t frame_count = get_statistics().rendered_frame_count;
  cluster->advance_time(1s);
  EXPECT_GE(get_statistics().rendered_frame_count - frame_count, 4 * (ticks_per_second - 1));
  EXPECT_EQ(in_flight_count_max, frames_in_flight_max);
}

TEST_F(AsyncFrames, admission_counts_the_reported_cpu_time) {
  frame_usage.cpu_time = 4ms;
  expect_capacity(7, "cpu");
}

TEST_F(AsyncFrames, admission_counts_the_reported_device_time) {
  frame_usage.device_time = 2ms;
  expect_capacity(7, "device");
}

TEST_F(AsyncFrames, admission_counts_the_reported_memory) {
  frame_usage.memory_bytes = 100 << 20;
  load_time = 100ms;
  expect_capacity(10, "memory", {.available_bytes = 1000 << 20});
  EXPECT_LE(live_count, 10);
}

TEST_F(AsyncFrames, a_reported_failure_ends_only_its_stream) {
  start_with_players(1, 8);
  frame_hook = [is_first = true](const RenderRequest&, RendererListener& listener, RenderResult&) mutable {
    if (is_first) {
      listener.report_failure("the device is lost");
    }
    return !std::exchange(is_first, false);
  };
  expect_only_one_session_to_fail("the device is lost");
}

TEST_F(AsyncFrames, an_exception_ends_only_its_stream) {
  start_with_players(1, 8);
  frame_hook = [is_first = true](auto&&...) mutable {
    return std::exchange(is_first, false) ? throw std::runtime_error("no shader") : true;
  };
  expect_only_one_session_to_fail("no shader");
}

TEST_F(AsyncFrames, a_completion_without_a_frame_ends_only_its_stream) {
  start_with_players(1, 8);
  frame_hook = [is_first = true](const RenderRequest&, RendererListener& listener, RenderResult&) mutable {
    if (is_first) {
      listener.complete_frame({});
    }
    is_first = false;
    return true;
  };
  expect_only_one_session_to_fail("without a frame in flight");
}

TEST_F(AsyncFrames, a_call_that_never_returns_ends_only_its_stream) {
  for (const bool is_async : {true, false}) {
    is_asynchronous = is_async;
    start_with_players(1, 8);
    next_step_times[RendererStep::frame] = 1h;
    EXPECT_EQ(count_unaffected_players(1s), 7);
    expect_only_one_session_to_fail("completed no frame");
    EXPECT_EQ(get_statistics().overdue_renderer_count, 1U);
  }
}

TEST_F(AsyncFrames, one_slow_renderer_does_not_make_the_edge_slow_but_many_do) {
  is_asynchronous = false;
  start_with_players(1, 8, 60);
  for (int count = 0; count < 20; ++count) {
    next_step_times[RendererStep::frame] = 200ms;
    EXPECT_GE(measure_frame_rate(300ms), 7 * ticks_per_second);
    cluster->advance_time(200ms);
  }
  EXPECT_EQ(get_statistics().slow_period_count, 0U);
  frame_latency = 25ms;
  cluster->advance_time(3s);
  EXPECT_EQ(get_statistics().slow_cause, "late_frames");
}

class SlowRenderers : public EngineFixture {
 protected:
  /// Each renderer completes its frames in order, and independently of the others.
  void set_latencies(Duration first_latency, Duration later_latency) {
    frame_hook = [=, this, completion_times = std::map<const RendererListener*, Duration>()](
                     const RenderRequest& request, const RendererListener& listener, RenderResult&) mutable {
      const bool is_first =
          request.buffer_index == 0 && std::ranges::count(request.frame, 0) == std::ssize(request.frame);
      Duration& completion_time = completion_times[&listener];
      completion_time = is_first ? cluster->get_time() + first_latency
                                 : std::max(completion_time, cluster->get_time() + later_latency);
      frame_latency = completion_time - cluster->get_time();
      return true;
    };
  }
};

TEST_F(SlowRenderers, fast_first_frame_does_not_throttle_independent_renderers) {
  constexpr std::int64_t player_count = 8;
  const auto count_full_rate_players = [&](Duration first_latency) {
    set_latencies(first_latency, 30ms);
    start_with_players(1, player_count, 40);
    cluster->advance_time(15s);
    return count_unaffected_players(5s);
  };
  ASSERT_EQ(count_full_rate_players(30ms), player_count);
  EXPECT_EQ(count_full_rate_players(5ms), player_count);
}

TEST_F(SlowRenderers, renderer_that_fills_one_of_four_cores_leaves_capacity_for_another_player) {
  const auto measure_capacity = [&](Duration cpu_time) {
    frame_usage.cpu_time = cpu_time;
    frame_hook = [this, idle_time = Duration{}](auto&&...) mutable {
      idle_time = std::max(idle_time, cluster->get_time()) + 40ms;
      frame_latency = idle_time - cluster->get_time();
      return true;
    };
    start_with_players(1, 1);
    cluster->get_site("s1").get_host().set_cpu_quota(4, true);
    cluster->advance_time(5s);
    EXPECT_EQ(get_statistics().instance_count, 1U);
    return get_statistics().capacity;
  };
  ASSERT_GT(measure_capacity(100us), 1U);
  const std::uint32_t capacity = measure_capacity(40ms);
  EXPECT_GT(capacity, 1U);
  EXPECT_LE(capacity, 4U);
}

}  // namespace
}  // namespace twinrender
