#include <gtest/gtest.h>

#include "logic/consensus/log_store.h"
#include "simulator/simulated_disk.h"

namespace twinrender {
namespace {

// Computed from docs/storage.md with Python's struct and zlib. Changing them makes existing directories unreadable.
constexpr std::string_view segment_hex =
    "5457524cd21f1b600a000000010003000000000000005457524c14a0b15f260000000101020000000000000028000000"
    "000000002700000000000000030000000000000000026869";
constexpr std::string_view snapshot_hex =
    "5457524c4d04ad0b2a000000010200000000000000280000000000000001000000000000000105000000000000000361"
    "3a3101026f6b";
constexpr std::string_view version_3_snapshot_hex =
    "5457524ca721539233000000030200000000000000280000000000000001000000000000000105000000000000000361"
    "3a3101828080808080808080006f6b";
constexpr std::string_view chained_segment_hex =
    "5457524c94c69e8138000000010102000000000000002800000000000000280000000000000003000000000000000114"
    "09000000050000000000000000000000000000005457524cb8bc99ef2e00000003010300000000000000290000000000"
    "00002800000000000000030000000000000000026869f6bc88b7cd0e565f";
constexpr std::string_view tagged_segment_hex =
    "5457524c1245f54c33000000030205000000000000000600000000000000000200000000000000280000000000000034"
    "12000000000000c635846c977e12a95457524c9dc37c8912000000010003000000000000009a3d8e11c504e316545752"
    "4cc870e84b36000000030102000000000000002800000000000000270000000000000003000000000000000002686900"
    "00000000000000a9a1e343890ec524";
constexpr EntryHash barrier_hash = 0x5F560ECDB788BCF6U;
constexpr EntryHash command_hash = 0x78F31A86D479BF2AU;
constexpr std::string_view version_4_hex = "5457524c942b6fd50100000004";

Bytes parse_hex(std::string_view text) {
  Bytes bytes;
  for (std::size_t index = 0; index < text.size(); index += 2) {
    bytes.push_back(std::stoi(std::string(text.substr(index, 2)), nullptr, 16));
  }
  return bytes;
}

class Storage : public testing::Test {
 protected:
  LogStore load_files(SimulatedDisk::Files files) {
    disk.restore_files(std::move(files));
    return LogStore(disk);
  }

  void finish_writes(LogStore& store) {
    while (disk.get_deadline() != never) {
      now = std::max(now, disk.get_deadline());
      store.handle_completion(disk.take_completion().value());
    }
  }

