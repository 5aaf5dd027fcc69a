#include "runtime/heap.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <thread>
#include <vector>

namespace twinrender {
namespace {

/// Allocates and fills size bytes in blocks of about one frame, and returns this thread's page faults per page.
double measure_fault_share(std::size_t size) {
  constexpr std::size_t block_size = 14'000;
  // Never freed, so that no later call reuses the pages.
  static std::vector<std::vector<char>> blocks;
  rusage before{};
  rusage after{};
  getrusage(RUSAGE_THREAD, &before);
  blocks.resize(blocks.size() + size / block_size, std::vector<char>(block_size, 1));
  getrusage(RUSAGE_THREAD, &after);
  return static_cast<double>((after.ru_minflt - before.ru_minflt) * getpagesize()) / static_cast<double>(size);
}

TEST(Heap, only_allocations_beyond_the_reservation_fault) {
  constexpr std::size_t size = 64U << 20U;
  reserve_heap(size, distant_past);
  EXPECT_GT(measure_fault_share(size), 0);
  reserve_heap(size, never);
  // Up to 8 MiB may come from a refill that is still in progress.
  EXPECT_LT(measure_fault_share(size), 0.5);
}

std::size_t read_resident_size() {
  std::size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * getpagesize();
}

TEST(Heap, returns_free_memory_but_keeps_its_contents_and_the_reservation) {
  constexpr std::size_t reserved_size = 32U << 20U;
  constexpr std::size_t block_size = 1U << 20U;
  reserve_heap(reserved_size, never);
  std::this_thread::sleep_for(1s);
  const std::size_t initial_size = read_resident_size();
  std::vector<std::vector<char>> blocks(256, std::vector<char>(block_size, 1));
  std::vector<std::vector<char>> kept_blocks;
  for (std::size_t index = 0; index < blocks.size(); index += 32) {
    kept_blocks.push_back(std::move(blocks[index]));
  }
  ASSERT_GT(read_resident_size(), initial_size + 200 * block_size);
  blocks.clear();
  for (int count = 0; count < 400 && read_resident_size() > initial_size + 48 * block_size; ++count) {
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_LE(read_resident_size(), initial_size + 48 * block_size);
  std::this_thread::sleep_for(1s);
  EXPECT_GE(read_resident_size(), initial_size);
  EXPECT_TRUE(kept_blocks == decltype(kept_blocks)(8, std::vector<char>(block_size, 1)));
}

TEST(Heap, a_background_thread_refills_the_resident_reserve) {
  measure_fault_share(32U << 20U);
  bool was_resident = false;
  for (Duration wait_time = 300ms; !was_resident && wait_time < 30s; wait_time *= 2) {
    std::this_thread::sleep_for(wait_time);
    was_resident = measure_fault_share(4U << 20U) < 0.2;
  }
  EXPECT_TRUE(was_resident);
}

}  // namespace
}  // namespace twinrender
