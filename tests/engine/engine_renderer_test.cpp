#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <climits>
#include <condition_variable>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "engine_process/child_process_meter.h"
#include "engine_process/owned_descriptor.h"
#include "support/temporary_directory.h"
#include "twinrender/engine.h"
#include "twinrender/engine_process.h"

namespace twinrender {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// Only a test that fails waits this long.
constexpr auto test_timeout = 60s;

class RecordingListener final : public RendererListener {
 public:
  void complete_frame(const RenderResult& result) override {
    change_state([&] {
      results_.push_back(result);
      for (const Cue& cue : result.cues) {
        cues.emplace_back(cue.id, Bytes(cue.data.begin(), cue.data.end()));
      }
    });
  }
  void report_failure(std::string_view message) override {
    change_state([&] { failure_ = message; });
  }
  void report_usage(const RendererUsage& usage) override {
    change_state([&] { usage_ = usage; });
  }

  /// Returns the result of frame number frame_count.
  RenderResult wait_for_frames(std::size_t frame_count) {
    const auto lock = wait_until([&] { return results_.size() >= frame_count || !failure_.empty(); });
    EXPECT_EQ(failure_, "");
    return results_.at(frame_count - 1);
  }
  std::string wait_for_failure() {
    const auto lock = wait_until([&] { return !failure_.empty(); });
    return failure_;
  }
  RendererUsage wait_for_device_time() {
    const auto lock = wait_until([&] { return usage_.device_time > 0s; });
    return usage_;
  }
  void wait_for_usage(std::chrono::nanoseconds cpu_time_min, std::uint64_t memory_bytes_min) {
    wait_until([&] { return usage_.cpu_time >= cpu_time_min && usage_.memory_bytes >= memory_bytes_min; });
  }

  /// Read it after wait_for_frames().
  std::vector<std::pair<std::uint64_t, Bytes>> cues;

 private:
  void change_state(const auto& action) {
    const std::scoped_lock lock(mutex_);
    action();
    condition_.notify_all();
  }
  std::unique_lock<std::mutex> wait_until(const auto& predicate) {
    std::unique_lock lock(mutex_);
    EXPECT_TRUE(condition_.wait_for(lock, test_timeout, predicate));
    return lock;
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<RenderResult> results_;
  std::string failure_;
  RendererUsage usage_;
};

class EngineRendererTest : public testing::Test {
 protected:
  void start_engine(const std::string& behavior) { start_command({SCRIPTED_ENGINE_PATH, behavior}); }
  void start_command(std::vector<std::string> command) {
    settings.command = std::move(command);
    renderer = create_engine_renderer(settings, profile, listener);
  }

  /// Starts an engine behind a shell, beside a process that ignores the edge. Returns once process_ids_path has their
  /// ids.
  void start_process_tree() {
    start_command({"sh", "-c", R"(sleep 600 & echo $$ $! >"$1"; "$0" echo)", SCRIPTED_ENGINE_PATH, process_ids_path});
  }

  [[nodiscard]] std::vector<pid_t> read_process_ids() const {
    std::ifstream file(process_ids_path);
    return {std::istream_iterator<pid_t>(file), {}};
  }

  /// Returns descriptors that become readable when the processes of start_process_tree() exit.
  [[nodiscard]] std::vector<OwnedDescriptor> watch_processes() const {
    std::vector<OwnedDescriptor> descriptors;
    for (const pid_t process_id : read_process_ids()) {
      descriptors.emplace_back(
          check_system_call(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)), "pidfd_open"));
    }
    EXPECT_EQ(descriptors.size(), 2);
    return descriptors;
  }

  static void expect_exits(const std::vector<OwnedDescriptor>& descriptors) {
    for (const OwnedDescriptor& descriptor : descriptors) {
      pollfd entry{descriptor.get_value(), POLLIN};
      EXPECT_EQ(poll(&entry, 1, test_timeout / 1ms), 1);
    }
  }

  [[nodiscard]] Scene create_scene(Tick tick) const { return {tick, tick, pose, &avatar, entities}; }
  void submit_frame(Tick tick, std::size_t buffer_index = 0, MutableByteView cosmetic_mask = {}) {
    renderer->submit_frame({create_scene(tick), buffer_index, frames.at(buffer_index), cosmetic_mask});
  }
  template <typename Value>
  [[nodiscard]] Value read_frame(std::size_t offset, std::size_t buffer_index = 0) const {
    Value value;
    std::memcpy(&value, &frames.at(buffer_index).at(offset), sizeof value);
    return value;
  }

