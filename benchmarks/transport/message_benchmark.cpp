// The time to encode and to decode typical messages, and their sizes.
#include <benchmark/benchmark.h>

#include "logic/consensus/peer_messages.h"
#include "logic/peer_envelope.h"
#include "protocol/handshake_messages.h"
#include "protocol/stream_messages.h"

namespace twinrender {
namespace {

constexpr Tick tick = 5'000'000;
constexpr TickClockReading clock_reading{3U << 16U | 0x5A5AU, get_tick_duration(5'000'000)};
constexpr PoseSample pose{{.yaw = 40'000, .pitch = -900, .roll = 20, .east_mm = 30, .north_mm = -12, .up_mm = 5}, 9h};
constexpr std::uint64_t random_id = 0x9E37'79B9'7F4A'7C15;
const Bytes payload(700, 1);

struct FramePrefix {
  FrameHeader header{tick, tick - 1, random_id, 900, 0x9E37'79B9, pose, true, tick - 1, tick - 1};
  StreamStatus status{9h, clock_reading, tick, 2ms, 56, 0, true, false, 901};

  static void visit_fields(auto& self, auto& visit) { visit(self.header, self.status); }
};

template <typename Message>
void measure_encoding(benchmark::State& state, Message message) {
  Bytes output;
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(message);
    output.clear();
    WireWriter{output}(message);
    benchmark::DoNotOptimize(output.data());
  }
  state.counters["bytes"] = static_cast<double>(output.size());
}

template <typename Message>
void measure_decoding(benchmark::State& state, const Message& message) {
  const Bytes input = encode_message(message);
  for ([[maybe_unused]] auto iteration : state) {
    std::optional<Message> decoded = decode_message<Message>(input);
    benchmark::DoNotOptimize(decoded);
  }
}

void register_message(const std::string& name, const auto& message) {
  benchmark::RegisterBenchmark((name + "/encode").c_str(), [=](auto& state) { measure_encoding(state, message); });
  benchmark::RegisterBenchmark((name + "/decode").c_str(), [=](auto& state) { measure_decoding(state, message); });
}

[[maybe_unused]] const bool is_registered = [] {
  // GCC 12 falsely reports an uninitialized read in the move of a temporary.
  static const StreamUpdate update{.send_time = 9h,
                                   .role = StreamRole::displayed,
                                   .clock_epoch = 0x5A,
                                   .request = {tick, 1, pose},
                                   .render_budget = 9ms,
                                   .downlink_margin_ms = 4,
                                   .seal_budget_ms = 30,
                                   .site_update_checksum = 0x9E37'79B9,
                                   .inputs = {900}};
  register_message("stream_update", UplinkMessage(update));
  register_message("frame_prefix", FramePrefix{});
  register_message("frame_shard", DownlinkMessage(FrameShard{tick, 700, 0, 1, payload, 40'000}));
  register_message("input_command", Command(InputCommand{70'000, 901, 900, Bytes(8), 70'000}));
  register_message("attach_command", Command(AttachCommand{70'000, 5, 4, random_id, std::nullopt, tick, random_id}));
  register_message("feed_update", FeedResponse(FeedUpdate{.subscription_id = 1,
                                                          .clock = clock_reading,
                                                          .tick = tick,
                                                          .previous_tick = tick - 1,
                                                          .cell_changes = payload,
                                                          .position = {{3, 5'000'000}, 0x9E37'79B9}}));
  const Checkpoint checkpoint{tick, random_id};
  register_message("peer_envelope",
                   PeerEnvelope{.clock = clock_reading,
                                .body = payload,
                                .cluster_id = random_id,
                                .report = {1, checkpoint, 0, tick, 0x9E37'79B9, 0, 1, checkpoint, checkpoint}});
  const EntryBatch batch{{3, 5'000'000}, {{3, EntryKind::command, payload}}};
  register_message("append_request", PeerMessage{"10.0.0.1:7000", 3, AppendRequest{batch, 5'000'000}, random_id});
  register_message("probe_reply", HandshakeReply{.status = {.cookie = {9h, random_id},
                                                            .clock = clock_reading,
                                                            .state_tick = tick,
                                                            .feed_delay = 2ms,
                                                            .join_spare_count = 20,
                                                            .recovery_spare_count = 30,
                                                            .stream_format = {{128, 72}, 0x9E37'79B9},
                                                            .history_id = {random_id}}});
  return true;
}();

}  // namespace
}  // namespace twinrender
