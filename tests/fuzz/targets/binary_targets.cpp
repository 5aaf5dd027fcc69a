// Targets for the binary formats that a running cluster's traffic does not reach in depth.
#include "client/frame_buffer.h"
#include "creatures/creatures_game.h"
#include "fuzz/fuzz_target.h"
#include "logic/consensus/peer_messages.h"
#include "logic/consensus/storage_format.h"
#include "protocol/handshake_messages.h"
#include "runtime/tls/framing.h"
#include "runtime/tls/tls_session.h"
#include "simulator/simulated_disk.h"
#include "simulator/tiny_game.h"
#include "support/logic_script.h"
#include "twinrender/codecs.h"

namespace twinrender {
namespace {

constexpr std::array<std::string_view, 2> codec_names{"tile", "lz4"};
constexpr std::array<FrameFormat, 3> frame_formats{{{8, 8}, {40, 24, true}, {128, 72}}};

// Decoders: each input is read as an image, as shards, as TLS frames and as every kind of message.

template <typename... Messages>
void decode_messages(ByteView input) {
  ((std::ignore = decode_message<Messages>(input)), ...);
}

bool decode_image(ByteView input, FrameCodec& codec, const FrameFormat& format) {
  Bytes pixels(format.get_frame_size());
  if (!codec.decode(input, pixels)) {
    return false;
  }
  Bytes encoded(codec.get_encoded_size_max());
  encoded.resize(codec.encode(pixels, encoded));
  Bytes decoded(pixels.size());
  check_invariant(codec.decode(encoded, decoded) && decoded == pixels, "a frame of width={} changes in a round trip",
                  format.width);
  return true;
}

bool run_decoders_input(ByteView input) {
  bool is_image = false;
  for (const std::string_view name : codec_names) {
    for (const FrameFormat& format : frame_formats) {
      is_image = decode_image(input, *create_frame_codec(name, format), format) || is_image;
    }
  }
  decode_messages<HandshakeRequest, HandshakeReply, UplinkMessage, DownlinkMessage, FeedRequest, FeedResponse>(input);
  std::ignore = decode_peer_message(input);
  std::ignore = open_handshake({}, input);
  FrameBuffer buffer(data_shard_count_max * shard_size_max);
  std::ignore = visit_records<FrameShard>(
      input, [&](const FrameShard& shard, ByteView /*encoding*/) { std::ignore = buffer.add_shard({}, shard); });
  try_parse<ConnectionError>([&] {
    while (parse_frame(input, 1000)) {
    }
  });
  return is_image;
}

std::vector<Bytes> create_decoders_seeds() {
  std::vector<Bytes> seeds;
  for (const std::string_view name : codec_names) {
    for (const FrameFormat& format : frame_formats) {
      Bytes pixels(format.get_frame_size());
      for (std::size_t index = 0; index < pixels.size(); index += 97) {
        pixels[index] = index;
      }
      const std::unique_ptr<FrameCodec> codec = create_frame_codec(name, format);
      Bytes& seed = seeds.emplace_back(codec->get_encoded_size_max());
      seed.resize(codec->encode(pixels, seed));
    }
  }
  Bytes payload;
  WireWriter{payload}(FrameHeader{.tick = 1}, StreamStatus{});
  payload.resize(1200);
  const ShardLayout layout = get_shard_layout(payload.size(), shard_size_max);
  Bytes parity(layout.shard_size);
  encode_parity(layout, payload, 2, parity);
  WireWriter{seeds.emplace_back()}(FrameShard{1, 1200, 2, 3, parity},
                                   FrameShard{1, 1200, 1, 3, ByteView(payload).last(layout.shard_size)});
  WireWriter{seeds.emplace_back()}(std::uint32_t{1}, FrameType::message, true, std::uint32_t{0}, FrameType::heartbeat);
  const Bytes commands = encode_commands({make_tap(1, 300, 299)});
  seeds.push_back(encode_message(FeedRequest{.commands = commands}));
  seeds.push_back(encode_message(PeerMessage{"logic-1:1", 2, RelayRequest{6, 1, {2, 2}, 1}}));
  const EntryBatch batch{{1, 1}, {{2, EntryKind::command, commands}}};
  seeds.push_back(encode_message(PeerMessage{"logic-2:1", 2, RelayedAppendRequest{1, {batch, 1}}}));
  return seeds;
}

// Game: log entries with the bundled game's payloads, and a frame of the resulting world.

struct GameStep {
  std::uint8_t skipped_tick_count = 0;
  ViewPose pose;
  Command command;