  const TemporaryDirectory directory;
  const std::string process_ids_path = directory.get_path() / "process_ids";
  GameProfile profile{.frame_format = {64, 32}, .visible_entity_count_max = 2};
  const ViewPose pose{1, -2, 3, 4, 5, -6, 7};
  const Entity avatar{11, {12, -13}, {14, -15}, 16, 17, {18, 19}};
  const Entity entity{game_entity_bit | 21, {22, 23}, {24, 25}, 26, 27, {28}};
  const std::array<const Entity*, 2> entities{&entity, &avatar};
  std::vector<Bytes> frames{frames_in_flight_max, Bytes(profile.frame_format.get_frame_size())};
  EngineProcessSettings settings{.request_timeout = test_timeout};
  RecordingListener listener;
  std::unique_ptr<AsyncRenderer> renderer;
};

TEST_F(EngineRendererTest, a_frame_has_the_cues_that_fit_and_no_other_request_has_any) {
  start_engine("emit_cues");
  submit_frame(5);
  submit_frame(6, 1);
  listener.wait_for_frames(2);
  const Bytes data(cue_data_size_max / 2, 5);
  EXPECT_THAT(listener.cues, testing::ElementsAre(testing::Pair(1, data), testing::Pair(2, data)));
  renderer->advance(create_scene(7));
  EXPECT_THAT(listener.wait_for_failure(), HasSubstr("added a cue to a request that is not"));
}

TEST_F(EngineRendererTest, passes_the_eyes_and_a_stereo_frame_beside_a_mono_one) {
  profile.has_stereo = true;
  start_engine("echo");
  const FrameFormat format = get_stereo_format(profile.frame_format);
  Scene scene = create_scene(1);
  scene.eyes = EyeViews{{{pose, {-1, 2, 3, -4}}, {{8, 9, 10, 11, 12, 13, 14}, {-5, 6, 7, -8}}}};
  frames[2].resize(format.get_frame_size());
  Bytes mask(format.get_luma_size());
  renderer->submit_frame({scene, 2, frames[2], mask});
  submit_frame(2);
  listener.wait_for_frames(2);
  EXPECT_EQ(read_frame<EyeViews>(format.get_frame_size() - sizeof(EyeViews), 2), scene.eyes);
  EXPECT_EQ(std::ranges::count(mask, 1), 1);
  EXPECT_EQ(mask.back(), 1);
  EXPECT_EQ(read_frame<std::uint64_t>(0), 2);
}

