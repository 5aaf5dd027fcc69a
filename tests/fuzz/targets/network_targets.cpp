// Each target runs real clients, edges and logic nodes, and lets the input alter the messages of one channel.
#include "daemon/status_json.h"
#include "daemon/telemetry/event_json.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/targets/packet_cipher.h"
#include "logic/consensus/peer_messages.h"
#include "logic/peer_envelope.h"
#include "protocol/stream_messages.h"
#include "support/logic_script.h"
#include "support/scripted_player.h"
#include "world/cell_edits.h"

namespace twinrender {
namespace {

constexpr std::size_t edge_count = 2;
constexpr SessionId fuzzed_session_id = 1;
constexpr Duration script_duration_max = 3s;
constexpr Duration other_player_frame_gap_max = 250ms;

enum class Action : std::uint8_t {
  wait,
  patch,           ///< Overwrites the plaintexts with data, from offset on.
  replace,         ///< Replaces the plaintexts with data.
  insert,          ///< Delivers data as another plaintext before each message.
  patch_envelope,  ///< Like patch, but after the encryption.
  change_address,  ///< Delivers the datagrams from or to the port offset.
  drain,           ///< Drains the first site, which starts a handover.
  count,
};

/// An input is a sequence of these records.
struct ScriptStep {
  std::uint8_t action = 0;
  std::uint8_t step_count = 0;
  /// Selects the messages to alter. Bit 7 selects handshakes, and bit n the others whose first byte is n modulo 7.
  std::uint8_t kind_mask = 0xFF;
  std::uint8_t offset = 0;
  ByteView data;

  [[nodiscard]] Action get_action() const { return Action(action % static_cast<int>(Action::count)); }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.action, self.step_count, self.kind_mask, self.offset, self.data);
  }
};

void patch_bytes(Bytes& bytes, const ScriptStep& step) {
  bytes.resize(std::max(bytes.size(), step.offset + step.data.size()));
  std::ranges::copy(step.data, bytes.begin() + step.offset);
}

class NetworkScript {
 public:
  explicit NetworkScript(Channel channel) : channel_(channel), cluster_(edge_count, channel == Channel::peer ? 3 : 1) {
    cluster_.intercept_packet = [this](Packet& packet) { intercept_packet(packet); };
    cluster_.handle_downlink = [this](Packet& packet) {
      if (packet.client_address == player_.address) {
        player_.handle_packet(packet);
      } else if (other_player_ && packet.client_address == other_player_->address) {
        other_player_->handle_packet(packet);
      }
    };
    if (channel == Channel::uplink) {
      other_player_.emplace(cluster_, fuzzed_session_id.get_value() + 1000);
    }
  }

  /// Returns whether the player has been handed over.
  bool run_script(ByteView script) {
    const TimePoint end_time = cluster_.now + script_duration_max;
    std::ignore = visit_records<ScriptStep>(script, [&](const ScriptStep& step, ByteView /*encoding*/) {
      step_ = step;
      if (step.get_action() == Action::drain) {
        cluster_.get_edge(0).start_drain(1000);
      }
      for (int index = 0; index < step.step_count && cluster_.now < end_time; ++index) {
        run_step();
      }
    });
    check_reported_attempts();
    return player_.get_status().serving_site_id == cluster_.sites.back().id;
  }

 private:
  void run_step() {
    cluster_.run_step();
    player_.run_step();
    if (other_player_) {
      other_player_->run_step();
      const Duration gap = cluster_.now - other_player_->frame_time;
      check_invariant(other_player_->frame_time == distant_past || gap <= other_player_frame_gap_max,
                      "another session has had no frame for gap_ms={}", gap / 1ms);
    }
  }

  /// The edge's log and the timeline carry what clients report.
  void check_reported_attempts() {
    for (std::size_t index = 0; index < edge_count; ++index) {
      for (const ReceivedReports& reports : cluster_.get_edge(index).take_received_reports()) {
        for (const SessionEvent& event : reports.events) {
          std::ignore = nlohmann::json::parse(format_json(describe_event(event)));
        }
      }
    }
  }

  void intercept_packet(Packet& packet) {
    const bool is_datagram = packet.channel <= Channel::downlink;
    if (is_datagram && other_player_ && packet.client_address == other_player_->address) {
      return;
    }
    cipher_.observe_packet(packet);
    if (packet.channel != channel_) {
      return;
    }
    std::optional<Bytes> plaintext = is_datagram ? cipher_.open_packet(packet) : packet.data;
    if (!plaintext) {
      return;
    }
    const unsigned kind = is_datagram && PacketCipher::is_handshake(packet) ? 7 : plaintext->front() % 7;
    const Action action = ((step_.kind_mask >> kind) & 1U) != 0 ? step_.get_action() : Action::wait;
    if (action == Action::patch) {
      patch_bytes(*plaintext, step_);
    } else if (action == Action::insert) {
      Packet inserted = packet;
      set_plaintext(inserted, step_.data);
      cluster_.deliver_packet(inserted);
    }
    set_plaintext(packet, action == Action::replace ? step_.data : ByteView(*plaintext));
    if (action == Action::patch_envelope) {
      patch_bytes(packet.data, step_);
    } else if (action == Action::change_address) {
      // No other player has this IP address.
      packet.client_address = {.ip = {1}, .port = step_.offset};
    }
  }

