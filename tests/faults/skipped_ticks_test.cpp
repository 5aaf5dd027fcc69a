// A renderer's temporal state follows every tick, also those for which its edge sends no frame.
#include "simulator/forwarding_game.h"
#include "support/known_issue.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

struct TickCounts {
  int advanced_count = 0;  ///< Calls of advance() after the renderer's first frame.
  int gap_count = 0;       ///< Calls whose tick does not follow that of the previous call, after the first frame.
  int consecutive_count_max = 0;  ///< Of advance() between two frames.
};

class TickCountingRenderer final : public Renderer {
 public:
  explicit TickCountingRenderer(TickCounts& counts) : counts_(counts) {}

  void advance(const Scene& scene) override {
    if (previous_tick_) {
      ++counts_.advanced_count;
      counts_.consecutive_count_max = std::max(counts_.consecutive_count_max, ++consecutive_count_);
      record_tick(scene);
    }
  }
  void render(const Scene& scene, MutableByteView frame) override {
    std::ranges::fill(frame, 128);
    consecutive_count_ = 0;
    record_tick(scene);
  }

 private:
  void record_tick(const Scene& scene) {
    EXPECT_LE(scene.state_tick, scene.tick);
    counts_.gap_count += previous_tick_ && scene.tick != *previous_tick_ + 1 ? 1 : 0;
    previous_tick_ = scene.tick;
  }

  TickCounts& counts_;
  int consecutive_count_ = 0;
  std::optional<api::Tick> previous_tick_;
};

class SkippedTicks : public testing::Test, private ForwardingGame {
 protected:
  SkippedTicks() : ForwardingGame(get_tiny_game()) {}

  /// Returns an edge whose 10 players take two thirds of its worker.
  SimulatedEdge& start_edge() {
    Scenario scenario = create_street(1, 8);
    scenario.sites[0].render_extra_cost = 1100;
    add_players(scenario, 10, 0, 0);
    cluster.emplace(scenario, static_cast<const Game&>(*this)).advance_time(3s);
    counts = {};
    return cluster->get_site("s1");
  }

  mutable TickCounts counts;
  std::optional<SimulatedCluster> cluster;

 private:
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& /*settings*/) const override {
    return std::make_unique<TickCountingRenderer>(counts);
  }
};

TEST_F(SkippedTicks, of_a_short_stall_reach_the_renderer) {
  start_edge().stall(70ms);
  cluster->advance_time(1s);
  EXPECT_EQ(counts.gap_count, 0);
  EXPECT_GT(counts.advanced_count, 0);
}

TEST_F(SkippedTicks, of_a_long_stall_cost_at_most_5_calls_per_frame) {
  start_edge().stall(1s);
  cluster->advance_time(2s);
  EXPECT_EQ(counts.gap_count, 10);
  EXPECT_EQ(counts.consecutive_count_max, 5);
}

TEST_F(SkippedTicks, of_a_lowered_frame_rate_reach_the_renderer) {
  SimulatedEdge& edge = start_edge();
  edge.set_cpu_share(0.5);
  // Until the rates are lowered, the worker defers the newest sessions for more than 5 ticks.
  cluster->advance_time(2s);
  counts = {};
  cluster->advance_time(2s);
  EXPECT_GT(edge.get_statistics().limited_instance_count, 0U);
  EXPECT_EQ(counts.gap_count, 0);
  EXPECT_GT(counts.advanced_count, 0);
}

TEST_F(SkippedTicks, known_issue_of_a_sudden_cpu_limit_reach_the_renderer) {
  SimulatedEdge& edge = start_edge();
  edge.set_cpu_share(0.5);
  cluster->advance_time(4s);
  ASSERT_GT(edge.get_statistics().limited_instance_count, 0U);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(counts.gap_count, 0));
}

}  // namespace
}  // namespace twinrender
