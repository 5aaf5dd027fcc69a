// Reads each input as an image, as shards, as TLS frames and as every kind of message.
#include "client/transport/frame_buffer.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/shard_record.h"
#include "loadgen/datagram_relay.h"
#include "logic/consensus/peer_messages.h"
#include "logic/peer_envelope.h"
#include "protocol/handshake_messages.h"
#include "runtime/tls/framing.h"
#include "runtime/tls/hello.h"
#include "runtime/tls/tls_session.h"
#include "support/logic_script.h"
#include "twinrender/codecs.h"
#include "world/cell_edits.h"

namespace twinrender {
namespace {

constexpr std::array<std::string_view, 2> codec_names{"tile", "lz4"};
constexpr std::array<FrameFormat, 3> frame_formats{{{8, 8}, {40, 24, true}, {128, 72}}};

/// The first encoding drops the input's unknown fields, and further round trips must change nothing.
template <typename Message>
void check_round_trip(ByteView input) {
  if (const std::optional<Message> message = decode_message<Message>(input)) {
    const Bytes encoded = encode_message(*message);
    const std::optional<Message> copy = decode_message<Message>(encoded);
    check_invariant(copy && encode_message(*copy) == encoded, "a message of size={} changes in a round trip",
                    input.size());
  }
}

template <typename... Messages>
void decode_messages(ByteView input) {
  (check_round_trip<Messages>(input), ...);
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
  decode_messages<HandshakeRequest, HandshakeReply, UplinkMessage, DownlinkMessage, FeedRequest, FeedResponse,
                  FrameHeader, Hello, PeerEnvelope, PeerMessage, Command, TickEntry>(input);
  std::ignore = decode_peer_message(input);
  std::ignore = open_handshake({}, input);
  SeededRandom random(1);
  std::ignore = open_handshake_request(std::array{TokenKey{}}, input, random);
  FrameBuffer buffer(3 * block_data_shard_count_max * shard_size_max);
  std::ignore = visit_records<ShardRecord>(input, [&](const ShardRecord& record, ByteView /*encoding*/) {
    std::ignore = buffer.add_shard({}, record.shard);
  });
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
  WireWriter{payload}(FrameHeader{.tick = 1}, StreamStatus{}, Bytes{});
  payload.resize(1200);
  const ShardLayout layout = get_shard_layout(payload.size(), shard_size_max);
  Bytes parity(layout.shard_size);
  encode_parity(layout, payload, 2, parity);
  WireWriter{seeds.emplace_back()}(ShardRecord{{1, 1200, 2, 3, parity}},
                                   ShardRecord{{1, 1200, 1, 3, ByteView(payload).last(layout.shard_size)}});
  WireWriter{seeds.emplace_back()}(std::uint32_t{1}, FrameType::message, true, std::uint32_t{0}, FrameType::heartbeat);
  const Bytes commands = encode_commands({make_tap(1, 300, 299)});
  seeds.push_back(encode_message(FeedRequest{.commands = commands}));
  for (const WireType type : {WireType::varint, WireType::fixed64, WireType::length_delimited, WireType::fixed32}) {
    append_field(seeds.back(), {.number = 100, .type = type});
  }
  seeds.push_back(encode_message(FeedResponse(FeedUpdate{.dropped_cell_keys = {1, 300},
                                                         .sessions = {SessionSnapshot{1, {2}}},
                                                         .site_changes = {RemoveSiteCommand{"a"}},
                                                         .history_id = HistoryId{.earlier_restores = {{1, 2, 3}}}})));
  seeds.push_back(encode_message(HandshakeReply{.attach = AttachReply{1, Admission{.site_id = "a"}}}));
  seeds.push_back(encode_message(UplinkMessage(SessionReports{{{.attempt = AttemptSummary{.flicker = 0.5F}}}})));
  seeds.push_back(encode_message(PeerMessage{"logic-1:1", 2, RelayRequest{6, 1, {2, 2}, 1}}));
  const EntryBatch batch{{1, 1}, {{2, EntryKind::command, commands}}};
  seeds.push_back(encode_message(PeerMessage{"logic-2:1", 2, RelayedAppendRequest{1, {batch, 1}}}));
  return seeds;
}

/// Applies CellChange records to one cell.
bool run_cell_edits_input(ByteView input) {
  const Grid grid(15'000);
  Cell cell;
  bool is_valid = true;
  const bool is_complete = visit_records<CellChange>(input, [&](const CellChange& change, ByteView /*encoding*/) {
    std::optional<Cell> next = apply_cell_edits(grid, change.cell_key, change.edits, cell, [](EditKind, Entity&) {});
    is_valid = is_valid && next;
    if (next) {
      cell = std::move(*next);
    }
    check_invariant(std::ranges::is_sorted(cell.get_entities(), std::less_equal{}, &Entity::id),
                    "the ids of cell_key={} do not ascend", change.cell_key);
  });
  return is_complete && is_valid;
}

std::vector<Bytes> create_cell_edits_seeds() {
  Bytes first_edits;
  for (const EntityId id : {3, 5, 9}) {
    append_insertion(0, {.id = id, .position = {100, 7000}}, first_edits);
  }
  Bytes second_edits;
  append_edit_header(0, EditKind::removal, second_edits);
  append_insertion(1, {.id = 7}, second_edits);
  append_edit_header(0, EditKind::update, second_edits);
  append_patch({.id = 9, .kind = 2}, ~ByteMask{0}, second_edits);
  std::vector<Bytes> seeds(1);
  WireWriter{seeds[0]}(CellChange{0, first_edits}, CellChange{0, second_edits});
  return seeds;
}

bool run_relay_bundle_input(ByteView input) {
  bool has_datagram = false;
  visit_bundle(input, [&](const Address& /*edge*/, ByteView datagram, Duration offset) {
    check_invariant(std::chrono::abs(offset) < 1s, "offset_ns={} was accepted", offset.count());
    has_datagram |= parse_datagram_header(datagram).has_value();
  });
  return has_datagram;
}

std::vector<Bytes> create_relay_bundle_seeds() {
  Bytes bundle(sizeof(std::int64_t));
  for (const Duration time : {0ms, 1ms}) {
    WireWriter{bundle}(Address{.port = 1}, Bytes(stream_overhead_size, 3), time);
  }
  return {bundle};
}

}  // namespace

std::vector<FuzzTarget> list_decoder_targets() {
  return {{"decoders", run_decoders_input, create_decoders_seeds},
          {"relay_bundle", run_relay_bundle_input, create_relay_bundle_seeds},
          {"cell_edits", run_cell_edits_input, create_cell_edits_seeds}};
}

}  // namespace twinrender
