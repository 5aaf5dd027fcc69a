// A RendererPool on real threads.
#include "daemon/renderer_threads.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <future>
#include <set>
#include <thread>

#include "edge/renderers/renderer_pool.h"
#include "runtime/cpu_clock.h"
#include "simulator/forwarding_game.h"
#include "simulator/tiny_game.h"
#include "support/wait_until.h"

namespace twinrender {
namespace {

void spin_for(Duration cpu_time) {
  const Duration end_time = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID).value() + cpu_time;
  while (read_cpu_clock(CLOCK_THREAD_CPUTIME_ID) < end_time) {
  }
}

/// Its synchronous renderers run the hooks, and record the threads that use them.
class RendererThreadsTest : public testing::Test, private ForwardingGame, private EdgeHost {
 protected:
  RendererThreadsTest() : ForwardingGame(get_tiny_game()) {
    pool.emplace(settings, static_cast<const Game&>(*this), failures);
  }

  void run_until(const std::function<bool()>& condition) {
    wait_until([&] {
      pool->update(std::chrono::steady_clock::now(), {100, spare_core_count}, *this);
      return condition();
    });
  }

  std::shared_ptr<InstanceRecord> request_renderer() {
    auto record = std::make_shared<InstanceRecord>();
    pool->request_renderer(record, AttemptKind::join);
    return record;
  }

  std::shared_ptr<InstanceRecord> acquire_renderer() {
    std::shared_ptr<InstanceRecord> record = request_renderer();
    run_until([&] { return record->has_renderer_slot.load(); });
    return record;
  }

  Bytes render_frame(const InstanceRecord& record, api::Tick tick) {
    record.renderer_slot->queue_frame({}, {.tick = tick, .avatar = &avatar}, {}, {});
    std::optional<CompletedFrame> frame;
    run_until([&] { return (frame = record.renderer_slot->take_completed_frame()).has_value(); });
    return {frame->image.pixels.begin(), frame->image.pixels.end()};
  }

  void stop_pool() {
    pool.reset();
    threads.reset();
  }

  EdgeSettings settings{.spare_renderer_count = 0};
  double spare_core_count = 1;
  Entity avatar;
  std::function<void()> create_hook = [] {};
  std::function<void(api::Tick)> render_hook = [](api::Tick) {};
  std::atomic<bool> is_loaded = true;
  mutable std::mutex thread_ids_mutex;
  mutable std::set<std::thread::id> thread_ids;
  mutable std::atomic<int> destruction_count = 0;
  Mailbox<RendererFailure> failures{8};
  std::optional<RendererThreads> threads{std::in_place, nullptr, 60s};
  std::optional<RendererPool> pool;

 private:
  class RecordingRenderer final : public Renderer {
   public:
    explicit RecordingRenderer(const RendererThreadsTest& test) : test_(test) { record_thread(); }
    RecordingRenderer(const RecordingRenderer&) = delete;
    RecordingRenderer& operator=(const RecordingRenderer&) = delete;
    ~RecordingRenderer() override {
      record_thread();
      ++test_.destruction_count;
    }

    [[nodiscard]] bool is_ready() const override { return test_.is_loaded; }
    void advance(const Scene& /*scene*/) override { throw std::runtime_error("advance() has failed"); }
    void render(const Scene& scene, MutableByteView frame) override {
      record_thread();
      test_.render_hook(scene.tick);
      std::ranges::fill(frame, scene.tick);
    }

   private:
    void record_thread() {
      const std::scoped_lock lock(test_.thread_ids_mutex);
      test_.thread_ids.insert(std::this_thread::get_id());
    }

    const RendererThreadsTest& test_;
  };

  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& /*settings*/) const override {
    create_hook();
    return std::make_unique<RecordingRenderer>(*this);
  }
  [[nodiscard]] std::unique_ptr<RendererExecutor> start_renderer(std::unique_ptr<RendererDriver> driver) override {
    return threads->start_thread(std::move(driver));
  }
};

TEST_F(RendererThreadsTest, a_renderer_is_created_called_and_destroyed_on_one_other_thread) {
  const std::shared_ptr<InstanceRecord> record = acquire_renderer();
  EXPECT_THAT(render_frame(*record, 7), testing::Each(7));
  record->renderer_slot->queue_advance({.avatar = &avatar});
  EXPECT_THROW(render_frame(*record, 8), std::runtime_error);
  stop_pool();
  EXPECT_EQ(destruction_count, 1);
  EXPECT_THAT(thread_ids, testing::ElementsAre(testing::Ne(std::this_thread::get_id())));
}