  void set_plaintext(Packet& packet, ByteView plaintext) {
    if (packet.channel <= Channel::downlink) {
      cipher_.seal_packet(packet, plaintext);
    } else {
      packet.data.assign(plaintext.begin(), plaintext.end());
    }
  }

  Channel channel_;
  ScriptedCluster cluster_;
  PacketCipher cipher_{ScriptedCluster::create_credentials(fuzzed_session_id), cluster_.random};
  ScriptedPlayer player_{cluster_, fuzzed_session_id};
  /// A session that the fuzzed client must not disturb.
  std::optional<ScriptedPlayer> other_player_;
  ScriptStep step_;
};

template <Channel channel>
bool run_network_input(ByteView input) {
  return NetworkScript(channel).run_script(input);
}

/// A logic node trusts what a well-formed peer message says, and stops if that contradicts its own state.
bool run_peer_input(ByteView input) {
  bool is_handed_over = false;
  // A node whose peers claim another cluster id exits with an InputError.
  try_parse<InputError>(
      [&] { try_parse<InvariantError>([&] { is_handed_over = run_network_input<Channel::peer>(input); }); });
  return is_handed_over;
}

Bytes encode_step(Action action, std::uint8_t step_count, ByteView data = {}, std::uint8_t offset = 0) {
  return encode_message(ScriptStep{static_cast<std::uint8_t>(action), step_count, 0xFF, offset, data});
}

Bytes concatenate(std::initializer_list<Bytes> parts) {
  Bytes result;
  for (const Bytes& part : parts) {
    result.insert(result.end(), part.begin(), part.end());
  }
  return result;
}

/// The first seed is an undisturbed handover. The others act during the join, the stream or a handover.
std::vector<Bytes> create_scripts(const std::vector<Bytes>& messages) {
  const Bytes join = encode_step(Action::wait, 40);
  const Bytes drain = encode_step(Action::drain, 30);
  const Bytes final_wait = encode_step(Action::wait, 15);
  std::vector<Bytes> seeds{concatenate({join, drain, encode_step(Action::wait, 255), encode_step(Action::wait, 255)}),
                           concatenate({join, encode_step(Action::change_address, 20, {}, 99), final_wait}),
                           concatenate({encode_step(Action::patch_envelope, 20, Bytes(4, 1), 10), final_wait}),
                           concatenate({join, drain, encode_step(Action::wait, 255),
                                        encode_step(Action::patch, 60, Bytes{1}, 30), final_wait})};
  // A run is too slow for a fuzzer to find each field's extreme values by chance.
  const Bytes maximum = encode_message(std::numeric_limits<std::int64_t>::max());
  const Bytes minimum = encode_message(std::numeric_limits<std::int64_t>::min());
  for (std::uint8_t offset = 1; offset < 112; ++offset) {
    seeds.push_back(concatenate({encode_step(Action::patch, 15, minimum, offset), final_wait}));
    seeds.push_back(
        concatenate({join, encode_step(Action::patch, 15, offset % 2 == 0 ? minimum : maximum, offset), final_wait}));
  }
  for (const Bytes& message : messages) {
    seeds.push_back(concatenate({join, encode_step(Action::insert, 10, message), final_wait}));
  }
  return seeds;
}

template <typename Message>
std::vector<Bytes> create_scripts(std::initializer_list<Message> messages) {
  std::vector<Bytes> encodings;
  for (const Message& message : messages) {
    encodings.push_back(encode_message(message));
  }
  return create_scripts(encodings);
}

std::vector<Bytes> create_uplink_seeds() {
  const Bytes payload(8, 1);
  StreamUpdate update;
  update.role = StreamRole::displayed;
  update.timeline_id = 9;
  update.request.tick = 20;
  update.parity_count = parity_count_max;
  update.should_send_pairs = true;
  update.stall_report = StallReport{{-1, 1}, true, 40, true};
  StreamUpdate last_update = update;
  last_update.pacing_kbit_per_s = 1;
  last_update.stall_report = StallReport{{std::numeric_limits<std::int32_t>::min(), 0}, false, 255};
  last_update.request.tick = std::numeric_limits<Tick>::max();
  return create_scripts<UplinkMessage>(
      {update, last_update, InputBatch{1, {payload, payload}}, PoseHistory{{{}, {}}},
       ResendRequest{{{update.request}, {last_update.request, 1}}, 1h, 0, 255}, StreamRelease{true}, PathChallenge{1},
       FrameFeedback{{20, 20, 21, 0}}, FrameFeedback{{0, 0, 0, 20}}, SecondRequest{20},
       SessionReports{
           {{1, -1h, AttemptSummary{.epoch = 2, .source_site_id = "\xFF", .switched_after = 1s, .flicker = 1}},
            {2, 1h, {}, Freeze{FreezeCause::network, 3}, "\xFF"}}}});
}

