// No fixed limit may stand between a snapshot and its reader. Set TWINRENDER_SNAPSHOT_SIZE to copy a larger one.
#include <gtest/gtest.h>
#include <isa-l/crc.h>
#include <sys/mman.h>

#include "consensus/seed_range.h"
#include "consensus/test_cluster.h"
#include "logic/consensus/copy_server.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

constexpr std::size_t gibibyte = std::size_t{1} << 30U;

/// Zeros that occupy no memory until they are written.
class SparseBuffer {
 public:
  explicit SparseBuffer(std::size_t size)
      : bytes_(static_cast<std::uint8_t*>(
                   mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)),
               size) {}
  SparseBuffer(const SparseBuffer&) = delete;
  SparseBuffer& operator=(const SparseBuffer&) = delete;
  ~SparseBuffer() { munmap(bytes_.data(), bytes_.size()); }

  void write_at(std::size_t offset, ByteView data) { std::ranges::copy(data, bytes_.subspan(offset).begin()); }
  [[nodiscard]] ByteView get_bytes() const { return bytes_; }

 private:
  std::span<std::uint8_t> bytes_;
};

TEST(LargeSnapshot, file_above_4_gibibytes_decodes_also_from_an_earlier_release) {
  constexpr std::size_t header_size = 12;
  constexpr std::size_t state_size = 4 * gibibyte + 1000;
  Bytes metadata;
  WireWriter{metadata}(std::uint8_t{1}, LogPosition{2, 40}, IndexedMembership{1, {{5, "a:1"}}}, Varint{state_size});
  SparseBuffer file(header_size + metadata.size() + state_size);
  file.write_at(header_size, metadata);
  const ByteView body = file.get_bytes().subspan(header_size);
  Bytes header;
  WireWriter{header}(std::array{'T', 'W', 'R', 'L'}, crc32_gzip_refl(0, body.data(), body.size()),
                     static_cast<std::uint32_t>(body.size()));
  file.write_at(0, header);

  EXPECT_EQ(decode_snapshot(file.get_bytes()).value().state.size(), state_size);
  EXPECT_FALSE(decode_snapshot(file.get_bytes().first(file.get_bytes().size() - 1)));
}

TEST(LargeSnapshot, above_1_gibibyte_is_copied_and_survives_a_restart) {
  TestCluster cluster({.voter_count = 1,
                       .snapshot_interval_entry_count = 6000,
                       .snapshot_size = read_variable("TWINRENDER_SNAPSHOT_SIZE", gibibyte + (1U << 20U))});
  cluster.run_for(110s);
  cluster.start_node(2);
  ASSERT_TRUE(cluster.add_member(TestCluster::make_member(2, false), 5s));
  ASSERT_TRUE(cluster.wait_for_progress({2}, 80s));
  cluster.start_node(2);
  EXPECT_TRUE(cluster.wait_for_progress({2}, 1s));
  EXPECT_EQ(cluster.get_node(2).restored_snapshot_count, 2);
}

TEST(LargeSnapshot, copy_ends_on_a_link_that_is_little_faster_than_the_log) {
  TestCluster cluster(
      {.snapshot_interval_entry_count = 300, .entry_size = 2000, .snapshot_size = std::size_t{16} << 20U});
  cluster.run_for(1s);
  const NodeId lagging_id = cluster.get_leader_id() % 3 + 1;
  cluster.isolate_node(lagging_id);
  cluster.run_for(15s);
  cluster.network = {};
  // The log grows by 120 kB/s, and the link carries 200 kB/s.
  TestCluster::Node& node = cluster.get_node(lagging_id);
  node.ingress.time_per_byte = 5us;
  EXPECT_TRUE(cluster.run_until([&] { return node.applied_count + 10 > cluster.get_history_size(); }, 450s));
  EXPECT_EQ(node.restored_snapshot_count, 1);
}

TEST(LargeSnapshot, copy_outlasts_elections) {
  TestCluster cluster({.voter_count = 6, .snapshot_interval_entry_count = 300, .snapshot_size = std::size_t{4} << 20U});
  cluster.run_for(7s);
  cluster.restart_with_files(6, {});
  TestCluster::Node& node = cluster.get_node(6);
  // The copy takes 8 s, and no leader lasts 3 s.
  node.ingress.time_per_byte = 2us;
  for (int round = 0; round < 10; ++round) {
    cluster.run_for(2s);
    if (const NodeId leader_id = cluster.get_leader_id(); leader_id != 0) {
      cluster.pause_node(leader_id, 1s);
    }
  }
  EXPECT_EQ(node.restored_snapshot_count, 1);
}

/// A node that has begun to serve its snapshot of 10,000 bytes at index 1.
class CopyRetention : public testing::Test {
 protected:
  CopyRetention() {
    const Bytes state(10'000);
    const SnapshotView snapshot{{1, 1}, {1, {{1, "a:1"}}}, state};
    store.put_snapshot(snapshot, encode_snapshot(snapshot), 0);
    std::ignore = server.serve_request(start_time, 2, {});
  }

  /// Appends entries of 1,000 bytes, and returns whether the server then retains all of them.
  bool is_retained_after(int entry_count, Duration idle_time) {
    for (int count = 0; count < entry_count; ++count) {
      store.put_entry(store.get_log().get_last_index() + 1, {1, EntryKind::command, Bytes(1000)});
    }
    return server.update_retained_index(start_time + idle_time, store.get_log().get_last_index()) == 1;
  }

  TimePoint start_time;
  SimulatedDisk disk{[this] { return start_time; }, 1};
  LogStore store{disk};
  CopyServer server{store, {.retained_size = 1000, .idle_timeout = 1s, .load_time_per_byte = 1ms}};
};

TEST_F(CopyRetention, size_limit_grows_with_the_snapshot) {
  EXPECT_TRUE(is_retained_after(20, 0s));
  EXPECT_FALSE(is_retained_after(3, 0s));
}

TEST_F(CopyRetention, idle_timeout_grows_with_the_snapshot) {
  EXPECT_TRUE(is_retained_after(1, 11s));
  EXPECT_FALSE(is_retained_after(1, 12s));
}

}  // namespace
}  // namespace twinrender
