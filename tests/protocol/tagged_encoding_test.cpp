#include <gmock/gmock.h>

#include "hex.h"
#include "protocol/feed_messages.h"
#include "protocol/handshake_messages.h"
#include "protocol/stream_messages.h"

namespace twinrender {
namespace {

struct Part {
  std::uint8_t count = 0;
  std::uint8_t limit = 9;

  bool operator==(const Part&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.count, self.limit); }
};

struct Flag {
  bool is_set = false;

  bool operator==(const Flag&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.is_set); }
};

struct Message {
  Tick tick = 0;
  Duration duration{};
  std::int16_t offset = 0;
  float ratio = 0;
  std::array<std::uint8_t, 2> key{};
  std::string text;
  std::vector<std::uint16_t> numbers;
  std::optional<Flag> flag;
  Part part{.count = 4};
  std::vector<std::variant<Flag>> choices;
  std::variant<Flag> choice;

  bool operator==(const Message&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.tick, self.duration, self.offset, self.ratio, self.key, self.text, self.numbers, self.flag, self.part,
          self.choices, self.choice);
  }
};

struct LaterFlag : Flag {
  double weight = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.is_set, self.weight); }
};

/// Message in a later release, which has removed fields 2 to 7 and 9.
struct LaterMessage {
  Tick tick = 0;
  std::optional<LaterFlag> flag;
  std::vector<std::variant<LaterFlag, Part>> choices;
  std::variant<LaterFlag, Part> choice;
  std::uint32_t added_count = 7;
  std::string stored_text;

  static void visit_fields(auto& self, auto& visit) {
    Reserved removed;
    visit(self.tick, removed, removed, removed, removed, removed, removed, self.flag, removed, self.choices,
          self.choice, self.added_count, Since(9, self.stored_text));
  }
};

struct LaterStreamStatus : StreamStatus {
  std::uint32_t added_count = 7;

  static void visit_fields(auto& self, auto& visit) {
    const auto visit_all = [&](auto&&... fields) { visit(fields..., self.added_count); };
    StreamStatus::visit_fields(self, visit_all);
  }
};

}  // namespace

template <>
inline constexpr Encoding message_encoding<Message> = Encoding::tagged;
template <>
inline constexpr Encoding message_encoding<LaterMessage> = Encoding::tagged;
template <>
inline constexpr Encoding message_encoding<LaterStreamStatus> = Encoding::delimited;

namespace {

using testing::ElementsAre;

template <typename Received>
Received convert_message(const auto& sent) {
  return decode_message<Received>(encode_message(sent)).value();
}

TEST(TaggedEncoding, matches_the_vector_and_decodes) {
  const Message message{150, -2ns, -1, 1.0F, {4, 5}, "ab", {3, 270}, Flag{}, {0, 0}, {Flag{true}, Flag{}}};
  const Bytes encoded = encode_message(message);
  EXPECT_EQ(format_hex(encoded),
            "08960110031801250000803f2a020405320261623a03038e0242004a040800100052030008015201005a0100");
  EXPECT_EQ(decode_message<Message>(encoded), message);
}

TEST(TaggedEncoding, absent_fields_keep_their_defaults_and_padding_is_ignored) {
  EXPECT_EQ(decode_message<Message>(Bytes{}), Message{});
  EXPECT_EQ(decode_message<Message>(Bytes{0x08, 3, 0, 0xFF}), Message{.tick = 3});
  EXPECT_EQ(convert_message<LaterMessage>(Message{.tick = 3, .text = "removed"}).added_count, 7U);
}

TEST(TaggedEncoding, nested_lengths_of_every_size_round_trip) {
  for (const std::size_t count : {0, 1, 63, 64, 65, 8191, 8192, 1 << 20}) {
    const Message message{.numbers = std::vector<std::uint16_t>(count, 300), .flag = Flag{true}};
    EXPECT_TRUE(convert_message<Message>(message) == message) << "count=" << count;
  }
}

TEST(TaggedEncoding, unknown_fields_and_list_elements_are_skipped_at_every_depth) {
  const LaterFlag flag{{true}, 0.5};
  const auto message = convert_message<Message>(LaterMessage{3, flag, {Part{}, flag, Part{}}, flag, 8, "text"});
  EXPECT_EQ(message, (Message{.tick = 3, .flag = Flag{true}, .choices = {Flag{true}}, .choice = Flag{true}}));
}

TEST(TaggedEncoding, unknown_alternative_is_distinct_from_a_malformed_message) {
  const Bytes encoded = encode_message(LaterMessage{.choice = Part{}});
  EXPECT_FALSE(decode_message<Message>(encoded));
  EXPECT_TRUE(has_unknown_type<Message>(encoded));
  EXPECT_TRUE(has_unknown_type<UplinkMessage>(Bytes{200, 1, 2}));
  EXPECT_FALSE(has_unknown_type<UplinkMessage>(Bytes{0, 1, 2}));
  EXPECT_FALSE(has_unknown_type<UplinkMessage>(Bytes{}));
}

TEST(TaggedEncoding, malformed_fields_are_rejected) {
  for (const auto& [description, encoded] : std::initializer_list<std::pair<const char*, Bytes>>{
           {"truncated varint", {0x08, 0x80}},
           {"wrong wire type", {0x0A, 0}},
           {"unsupported wire type", {0x7B}},
           {"value beyond 16 bits", {0x18, 0x80, 0x80, 0x04}},
           {"element beyond 16 bits", {0x3A, 3, 0x80, 0x80, 0x04}},
           {"short array", {0x2A, 1, 4}},
           {"length beyond the input", {0x32, 2, 'a'}},
           {"length of 4 GiB - 6 in an unknown field", {0x7A, 0xFA, 0xFF, 0xFF, 0xFF, 0x0F}},
           {"variant without an index", {0x5A, 0}}}) {
    EXPECT_FALSE(decode_message<Message>(encoded)) << description;
    EXPECT_FALSE(has_unknown_type<Message>(encoded)) << description;
  }
}

TEST(TaggedEncoding, stored_field_is_written_only_from_its_format_version) {
  const LaterMessage message{.stored_text = "text"};
  EXPECT_EQ(encode_stored_message(message, 8), encode_message(LaterMessage{}));
  EXPECT_EQ(decode_message<LaterMessage>(encode_stored_message(message, 9)).value().stored_text, "text");
}

TEST(TaggedEncoding, field_after_the_fixed_ones_leaves_the_following_bytes_in_place) {
  Bytes payload;
  // GCC 12 falsely reports an uninitialized read in the destructor of a temporary.
  static const LaterStreamStatus sent_later_status{{.state_tick = 5, .acknowledged_ticks = {1}}, 8};
  static const StreamStatus sent_status{.state_tick = 6};
  WireWriter{payload}(sent_later_status, sent_status, std::uint8_t{42});
  StreamStatus status;
  LaterStreamStatus later_status;
  WireReader reader(payload);
  reader(status, later_status);
  EXPECT_EQ(status.state_tick, 5U);
  EXPECT_EQ(later_status.state_tick, 6U);
  EXPECT_EQ(later_status.added_count, 7U);
  EXPECT_EQ(format_hex(reader.get_remainder()), "2a");
}

TEST(TaggedEncoding, unknown_command_is_skipped_only_on_request) {
  Bytes records;
  WireWriter{records}(Command(RenewCommand{1}), Bytes{200, 0x08, 1}, Command(RenewCommand{2}));
  std::vector<SessionId> session_ids;
  const auto add_id = [&](const Command& command, ByteView) {
    session_ids.push_back(std::get<RenewCommand>(command).session_id);
  };
  EXPECT_FALSE(visit_records<Command>(records, add_id));
  EXPECT_TRUE(visit_records<Command>(records, add_id, true));
  EXPECT_THAT(session_ids, ElementsAre(1U, 1U, 2U));
}

TEST(TaggedEncoding, unknown_enum_value_is_kept_and_has_a_name) {
  const auto end =
      std::get<StreamEnd>(convert_message<DownlinkMessage>(DownlinkMessage(StreamEnd{AttemptReason{200}})));
  EXPECT_EQ(end.reason, AttemptReason{200});
  EXPECT_EQ(get_name(end.reason), "unknown");
}

/// Sets every field to a value with the longest encoding. Lists stay empty.
struct FieldMaximizer {
  void operator()(auto&&... fields) { (maximize_field(fields), ...); }

