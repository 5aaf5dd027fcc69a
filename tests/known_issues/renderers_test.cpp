// Renderers whose timing the manual permits. Each test first runs without its trigger.
#include "renderers/engine_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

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
  const std::int64_t unaffected_count = count_full_rate_players(5ms);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(unaffected_count, player_count));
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
  EXPECT_KNOWN_FAILURE(EXPECT_GT(capacity, 1U));
}

TEST_F(SlowRenderers, drain_passes_over_a_neighbor_whose_loads_outlast_its_deadline) {
  constexpr Duration drain_timeout = 10s;
  load_time = 15s;
  options.configure_edge = [](std::size_t site_index, EdgeSettings& settings) {
    settings.spare_renderer_count = site_index == 0 ? 2 : 24;
  };
  // s2 drains. Only s3 has a ready renderer for each player.
  const auto count_remaining_players = [&](double east_m) {
    Scenario scenario = create_street(3, 70);
    add_arrivals(scenario, 6, 50, 0.1, east_m, east_m);
    start_cluster(scenario);
    cluster->advance_time(53s);
    EXPECT_EQ(get_statistics("s2").instance_count, 6U);
    EXPECT_EQ(get_statistics("s3").ready_renderer_count, 24U);
    SimulatedEdge& edge = cluster->get_site("s2");
    edge.execute([&] { edge.get_node().start_drain(100, edge.read_clock() + drain_timeout); });
    cluster->advance_time(drain_timeout - 2s);
    return get_statistics("s2").instance_count;
  };
  ASSERT_EQ(count_remaining_players(street_site_spacing_m + 40), 0U);
  const std::uint32_t remaining_count = count_remaining_players(street_site_spacing_m - 40);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(remaining_count, 0U));
}

}  // namespace
}  // namespace twinrender
