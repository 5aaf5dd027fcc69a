// The stand-in game with the delays of an engine, which are sleeps. It has every command of twinrender, and reads
// ENGINE_LOAD_MS, ENGINE_LATENCY_MS and ENGINE_DESTRUCTION_MS. ENGINE_SYNCHRONOUS=1 selects the Renderer interface.
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <cstdlib>
#include <thread>

#include "creatures/creatures_game.h"
#include "simulator/forwarding_game.h"
#include "twinrender/command_line.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

int read_option(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing changes the environment.
  return value != nullptr ? std::stoi(value) : 0;
}

struct EngineDelays {
  std::chrono::milliseconds load{read_option("ENGINE_LOAD_MS")};
  std::chrono::milliseconds latency{read_option("ENGINE_LATENCY_MS")};
  std::chrono::milliseconds destruction{read_option("ENGINE_DESTRUCTION_MS")};
};

/// Draws at once, and completes the frame after the latency.
class AsyncEngine final : public AsyncRenderer {
 public:
  AsyncEngine(std::unique_ptr<Renderer> renderer, RendererListener& listener, const EngineDelays& delays)
      : renderer_(std::move(renderer)), listener_(listener), delays_(delays) {
    std::this_thread::sleep_for(delays_.load);
  }
  AsyncEngine(const AsyncEngine&) = delete;
  AsyncEngine& operator=(const AsyncEngine&) = delete;
  ~AsyncEngine() override { std::this_thread::sleep_for(delays_.destruction); }

  void advance(const Scene& scene) override { renderer_->advance(scene); }
  void submit_frame(const RenderRequest& request) override {
    const Clock::time_point completion_time = Clock::now() + delays_.latency;
    renderer_->render(request.scene, request.frame);
    asio::post(fence_thread_, [this, completion_time] {
      std::this_thread::sleep_until(completion_time);
      listener_.complete_frame({});
    });
  }

 private:
  std::unique_ptr<Renderer> renderer_;
  RendererListener& listener_;
  EngineDelays delays_;
  asio::thread_pool fence_thread_{1};
};

/// Waits for the latency within render().
class BlockingEngine final : public Renderer {
 public:
  BlockingEngine(std::unique_ptr<Renderer> renderer, const EngineDelays& delays)
      : renderer_(std::move(renderer)), delays_(delays) {
    std::this_thread::sleep_for(delays_.load);
  }
  BlockingEngine(const BlockingEngine&) = delete;
  BlockingEngine& operator=(const BlockingEngine&) = delete;
  ~BlockingEngine() override { std::this_thread::sleep_for(delays_.destruction); }

  void advance(const Scene& scene) override { renderer_->advance(scene); }
  void render(const Scene& scene, MutableByteView frame) override {
    const Clock::time_point completion_time = Clock::now() + delays_.latency;
    renderer_->render(scene, frame);
    std::this_thread::sleep_until(completion_time);
  }

 private:
  std::unique_ptr<Renderer> renderer_;
  EngineDelays delays_;
};

class EmulatedEngineGame final : public ForwardingGame {
 public:
  explicit EmulatedEngineGame(std::unique_ptr<Game> game) : ForwardingGame(*game), game_(std::move(game)) {
    profile_.has_inline_renderers = false;
  }

  [[nodiscard]] const GameProfile& get_profile() const override { return profile_; }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return std::make_unique<BlockingEngine>(game_->create_renderer(settings), delays_);
  }
  [[nodiscard]] std::unique_ptr<AsyncRenderer> create_async_renderer(const RendererSettings& settings,
                                                                     RendererListener& listener) const override {
    return is_synchronous_ ? nullptr
                           : std::make_unique<AsyncEngine>(game_->create_renderer(settings), listener, delays_);
  }
  [[nodiscard]] std::unique_ptr<Game> create_scaled_game(std::uint32_t frame_scale) const override {
    return std::make_unique<EmulatedEngineGame>(game_->create_scaled_game(frame_scale));
  }

 private:
  std::unique_ptr<Game> game_;
  GameProfile profile_ = game_->get_profile();
  EngineDelays delays_;
  bool is_synchronous_ = read_option("ENGINE_SYNCHRONOUS") != 0;
};

}  // namespace
}  // namespace twinrender

int main(int argc, char** argv) {
  return twinrender::run_command_line(argc, argv, twinrender::EmulatedEngineGame(twinrender::create_creatures_game()));
}