TEST_F(EngineRendererTest, a_game_with_stereo_needs_an_engine_with_stereo) {
  profile.has_stereo = true;
  EXPECT_THAT([&] { start_engine("plain"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("TWINRENDER_ENGINE_RENDERS_STEREO")));
}

TEST_F(EngineRendererTest, passes_the_most_records_of_the_largest_size) {
  start_engine("echo");
  std::vector<Bytes> buffers;
  std::vector<SceneRecord> records;
  records.reserve(account_record_count_max);
  for (RecordKey key = 0; key < account_record_count_max; ++key) {
    records.push_back({key, buffers.emplace_back(record_size_max, key)});
  }
  Scene scene = create_scene(1);
  scene.account_id = 7;
  scene.records = records;
  scene.records_hash = 9;
  renderer->advance(create_scene(0));
  renderer->submit_frame({scene, 0, frames[0]});
  listener.wait_for_frames(1);
  using Fields = std::array<std::uint64_t, 4>;
  for (const SceneRecord& record : records) {
    const std::size_t offset = 16 + sizeof pose + 3 * sizeof(Entity) + record.key * (sizeof(Fields) + 1);
    EXPECT_EQ(read_frame<Fields>(offset), (Fields{7, 9, record.key, record_size_max}));
    EXPECT_EQ(read_frame<std::uint8_t>(offset + sizeof(Fields)), record.key);
  }
}

TEST_F(EngineRendererTest, passes_every_scene_in_order_and_returns_the_frame) {
  start_engine("echo");
  for (Tick tick = 1; tick < 200; ++tick) {
    renderer->advance(create_scene(tick));
  }
  submit_frame(200);
  EXPECT_FALSE(listener.wait_for_frames(1).has_cosmetic_mask);
  EXPECT_EQ(read_frame<Tick>(0), 200);
  EXPECT_EQ(read_frame<std::uint64_t>(8), 200);
  EXPECT_EQ(read_frame<ViewPose>(16), pose);
  EXPECT_EQ(read_frame<Entity>(16 + sizeof pose), avatar);
  EXPECT_EQ(read_frame<Entity>(16 + sizeof pose + sizeof avatar), entity);
  EXPECT_EQ(read_frame<Entity>(16 + sizeof pose + 2 * sizeof avatar), avatar);
}

TEST_F(EngineRendererTest, passes_a_second_rendering_as_its_own_request_type) {
  start_engine("echo");
  submit_frame(9);
  Scene scene = create_scene(4);
  scene.is_second_rendering = true;
  renderer->submit_frame({scene, 1, frames[1]});
  listener.wait_for_frames(2);
  EXPECT_EQ(read_frame<Tick>(0, 1), 4);
  EXPECT_EQ(read_frame<std::uint64_t>(8, 1), 0);
}

TEST_F(EngineRendererTest, keeps_three_frames_in_flight) {
  start_engine("pipeline");
  for (std::size_t index = 0; index < frames_in_flight_max; ++index) {
    submit_frame(10 + index, index);
  }
  listener.wait_for_frames(frames_in_flight_max);
  for (std::size_t index = 0; index < frames_in_flight_max; ++index) {
    EXPECT_EQ(read_frame<Tick>(0, index), 10 + index);
  }
}

TEST_F(EngineRendererTest, each_mask_starts_as_zeros) {
  start_engine("echo");
  for (const Tick tick : {1, 2}) {
    Bytes mask(profile.frame_format.get_luma_size());
    submit_frame(tick, 0, mask);
    EXPECT_TRUE(listener.wait_for_frames(tick).has_cosmetic_mask);
    EXPECT_EQ(mask[tick], 1);
    EXPECT_EQ(std::ranges::count(mask, 1), 1);
  }
}

TEST_F(EngineRendererTest, an_engine_without_flags_has_no_mask_and_is_not_reused) {
  start_engine("plain");
  Bytes mask(profile.frame_format.get_luma_size());
  submit_frame(1, 0, mask);
  EXPECT_FALSE(listener.wait_for_frames(1).has_cosmetic_mask);
  EXPECT_FALSE(renderer->reset_for_reuse());
}

TEST_F(EngineRendererTest, a_reset_leaves_no_pixel_of_the_last_session) {
  start_engine("echo");
  submit_frame(50);
  listener.wait_for_frames(1);
  EXPECT_EQ(frames[0].back(), 77);
  ASSERT_TRUE(renderer->reset_for_reuse());
  submit_frame(1);
  listener.wait_for_frames(2);
  EXPECT_EQ(read_frame<std::uint64_t>(8), 1);
  EXPECT_EQ(frames[0].back(), 0);
}

TEST_F(EngineRendererTest, reports_usage_and_bounds_the_claimed_device_time) {
  const auto start_time = std::chrono::steady_clock::now();
  start_engine("echo");
  submit_frame(1);
  const RendererUsage usage = listener.wait_for_device_time();
  EXPECT_LT(usage.device_time, std::chrono::steady_clock::now() - start_time);
  EXPECT_GT(usage.cpu_time, 0s);
  EXPECT_GT(usage.memory_bytes, frames_in_flight_max * profile.frame_format.get_frame_size());
}

TEST_F(EngineRendererTest, survives_an_engine_that_overwrites_and_truncates_the_shared_memory) {
  start_engine("truncate_memory");
  submit_frame(1);
  listener.wait_for_frames(1);
  submit_frame(2, 2);
  listener.wait_for_frames(2);
  EXPECT_EQ(read_frame<Tick>(0, 2), 2);
}

TEST_F(EngineRendererTest, an_engine_may_print_more_than_a_pipe_holds) {
  start_engine("print");
  submit_frame(1);
  listener.wait_for_frames(1);
  EXPECT_EQ(read_frame<Tick>(0), 1);
}

// At one read per supervision interval, this output takes 51 s.
TEST_F(EngineRendererTest, an_engine_that_prints_16_mib_meets_its_request_timeout) {
  settings.request_timeout = 30s;
  start_engine("print_16_mib");
  submit_frame(1);
  listener.wait_for_frames(1);
  EXPECT_EQ(read_frame<Tick>(0), 1);
}

TEST_F(EngineRendererTest, the_usage_includes_a_child_an_orphan_and_a_descendant_in_another_group) {
  start_command({"sh", "-c",
                 R"("$0" use_resources & ("$0" use_resources &); setsid setpriv --pdeathsig KILL "$0" use_resources &
                    exec "$0" echo)",
                 SCRIPTED_ENGINE_PATH});
  listener.wait_for_usage(600ms, std::uint64_t{3 * 64} << 20U);
}

