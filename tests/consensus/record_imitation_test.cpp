// Stores data that imitates every stored format, in files that are reused and torn.
#include <gmock/gmock.h>

#include <random>

#include "consensus/seed_range.h"
#include "logic/backup/backup_file.h"
#include "logic/consensus/log_store.h"
#include "protocol/errors.h"
#include "protocol/overloaded.h"
#include "simulator/simulated_disk.h"

namespace twinrender {
namespace {

constexpr std::size_t sector_size = 512;
constexpr Term term = 2;
const Membership members{{1, "a:1", true}};

void append_bytes(Bytes& output, ByteView bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

void write_at(Bytes& file, std::size_t offset, ByteView bytes) {
  file.resize(std::max(file.size(), offset + bytes.size()));
  std::ranges::copy(bytes, file.begin() + static_cast<std::ptrdiff_t>(offset));
}

Bytes encode_frame(std::uint32_t checksum, std::uint32_t body_size, ByteView body) {
  Bytes frame;
  WireWriter{frame}(std::array{'T', 'W', 'R', 'L'}, checksum, body_size);
  append_bytes(frame, body);
  return frame;
}

/// Returns a record of version 255 with a valid checksum.
Bytes encode_later_version(SegmentNumber number) {
  auto checksum = ~static_cast<std::uint32_t>(number) ^ 0xFFU;
  for (int bit = 0; bit < 8; ++bit) {
    checksum = checksum >> 1U ^ (0xEDB88320U * (checksum & 1U));
  }
  return encode_frame(~checksum, 1, Bytes{0xFF});
}

/// Returns one imitation for segment number. Its entries follow index, whose hash is hash.
Bytes draw_imitation(std::mt19937_64& random, SegmentNumber number, LogIndex index, EntryHash hash = 0) {
  const SegmentKey key = random() % 2 == 0 ? 0 : random();
  switch (random() % 11) {
    case 0:
      return encode_later_version(number);
    case 1:
      return encode_frame(0, random() % 20'000, {});
    case 2:
      return encode_log_record(number, TermRecord{1000}, key);
    case 3:
      return encode_log_record(number, SegmentHeader{{9, 9}, 1000, index + 1000}, key);
    case 4:
      return encode_log_record(number, EntryRecord{{term, index}, index, {term}, hash}, key);
    case 5:
      return encode_log_record(number, EntryRecord{{term, index + 2}, index + 2, {term}}, key);
    case 6:
      return encode_log_record(number, EntryRecord{{1, 1ULL << 40U}, 1ULL << 40U, {1}}, key);
    case 7:
      return encode_snapshot({{term, index + 9}, {1, members}});
    case 8:
      return encode_identity_file({{9, 9}, 1000});
    case 9:
      return encode_backup({.cluster_id = 9}).copy_bytes();
    default:
      return Bytes(random() % 40);
  }
}

Bytes draw_imitations(std::mt19937_64& random, SegmentNumber number, LogIndex index) {
  Bytes data;
  for (std::size_t count = random() % 12; count > 0; --count) {
    append_bytes(data, draw_imitation(random, number + random() % 4, index + random() % 40));
  }
  return data;
}

/// Overwrites removed files like FileDisk, and completes operations only on request.
class ReusingDisk final : public Disk {
 public:
  explicit ReusingDisk(std::mt19937_64& random) : random_(random) {}

  [[nodiscard]] std::vector<std::string> list_files() const override {
    const auto names = std::views::keys(files);
    return {names.begin(), names.end()};
  }
  [[nodiscard]] Bytes read_file(const std::string& name) const override { return files.at(name); }
  [[nodiscard]] std::uint64_t generate_secret() override { return random_(); }
  void archive_files(const std::string& /*subdirectory_name*/, const std::string& /*last_name*/) override {}
  void submit_operation(DiskQueue queue, std::uint64_t sequence, DiskOperation operation) override {
    operations_.emplace_back(DiskCompletion{queue, sequence}, std::move(operation));
  }

  void complete_operations(LogStore& store) {
    while (!operations_.empty()) {
      const auto [completion, operation] = std::move(operations_.front());
      operations_.pop_front();
      execute_operation(operation);
      write_padding();
      store.handle_completion(completion);
    }
  }

  /// Executes the pending operations without the padding. The reused file continues with stale_bytes.
  void kill_process(ByteView stale_bytes) {
    for (const auto& [completion, operation] : std::exchange(operations_, {})) {
      execute_operation(operation);
    }
    write_at(files.at(log_name), log_size_, stale_bytes);
  }

  /// Executes the pending appends, of which each sector may keep its earlier contents.
  void cut_power() {
    for (const auto& [completion, operation] : std::exchange(operations_, {})) {
      if (const auto* append = std::get_if<AppendToFile>(&operation)) {
        open_log_file(append->name);
        operations_.emplace_back(completion, operation);
      }
    }
    const Bytes old_file = files.at(log_name);
    kill_process(Bytes(append_padding_size));
    for (std::size_t offset = 0; offset < old_file.size(); offset += sector_size) {
      if (random_() % 2 == 0) {
        write_at(files.at(log_name), offset,
                 ByteView(old_file).subspan(offset, std::min(sector_size, old_file.size() - offset)));
      }
    }
  }

  SimulatedDisk::Files files;
  std::string log_name;
  std::size_t reuse_count = 0;

 private:
  void write_padding() { write_at(files.at(log_name), log_size_, Bytes(append_padding_size)); }

  void open_log_file(const std::string& name) {
    if (std::exchange(log_name, name) != name) {
      log_size_ = 0;
      files[name] = spares_.empty() ? Bytes{} : spares_.back();
      reuse_count += spares_.empty() ? 0 : 1;
      spares_.resize(spares_.size() - (spares_.empty() ? 0 : 1));
    }
  }

  void execute_operation(const DiskOperation& operation) {
    std::visit(Overloaded{[&](const AppendToFile& append) {
                            open_log_file(append.name);
                            write_at(files.at(log_name), log_size_, append.data);
                            log_size_ += append.data.size();
                          },
                          [&](const ReplaceFile& replace) { files[replace.name] = replace.data.copy_bytes(); },
                          [&](const RemoveFile& remove) { spares_.push_back(files.extract(remove.name).mapped()); },
                          [](const TruncateFile&) {}},
               operation);
  }

  std::mt19937_64& random_;
  std::deque<std::pair<DiskCompletion, DiskOperation>> operations_;
  std::vector<Bytes> spares_;
  std::size_t log_size_ = 0;
};

/// A sole voter's store, and what it has been given.
struct ImitatedLog {
  explicit ImitatedLog(std::uint64_t seed) : random(seed) {
    store.emplace(disk);
    store->set_identity({1, 7});
    store->advance_term(term);
    append_entry({1, EntryKind::membership, encode_message(members)});
    append_entry({term, EntryKind::barrier, encode_message(Barrier{1, 1})});
    put_snapshot();
  }

  [[nodiscard]] Bytes draw_data() {
    return draw_imitations(random, store->get_submitted_counter().segment_number, entries.size());
  }

  void append_entry(const EntryView& entry) {
    entries.emplace_back(entry.data.begin(), entry.data.end());
    store->advance_commit_index(store->get_durable_index());
    store->put_entry(entries.size(), entry);
  }

  void append_commands(std::size_t count, bool should_sync) {
    for (; count > 0; --count) {
      append_entry({term, EntryKind::command, draw_data()});
      if (should_sync) {
        disk.complete_operations(*store);
      }
    }
  }

  void put_snapshot() {
    disk.complete_operations(*store);
    state = draw_data();
    const SnapshotView snapshot{
        {term, entries.size()}, {1, members}, state, {}, store->get_log().get_link(entries.size())};
    store->put_snapshot(snapshot, encode_snapshot(snapshot), 0);
    disk.complete_operations(*store);
  }

  void expect_same_state(LogIndex index_min) {
    const MemoryLog& log = store.emplace(disk).get_log();
    ASSERT_GE(log.get_last_index(), index_min);
    ASSERT_LE(log.get_last_index(), entries.size());
    entries.resize(log.get_last_index());
    for (LogIndex index = log.get_base_index() + 1; index <= entries.size(); ++index) {
      ASSERT_THAT(log.get_entry(index).data, testing::ElementsAreArray(entries[index - 1]));
    }
    ASSERT_THAT(decode_snapshot(store->get_encoded_snapshot().get_piece(0))->state, testing::ElementsAreArray(state));
    ASSERT_EQ(store->get_term(), term);
    ASSERT_EQ(store->get_identity().cluster_id, 7);
    ASSERT_FALSE(store->has_lost_entries());
    ASSERT_EQ(store->get_missing_files(), "");
  }

  std::mt19937_64 random;
  ReusingDisk disk{random};
  std::optional<LogStore> store;
  std::vector<Bytes> entries;
  Bytes state;
};

TEST(RecordImitation, reused_and_torn_files_reopen_with_the_same_state) {
  for (const std::uint64_t seed : get_seed_range(100)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ImitatedLog log(seed);
    for (int start = 0; start < 30; ++start) {
      if (log.random() % 2 == 0) {
        log.append_commands(log.random() % 30, true);
        log.put_snapshot();
      }
      log.append_commands(log.random() % 10, true);
      LogIndex index_min = log.entries.size();
      log.append_commands(1 + log.random() % 4, false);
      if (log.random() % 2 == 0) {
        log.disk.cut_power();
      } else {
        index_min = log.entries.size();
        log.disk.kill_process(draw_imitation(log.random, log.store->get_submitted_counter().segment_number, index_min,
                                             log.store->get_log().get_last_hash()));
      }
      ASSERT_NO_FATAL_FAILURE(log.expect_same_state(index_min));
    }
    EXPECT_GT(log.disk.reuse_count, 5);
  }
}

TEST(RecordImitation, damage_among_committed_entries_is_detected) {
  for (const std::uint64_t seed : get_seed_range(300)) {
    ImitatedLog log(seed);
    log.append_commands(40, true);
    log.put_snapshot();
    log.put_snapshot();
    log.append_commands(10, true);
    const SegmentNumber number = log.store->get_submitted_counter().segment_number;
    Bytes& file = log.disk.files.at(log.disk.log_name);
    const std::size_t size = decode_segment(number, file).valid_size;
    log.append_commands(20, true);
    const std::size_t offset = seed % 10 == 0 ? 0 : log.random() % size;
    if (seed % 3 == 0) {
      write_at(file, offset, Bytes(sector_size));
    } else {
      file[offset] ^= 1U << log.random() % 8;
    }
    EXPECT_TRUE(LogStore(log.disk).has_lost_entries()) << "seed=" << seed;
  }
}

TEST(RecordImitation, backup_returns_its_snapshot_or_nothing) {
  for (const std::uint64_t seed : get_seed_range(100)) {
    std::mt19937_64 random(seed);
    const Bytes snapshot = draw_imitations(random, 0, 1);
    const Bytes file = encode_backup({.cluster_id = 7, .snapshot = Bytes(snapshot)}).copy_bytes();
    EXPECT_EQ(decode_backup(Bytes(file)).snapshot.copy_bytes(), snapshot);
    const auto cut = file.begin() + static_cast<std::ptrdiff_t>(1 + random() % (file.size() - 1));
    EXPECT_THROW(std::ignore = decode_backup(Bytes(file.begin(), cut)), InputError);
  }
}

/// Segment 9 as release 0.6.0 writes it, over the files of segments 5 and 7.
class UntaggedSegment : public testing::Test {
 protected:
  static constexpr LogIndex first_index = 900;
  static constexpr LogIndex last_index = first_index + 40;

  /// Returns the segment's size without its padding.
  std::size_t write_segment(SegmentNumber number, LogIndex entry_count, const std::function<Bytes()>& draw_data) {
    Bytes segment = encode_log_record(number, SegmentHeader{{1, 7}, term, number * 100});
    link = snapshot_link;
    for (LogIndex index = number * 100; index < number * 100 + entry_count; ++index) {
      const Bytes data = draw_data();
      const EntryRecord record{{term, index}, index, {term, EntryKind::command, data}, link.hash};
      append_bytes(segment, encode_log_record(number, record));
      link = extend_chain(record.previous, link, record.entry);
    }
    write_at(file, 0, segment);
    write_at(file, segment.size(), Bytes(append_padding_size));
    return segment.size();
  }

  /// An imitation's index is beyond those that the remainder of one entry could hide.
  void write_segments(std::uint64_t seed) {
    random.seed(seed);
    file.clear();
    const auto draw_data = [this] { return draw_imitations(random, 8, last_index + 30); };
    write_segment(5, 50 + random() % 40, draw_data);
    write_segment(7, 30 + random() % 40, draw_data);
    stale_file = file;
    size = write_segment(9, last_index - first_index, draw_data);
  }

  LogStore load_file() {
    disk.restore_files({{format_segment_name(9), file},
                        {"snapshot", encode_snapshot({{term, first_index}, {1, members}, {}, {}, snapshot_link})}});
    return LogStore(disk);
  }

  void expect_whole_log() {
    const LogStore store = load_file();
    EXPECT_EQ(store.get_log().get_last_index(), last_index);
    EXPECT_EQ(store.get_log().get_last_hash(), link.hash);
    EXPECT_FALSE(store.has_lost_entries());
  }

  const ChainLink snapshot_link{77, 1};
  ChainLink link;
  std::mt19937_64 random;
  Bytes file;
  Bytes stale_file;
  std::size_t size = 0;
  SimulatedDisk disk{[] { return TimePoint{}; }, 1};
};

TEST_F(UntaggedSegment, opens_whole_over_imitations) {
  for (const std::uint64_t seed : get_seed_range(500)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    write_segments(seed);
    expect_whole_log();
    EXPECT_THAT(load_file().get_damaged_files(), testing::IsEmpty());
  }
}

TEST_F(UntaggedSegment, opens_whole_over_a_large_entry_that_imitates_every_later_index) {
  for (std::size_t skipped_size = 0; skipped_size < 100; ++skipped_size) {
    file.assign(skipped_size, 1);
    for (LogIndex count = 0; count < 2500; ++count) {
      const LogIndex index = last_index + count % 500;
      append_bytes(file, encode_log_record(9, EntryRecord{{term, index}, index, {term}}));
    }
    write_segment(9, last_index - first_index, [] { return Bytes{}; });
    expect_whole_log();
  }
}

TEST_F(UntaggedSegment, detects_an_erasure_from_the_start_of_a_record) {
  for (std::size_t erased_size = append_padding_size; erased_size < 2 * sector_size; ++erased_size) {
    const auto create_data = [] { return Bytes(30, 1); };
    file.clear();
    const std::size_t offset = write_segment(9, 10, create_data);
    write_segment(9, last_index - first_index, create_data);
    write_at(file, offset, Bytes(erased_size));
    EXPECT_TRUE(load_file().has_lost_entries()) << "erased_size=" << erased_size;
  }
}

TEST_F(UntaggedSegment, takes_no_imitation_in_place_of_its_padding) {
  write_segments(1);
  for (const Bytes& imitation : {encode_later_version(9), encode_log_record(9, SegmentHeader{{9, 9}}),
                                 encode_log_record(9, EntryRecord{{term, last_index}, last_index, {term}}),
                                 encode_log_record(9, EntryRecord{{term, last_index}, last_index, {term}, 5}),
                                 encode_log_record(9, EntryRecord{{term, last_index - 1}, 0, {term + 1}}),
                                 encode_log_record(9, EntryRecord{{1, 1}, 1, {1}, 5}),
                                 encode_log_record(9, EntryRecord{{term, 1ULL << 40U}, 1ULL << 40U, {term}})}) {
    write_at(file, size, imitation);
    expect_whole_log();
  }
}

TEST_F(UntaggedSegment, detects_an_inverted_bit_an_erased_sector_and_a_lost_write) {
  for (const std::uint64_t seed : get_seed_range(600)) {
    write_segments(seed);
    const std::size_t offset = random() % (size / 2);
    const std::size_t sector_offset = offset / sector_size * sector_size;
    if (seed % 3 == 0) {
      file[offset] ^= 1U << random() % 8;
    } else {
      const Bytes zeros(sector_size);
      write_at(file, sector_offset, seed % 3 == 1 ? zeros : ByteView(stale_file).subspan(sector_offset, sector_size));
    }
    EXPECT_TRUE(load_file().has_lost_entries()) << "seed=" << seed;
  }
}

/// Checksumming each announced size would take hours, and exceed the test's timeout.
TEST_F(UntaggedSegment, opens_over_headers_that_announce_most_of_the_file) {
  constexpr std::uint32_t announced_size = log_segment_size / 2;
  const Bytes data(announced_size);
  Bytes entry_header = encode_log_record(8, EntryRecord{{term, last_index}, 0, {term, EntryKind::command, data}});
  entry_header.resize(entry_header.size() - data.size());
  for (const Bytes& header : {encode_frame(0, announced_size, {}), entry_header}) {
    for (file.clear(); file.size() < log_segment_size;) {
      append_bytes(file, header);
    }
    write_segment(9, last_index - first_index, [] { return Bytes{}; });
    expect_whole_log();
  }
}

}  // namespace
}  // namespace twinrender
