#include "daemon/renderer_factory.h"

#include <absl/functional/function_ref.h>
#include <sched.h>
#include <sys/resource.h>

#include <condition_variable>
#include <ctime>
#include <functional>
#include <optional>
#include <stdexcept>
#include <thread>
#include <vector>

#include "protocol/time.h"

namespace twinrender {

/// Creates, calls and destroys one renderer.
class RendererThread {
 public:
  using Creator = std::function<std::unique_ptr<Renderer>()>;

  explicit RendererThread(Creator create) : policy_(sched_getscheduler(0)) {
    sched_getparam(0, &priority_);
    thread_ = std::jthread([this, create = std::move(create)] { run_renderer(create); });
  }

  [[nodiscard]] bool has_creation_ended() const { return has_creation_ended_; }
  [[nodiscard]] bool has_finished() const { return has_finished_; }

  /// Waits for action, and throws what it or the creation has thrown.
  void call_renderer(absl::FunctionRef<void(Renderer&)> action) {
    std::unique_lock lock(mutex_);
    action_.emplace(action);
    condition_.notify_all();
    condition_.wait(lock, [&] { return !action_; });
    if (failure_) {
      std::rethrow_exception(failure_);
    }
  }

  /// Does not wait for the renderer's creation or destruction.
  void request_stop() {
    const std::scoped_lock lock(mutex_);
    should_stop_ = true;
    condition_.notify_all();
  }

 private:
  void run_renderer(const Creator& create) {
    std::unique_ptr<Renderer> renderer;
    std::exception_ptr failure = catch_failure([&] {
      renderer = create();
      if (!renderer) {
        throw std::runtime_error("create_renderer() returned null");
      }
    });
    // Only the calls for which the worker waits get its real-time priority.
    sched_setscheduler(0, policy_, &priority_);
    has_creation_ended_ = true;
    std::unique_lock lock(mutex_);
    while (!should_stop_) {
      if (action_) {
        failure = failure ? failure : catch_failure([&] { (*action_)(*renderer); });
        failure_ = failure;
        action_.reset();
        condition_.notify_all();
      }
      condition_.wait(lock, [&] { return action_ || should_stop_; });
    }
    lock.unlock();
    const sched_param normal_priority{};
    sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &normal_priority);
    renderer.reset();
    has_finished_ = true;
  }

  static std::exception_ptr catch_failure(absl::FunctionRef<void()> action) {
    try {
      action();
    } catch (...) {
      return std::current_exception();
    }
    return nullptr;
  }

  int policy_;
  sched_param priority_{};
  std::atomic<bool> has_creation_ended_ = false;
  std::atomic<bool> has_finished_ = false;
  std::mutex mutex_;  ///< Guards the next three.
  std::optional<absl::FunctionRef<void(Renderer&)>> action_;
  std::exception_ptr failure_;
  bool should_stop_ = false;
  std::condition_variable condition_;
  std::jthread thread_;
};

namespace {

/// A shorter creation delays frames no more than the poll interval does.
constexpr Duration slow_creation_time = 4ms;
/// One slow creation may be a stall of the machine.
constexpr int slow_creation_count_min = 2;
/// What a fast creation deducts from the slow ones' time. A game with a cache or a pool keeps the threads while its
/// misses cost more than this per creation, and rare stalls of the machine cause none.
constexpr Duration amortized_time_per_creation = 100us;

struct ThreadUsage {
  TimePoint time;
  Duration cpu_time;
  std::int64_t voluntary_switch_count = 0;
};

ThreadUsage read_thread_usage() {
  timespec cpu_time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return {std::chrono::steady_clock::now(), cpu_time.tv_sec * 1s + cpu_time.tv_nsec * 1ns, usage.ru_nvcsw};
}

/// Returns the time since start, without preemptions unless the calling thread has also blocked.
Duration measure_call_time(const ThreadUsage& start) {
  const ThreadUsage end = read_thread_usage();
  return end.voluntary_switch_count == start.voluntary_switch_count ? end.cpu_time - start.cpu_time
                                                                    : end.time - start.time;
}

class RendererProxy final : public Renderer {
 public:
  explicit RendererProxy(RendererThread& thread) : thread_(thread) {}
  RendererProxy(const RendererProxy&) = delete;
  RendererProxy& operator=(const RendererProxy&) = delete;
  ~RendererProxy() override { thread_.request_stop(); }

  [[nodiscard]] bool is_ready() const override {
    bool is_ready = false;
    if (thread_.has_creation_ended()) {
      thread_.call_renderer([&](const Renderer& renderer) { is_ready = renderer.is_ready(); });
    }
    return is_ready;
  }
  void advance(const Scene& scene) override {
    thread_.call_renderer([&](Renderer& renderer) { renderer.advance(scene); });
  }
  void render(const Scene& scene, MutableByteView frame) override {
    thread_.call_renderer([&](Renderer& renderer) { renderer.render(scene, frame); });
  }

 private:
  RendererThread& thread_;
};

}  // namespace

RendererFactory::RendererFactory() = default;
RendererFactory::~RendererFactory() = default;

void RendererFactory::measure_creation(const Game& game, const RendererSettings& settings,
                                       std::size_t renderer_count_max) {
  // The first creation is not timed, since it may load the game's assets or reuse an earlier renderer's resources. The
  // samples live together if possible, so that none reuses another's.
  std::vector<std::unique_ptr<Renderer>> renderers;
  renderers.push_back(game.create_renderer(settings));
  for (int count = 0; count < slow_creation_count_min; ++count) {
    if (renderers.size() >= renderer_count_max) {
      renderers.pop_back();
    }
    try {
      renderers.push_back(create_timed_renderer(game, settings));
    } catch (...) {
      // The game may have resources for fewer than renderer_count_max.
      renderers.clear();
      renderers.push_back(create_timed_renderer(game, settings));
    }
  }
}

std::unique_ptr<Renderer> RendererFactory::create_renderer(const Game& game, const RendererSettings& settings) {
  if (slow_creation_count_ < slow_creation_count_min) {
    return create_timed_renderer(game, settings);
  }
  const std::scoped_lock lock(mutex_);
  threads_.remove_if([](const RendererThread& thread) { return thread.has_finished(); });
  return std::make_unique<RendererProxy>(
      threads_.emplace_back([this, &game, settings] { return create_timed_renderer(game, settings); }));
}

std::unique_ptr<Renderer> RendererFactory::create_timed_renderer(const Game& game, const RendererSettings& settings) {
  const ThreadUsage start_usage = read_thread_usage();
  std::unique_ptr<Renderer> renderer = game.create_renderer(settings);
  const Duration creation_time = measure_call_time(start_usage);
  const std::scoped_lock lock(mutex_);
  if (creation_time > slow_creation_time) {
    unamortized_time_ += creation_time;
    slow_creation_count_ = std::min(slow_creation_count_ + 1, slow_creation_count_min);
  } else if (unamortized_time_ > amortized_time_per_creation) {
    unamortized_time_ -= amortized_time_per_creation;
  } else {
    unamortized_time_ = {};
    slow_creation_count_ = 0;
  }
  return renderer;
}

}  // namespace twinrender
