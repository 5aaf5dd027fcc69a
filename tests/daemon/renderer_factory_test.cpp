#include "daemon/renderer_factory.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <ctime>
#include <future>
#include <set>
#include <thread>

#include "support/known_issue.h"
#include "support/marker_game.h"
#include "support/wait_until.h"

namespace twinrender {
namespace {

/// Its renderers take creation_time and create_hook to create, and record the threads that use them.
class RendererFactoryTest : public testing::Test, protected MarkerGame {
 protected:
  RendererFactoryTest() {
    factory->measure_creation(*this, {}, 100);
    thread_ids.clear();
  }

  /// Creates a renderer that lives as long as the test, and returns the thread of its creation.
  std::thread::id add_renderer() {
    thread_ids.clear();
    renderers.push_back(factory->create_renderer(*this, {}));
    while (!renderers.back()->is_ready()) {
      std::this_thread::yield();
    }
    return *thread_ids.begin();
  }

  std::chrono::milliseconds creation_time = 5ms;
  std::function<void()> create_hook = [] {};
  mutable std::mutex thread_ids_mutex;
  mutable std::set<std::thread::id> thread_ids;
  mutable std::atomic<int> destruction_count = 0;
  std::optional<RendererFactory> factory{std::in_place};
  std::vector<std::unique_ptr<Renderer>> renderers;

 private:
  class RecordingRenderer final : public Renderer {
   public:
    explicit RecordingRenderer(const RendererFactoryTest& test) : test_(test) { record_thread(); }
    ~RecordingRenderer() override {
      record_thread();
      ++test_.destruction_count;
      test_.destruction_count.notify_all();
    }

    void advance(const Scene& /*scene*/) override { throw std::runtime_error("advance() has failed"); }
    void render(const Scene& scene, MutableByteView frame) override {
      record_thread();
      std::ranges::fill(frame, scene.tick);
    }

   private:
    void record_thread() {
      const std::scoped_lock lock(test_.thread_ids_mutex);
      test_.thread_ids.insert(std::this_thread::get_id());
    }

    const RendererFactoryTest& test_;
  };

  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& /*settings*/) const override {
    std::this_thread::sleep_for(creation_time);
    create_hook();
    return std::make_unique<RecordingRenderer>(*this);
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

TEST_F(RendererFactoryTest, a_slow_creation_after_fast_ones_gets_a_thread) {
  creation_time = {};
  for (int index = 0; index < 20; ++index) {
    add_renderer();
  }
  creation_time = 5ms;
  EXPECT_NE(add_renderer(), std::this_thread::get_id());
}

TEST_F(RendererFactoryTest, the_measurement_reuses_no_destroyed_renderer) {
  destruction_count = 0;
  create_hook = [&] { EXPECT_EQ(destruction_count, 0); };
  factory.emplace().measure_creation(*this, {}, 100);
}

TEST_F(RendererFactoryTest, the_measurement_needs_only_one_renderer_at_a_time) {
  for (const std::size_t renderer_count_max : {1, 100}) {
    int creation_count = destruction_count;
    create_hook = [&] {
      if (creation_count > destruction_count) {
        EXPECT_GT(renderer_count_max, 1U);
        throw std::runtime_error("the only context is in use");
      }
      ++creation_count;
    };
    EXPECT_NO_THROW(factory.emplace().measure_creation(*this, {}, renderer_count_max));
  }
}

TEST_F(RendererFactoryTest, a_slow_first_creation_causes_no_threads) {
  create_hook = [&] { creation_time = {}; };
  factory.emplace().measure_creation(*this, {}, 100);
  EXPECT_EQ(add_renderer(), std::this_thread::get_id());
}

TEST_F(RendererFactoryTest, renderers_return_to_the_caller_once_slow_creations_are_amortized) {
  creation_time = {};
  while (add_renderer() != std::this_thread::get_id()) {
    const int expected_count = destruction_count + 1;
    renderers.clear();
    destruction_count.wait(expected_count - 1);
    ASSERT_LT(expected_count, 10'000);
  }
}

TEST_F(RendererFactoryTest, known_issue_the_first_slow_creation_gets_a_thread) {
  creation_time = {};
  factory.emplace().measure_creation(*this, {}, 100);
  creation_time = 20ms;
  const std::thread::id creator_id = add_renderer();
  EXPECT_KNOWN_FAILURE(EXPECT_NE(creator_id, std::this_thread::get_id()));
}

// Creations that share a core all end late, so their clients time out and repeat them.
TEST_F(RendererFactoryTest, known_issue_cpu_bound_creations_do_not_all_share_one_core) {
  constexpr int creation_count = 8;
  std::atomic<int> running_count = 0;
  std::atomic<bool> have_all_overlapped = false;
  create_hook = [&] {
    if (++running_count == creation_count) {
      have_all_overlapped = true;
    }
    const std::clock_t end_time = std::clock() + 2 * CLOCKS_PER_SEC;
    while (!have_all_overlapped && std::clock() < end_time) {
    }
    --running_count;
  };
  std::jthread([&] {
    cpu_set_t cores{};
    CPU_SET(sched_getcpu(), &cores);
    ASSERT_EQ(sched_setaffinity(0, sizeof cores, &cores), 0);
    for (int index = 0; index < creation_count; ++index) {
      renderers.push_back(factory->create_renderer(*this, {}));
    }
  }).join();
  renderers.clear();
  factory.reset();
  EXPECT_KNOWN_FAILURE(EXPECT_FALSE(have_all_overlapped));
}

TEST_F(RendererFactoryTest, a_failed_creation_reaches_the_caller) {
  create_hook = [] { throw std::invalid_argument("no assets"); };
  const std::unique_ptr<Renderer> renderer = factory->create_renderer(*this, {});
  EXPECT_THROW(wait_until([&] { return renderer->is_ready(); }), std::invalid_argument);
}

}  // namespace
}  // namespace twinrender
