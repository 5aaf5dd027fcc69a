// print_vectors [FORMAT_VERSION] prints a sample of every message as a line of JSON. Stored ones have that format.
// print_vectors reencode         decodes and encodes the name and the hexadecimal bytes on each line of its input.
#include <absl/strings/escaping.h>

#include <iostream>

#include "logic/consensus/peer_messages.h"
#include "logic/peer_envelope.h"
#include "protocol/handshake_messages.h"
#include "protocol/stream_messages.h"
#include "protocol/telemetry_messages.h"
#include "runtime/tls/hello.h"
#include "vectors/field_describer.h"
#include "vectors/sample_filler.h"

namespace twinrender {
namespace {

template <typename Message>
constexpr bool is_stored = std::is_same_v<Message, TickEntry> || std::is_same_v<Message, Command>;

/// Calls visit(name, type) with every outermost type.
void visit_message_types(const auto& visit) {
  visit("DatagramHeader", std::type_identity<DatagramHeader>());
  visit("SessionCredentials", std::type_identity<SessionCredentials>());
  visit("HandshakeRequest", std::type_identity<HandshakeRequest>());
  visit("HandshakeReply", std::type_identity<HandshakeReply>());
  visit("UplinkMessage", std::type_identity<UplinkMessage>());
  visit("DownlinkMessage", std::type_identity<DownlinkMessage>());
  visit("FrameHeader", std::type_identity<FrameHeader>());
  visit("StreamStatus", std::type_identity<StreamStatus>());
  visit("Hello", std::type_identity<Hello>());
  visit("FeedRequest", std::type_identity<FeedRequest>());
  visit("FeedResponse", std::type_identity<FeedResponse>());
  visit("FeedInput", std::type_identity<FeedInput>());
  visit("CellChange", std::type_identity<CellChange>());
  visit("SessionEvent", std::type_identity<SessionEvent>());
  visit("TelemetryUpload", std::type_identity<TelemetryUpload>());
  visit("TelemetryAcknowledgement", std::type_identity<TelemetryAcknowledgement>());
  visit("TimelineReply", std::type_identity<TimelineReply>());
  visit("HeartbeatReply", std::type_identity<HeartbeatReply>());
  visit("PeerEnvelope", std::type_identity<PeerEnvelope>());
  visit("PeerMessage", std::type_identity<PeerMessage>());
  visit("Command", std::type_identity<Command>());
  visit("TickEntry", std::type_identity<TickEntry>());
}

template <typename Message>
void print_samples(const std::string& name, FormatVersion stored_version) {
  const FormatVersion version = is_stored<Message> ? stored_version : std::numeric_limits<FormatVersion>::max();
  SampleFiller filler(version);
  do {
    const auto message = std::make_unique<Message>();
    filler.fill_message(*message);
    nlohmann::ordered_json vector{{"name", name + filler.format_choices()}};
    Bytes encoding = encode_message(*message);
    if constexpr (std::is_same_v<Message, Command>) {
      if (get_format_version(*message) > version) {
        continue;
      }
    }
    if constexpr (is_stored<Message>) {
      vector["format_version"] = version;
      encoding = encode_stored_message(*message, version);
    }
    vector["encoding"] = std::array{"positional", "tagged", "delimited"}[static_cast<int>(message_encoding<Message>)];
    vector["bytes"] = format_bytes(encoding);
    vector["value"] = FieldDescriber(version).describe_value(*message);
    std::cout << vector << '\n';
  } while (filler.select_next_choices());
}

void reencode_input() {
  for (std::string name, digits; std::cin >> name >> digits;) {
    const std::string text = absl::HexStringToBytes(digits);
    const Bytes bytes(text.begin(), text.end());
    visit_message_types([&]<typename Message>(const char* type_name, std::type_identity<Message> /*type*/) {
      if (name == type_name) {
        const std::optional<Message> message = decode_message<Message>(bytes);
        std::cout << (message ? format_bytes(encode_message(*message)) : "rejected") << '\n';
      }
    });
  }
}

void run_command(const std::string& argument) {
  if (argument == "reencode") {
    reencode_input();
    return;
  }
  visit_message_types([&]<typename Message>(const char* name, std::type_identity<Message> /*type*/) {
    print_samples<Message>(name, static_cast<FormatVersion>(std::stoi(argument)));
  });
}

}  // namespace
}  // namespace twinrender

int main(int argc, char** argv) {
  try {
    twinrender::run_command(argc > 1 ? argv[1] : std::to_string(twinrender::tick_entry_version));
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    return 1;
  }
}
