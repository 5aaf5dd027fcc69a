// Keeps the heap's page faults away from the threads that have deadlines, and its sessions in transparent huge pages.
// In a virtual machine, a TLB miss takes longer than a cache miss, but the first access to a huge page takes up to
// 15 ms. Huge pages are therefore mapped only at the start. See journal/edge-speed.md.
#include <jemalloc/jemalloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <thread>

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

using Blocks = std::array<void*, reserve_size / block_size>;

/// Leaves the allocator with reserve_size free bytes that are resident, and returns their addresses.
Blocks refill_reserve(const Blocks& resident_blocks) {
  Blocks blocks{};
  std::ranges::generate(blocks, [] { return mallocx(block_size, MALLOCX_ALIGN(getpagesize())); });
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
    while (!timer.wait_for(lock, stop_token, refill_interval, [&] { return stop_token.stop_requested(); })) {
      blocks = refill_reserve(blocks);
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
  dallocx(pages, 0);
}

}  // namespace twinrender
