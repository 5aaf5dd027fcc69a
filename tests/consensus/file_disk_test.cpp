#include "runtime/file_disk.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "logic/consensus/log_store.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

class RealFiles : public testing::Test {
 protected:
  RealFiles() { reopen_disk(); }
  void TearDown() override {
    disk.reset();
    fs::remove_all(directory);
  }

  void reopen_disk() {
    disk.reset();
    completions.clear();
    disk.emplace(directory, [this](DiskCompletion completion) {
      const std::lock_guard lock(mutex);
      completions.push_back(std::move(completion));
      condition.notify_one();
    });
  }

  DiskCompletion wait_for_completion() {
    std::unique_lock lock(mutex);
    condition.wait(lock, [&] { return !completions.empty(); });
    DiskCompletion completion = std::move(completions.front());
    completions.pop_front();
    return completion;
  }

  void finish_writes(LogStore& store) {
    while (!store.is_log_durable() || !store.is_snapshot_durable()) {
      store.handle_completion(wait_for_completion());
    }
  }

  const fs::path directory = fs::temp_directory_path() / ("twinrender-file-disk-" + std::to_string(::getpid()));
  std::mutex mutex;
  std::condition_variable condition;
  std::deque<DiskCompletion> completions;
  std::optional<FileDisk> disk;
};

TEST_F(RealFiles, log_and_snapshot_survive_reopening_and_files_are_reused) {
  const Bytes data(100'000, 7);
  const Bytes state(1'200'000, 9);
  LogStore store(*disk);
  LogIndex index = 0;
  for (int round = 0; round < 12; ++round) {
    // Each segment is shorter than the earlier contents of its file.
    for (int count = round; count < 14; ++count) {
      store.put_entry(++index, {1, EntryKind::command, data});
    }
    const SnapshotView snapshot{{1, index - 1}, {1, {{1, "a:1"}}}, state};
    store.put_snapshot(snapshot, encode_snapshot(snapshot), 0);
    finish_writes(store);
  }
  store.put_entry(++index, {1, EntryKind::command, data});
  finish_writes(store);
  reopen_disk();
  EXPECT_LE(std::distance(fs::directory_iterator(directory), {}), 8);
  const LogStore loaded(*disk);
  EXPECT_EQ(loaded.get_log().get_last_index(), index);
  EXPECT_TRUE(std::ranges::equal(loaded.get_log().get_entry(index).data, data));
  EXPECT_TRUE(std::ranges::equal(decode_snapshot(loaded.get_encoded_snapshot().get_piece(0))->state, state));
  EXPECT_THAT(loaded.get_damaged_files(), testing::IsEmpty());
}

TEST_F(RealFiles, spare_of_an_abandoned_history_is_not_reused_for_its_own_segment_number) {
  const Bytes data(1000, 7);
  {
    LogStore store(*disk);
    for (LogIndex index = 1; index <= 10; ++index) {
      store.put_entry(index, {1, EntryKind::command, data});
    }
    finish_writes(store);
  }
  disk.reset();
  fs::remove(directory / ".spare-new");
  fs::rename(directory / format_segment_name(1), directory / (".spare-" + format_segment_name(1)));
  reopen_disk();
  LogStore store(*disk);
  store.put_entry(1, {1, EntryKind::command, data});
  finish_writes(store);
  reopen_disk();
  EXPECT_THAT(LogStore(*disk).get_damaged_files(), testing::IsEmpty());
}

TEST_F(RealFiles, starts_without_a_snapshot_do_not_fill_the_disk) {
  constexpr LogIndex entry_count = 6;
  constexpr Term start_count = 2 * entry_count;
  const Bytes data(1000, 7);
  for (Term term = 1; term <= start_count; ++term) {
    LogStore store(*disk);
    store.advance_term(term);
    if (term % 2 == 1) {
      store.put_entry(term / 2 + 1, {term, EntryKind::command, data});
    }
    finish_writes(store);
    reopen_disk();
  }
  std::size_t size = 0;
  for (const std::string& name : disk->list_files()) {
    size += fs::file_size(directory / name);
  }
  EXPECT_LT(size, 2 * log_segment_size);
  EXPECT_LE(disk->list_files().size(), entry_count + 1);
  const LogStore loaded(*disk);
  EXPECT_EQ(loaded.get_term(), start_count);
  EXPECT_EQ(loaded.get_log().get_last_index(), entry_count);
  EXPECT_EQ(loaded.get_missing_files(), "");
  EXPECT_THAT(loaded.get_damaged_files(), testing::IsEmpty());
}

TEST_F(RealFiles, directory_has_one_user) {
  EXPECT_THAT([&] { FileDisk(directory, {}); }, testing::ThrowsMessage<DiskError>(testing::HasSubstr("cannot lock")));
}

TEST_F(RealFiles, failed_write_is_reported_with_its_path) {
  fs::create_directories(directory / "snapshot" / "child");
  disk->submit_operation(DiskQueue::background, 1, ReplaceFile{"snapshot", Bytes(10)});
  EXPECT_THAT(wait_for_completion().error, testing::HasSubstr((directory / "snapshot").string()));
}

}  // namespace
}  // namespace twinrender
