// Keeps the heap's page faults away from the threads that have deadlines, and its sessions in transparent huge pages.
// In a virtual machine, a TLB miss takes longer than a cache miss, but the first access to a huge page takes up to
// 15 ms. Huge pages are therefore mapped only at the start. See journal/edge-speed.md.
#include <jemalloc/jemalloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <thread>
#include <vector>

// All threads share one arena, which keeps freed pages and splits any free extent before it takes new pages.
const char* malloc_conf = "narenas:1,oversize_threshold:0,dirty_decay_ms:-1,lg_extent_max_active_fit:64";

namespace twinrender {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// Holds about 80 new instances of the reference profile.
constexpr std::size_t reserve_size = 8U << 20U;
/// Above the sizes that a thread's cache retains.
constexpr std::size_t block_size = 256U << 10U;
constexpr auto refill_interval = 250ms;
/// The thread may share a core or a CPU quota with a worker, so it pauses after each block that has page faults.
constexpr auto resident_block_time_max = 100us;
constexpr auto fault_pause = 4ms;
constexpr std::size_t huge_page_size = 2U << 20U;
/// Memory returns to the kernel once it has been free for this long, so that sessions which come and go reuse it.
constexpr auto release_delay = 10s;
constexpr auto release_check_interval = 2s;

using Blocks = std::array<void*, reserve_size / block_size>;

/// The addresses of map_huge_pages(), which are never released. The end is 0 before its call.
std::atomic<std::uintptr_t> huge_pages_begin = 0;
std::atomic<std::uintptr_t> huge_pages_end = 0;

void* allocate_block() {
  return mallocx(block_size, MALLOCX_ALIGN(getpagesize()));
}

/// Returns the bytes that the allocator keeps for reuse, whether or not they are resident.
std::size_t measure_free_size() {
  std::uint64_t epoch = 1;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);
  std::size_t page_count = 0;
  std::size_t value_size = sizeof page_count;
  mallctl("stats.arenas.0.pdirty", &page_count, &value_size, nullptr, 0);
  return page_count * getpagesize();
}

/// Returns the pages of the free blocks to the kernel, except for the reserve and the huge pages. The allocator's own
/// purging would spare neither.
void release_free_blocks(std::size_t free_size) {
  std::vector<void*> blocks(free_size / block_size);
  std::ranges::generate(blocks, allocate_block);
  std::erase(blocks, nullptr);
  std::vector<void*> released_blocks;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const auto address = reinterpret_cast<std::uintptr_t>(blocks[index]);
    if (index < Blocks{}.size() || (address + block_size > huge_pages_begin && address < huge_pages_end)) {
      dallocx(blocks[index], 0);
    } else {
      released_blocks.push_back(blocks[index]);
    }
  }
  for (void* block : released_blocks) {
    madvise(block, block_size, MADV_DONTNEED);
  }
  for (void* block : released_blocks) {
    dallocx(block, 0);
  }
}

/// Releases the free blocks once more than twice the reserve has become free, and stayed so for release_delay.
class MemoryReleaser {
 public:
  /// Returns true if it has released them.
  bool release_if_due(Clock::time_point now) {
    if (huge_pages_end == 0 || now < check_time_) {
      return false;
    }
    check_time_ = now + release_check_interval;
    const std::size_t free_size = measure_free_size();
    free_size_min_ = std::min(free_size_min_, free_size);
    release_time_ = free_size > free_size_min_ + 2 * reserve_size ? std::min(release_time_, now + release_delay)
                                                                  : Clock::time_point::max();
    if (now < release_time_) {
      return false;
    }
    release_time_ = Clock::time_point::max();
    release_free_blocks(free_size);
    free_size_min_ = measure_free_size();
    return true;
  }

 private:
  Clock::time_point check_time_;
  Clock::time_point release_time_ = Clock::time_point::max();
  std::size_t free_size_min_ = 0;  ///< Since the last release.
};

/// Leaves the allocator with reserve_size free bytes that are resident, and returns their addresses.
Blocks refill_reserve(const Blocks& resident_blocks) {
  Blocks blocks{};
  std::ranges::generate(blocks, allocate_block);
  for (void* block : blocks) {
    if (block != nullptr) {
      dallocx(block, 0);
    }
  }
  // The blocks stay mapped and their contents are unaffected, so other threads may allocate them meanwhile.
  for (void* block : blocks) {
    if (std::ranges::count(resident_blocks, block) > 0) {
      continue;
    }
    const Clock::time_point start_time = Clock::now();
    madvise(block, block_size, MADV_POPULATE_WRITE);
    if (Clock::now() - start_time > resident_block_time_max) {
      std::this_thread::sleep_for(fault_pause);
    }
  }
  return blocks;
}

std::jthread start_refill_thread() noexcept {
  // The thread inherits the mask, so that it takes no signal that a command waits for.
  sigset_t signals;
  sigset_t previous_signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, &previous_signals);
  std::jthread thread([](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::condition_variable_any timer;
    std::unique_lock lock(mutex);
    Blocks blocks{};
    MemoryReleaser releaser;
    while (!timer.wait_for(lock, stop_token, refill_interval, [&] { return stop_token.stop_requested(); })) {
      blocks = refill_reserve(releaser.release_if_due(Clock::now()) ? Blocks{} : blocks);
    }
  });
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

const std::jthread refill_thread = start_refill_thread();

}  // namespace

/// See runtime/heap.h.
void map_huge_pages(std::size_t size, Clock::time_point deadline) {
  const std::size_t page_count = size / huge_page_size + 1;
  auto* pages = static_cast<char*>(mallocx(page_count * huge_page_size, MALLOCX_ALIGN(huge_page_size)));
  if (pages == nullptr) {
    return;
  }
  for (std::size_t index = 0; index < page_count && Clock::now() < deadline; ++index) {
    madvise(pages + index * huge_page_size, huge_page_size, MADV_HUGEPAGE);
    madvise(pages + index * huge_page_size, huge_page_size, MADV_POPULATE_WRITE);
  }
  huge_pages_begin = reinterpret_cast<std::uintptr_t>(pages);
  huge_pages_end = huge_pages_begin + page_count * huge_page_size;
  dallocx(pages, 0);
}

}  // namespace twinrender
