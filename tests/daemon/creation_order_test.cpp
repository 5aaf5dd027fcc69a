// A simulated edge creates its renderers through a real RendererFactory.
#include <gmock/gmock.h>

#include "daemon/cpu_clock.h"
#include "daemon/renderer_factory.h"
#include "support/known_issue.h"
#include "support/marker_game.h"
#include "support/simulated_street.h"
#include "support/wait_until.h"
#include "thread_states.h"

namespace twinrender {
namespace {

/// Numbers the edge's requests for renderers from 0, and keeps them in the factory's queue until run_creations().
class QueueingHost final : public EdgeHost {
 public:
  QueueingHost() {
    factory_.measure_creation(game_, {}, 100);
    game_.request_indexes.clear();
    // With core_count=0, this creation stays at the front of the queue until it is abandoned.
    blocking_renderer_ = enqueue_creation({}, 0);
  }

  [[nodiscard]] std::uint32_t get_request_count() const { return request_count_; }

  /// Returns the requests' indexes in the order in which their creations start.
  std::vector<std::uint32_t> run_creations() {
    blocking_renderer_.reset();
    wait_until([&] {
      const std::scoped_lock lock(game_.mutex);
      return game_.request_indexes.size() == request_count_;
    });
    return game_.request_indexes;
  }

  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const Game& /*game*/,
                                                          const RendererSettings& /*settings*/) override {
    RendererSettings settings;
    settings.extra_cost = request_count_++;
    return enqueue_creation(settings, serial_core_count);
  }

 private:
  /// Any one creation occupies this, so they run one at a time.
  static constexpr double serial_core_count = 0.001;

  /// Its creations are CPU-bound, and take their request's index from RendererSettings::extra_cost.
  struct RecordingGame final : MarkerGame {
    [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
      {
        const std::scoped_lock lock(mutex);
        request_indexes.push_back(settings.extra_cost);
      }
      for (const Duration end_time = read_cpu_clock() + 20ms; read_cpu_clock() < end_time;) {
      }
      return get_tiny_game().create_renderer({});
    }

    mutable std::mutex mutex;
    mutable std::vector<std::uint32_t> request_indexes;
  };

  std::unique_ptr<Renderer> enqueue_creation(const RendererSettings& settings, double core_count) {
    std::unique_ptr<Renderer> renderer = factory_.create_renderer(game_, settings, core_count);
    // The renderer's own thread enters the queue, and then sleeps.
    wait_until(are_other_threads_sleeping);
    return renderer;
  }

  RecordingGame game_;
  RendererFactory factory_;
  std::unique_ptr<Renderer> blocking_renderer_;
  std::uint32_t request_count_ = 0;
};

TEST(CreationOrder, known_issue_a_recovery_precedes_waiting_joins) {
  constexpr std::uint32_t join_count = 4;
  Scenario scenario = create_street(2, 10);
  add_player(scenario, 0, 0);
  for (std::uint32_t index = 0; index < join_count; ++index) {
    add_player(scenario, 300, 300).waypoints.front().time_s = 3;
  }
  QueueingHost host;
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(2s);
  ASSERT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s1");
  cluster.get_site("s2").get_node().set_host(host);
  ASSERT_TRUE(cluster.run_until([&] { return host.get_request_count() == join_count; }, 2s));
  cluster.get_site("s1").crash();
  ASSERT_TRUE(cluster.run_until([&] { return host.get_request_count() == join_count + 1; }, 800ms));
  const std::vector<std::uint32_t> request_indexes = host.run_creations();
  RecordProperty("request_indexes", testing::PrintToString(request_indexes));
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(request_indexes.front(), join_count));
}

}  // namespace
}  // namespace twinrender