TEST_F(EngineRendererTest, the_usage_includes_descendants_that_have_exited_before_any_measurement) {
  start_command({"sh", "-c", R"((ulimit -t 1; while :; do :; done) & wait; exec "$0" echo)", SCRIPTED_ENGINE_PATH});
  listener.wait_for_usage(900ms, 0);
}

TEST_F(EngineRendererTest, the_thread_that_delivers_frames_does_not_search_for_processes) {
  const auto count_supervisor_reads = [] {
    std::uint64_t read_count = 0;
    // The threads that it starts have its name too, and come later.
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      if (std::string word; std::ifstream(task.path() / "comm") >> word && word == "supervisor") {
        std::ifstream file(task.path() / "io");
        while (file >> word && word != "syscr:") {
        }
        file >> read_count;
        break;
      }
    }
    return read_count;
  };
  start_command({"sh", "-c", R"((sleep 1; exec "$0" use_resources) & exec "$0" echo)", SCRIPTED_ENGINE_PATH});
  const std::uint64_t read_count = count_supervisor_reads();
  if (read_count == 0) {
    GTEST_SKIP() << "the kernel has no I/O accounting";
  }
  listener.wait_for_usage(0ms, std::uint64_t{64} << 20U);
  EXPECT_EQ(count_supervisor_reads(), read_count);
}

