#include "daemon/telemetry/timeline_archive.h"

#include <gmock/gmock.h>

#include "protocol/feed_messages.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

class TimelineArchiveTest : public testing::Test {
 protected:
  void restart_process() {
    archive.reset();
    archive.emplace(path, store.emplace(get_unix_time(), limits, ++process_id));
  }

  void add_event(SessionId session_id, ReportSequence sequence) {
    const SessionEvent event{session_id, 0, 5, {sequence, get_unix_time(), {}, Freeze{FreezeCause::feed, 6}, "north"}};
    ASSERT_TRUE(store->add_events(get_unix_time(), encode_message(event)));
  }

  /// Each process writes one file, with one event of session 1.
  void write_files(ReportSequence file_count, std::uint64_t other_event_count = 0) {
    for (ReportSequence sequence = 1; sequence <= file_count; ++sequence) {
      restart_process();
      for (std::uint64_t index = 0; index < other_event_count; ++index) {
        add_event(2, index + 1);
      }
      add_event(1, sequence);
    }
    archive.reset();
  }

  [[nodiscard]] std::vector<ReportSequence> list_sequences() const {
    std::vector<ReportSequence> sequences;
    EXPECT_TRUE(visit_records<SessionEvent>(
        store->find_events({.id = 1}).events,
        [&](const SessionEvent& event, ByteView) { sequences.push_back(event.report.sequence); }));
    return sequences;
  }

  [[nodiscard]] std::set<fs::path> list_files() const { return {fs::directory_iterator(path), {}}; }

  TemporaryDirectory directory;
  fs::path path = directory.get_path() / "timeline";
  TimelineLimits limits{1h, 64};
  std::uint64_t process_id = 0;
  std::optional<TimelineStore> store;
  std::optional<TimelineArchive> archive;
};

TEST_F(TimelineArchiveTest, block_inside_an_event_is_not_loaded_from_a_torn_file) {
  const Duration now = get_unix_time();
  SessionEvent event{1, 0, 5, {9, now, {}, Freeze{FreezeCause::feed, 6}, "north"}};
  const Bytes block = encode_message(TimelineBlock{now, now, encode_message(event)});
  Bytes imitation;
  WireWriter{imitation}(block, hash_bytes(block));
  event = {2, 0, 5, {1, now, {}, Freeze{FreezeCause::feed, 6}, {imitation.begin(), imitation.end()}}};
  write_files(1);
  restart_process();
  ASSERT_TRUE(store->add_events(now, encode_message(event)));
  archive.reset();
  ASSERT_EQ(list_files().size(), 2);
  const fs::path file = *list_files().rbegin();
  for (std::uintmax_t size = fs::file_size(file); size > 0; --size) {
    fs::resize_file(file, size);
    restart_process();
    wait_until([&] { return !list_sequences().empty(); });
    ASSERT_THAT(list_sequences(), ElementsAre(1));
  }
}

TEST_F(TimelineArchiveTest, lookup_has_the_events_of_earlier_processes_and_the_tail_does_not) {
  write_files(3);
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_all);
  const Duration restart_time = get_unix_time();
  restart_process();
  wait_until([&] { return list_sequences().size() == 3; });
  EXPECT_LT(store->find_events({.id = 1}).start_time, restart_time);
  EXPECT_THAT(store->read_tail({}).events, IsEmpty());
  EXPECT_GE(store->read_tail({}).start_time, restart_time);
  add_event(1, 4);
  EXPECT_THAT(list_sequences(), ElementsAre(1, 2, 3, 4));
}

TEST_F(TimelineArchiveTest, damaged_file_loses_only_its_own_events) {
  write_files(4);
  const std::set<fs::path> paths = list_files();
  const fs::path& truncated_path = *std::next(paths.begin());
  fs::resize_file(truncated_path, fs::file_size(truncated_path) - 1);
  std::fstream(*std::next(paths.begin(), 2)).seekp(30).write("corrupt", 7);
  restart_process();
  wait_until([&] { return list_sequences().size() == 2; });
  EXPECT_THAT(list_sequences(), ElementsAre(1, 4));
}

TEST_F(TimelineArchiveTest, files_and_loaded_events_stay_within_the_size_limit) {
  limits.memory_mib = 1;
  write_files(12, 3000);
  std::uintmax_t size = 0;
  for (const fs::path& file_path : list_files()) {
    size += fs::file_size(file_path);
  }
  EXPECT_LE(size, 1U << 20U);
  EXPECT_LT(list_files().size(), 12);

  limits.memory_mib = 64;
  write_files(12, 3000);
  limits.memory_mib = 1;
  restart_process();
  wait_until([&] { return store->find_events({.id = 1}).bound == TimelineBound::memory; });
  EXPECT_LE(store->get_memory_size(), 1U << 20U);
  EXPECT_THAT(list_sequences(), testing::Contains(12));
}

TEST_F(TimelineArchiveTest, expired_files_are_removed) {
  write_files(2);
  fs::last_write_time(*list_files().begin(), fs::file_time_type::clock::now() - 61min);
  restart_process();
  archive.reset();
  EXPECT_EQ(list_files().size(), 1);
}

TEST_F(TimelineArchiveTest, events_go_to_a_new_file_after_the_open_one_was_removed) {
  restart_process();
  add_event(1, 1);
  wait_until([&] { return fs::exists(path) && !list_files().empty() && !fs::is_empty(*list_files().begin()); });
  fs::last_write_time(*list_files().begin(), fs::file_time_type::clock::now() - 61min);
  wait_until([&] { return list_files().empty(); });
  add_event(1, 2);
  restart_process();
  ASSERT_EQ(list_files().size(), 1);
  wait_until([&] { return !list_sequences().empty(); });
  EXPECT_THAT(list_sequences(), ElementsAre(2));
}

TEST_F(TimelineArchiveTest, unwritable_directory_leaves_the_events_in_memory) {
  std::ofstream(path).put('x');
  write_files(1);
  EXPECT_THAT(list_sequences(), ElementsAre(1));
}

}  // namespace
}  // namespace twinrender
