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

}  // namespace
}  // namespace twinrender