TEST(ChildProcessMeter, counts_the_pages_that_forked_processes_share_once) {
  constexpr std::size_t shared_size = std::size_t{64} << 20U;
  void* const pages = mmap(nullptr, shared_size, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  ASSERT_NE(pages, MAP_FAILED);
  ChildProcessMeter meter;
  meter.find_processes({getpid()});
  const auto initial_bytes = static_cast<double>(meter.get_memory_bytes());
  std::array<pid_t, 4> helper_ids{};
  for (pid_t& helper_id : helper_ids) {
    helper_id = fork();
    ASSERT_GE(helper_id, 0);
    if (helper_id == 0) {
      std::this_thread::sleep_for(test_timeout);
      _exit(0);
    }
  }
  for (int round = 0; round < 2; ++round) {
    meter.find_processes({getpid()});
    EXPECT_NEAR(static_cast<double>(meter.get_memory_bytes()), initial_bytes, shared_size / 2.0) << "round=" << round;
  }
  for (const pid_t helper_id : helper_ids) {
    kill(helper_id, SIGKILL);
    waitpid(helper_id, nullptr, 0);
  }
  meter.find_processes({getpid()});
  EXPECT_NEAR(static_cast<double>(meter.get_memory_bytes()), initial_bytes, shared_size / 2.0);
  munmap(pages, shared_size);
}

TEST_F(EngineRendererTest, the_parent_thread_of_an_engine_outlives_it) {
  std::thread([&] { start_engine("set_parent_death_signal"); }).join();
  // The children of a thread that exits pass to the main thread. An earlier signal setting would have killed this one.
  std::ifstream main_thread_children("/proc/thread-self/children");
  EXPECT_EQ(main_thread_children.peek(), EOF);
  submit_frame(1);
  listener.wait_for_frames(1);
}

TEST_F(EngineRendererTest, a_crash_is_reported_with_its_signal_and_output) {
  start_engine("crash");
  submit_frame(1);
  EXPECT_THAT(listener.wait_for_failure(), AllOf(HasSubstr("was ended by signal 9"), HasSubstr("lost the device")));
  EXPECT_THROW(submit_frame(2, 1), std::runtime_error);
}

TEST_F(EngineRendererTest, the_exit_of_an_idle_engine_is_reported_while_its_child_holds_the_socket) {
  start_process_tree();
  const std::vector<OwnedDescriptor> processes = watch_processes();
  kill(read_process_ids().at(0), SIGTERM);
  EXPECT_THAT(listener.wait_for_failure(), HasSubstr("was ended by signal 15"));
  expect_exits(processes);
}

TEST_F(EngineRendererTest, a_hung_engine_times_out_and_releases_a_blocked_call) {
  settings.request_timeout = 300ms;
  start_engine("hang");
  const auto advance_repeatedly = [&] {
    for (Tick tick = 1; tick < 100; ++tick) {
      renderer->advance(create_scene(tick));
    }
  };
  EXPECT_THAT(advance_repeatedly, ThrowsMessage<std::runtime_error>(HasSubstr("request_timeout of 300 ms")));
  EXPECT_THAT(listener.wait_for_failure(), HasSubstr("request_timeout"));
}

TEST_F(EngineRendererTest, an_engine_that_hangs_while_it_is_idle_is_reported) {
  settings.request_timeout = 300ms;
  start_process_tree();
  kill(-read_process_ids().at(0), SIGSTOP);
  EXPECT_THAT(listener.wait_for_failure(), HasSubstr("request_timeout"));
}

TEST_F(EngineRendererTest, an_idle_engine_passes_its_liveness_checks_without_seeing_a_request) {
  settings.request_timeout = 4s;
  start_engine("echo");
  std::this_thread::sleep_for(settings.request_timeout * 7 / 4);
  submit_frame(1);
  listener.wait_for_frames(1);
  EXPECT_EQ(read_frame<std::uint64_t>(8), 1);
}

TEST_F(EngineRendererTest, an_engine_that_its_launcher_has_forked_too_early_confines_itself) {
  // The edge sets the score before it awaits the engine, so the launcher can undo that.
  start_command({"sh", "-c",
                 R"sh(until [ "$(cat /proc/$$/oom_score_adj)" = 1000 ]; do sleep 0.01; done
                    echo 999 >/proc/$$/oom_score_adj; "$0" echo & echo $! >"$1"; wait)sh",
                 SCRIPTED_ENGINE_PATH, process_ids_path});
  submit_frame(1);
  listener.wait_for_frames(1);
  while (read_process_ids().empty()) {
    std::this_thread::sleep_for(10ms);
  }
  int score = 0;
  std::ifstream("/proc/" + std::to_string(read_process_ids().at(0)) + "/oom_score_adj") >> score;
  EXPECT_EQ(score, 1000);
}

TEST_F(EngineRendererTest, a_malformed_message_ends_the_engine) {
  start_engine("send_short_message");
  submit_frame(1);
  EXPECT_THAT(listener.wait_for_failure(), HasSubstr("a message of 1 bytes"));
}

TEST_F(EngineRendererTest, a_completion_without_a_request_ends_the_engine) {
  start_engine("complete_twice");
  submit_frame(1);
  EXPECT_THAT(listener.wait_for_failure(), HasSubstr("unexpected message"));
}

// A sanitizer's shadow memory exceeds any limit.
#ifndef TWINRENDER_HAS_SANITIZERS
TEST_F(EngineRendererTest, the_memory_limit_fails_only_the_allocation_of_the_engine) {
  settings.memory_bytes_max = std::uint64_t{256} << 20U;
  start_engine("allocate");
  submit_frame(1);
  EXPECT_THAT(listener.wait_for_failure(), HasSubstr("exited with status 12"));
}

TEST_F(EngineRendererTest, the_memory_limit_applies_to_an_engine_that_its_launcher_forks_at_once) {
  settings.memory_bytes_max = std::uint64_t{256} << 20U;
  start_command({"sh", "-c", R"("$0" allocate & wait $!)", SCRIPTED_ENGINE_PATH});
  submit_frame(1);
  EXPECT_THAT(listener.wait_for_failure(), HasSubstr("exited with status 12"));
}
#endif

