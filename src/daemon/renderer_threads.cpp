#include "daemon/renderer_threads.h"

#include <pthread.h>
#include <sched.h>

#include <atomic>
#include <thread>

#include "daemon/host_requirements.h"
#include "daemon/wake_signal.h"
#include "engine_process/child_process_meter.h"
#include "runtime/cpu_clock.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

std::atomic<bool>& get_abandonment_flag() {
  static std::atomic<bool> flag = false;
  return flag;
}

/// What one thread shares with its executor.
struct ThreadState {
  WakeSignal signal;
  std::mutex mutex;                 ///< Guards the members below.
  std::optional<pthread_t> handle;  ///< Set while the thread runs.
  bool is_in_scene = false;
  MeasuredUsage usage;
  Duration final_cpu_time{};
};

}  // namespace

/// It outlives RendererThreads if a thread does.
struct RendererThreads::SharedState {
  void reload_memory() {
    const HostMemory measured = measure_memory();
    const std::scoped_lock lock(mutex);
    memory = measured;
  }

  std::shared_ptr<const Game> game;
  std::mutex mutex;
  std::condition_variable thread_ended;
  std::size_t thread_count = 0;
  HostMemory memory;
};

class RendererThreads::Thread final : public RendererExecutor {
 public:
  Thread(const std::shared_ptr<SharedState>& shared, std::unique_ptr<RendererDriver> driver) {
    driver->get_slot().attach_driver([state = state_] { state->signal.notify(); });
    const std::scoped_lock lock(shared->mutex);
    std::thread([shared, state = state_, driver = std::move(driver)] {
      run_driver(*driver, *state, *shared);
      const std::scoped_lock exit_lock(shared->mutex);
      --shared->thread_count;
      shared->thread_ended.notify_all();
    }).detach();
    ++shared->thread_count;
  }

  [[nodiscard]] MeasuredUsage get_usage() const override {
    const std::scoped_lock lock(state_->mutex);
    return state_->usage;
  }

  [[nodiscard]] Duration read_cpu_time() const override {
    const std::scoped_lock lock(state_->mutex);
    if (clockid_t clock_id{}; state_->handle && pthread_getcpuclockid(*state_->handle, &clock_id) == 0) {
      return read_cpu_clock(clock_id).value_or(Duration{});
    }
    return state_->final_cpu_time;
  }

  void deprioritize_stuck_call() override {
    const std::scoped_lock lock(state_->mutex);
    if (state_->handle && state_->is_in_scene) {
      const sched_param parameters{};
      pthread_setschedparam(*state_->handle, SCHED_IDLE, &parameters);
    }
  }

 private:
  static void run_driver(RendererDriver& driver, ThreadState& state, SharedState& shared) {
    const auto change_state = [&](const auto& action) {
      const std::scoped_lock lock(state.mutex);
      action();
    };
    pthread_setname_np(pthread_self(), "renderer");
    change_state([&] { state.handle = pthread_self(); });
    ChildProcessMeter children;
    TimePoint child_search_time = Clock::now();
    for (RendererStep step = driver.get_next_step(); step != RendererStep::exit; step = driver.get_next_step()) {
      if (step == RendererStep::none) {
        state.signal.wait();
        continue;
      }
      if (step == RendererStep::poll_load) {
        std::this_thread::sleep_for(load_poll_interval);
      }
      change_state([&] { state.is_in_scene = step == RendererStep::advance || step == RendererStep::frame; });
      driver.run_step(step);
      if (const TimePoint now = Clock::now(); driver.is_awaiting_publication() || now >= child_search_time) {
        child_search_time = now + ChildProcessMeter::search_interval;
        if (std::vector<pid_t> child_ids = list_thread_children();
            child_ids.empty() || driver.is_awaiting_publication()) {
          children.find_processes(std::move(child_ids));
        } else {
          children.start_search([child_ids] { return child_ids; });
        }
      }
      const MeasuredUsage usage{children.read_cpu_time(), children.get_memory_bytes()};
      change_state([&] {
        state.is_in_scene = false;
        state.usage = usage;
      });
      if (driver.is_awaiting_publication()) {
        shared.reload_memory();
        driver.publish_renderer();
      }
    }
    change_state([&] {
      state.final_cpu_time = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID).value_or(Duration{});
      state.handle.reset();
    });
  }

  std::shared_ptr<ThreadState> state_ = std::make_shared<ThreadState>();
};

RendererThreads::RendererThreads(std::shared_ptr<const Game> game, Duration exit_timeout)
    : exit_timeout_(exit_timeout), state_(std::make_shared<SharedState>()) {
  state_->game = std::move(game);
  reload_memory();
}

RendererThreads::~RendererThreads() {
  std::unique_lock lock(state_->mutex);
  if (state_->thread_ended.wait_for(lock, exit_timeout_, [this] { return state_->thread_count == 0; })) {
    state_->game.reset();
  } else {
    get_abandonment_flag() = true;
  }
}

bool has_abandoned_renderer_threads() {
  return get_abandonment_flag();
}

std::unique_ptr<RendererExecutor> RendererThreads::start_thread(std::unique_ptr<RendererDriver> driver) {
  return std::make_unique<Thread>(state_, std::move(driver));
}

void RendererThreads::reload_memory() {
  // Only a RendererPool reads the result.
  if (state_->game && !state_->game->get_profile().has_inline_renderers) {
    state_->reload_memory();
  }
}

HostMemory RendererThreads::get_memory() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->memory;
}

}  // namespace twinrender
