// Starts a logic node from a data directory, and parses the entries and snapshots in it.
#include "fuzz/fuzz_target.h"
#include "logic/consensus/consensus.h"
#include "logic/consensus/storage_format.h"
#include "protocol/errors.h"
#include "simulator/simulated_disk.h"
#include "simulator/tiny_game.h"
#include "support/disk_completions.h"
#include "support/logic_script.h"

namespace twinrender {
namespace {

/// The target computes the checksums, which a fuzzer cannot guess.
struct StoredFiles {
  std::vector<LogRecord> records;
  SegmentKey key = 0;
  ByteView segment_tail;
  std::vector<LogRecord> records_after_tail;
  std::variant<SnapshotView, ByteView> snapshot;  ///< The record or the raw file.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.records, self.key, self.segment_tail, self.records_after_tail, self.snapshot);
  }
};

/// Parses entries and snapshots separately: a node trusts that those with a valid checksum fit each other.
class ParsingStateMachine final : public ReplicatedStateMachine, public PeerSender {
 public:
  void apply_entry(TimePoint /*now*/, ByteView encoding) override {
    if (const std::optional<TickEntry> entry = decode_message<TickEntry>(encoding)) {
      std::ignore = visit_commands(entry->commands, [](const auto&) {}, [](const auto&...) {});
    }
  }
  bool append_snapshot_part(Bytes& output) override { return state_.append_snapshot_part(output); }
  void restore_snapshot(ByteView snapshot) override { state_.restore_snapshot(snapshot); }
  [[nodiscard]] std::uint64_t compute_replay_hash(ByteView snapshot, std::span<const ByteView> entries) const override {
    return snapshot.size() + entries.size();
  }
  [[nodiscard]] LogPosition get_latest_edge_position() const override { return {}; }
  void send_to_peer(const Member& /*peer*/, Bytes /*message*/) override {}

 private:
  LogicState state_{get_tiny_game().get_profile(), get_tiny_game().get_logic()};
};

void start_node(SimulatedDisk::Files files) {
  TimePoint now{1000s};
  SimulatedDisk disk([&] { return now; }, 1);
  disk.restore_files(std::move(files));
  ParsingStateMachine state_machine;
  Consensus node(now, {.node_id = 1, .seed_members = {{1, "logic-1:1"}}}, disk, state_machine, state_machine);
  for (int step = 0; step < 10; ++step) {
    now += 10ms;
    node.handle_timeout(now);
    deliver_disk_completions(now, disk, node);
  }
}

bool run_storage_input(ByteView input) {
  std::ignore = parse_segment_name({reinterpret_cast<const char*>(input.data()), input.size()});
  const std::optional<StoredFiles> stored = decode_message<StoredFiles>(input);
  if (!stored) {
    return false;
  }
  SimulatedDisk::Files files;
  Bytes& segment = files[format_segment_name(1)];
  const auto append_records = [&](const std::vector<LogRecord>& records) {
    for (const LogRecord& record : records) {
      std::ranges::copy(encode_log_record(1, record, stored->key, segment.size()), std::back_inserter(segment));
    }
  };
  append_records(stored->records);
  std::ranges::copy(stored->segment_tail, std::back_inserter(segment));
  append_records(stored->records_after_tail);
  if (const auto* snapshot = std::get_if<SnapshotView>(&stored->snapshot)) {
    files[snapshot_file_name] = encode_snapshot(*snapshot);
  } else if (const ByteView file = std::get<ByteView>(stored->snapshot); !file.empty()) {
    files[snapshot_file_name].assign(file.begin(), file.end());
  }
  // Each error stops the node with a message.
  bool is_started = false;
  try {
    try_parse<InvariantError>([&] { is_started = try_parse<DiskError>([&] { start_node(std::move(files)); }); });
  } catch (const InputError& error) {
    // Any refusal but that of another node's files is a finding.
    if (std::string_view(error.what()).find(" belongs to node ") == std::string_view::npos) {
      throw;
    }
  }
  return is_started;
}

std::vector<Bytes> create_storage_seeds() {
  LogicScript script;
  script.apply_commands(
      {make_join(1, 5), make_join(2, 5), make_tap(1, 1), CloseCommand{2, 1}, RegisterSiteCommand{{"s1", {1, 1}}}});
  const Bytes state = script.state.save_snapshot();
  const Membership members{{1, "logic-1:1"}};
  const Bytes membership = encode_message(members);
  const Bytes commands = encode_commands({make_tap(1, 2)});
  const Bytes entry = encode_message(TickEntry{.tick = 2, .commands = commands});
  const std::vector<LogRecord> records{TermRecord{2}, EntryRecord{{}, 0, {1, EntryKind::membership, membership}},
                                       EntryRecord{{1, 1}, 1, {2, EntryKind::barrier}},
                                       EntryRecord{{2, 2}, 2, {2, EntryKind::command, entry}}};
  const SnapshotView snapshot{{2, 2}, {1, members}, state};
  const Bytes snapshot_file = encode_snapshot(snapshot);
  const Bytes tail = encode_log_record(1, TermRecord{3});
  std::vector<LogRecord> tagged_records = records;
  tagged_records.insert(tagged_records.begin(), SegmentHeader{{1, 7}});
  const Bytes stale_record = encode_log_record(0, records.back());
  return {encode_message(StoredFiles{records, 0, {}, {}, snapshot}),
          encode_message(StoredFiles{records, 0, tail, {}, ByteView{}}),
          encode_message(StoredFiles{{}, 0, tail, {}, ByteView(snapshot_file)}),
          encode_message(StoredFiles{records, 0, stale_record, {records.back()}, snapshot}),
          encode_message(StoredFiles{tagged_records, 5, stale_record, {records.back()}, snapshot})};
}

}  // namespace

std::vector<FuzzTarget> list_storage_targets() {
  return {{"storage", run_storage_input, create_storage_seeds}};
}

}  // namespace twinrender