TEST_F(EngineRendererTest, a_failed_start_names_its_cause) {
  EXPECT_THROW(start_command({}), std::invalid_argument);
  EXPECT_THAT([&] { start_command({"/missing/engine"}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("/missing/engine: No such file")));
  settings.load_timeout = 300ms;
  EXPECT_THAT([&] { start_command({"sleep", "600"}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("load_timeout of 300 ms")));
}

TEST_F(EngineRendererTest, the_engine_inherits_no_descriptor_signal_mask_or_process_group) {
  const OwnedDescriptor low_descriptor(dup(STDERR_FILENO));
  const OwnedDescriptor high_descriptor(fcntl(STDERR_FILENO, F_DUPFD, 100));
  std::thread([&] {
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    EXPECT_THAT([&] { start_engine("check_inheritance"); },
                ThrowsMessage<std::runtime_error>(HasSubstr("descriptor_count=2 blocked=0 leader=1")));
  }).join();
}

TEST_F(EngineRendererTest, the_engine_gets_the_descriptor_limit_with_which_the_edge_has_started) {
  rlimit initial_limit{};
  getrlimit(RLIMIT_NOFILE, &initial_limit);
  const rlimit changed_limit{initial_limit.rlim_cur - 1, initial_limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &changed_limit);
  EXPECT_THAT([&] { start_command({"sh", "-c", "echo limit=$(ulimit -Sn)"}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("limit=" + std::to_string(initial_limit.rlim_cur))));
  setrlimit(RLIMIT_NOFILE, &initial_limit);
}

TEST_F(EngineRendererTest, destruction_ends_every_process_of_a_stopped_engine) {
  start_process_tree();
  const std::vector<OwnedDescriptor> processes = watch_processes();
  kill(-read_process_ids().at(0), SIGSTOP);
  submit_frame(1);
  renderer.reset();
  expect_exits(processes);
}

TEST_F(EngineRendererTest, the_kernel_ends_every_process_when_the_edge_is_killed) {
  const pid_t edge_id = fork();
  if (edge_id == 0) {
    start_process_tree();
    std::raise(SIGSTOP);
    _exit(1);
  }
  int status = 0;
  ASSERT_EQ(waitpid(edge_id, &status, WUNTRACED), edge_id);
  ASSERT_TRUE(WIFSTOPPED(status));
  const std::vector<OwnedDescriptor> processes = watch_processes();
  kill(edge_id, SIGKILL);
  waitpid(edge_id, nullptr, 0);
  expect_exits(processes);
}

/// Runs the traced process until it has created another, and returns that one, which is stopped and has not run yet.
pid_t run_until_spawn(pid_t process_id) {
  ptrace(PTRACE_SETOPTIONS, process_id, nullptr, long{PTRACE_O_TRACECLONE | PTRACE_O_TRACEVFORK | PTRACE_O_TRACEFORK});
  pid_t thread_id = process_id;
  while (thread_id > 0 && tgkill(process_id, thread_id, 0) == 0) {
    ptrace(PTRACE_CONT, thread_id, nullptr, nullptr);
    thread_id = waitpid(-1, nullptr, __WALL);
  }
  return check_system_call(thread_id, "waitpid");
}

TEST_F(EngineRendererTest, no_descriptor_outlives_an_edge_that_is_killed_while_it_starts_an_engine) {
  // The writer represents the edge's UDP socket.
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
  const OwnedDescriptor reader(ends[0]);
  const pid_t edge_id = check_system_call(fork(), "fork");
  if (edge_id == 0) {
    if (close_range(INT_MAX, INT_MAX, 0) == 0 && ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) == 0) {
      std::raise(SIGSTOP);
      start_engine("echo");
    }
    _exit(1);
  }
  close(ends[1]);
  if (int status = 0; waitpid(edge_id, &status, 0) != edge_id || !WIFSTOPPED(status)) {
    GTEST_SKIP() << "close_range() or ptrace() is unavailable";
  }
  const pid_t engine_id = run_until_spawn(edge_id);
  kill(edge_id, SIGKILL);
  while (check_system_call(waitpid(-1, nullptr, __WALL), "waitpid") != edge_id) {
  }
  pollfd descriptor{reader.get_value(), POLLIN};
  EXPECT_EQ(poll(&descriptor, 1, 0), 1) << "the writer is still open";
  kill(engine_id, SIGKILL);
  waitpid(engine_id, nullptr, __WALL);
}

}  // namespace
}  // namespace twinrender
