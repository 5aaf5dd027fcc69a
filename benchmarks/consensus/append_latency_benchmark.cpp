// Measures the time from appending an entry to its durability on real files, at one entry per tick and with a 20 MB
// snapshot every 600 entries.
#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "logic/consensus/log_store.h"
#include "runtime/file_disk.h"

namespace twinrender {
namespace {

std::vector<Duration> measure_latencies(const std::filesystem::path& directory, std::size_t entry_size) {
  constexpr LogIndex entry_count = 3600;
  std::mutex mutex;
  std::condition_variable condition;
  std::vector<DiskCompletion> completions;
  FileDisk disk(directory, [&](DiskCompletion completion) {
    const std::lock_guard lock(mutex);
    completions.push_back(std::move(completion));
    condition.notify_one();
  });
  LogStore store(disk);
  const Bytes data(entry_size, 1);
  const Bytes state(20'000'000, 2);
  std::vector<Duration> latencies;
  const TimePoint first_time = std::chrono::steady_clock::now();
  for (LogIndex index = 1; index <= entry_count; ++index) {
    std::this_thread::sleep_until(first_time + get_tick_duration(index));
    const TimePoint start_time = std::chrono::steady_clock::now();
    store.put_entry(index, {1, EntryKind::command, data});
    while (!store.is_log_durable()) {
      std::unique_lock lock(mutex);
      condition.wait(lock, [&] { return !completions.empty(); });
      for (const DiskCompletion& completion : std::exchange(completions, {})) {
        store.handle_completion(completion);
      }
    }
    latencies.push_back(std::chrono::steady_clock::now() - start_time);
    if (index % 600 == 0) {
      const SnapshotView snapshot{{1, index}, {1, {{1, "a:1"}}}, state};
      store.put_snapshot(snapshot, encode_snapshot(snapshot), 0);
    }
  }
  return latencies;
}

}  // namespace
}  // namespace twinrender

int main(int argc, char** argv) {
  using namespace twinrender;
  if (argc != 3 || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: append_latency_benchmark NEW_DIRECTORY ENTRY_SIZE\n");
    return 2;
  }
  std::vector<Duration> latencies = measure_latencies(argv[1], std::stoul(argv[2]));
  std::ranges::sort(latencies);
  for (const double percentile : {50.0, 99.0, 99.9, 100.0}) {
    fmt::print("p{}: {:.1f} ms\n", percentile, latencies[percentile / 100 * (latencies.size() - 1)] / 1.0ms);
  }
  std::filesystem::remove_all(argv[1]);
}
