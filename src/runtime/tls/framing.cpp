#include "runtime/tls/framing.h"

#include <fmt/core.h>

#include "protocol/wire.h"
#include "runtime/tls/tls_session.h"

namespace twinrender {

std::optional<ConnectionFrame> parse_frame(ByteView& input, std::size_t payload_size_max) {
  WireReader reader(input);
  std::uint32_t payload_size = 0;
  ConnectionFrame frame;
  reader(payload_size, frame.type);
  if (payload_size > payload_size_max) {
    throw ConnectionError(fmt::format("payload_size={} exceeds the limit of {}", payload_size, payload_size_max));
  }
  frame.payload = reader.read_raw(payload_size);
  if (!reader.is_valid()) {
    return std::nullopt;
  }
  input = reader.get_remainder();
  return frame;
}

double get_received_ratio(ByteView input) {
  WireReader reader(input);
  std::uint32_t payload_size = 0;
  reader(payload_size);
  return reader.is_valid() ? static_cast<double>(input.size()) / static_cast<double>(frame_header_size + payload_size)
                           : 0;
}

void SendQueue::push(FrameType type, Bytes payload) {
  byte_count_ += frame_header_size + payload.size();
  charged_byte_count_ += get_charged_size(payload.size());
  const auto payload_size = static_cast<std::uint32_t>(payload.size());
  Entry& entry = entries_.emplace_back(Entry{.payload = std::move(payload)});
  std::memcpy(entry.header.data(), &payload_size, sizeof payload_size);
  entry.header.back() = static_cast<std::uint8_t>(type);
}

void SendQueue::pop(std::size_t size, Bytes& output) {
  byte_count_ -= size;
  while (size > 0) {
    const Entry& entry = entries_.front();
    ByteView part = sent_size_ < frame_header_size ? ByteView(entry.header).subspan(sent_size_)
                                                   : ByteView(entry.payload).subspan(sent_size_ - frame_header_size);
    part = part.first(std::min(size, part.size()));
    output.insert(output.end(), part.begin(), part.end());
    size -= part.size();
    sent_size_ += part.size();
    if (sent_size_ == frame_header_size + entry.payload.size()) {
      charged_byte_count_ -= get_charged_size(entry.payload.size());
      entries_.pop_front();
      sent_size_ = 0;
    }
  }
}

}  // namespace twinrender