TEST_F(RendererThreadsTest, a_blocked_creation_after_a_fast_one_does_not_block_the_caller) {
  const std::shared_ptr<InstanceRecord> resident = acquire_renderer();
  std::promise<void> release;
  std::future_status status{};
  const std::future<void> released = release.get_future();
  create_hook = [&] { status = released.wait_for(30s); };
  const std::shared_ptr<InstanceRecord> arrival = request_renderer();
  EXPECT_THAT(render_frame(*resident, 7), testing::Each(7));
  EXPECT_FALSE(arrival->has_renderer_slot);
  release.set_value();
  stop_pool();
  EXPECT_EQ(status, std::future_status::ready);
}

TEST_F(RendererThreadsTest, a_renderer_is_assigned_only_once_it_is_ready) {
  is_loaded = false;
  const std::shared_ptr<InstanceRecord> record = request_renderer();
  run_until([update_count = 0]() mutable { return ++update_count == 5; });
  EXPECT_FALSE(record->has_renderer_slot);
  is_loaded = true;
  run_until([&] { return record->has_renderer_slot.load(); });
}

TEST_F(RendererThreadsTest, a_hung_call_blocks_no_other_renderer_and_yields_its_core) {
  std::atomic<int> policy = -1;
  render_hook = [&](api::Tick tick) {
    if (tick == 1) {
      wait_until([&] { return (policy = sched_getscheduler(0)) == SCHED_IDLE; });
    }
  };
  const std::shared_ptr<InstanceRecord> hung = acquire_renderer();
  hung->renderer_slot->queue_frame({}, {.tick = 1, .avatar = &avatar}, {}, {});
  run_until([&] { return policy != -1; });
  EXPECT_THAT(render_frame(*acquire_renderer(), 7), testing::Each(7));
  hung->has_renderer_failed = hung->is_renderer_released = true;
  run_until([&] { return destruction_count == 1; });
  EXPECT_EQ(policy, SCHED_IDLE);
}

// Creations that share a core all end late.
TEST_F(RendererThreadsTest, cpu_bound_creations_do_not_all_share_one_core_and_are_no_cost_of_frames) {
  constexpr int creation_count = 8;
  spare_core_count = 0.05;
  std::atomic<int> running_count = 0;
  std::atomic<bool> have_all_overlapped = false;
  create_hook = [&] {
    if (++running_count == creation_count - 1) {
      have_all_overlapped = true;
    }
    spin_for(100ms);
    --running_count;
  };
  std::shared_ptr<InstanceRecord> record;
  for (int index = 0; index < creation_count; ++index) {
    record = request_renderer();
  }
  run_until([&] { return record->has_renderer_slot.load(); });
  EXPECT_FALSE(have_all_overlapped);
  EXPECT_GE(pool->take_work().background_cpu_time, creation_count * 100ms);
}

TEST_F(RendererThreadsTest, a_departure_gets_a_renderer_before_the_optional_handovers) {
  std::vector<std::shared_ptr<InstanceRecord>> records;
  is_loaded = false;
  for (const bool is_departure : {false, false, true}) {
    records.push_back(std::make_shared<InstanceRecord>());
    records.back()->role = StreamRole::twin;
    records.back()->is_departure = is_departure;
    pool->request_renderer(records.back(), AttemptKind::handover);
  }
  EXPECT_LT(records.back()->load_delay_ms, records[1]->load_delay_ms);
  is_loaded = true;
  run_until([&] { return records.front()->has_renderer_slot.load(); });
  EXPECT_TRUE(records.back()->has_renderer_slot);
}

TEST_F(RendererThreadsTest, a_failed_creation_ends_the_instance_that_waits) {
  create_hook = [] { throw std::invalid_argument("no assets"); };
  const std::shared_ptr<InstanceRecord> record = request_renderer();
  run_until([&] { return record->has_ended(); });
  EXPECT_TRUE(record->has_renderer_failed);
  EXPECT_EQ(failures.take_all().at(0).message, "no assets");
}

TEST_F(RendererThreadsTest, the_child_process_of_a_renderer_counts_without_a_report) {
  pid_t process_id = 0;
  create_hook = [&] {
    const std::array<const char*, 4> arguments{"sh", "-c", "while kill -0 $PPID; do :; done", nullptr};
    ASSERT_EQ(posix_spawnp(&process_id, "sh", nullptr, nullptr, const_cast<char**>(arguments.data()), environ), 0);
  };
  const std::shared_ptr<InstanceRecord> record = acquire_renderer();
  Duration cpu_time{};
  EdgeStatistics statistics;
  wait_until([&] {
    render_frame(*record, 1);
    pool->fill_statistics(statistics);
    return (cpu_time += pool->take_work().external_cpu_time) > 50ms && statistics.renderer_memory_bytes > 0;
  });
  kill(process_id, SIGKILL);
  waitpid(process_id, nullptr, 0);
}

}  // namespace
}  // namespace twinrender