  template <typename Value>
  void maximize_field(Value& value) {
    if constexpr (std::is_same_v<Value, Duration>) {
      value = Duration::min();
    } else if constexpr (std::is_enum_v<Value>) {
      value = Value{255};
    } else if constexpr (std::is_arithmetic_v<Value>) {
      value = std::numeric_limits<Value>::max();
    } else if constexpr (requires { value.has_value(); }) {
      maximize_field(value.emplace());
    } else if constexpr (requires { value.value; }) {
      maximize_field(value.value);
    } else if constexpr (!std::ranges::range<Value>) {
      Value::visit_fields(value, *this);
    }
  }
};

TEST(MessageSizes, longest_handshake_replies_fit_their_requests) {
  HandshakeReply reply;
  Admission admission;
  Refusal refusal;
  FieldMaximizer{}(reply.status, admission, refusal);
  reply.status.history_id.restore_tick = reply.status.history_id.backup_tick = tick_max;
  reply.attach = {std::numeric_limits<StreamEpoch>::max(), refusal};
  EXPECT_LE(encode_message(reply).size(), handshake_plaintext_size);
  reply.attach->decision = admission;
  EXPECT_LE(encode_message(reply).size(), handshake_plaintext_size);
  admission.site_id.assign(site_id_size_max, 'a');
  reply.attach->decision = admission;
  EXPECT_LE(encode_message(reply).size(), attach_plaintext_size);
}

TEST(MessageSizes, longest_stream_messages_fit_a_datagram) {
  StreamUpdate update;
  StreamStatus status;
  AttemptSummary summary;
  FieldMaximizer{}(update, status, summary);
  status.acknowledged_ticks.resize(acknowledgements_per_status_max);
  summary.source_site_id = summary.destination_site_id = std::string(site_id_size_max, 'a');
  const Bytes data(shard_size_max);
  for (const Bytes& encoded :
       {encode_message(UplinkMessage(update)),
        encode_message(UplinkMessage(SessionReports{{{UINT32_MAX, Duration::max(), summary, {}, {}, true}}})),
        encode_message(UplinkMessage(PoseHistory{std::vector<ViewPose>(pose_history_count_max)})),
        encode_message(DownlinkMessage(status)),
        encode_message(DownlinkMessage(FrameShard{
            .tick = tick_max, .payload_size = frame_payload_size_max, .data = data, .is_second_rendering = true}))}) {
    EXPECT_LE(encoded.size(), stream_plaintext_size_max);
  }
}

TEST(ProtocolVersions, negotiation_gives_the_highest_common_version) {
  constexpr ProtocolVersions own{8, 10};
  EXPECT_EQ(own.negotiate_version({7, 8}), 8);
  EXPECT_EQ(own.negotiate_version({9, 12}), 10);
  EXPECT_EQ(own.negotiate_version({1, 7}), std::nullopt);
  EXPECT_EQ(own.negotiate_version({11, 12}), std::nullopt);
  EXPECT_EQ(own.negotiate_version({10, 9}), std::nullopt);
}

}  // namespace
}  // namespace twinrender