  static void visit_fields(auto& self, auto& visit) { visit(self.skipped_tick_count, self.pose, self.command); }
};

const Game& get_creatures_game() {
  static const std::unique_ptr<Game> game = create_creatures_game();
  return *game;
}

void render_first_session(const LogicState& state, const ViewPose& pose, Renderer& renderer) {
  const GameProfile& profile = get_creatures_game().get_profile();
  if (const Entity* avatar = state.get_entities().find_entity(1)) {
    std::vector<const Entity*> entities =
        state.get_entities().find_nearest(avatar->position, profile.view_range_cm, profile.visible_entity_count_max);
    std::erase(entities, avatar);
    Bytes pixels(profile.frame_format.get_frame_size());
    renderer.render({state.get_tick() + prediction_tick_count_max, state.get_tick(), pose, avatar, entities}, pixels);
  }
}

bool run_game_input(ByteView input) {
  const Game& game = get_creatures_game();
  LogicState state(game.get_profile(), game.get_logic());
  const std::unique_ptr<Renderer> renderer = game.create_renderer({});
  const bool is_valid = visit_records<GameStep>(input, [&](const GameStep& step, ByteView /*encoding*/) {
    if (is_valid_command(step.command)) {
      const Bytes commands = encode_message(step.command);
      state.apply_entry({.tick = state.get_tick() + 1 + step.skipped_tick_count, .commands = commands});
      render_first_session(state, step.pose, *renderer);
    }
  });
  const Bytes snapshot = state.save_snapshot();
  Bytes parts;
  while (!state.append_snapshot_part(parts)) {
    state.apply_entry({.tick = state.get_tick() + ticks_per_second});
  }
  state.restore_snapshot(parts);
  check_invariant(state.save_snapshot() == snapshot, "the snapshot of tick={} changes in a round trip",
                  state.get_tick());
  return is_valid;
}

std::vector<Bytes> create_game_seeds() {
  const Game& game = get_creatures_game();
  std::vector<Bytes> seeds;
  for (const std::int32_t east_cm : {0, std::numeric_limits<std::int32_t>::max()}) {
    const Bytes move = game.encode_move({east_cm, -100}, {150, 0});
    Bytes& seed = seeds.emplace_back();
    for (const Command& command : std::initializer_list<Command>{
             AttachCommand{1, 1, 0, 5, move}, AttachCommand{2, 1, 0, 5, game.encode_move({east_cm, 300}, {})},
             InputCommand{1, 1, 0, game.encode_tap({})}, InputCommand{1, 2, 1, move}, CloseCommand{2, 1}}) {
      WireWriter{seed}(GameStep{10, {}, command});
    }
  }
  return seeds;
}

// Storage: a data directory, and the entries and snapshots in it.

/// The target computes the checksums, which a fuzzer cannot guess.
struct StoredFiles {
  std::vector<LogRecord> records;
  ByteView segment_tail;
  std::variant<SnapshotView, ByteView> snapshot;  ///< The record or the raw file.

  static void visit_fields(auto& self, auto& visit) { visit(self.records, self.segment_tail, self.snapshot); }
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
    while (const std::optional<DiskCompletion> completion = disk.take_completion()) {
      node.handle_disk_completion(now, *completion);
    }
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
  for (const LogRecord& record : stored->records) {
    std::ranges::copy(encode_log_record(1, record), std::back_inserter(segment));
  }
  std::ranges::copy(stored->segment_tail, std::back_inserter(segment));
  if (const auto* snapshot = std::get_if<SnapshotView>(&stored->snapshot)) {
    files[snapshot_file_name] = encode_snapshot(*snapshot);
  } else if (const ByteView file = std::get<ByteView>(stored->snapshot); !file.empty()) {
    files[snapshot_file_name].assign(file.begin(), file.end());
  }
  // Either error stops the node with a message.
  bool is_started = false;
  try_parse<InvariantError>([&] { is_started = try_parse<DiskError>([&] { start_node(std::move(files)); }); });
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
  return {encode_message(StoredFiles{records, {}, snapshot}), encode_message(StoredFiles{records, tail, ByteView{}}),
          encode_message(StoredFiles{{}, tail, ByteView(snapshot_file)})};
}

}  // namespace

std::vector<FuzzTarget> list_binary_targets() {
  return {{"decoders", run_decoders_input, create_decoders_seeds},
          {"game", run_game_input, create_game_seeds},
          {"storage", run_storage_input, create_storage_seeds}};
}

}  // namespace twinrender
