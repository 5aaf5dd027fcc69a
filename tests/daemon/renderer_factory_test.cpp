#include "daemon/renderer_factory.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>
#include <set>
#include <thread>

#include "daemon/cpu_clock.h"
#include "support/known_issue.h"
#include "support/marker_game.h"
#include "support/wait_until.h"
#include "thread_states.h"

namespace twinrender {
namespace {

void consume_cpu_time(Duration cpu_time) {
  const Duration end_time = read_cpu_clock() + cpu_time;
  while (read_cpu_clock() < end_time) {
  }
}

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

  void request_renderers(int renderer_count, double core_count = 1) {
    for (int index = 0; index < renderer_count; ++index) {
      renderers.push_back(factory->create_renderer(*this, {}, core_count));
    }
  }

  void wait_for_renderers() {
    wait_until([&] { return std::ranges::all_of(renderers, &Renderer::is_ready); });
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
  std::latch started(1);
  create_hook = [&] {
    started.count_down();
    status = released.wait_for(30s);
  };
  request_renderers(1);
  started.wait();
  EXPECT_FALSE(renderers.back()->is_ready());
  renderers.clear();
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
TEST_F(RendererFactoryTest, cpu_bound_creations_do_not_all_share_one_core) {
  constexpr int creation_count = 8;
  std::atomic<int> running_count = 0;
  create_hook = [&] {
    EXPECT_LE(++running_count, creation_count / 2);
    consume_cpu_time(250ms);
    --running_count;
  };
  factory.emplace().measure_creation(*this, {}, 100);
  request_renderers(creation_count);
  wait_for_renderers();
}

TEST_F(RendererFactoryTest, known_issue_creations_that_become_cpu_bound_do_not_all_share_one_core) {
  constexpr int creation_count = 8;
  std::atomic<int> running_count = 0;
  std::atomic<bool> have_most_overlapped = false;
  create_hook = [&] {
    if (++running_count > creation_count / 2) {
      have_most_overlapped = true;
    }
    while (!have_most_overlapped && read_cpu_clock() < 900ms) {
    }
    --running_count;
  };
  // A creation with core_count=0 holds the others in the queue until all are requested.
  request_renderers(1, 0);
  wait_until(are_other_threads_sleeping);
  request_renderers(creation_count);
  wait_until(are_other_threads_sleeping);
  renderers.erase(renderers.begin());
  wait_for_renderers();
  EXPECT_KNOWN_FAILURE(EXPECT_FALSE(have_most_overlapped));
}

TEST_F(RendererFactoryTest, cpu_bound_creations_use_every_core) {
  constexpr int core_count = 3;
  create_hook = [] { consume_cpu_time(250ms); };
  factory.emplace().measure_creation(*this, {}, 100);
  std::atomic<int> started_count = 0;
  create_hook = [&] {
    ++started_count;
    while (started_count < core_count && read_cpu_clock() < 900ms) {
    }
    EXPECT_EQ(started_count, core_count);
  };
  request_renderers(core_count, core_count);
  wait_for_renderers();
}

TEST_F(RendererFactoryTest, blocked_creations_run_in_parallel) {
  constexpr int creation_count = 20;
  for (const Duration cpu_time : {0ms, 50ms}) {
    renderers.clear();
    create_hook = [&] { consume_cpu_time(cpu_time); };
    factory.emplace().measure_creation(*this, {}, 100);
    std::latch all_started(creation_count);
    create_hook = [&] {
      consume_cpu_time(cpu_time);
      all_started.arrive_and_wait();
    };
    request_renderers(creation_count);
    wait_for_renderers();
  }
}

TEST_F(RendererFactoryTest, a_spinning_creation_blocks_no_other_and_abandoned_ones_never_start) {
  std::atomic<int> started_count = 0;
  std::atomic<bool> is_spinning = false;
  create_hook = [&] {
    if (++started_count == 1) {
      consume_cpu_time(500ms);
      is_spinning = true;
      while (is_spinning) {
      }
    }
  };
  request_renderers(1);
  wait_until([&] { return is_spinning.load(); });
  request_renderers(3);
  std::this_thread::sleep_for(20ms);
  renderers.clear();
  request_renderers(1);
  EXPECT_NO_THROW(wait_for_renderers());
  is_spinning = false;
  renderers.clear();
  factory.reset();
  EXPECT_EQ(started_count, 2);
}

TEST_F(RendererFactoryTest, a_failed_creation_reaches_the_caller) {
  create_hook = [] { throw std::invalid_argument("no assets"); };
  const std::unique_ptr<Renderer> renderer = factory->create_renderer(*this, {});
  EXPECT_THROW(wait_until([&] { return renderer->is_ready(); }), std::invalid_argument);
}

}  // namespace
}  // namespace twinrender
