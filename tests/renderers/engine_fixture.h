#pragma once

#include <gmock/gmock.h>

#include <set>

#include "simulator/forwarding_game.h"
#include "support/simulated_street.h"

namespace twinrender {

/// The tiny game as an engine with pooled renderers, on a simulated street. Players join once the pools are full.
class EngineFixture : public testing::Test, protected ForwardingGame {
 protected:
  static constexpr double join_time_s = 10;

  EngineFixture() : ForwardingGame(get_tiny_game()) { profile.has_inline_renderers = false; }

  /// Adds players who join interval_s apart, from start_s on, and move until the scenario's end.
  static void add_arrivals(Scenario& scenario, std::size_t player_count, double start_s, double interval_s,
                           double start_east_m = 0, double end_east_m = 0) {
    for (std::size_t index = 0; index < player_count; ++index) {
      ScenarioPlayer& player = add_player(scenario, start_east_m, end_east_m);
      player.waypoints.front().time_s = player.taps.front().start_s = start_s + interval_s * static_cast<double>(index);
    }
  }

  /// Restarts the edges, so that their first loads take load_time too.
  void start_cluster(const Scenario& scenario) {
    options.history = &frame_counter_;
    cluster.emplace(scenario, static_cast<const Game&>(*this), options);
    for (const auto& edge : cluster->get_sites()) {
      edge->crash();
      edge->set_renderer_step_time([this](RendererStep step) { return get_step_time(step); });
      edge->start();
    }
  }

  /// Starts site_count sites, and returns 2 s after player_count players have joined the first.
  void start_with_players(std::size_t site_count, std::size_t player_count, double duration_s = 30) {
    Scenario scenario = create_street(site_count, duration_s);
    add_arrivals(scenario, player_count, join_time_s, 0.2);
    start_cluster(scenario);
    cluster->advance_time(from_seconds(join_time_s + 0.2 * static_cast<double>(player_count) + 2));
  }

  [[nodiscard]] EdgeStatistics get_statistics(std::string_view site_id = "s1") const {
    return cluster->get_site(site_id).get_statistics();
  }

  /// Advances time, and returns the frames that the players have displayed per second.
  double measure_frame_rate(Duration duration = 2s) {
    const std::uint64_t frame_count = cluster->get_player_counters().frame_count;
    cluster->advance_time(duration);
    return static_cast<double>(cluster->get_player_counters().frame_count - frame_count) / to_seconds(duration);
  }

  /// Advances time, and returns how many players have missed no refresh.
  std::int64_t count_unaffected_players(Duration duration) {
    frame_counter_.counts.clear();
    cluster->advance_time(duration);
    return std::ranges::count_if(frame_counter_.counts,
                                 [&](const auto& entry) { return entry.second >= count_ticks(duration); });
  }

  ClusterOptions options;
  GameProfile profile = get_tiny_game().get_profile();
  bool is_asynchronous = true;
  bool is_resettable = false;
  Duration load_time{};
  Duration destruction_time{};
  /// From submission to completion. A synchronous renderer blocks for that time.
  Duration frame_latency{};
  /// What each frame adds to a renderer's report.
  RendererUsage frame_usage;
  /// Replaces the time of the next step of its kind.
  std::map<RendererStep, Duration> next_step_times;
  /// Runs before each creation, and may throw.
  std::function<void()> create_hook = [] {};
  /// Runs before each asynchronous frame. It returns false to leave the frame incomplete.
  std::function<bool(const RenderRequest&, RendererListener&, RenderResult&)> frame_hook = [](auto&&...) {
    return true;
  };

  mutable int creation_count = 0;
  mutable int live_count = 0;
  mutable int reset_count = 0;
  mutable std::size_t in_flight_count_max = 0;
  /// The calls that renderer.h rules out.
  mutable std::set<std::string> violations;

 private:
  struct FrameCounter final : HistorySink {
    void record_frame(std::size_t player_index, const FrameRecord& /*frame*/) override { ++counts[player_index]; }
    void record_input(std::size_t, InputSequence, InputKind, ByteView, std::int64_t) override {}
    void record_acknowledgement(std::size_t, InputSequence, Tick, std::int64_t) override {}
    void record_handover(std::size_t, const HandoverRecord&) override {}
    void record_join_refusal(std::size_t, std::int64_t) override {}
    void record_leave(std::size_t) override {}

    std::map<std::size_t, std::int64_t> counts;
  };
  FrameCounter frame_counter_;

