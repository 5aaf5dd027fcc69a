#include <fmt/core.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "runtime/shared_memory_position_record.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

class SharedMemoryRecord : public testing::Test {
 protected:
  SharedMemoryRecord() { fs::create_directories(data_directory); }
  void TearDown() override { fs::remove_all(parent_directory); }

  static void ignore_warning(const std::string& /*cause*/) {}
  SharedMemoryPositionRecord open_record() { return {data_directory, ignore_warning, parent_directory}; }
  SharedMemoryPositionRecord open_other_record() { return {parent_directory, ignore_warning, parent_directory}; }

  const fs::path parent_directory = fs::temp_directory_path() / fmt::format("twinrender-record-test-{}", ::getpid());
  const fs::path data_directory = parent_directory / "data";
  const fs::path record_directory = parent_directory / fmt::format("twinrender-positions-{}", ::geteuid());
  const RecordedPosition recorded{7, 1, {4, 100}};
};

TEST_F(SharedMemoryRecord, belongs_to_one_cluster_node_and_directory) {
  EXPECT_FALSE(open_record().load_position(recorded));
  open_record().store_position(recorded);
  EXPECT_EQ(open_record().load_position({7, 1, {4, 99}}), recorded.position);
  EXPECT_EQ(open_record().load_position({7, 1, {6, 99}}), recorded.position);
  EXPECT_FALSE(open_record().load_position({8, 1, {}}));
  EXPECT_FALSE(open_record().load_position({7, 2, {}}));
  EXPECT_FALSE(
      SharedMemoryPositionRecord(parent_directory / "dat", ignore_warning, parent_directory).load_position(recorded));
}

TEST_F(SharedMemoryRecord, is_kept_while_a_copy_of_the_directory_runs_on_the_same_machine) {
  SharedMemoryPositionRecord record = open_record();
  record.store_position(recorded);
  open_other_record().store_position({7, 1, {5, 200}});
  EXPECT_EQ(open_record().load_position(recorded), recorded.position);
}

TEST_F(SharedMemoryRecord, is_removed_when_a_stopped_node_continues_in_another_directory) {
  open_record().store_position(recorded);
  open_other_record().store_position(recorded);
  EXPECT_FALSE(open_record().load_position(recorded));
}

TEST_F(SharedMemoryRecord, of_a_stopped_nodes_other_directory_only_reveals_an_old_log) {
  open_other_record().store_position(recorded);
  EXPECT_EQ(open_record().load_position({7, 1, {4, 99}}), recorded.position);
  EXPECT_FALSE(open_record().load_position(recorded));
}

TEST_F(SharedMemoryRecord, ignores_a_directory_that_others_can_write) {
  open_record().store_position(recorded);
  fs::permissions(record_directory, fs::perms::all);
  EXPECT_FALSE(open_record().load_position(recorded));
}

TEST_F(SharedMemoryRecord, removes_the_records_of_deleted_data_directories) {
  open_record().store_position(recorded);
  fs::remove(data_directory);
  const SharedMemoryPositionRecord other = open_other_record();
  EXPECT_TRUE(fs::is_empty(record_directory));
}

}  // namespace
}  // namespace twinrender
