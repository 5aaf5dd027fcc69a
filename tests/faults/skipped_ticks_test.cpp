// A renderer's temporal state follows every tick, also those for which its edge sends no frame.
#include "simulator/forwarding_game.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

struct TickCounts {
  int advanced_count = 0;  ///< Calls of advance() after the renderer's first frame.
  int gap_count = 0;       ///< Calls whose tick does not follow that of the previous call, after the first frame.
};

class TickCountingRenderer final : public Renderer {
 public:
  explicit TickCountingRenderer(TickCounts& counts) : counts_(counts) {}

  void advance(const Scene& scene) override {
    if (previous_tick_) {
      ++counts_.advanced_count;
      record_tick(scene);
    }
  }
  void render(const Scene& scene, MutableByteView frame) override {
    std::ranges::fill(frame, 128);
    record_tick(scene);
  }

 private:
  void record_tick(const Scene& scene) {
    EXPECT_LE(scene.state_tick, scene.tick);
    counts_.gap_count += previous_tick_ && scene.tick != *previous_tick_ + 1 ? 1 : 0;
    previous_tick_ = scene.tick;
  }

  TickCounts& counts_;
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

TEST_F(SkippedTicks, of_a_stall_reach_the_renderer) {
  start_edge().stall(150ms);
  cluster->advance_time(1s);
  EXPECT_EQ(counts.gap_count, 0);
  EXPECT_GT(counts.advanced_count, 0);
}

TEST_F(SkippedTicks, of_a_lowered_frame_rate_reach_the_renderer) {
  SimulatedEdge& edge = start_edge();
  edge.set_cpu_share(0.5);
  cluster->advance_time(4s);
  EXPECT_GT(edge.get_statistics().limited_instance_count, 0U);
  EXPECT_EQ(counts.gap_count, 0);
  EXPECT_GT(counts.advanced_count, 0);
}

}  // namespace
}  // namespace twinrender
