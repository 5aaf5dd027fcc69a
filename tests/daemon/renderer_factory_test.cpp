#include "daemon/renderer_factory.h"

#include <gmock/gmock.h>

#include <future>
#include <set>
#include <thread>

#include "support/marker_game.h"
#include "support/wait_until.h"

namespace twinrender {
namespace {

/// Its renderers take 5 ms and create_hook to create, and record the threads that use them.
class RendererFactoryTest : public testing::Test, protected MarkerGame {
 protected:
  RendererFactoryTest() {
    factory->measure_creation(*this, {});
    thread_ids.clear();
  }

  std::function<void()> create_hook = [] {};
  mutable std::set<std::thread::id> thread_ids;
  std::optional<RendererFactory> factory{std::in_place};

 private:
  class RecordingRenderer final : public Renderer {
   public:
    explicit RecordingRenderer(std::set<std::thread::id>& ids) : thread_ids_(ids) { record_thread(); }
    ~RecordingRenderer() override { record_thread(); }

    void advance(const Scene& /*scene*/) override { throw std::runtime_error("advance() has failed"); }
    void render(const Scene& scene, MutableByteView frame) override {
      record_thread();
      std::ranges::fill(frame, scene.tick);
    }

   private:
    void record_thread() { thread_ids_.insert(std::this_thread::get_id()); }

    std::set<std::thread::id>& thread_ids_;
  };

  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& /*settings*/) const override {
    std::this_thread::sleep_for(5ms);
    create_hook();
    return std::make_unique<RecordingRenderer>(thread_ids);
  }
};

TEST_F(RendererFactoryTest, a_slow_renderer_is_created_called_and_destroyed_on_one_other_thread) {
  std::unique_ptr<Renderer> renderer = factory->create_renderer(*this, {});
  wait_until([&] { return renderer->is_ready(); });
  Bytes frame(2);
  renderer->render({.tick = 7}, frame);
  EXPECT_THAT(frame, testing::Each(7));
  EXPECT_THROW(renderer->advance({}), std::runtime_error);
  renderer.reset();
  factory.reset();
  EXPECT_THAT(thread_ids, testing::ElementsAre(testing::Ne(std::this_thread::get_id())));
}

TEST_F(RendererFactoryTest, a_blocked_creation_does_not_block_the_caller) {
  std::promise<void> release;
  std::future_status status{};
  const std::future<void> released = release.get_future();
  create_hook = [&] { status = released.wait_for(30s); };
  EXPECT_FALSE(factory->create_renderer(*this, {})->is_ready());
  release.set_value();
  factory.reset();
  EXPECT_EQ(status, std::future_status::ready);
}

TEST_F(RendererFactoryTest, a_failed_creation_reaches_the_caller) {
  create_hook = [] { throw std::invalid_argument("no assets"); };
  const std::unique_ptr<Renderer> renderer = factory->create_renderer(*this, {});
  EXPECT_THROW(wait_until([&] { return renderer->is_ready(); }), std::invalid_argument);
}

}  // namespace
}  // namespace twinrender