  TimePoint now;
  SimulatedDisk disk{[this] { return now; }, 1};
  const Bytes entry_data{'h', 'i'};
};

TEST_F(Storage, writes_the_pinned_format) {
  Bytes segment = encode_log_record(7, TermRecord{3});
  std::ranges::copy(encode_log_record(7, EntryRecord{{2, 40}, 39, {3, EntryKind::command, entry_data}}),
                    std::back_inserter(segment));
  EXPECT_EQ(segment, parse_hex(segment_hex));
  SnapshotFileBuilder builder({{2, 40}, {1, {{5, "a:1", true}}}});
  builder.append_state(Bytes{'o'});
  builder.append_state({});
  builder.append_state(Bytes{'k'});
  EXPECT_EQ(builder.finish_file().copy_bytes(), parse_hex(version_3_snapshot_hex));
}

TEST_F(Storage, writes_and_loads_the_pinned_tags) {
  Bytes segment;
  for (const LogRecord& record :
       std::vector<LogRecord>{SegmentHeader{{5, 6}, 2, 40}, TermRecord{3},
                              EntryRecord{{2, 40}, 39, {3, EntryKind::command, entry_data}}}) {
    std::ranges::copy(encode_log_record(7, record, 0x1234, segment.size()), std::back_inserter(segment));
  }
  EXPECT_EQ(segment, parse_hex(tagged_segment_hex));
  const LogStore store = load_files({{"log-000000000007", segment}, {"snapshot", parse_hex(snapshot_hex)}});
  EXPECT_EQ(store.get_log().get_last_position(), (LogPosition{3, 41}));
  EXPECT_TRUE(store.get_damaged_files().empty());
}

TEST_F(Storage, loads_the_pinned_format) {
  for (const std::string_view hex : {snapshot_hex, version_3_snapshot_hex}) {
    const LogStore store = load_files({{"log-000000000007", parse_hex(segment_hex)}, {"snapshot", parse_hex(hex)}});
    EXPECT_EQ(store.get_term(), 3);
    EXPECT_EQ(store.get_log().get_last_position(), (LogPosition{3, 41}));
    EXPECT_TRUE(std::ranges::equal(store.get_log().get_entry(41).data, entry_data));
    EXPECT_EQ(store.get_log().get_latest_members(), (Membership{{5, "a:1", true}}));
    EXPECT_TRUE(store.get_damaged_files().empty());
  }
}

TEST_F(Storage, starts_the_pinned_hash_chain_at_the_first_barrier_after_an_upgrade) {
  const LogStore store =
      load_files({{"log-000000000007", parse_hex(chained_segment_hex)}, {"snapshot", parse_hex(snapshot_hex)}});
  EXPECT_EQ(store.get_log().find_hash(40), 0);
  EXPECT_EQ(store.get_log().find_hash(41), barrier_hash);
  EXPECT_EQ(store.get_log().find_hash(42), command_hash);
  EXPECT_EQ(store.get_log().get_link(42).leader_id, 5);
}

TEST_F(Storage, continues_the_chain_of_its_snapshot_and_attaches_no_entry_of_another_branch) {
  for (const EntryHash hash : {barrier_hash, barrier_hash + 1}) {
    const Bytes snapshot =
        encode_snapshot({.position = {3, 41}, .membership = {1, {{5, "a:1", true}}}, .link = {hash, 5}});
    const LogStore store = load_files({{"log-000000000007", parse_hex(chained_segment_hex)}, {"snapshot", snapshot}});
    EXPECT_EQ(store.get_log().get_last_hash(), hash == barrier_hash ? command_hash : hash);
    EXPECT_EQ(store.get_log().get_link(store.get_log().get_last_index()).leader_id, 5);
  }
}

TEST_F(Storage, refuses_another_format_version) {
  EXPECT_THROW(load_files({{"snapshot", parse_hex(version_4_hex)}}), DiskError);
}

TEST_F(Storage, detects_every_inverted_bit) {
  const Bytes segment = parse_hex(segment_hex);
  for (std::size_t bit_index = 0; bit_index < segment.size() * 8; ++bit_index) {
    Bytes corrupt = segment;
    corrupt[bit_index / 8] ^= 1U << (bit_index % 8);
    const SegmentContents contents = decode_segment(7, corrupt);
    EXPECT_TRUE(contents.has_invalid_record);
    EXPECT_EQ(contents.records.size(), contents.has_gap ? 0 : 1);
  }
}

TEST_F(Storage, treats_a_contradictory_record_with_a_valid_checksum_as_damage) {
  const Bytes snapshot = encode_snapshot({{2, 40}, {41, {{5, "a:1", true}}}, {}});
  const Bytes segment = encode_log_record(1, EntryRecord{{}, 0, {1, EntryKind::membership, entry_data}});
  EXPECT_EQ(load_files({{format_segment_name(1), segment}, {"snapshot", snapshot}}).get_damaged_files().size(), 2);
}

TEST_F(Storage, ignores_the_earlier_contents_of_a_reused_file) {
  Bytes file = encode_log_record(8, TermRecord{4});
  file.resize(file.size() + append_padding_size);
  std::ranges::copy(parse_hex(segment_hex), std::back_inserter(file));
  const SegmentContents contents = decode_segment(8, file);
  EXPECT_EQ(contents.records.size(), 1);
  EXPECT_FALSE(contents.has_invalid_record);
}

TEST_F(Storage, replaced_entries_are_not_durable_and_do_not_return) {
  LogStore store(disk);
  for (const LogIndex index : {1, 2, 3}) {
    store.put_entry(index, {1, EntryKind::command, entry_data});
  }
  finish_writes(store);
  store.put_entry(2, {2, EntryKind::barrier});
  EXPECT_EQ(store.get_durable_index(), 1);
  finish_writes(store);
  EXPECT_EQ(store.get_durable_index(), 2);
  EXPECT_EQ(LogStore(disk).get_log().get_last_position(), (LogPosition{2, 2}));
}

TEST_F(Storage, copied_snapshot_does_not_hide_an_earlier_pending_write) {
  LogStore store(disk);
  store.put_entry(1, {1, EntryKind::command, entry_data});
  const SnapshotView snapshot{{2, 40}, {1, {{5, "a:1", true}}}, entry_data};
  store.put_snapshot(snapshot, encode_snapshot(snapshot), 0);
  EXPECT_TRUE(store.has_pending_write());
  finish_writes(store);
  EXPECT_FALSE(store.has_pending_write());
}

}  // namespace
}  // namespace twinrender