std::vector<Bytes> create_downlink_seeds() {
  const Bytes shard(100, 1);
  return create_scripts<DownlinkMessage>(
      {FrameShard{30, 100, 1, 2, shard}, FrameShard{30, 100, 0, 1, shard, 0, 0, true},
       StreamStatus{.clock = {9, 1s}, .first_acknowledged_sequence = 1, .acknowledged_ticks = {5, 6}},
       SiteUpdate{1,
                  {0, 0},
                  500,
                  {{"s3", {0, 0.001}, {.port = 1}}},
                  {{{30, 50, 255}}, {{90, 0, 0}}},
                  {{{0, 1}, {{30, 50, 90}}}}},
       PathChallenge{1}, StreamEnd{AttemptReason::session_closed}});
}

std::vector<Bytes> create_feed_request_seeds() {
  ReportStallsCommand report{.boot_id = 5, .request_tick = 1};
  report.boundary_sample = {2, {0, 40, 255}};
  report.interior_sample = {65'535, {150}};
  const Bytes commands =
      encode_commands({make_join(2, 5), make_tap(1, 2), DetachCommand{1, 1}, RenewCommand{1}, CloseCommand{2, 1},
                       RegisterSiteCommand{{"s3", {1, 1}}}, RemoveSiteCommand{"s2"}, report});
  return create_scripts<FeedRequest>({{.view_range_cm = get_tiny_game().get_profile().view_range_cm,
                                       .boot_id = 5,
                                       .subscription_id = 9,
                                       .ping_time = 1s,
                                       .commands = commands}});
}

std::vector<Bytes> create_feed_response_seeds() {
  Bytes edits;
  append_insertion(0, {.id = fuzzed_session_id}, edits);
  const Bytes cells = encode_message(CellChange{0, edits});
  const Bytes inputs = encode_message(FeedInput{fuzzed_session_id, 1, {}});
  return create_scripts<FeedResponse>(
      {FeedPong{1000s, {9, 1s}, 60}, FeedUpdate{.subscription_id = 1,
                                                .clock = {9, 1s},
                                                .tick = 60,
                                                .is_snapshot = true,
                                                .cell_changes = cells,
                                                .dropped_cell_keys = {3},
                                                .inputs = inputs,
                                                .sessions = {{fuzzed_session_id, {1}}},
                                                .rejections = {{fuzzed_session_id, 2}},
                                                .site_changes = {RemoveSiteCommand{"s1"}},
                                                .stall_digest = StallDigest{{{30, 50, 90}}}}});
}

std::vector<Bytes> create_peer_seeds() {
  const Membership members{{1, "logic-1:1"}, {2, "logic-2:1"}};
  const Bytes data = encode_message(members);
  const EntryBatch batch{{2, 9}, {{2, EntryKind::membership, data}, {2, EntryKind::barrier}}};
  std::vector<Bytes> messages;
  for (const PeerMessageBody& body : std::initializer_list<PeerMessageBody>{
           AppendRequest{batch, 5}, AppendReply{0, 1}, CommitNotice{{2, 5}}, VoteRequest{1, {2, 9}, true},
           VoteReply{1, true, true}, TransferRequest{{2, 9}}, RouteProbe{{2, 3, 2, 1}, 3, 9}, PositionRequest{1},
           PositionReply{1, {2, 9}, 5, members}, CopyRequest{1}, CopyReply{1, {2, 9}, 5, batch},
           CopyReply{1, {2, 9}, 5, SnapshotChunk{5, 0, true, data}}}) {
    const Bytes message = encode_message(PeerMessage{"logic-1:1", 2, body});
    messages.push_back(encode_message(PeerEnvelope{.body = message}));
  }
  return create_scripts(messages);
}

}  // namespace

std::vector<FuzzTarget> list_network_targets() {
  return {{"uplink", run_network_input<Channel::uplink>, create_uplink_seeds},
          {"downlink", run_network_input<Channel::downlink>, create_downlink_seeds},
          {"feed_request", run_network_input<Channel::feed_request>, create_feed_request_seeds},
          {"feed_response", run_network_input<Channel::feed_response>, create_feed_response_seeds},
          {"peer", run_peer_input, create_peer_seeds}};
}

}  // namespace twinrender