 protected:
  mutable std::optional<SimulatedCluster> cluster;

 private:
  class Engine final : public AsyncRenderer {
   public:
    Engine(const EngineFixture& test, RendererListener& listener) : test_(test), listener_(listener) {
      ++test_.live_count;
      listener_.report_usage(usage_);
    }
    Engine(const Engine&) = delete;
    Engine& operator=(const Engine&) = delete;
    ~Engine() override { --test_.live_count; }

    void advance(const Scene& scene) override {
      check_scene(scene);
      renderer_->advance(scene);
    }

    void submit_frame(const RenderRequest& request) override {
      check_scene(request.scene);
      check_rule(buffer_indexes_->insert(request.buffer_index).second, "buffer_in_flight");
      test_.in_flight_count_max = std::max(test_.in_flight_count_max, buffer_indexes_->size());
      if (std::exchange(is_first_frame_, false)) {
        check_rule(std::ranges::count(request.frame, 0) == std::ssize(request.frame), "pixels_of_another_session");
      }
      Bytes pixels(test_.profile.frame_format.get_frame_size());
      renderer_->render(request.scene, pixels);
      RenderResult result;
      if (!test_.frame_hook(request, listener_, result)) {
        return;
      }
      test_.cluster->schedule_at(test_.cluster->get_time() + test_.frame_latency,
                                 [=, this, indexes = std::weak_ptr(buffer_indexes_)] {
                                   if (!indexes.expired()) {
                                     std::copy_n(pixels.begin(), request.frame.size(), request.frame.begin());
                                     buffer_indexes_->erase(request.buffer_index);
                                     usage_.cpu_time += test_.frame_usage.cpu_time;
                                     usage_.device_time += test_.frame_usage.device_time;
                                     listener_.report_usage(usage_);
                                     listener_.complete_frame(result);
                                   }
                                 });
    }

    [[nodiscard]] bool reset_for_reuse() override {
      check_rule(buffer_indexes_->empty(), "reset_with_frame_in_flight");
      test_.reset_count += test_.is_resettable ? 1 : 0;
      renderer_ = get_tiny_game().create_renderer({});
      session_id_ = tick_ = state_tick_ = 0;
      is_first_frame_ = true;
      return test_.is_resettable;
    }

   private:
    void check_rule(bool has_held, const char* name) const {
      if (!has_held) {
        test_.violations.insert(name);
      }
    }

    void check_scene(const Scene& scene) {
      const EntityId previous_id = std::exchange(session_id_, scene.avatar->id);
      check_rule(previous_id == 0 || previous_id == session_id_, "session_changed_without_reset");
      if (scene.is_second_rendering) {
        check_rule(test_.profile.has_second_rendering && scene.tick <= tick_, "unexpected_second_rendering");
        return;
      }
      check_rule(std::exchange(tick_, scene.tick) < scene.tick, "tick_decreased");
      check_rule(std::exchange(state_tick_, scene.state_tick) <= scene.state_tick, "state_tick_decreased");
      check_rule(scene.state_tick <= scene.tick, "state_tick_after_tick");
    }

    const EngineFixture& test_;
    RendererListener& listener_;
    std::unique_ptr<Renderer> renderer_ = get_tiny_game().create_renderer({});
    std::shared_ptr<std::set<std::size_t>> buffer_indexes_ = std::make_shared<std::set<std::size_t>>();
    RendererUsage usage_{.memory_bytes = test_.frame_usage.memory_bytes};
    EntityId session_id_ = 0;
    api::Tick tick_ = 0;
    api::Tick state_tick_ = 0;
    bool is_first_frame_ = true;
  };

  void TearDown() override { EXPECT_THAT(violations, testing::IsEmpty()); }

  [[nodiscard]] const GameProfile& get_profile() const override { return profile; }

  [[nodiscard]] std::unique_ptr<AsyncRenderer> create_async_renderer(const RendererSettings& /*settings*/,
                                                                     RendererListener& listener) const override {
    create_hook();
    ++creation_count;
    return is_asynchronous ? std::make_unique<Engine>(*this, listener) : nullptr;
  }

  Duration get_step_time(RendererStep step) {
    if (const auto next = next_step_times.extract(step)) {
      return next.mapped();
    }
    if (step == RendererStep::frame) {
      return is_asynchronous ? Duration{} : frame_latency;
    }
    if (step == RendererStep::load) {
      return load_time;
    }
    return step == RendererStep::destroy ? destruction_time : Duration{};
  }
};

}  // namespace twinrender
