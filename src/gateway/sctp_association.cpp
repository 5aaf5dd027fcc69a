#include "gateway/sctp_association.h"

#include <isa-l/crc.h>

#include "gateway/network_order.h"
#include "protocol/datagram.h"

namespace twinrender {
namespace {

constexpr std::uint16_t port = 5000;
constexpr std::size_t tag_offset = 4;
constexpr std::size_t checksum_offset = 8;
constexpr std::size_t common_header_size = 12;
constexpr std::size_t chunk_header_size = 4;

enum ChunkType : std::uint8_t {
  data_chunk = 0,
  init_chunk = 1,
  init_ack_chunk = 2,
  sack_chunk = 3,
  heartbeat_chunk = 4,
  heartbeat_ack_chunk = 5,
  abort_chunk = 6,
  shutdown_chunk = 7,
  cookie_echo_chunk = 10,
  cookie_ack_chunk = 11,
  forward_tsn_chunk = 192,
};

constexpr std::uint8_t end_flag = 1;
constexpr std::uint8_t beginning_flag = 2;
constexpr std::uint8_t unordered_flag = 4;
constexpr std::uint32_t binary_protocol_id = 53;
constexpr std::uint16_t cookie_parameter = 7;
constexpr std::uint16_t forward_tsn_parameter = 0xc000;
/// The sizes of each chunk's fields before its variable part.
constexpr std::size_t data_prefix_size = 12;
constexpr std::size_t init_prefix_size = 16;
constexpr std::size_t sack_prefix_size = 12;

constexpr std::uint32_t receive_window_size = 1U << 20U;
constexpr Duration handshake_interval = 50ms;
/// An acknowledgement waits this long for a frame to carry it.
constexpr Duration sack_delay = 20ms;
constexpr Duration sack_repeat_interval = 40ms;
/// The browser discards a message that this many later ones have overtaken. While it has a gap, it acknowledges every
/// packet instead of every second one.
constexpr std::uint16_t reordering_distance_max = 32;

/// Calls handle_item(type_field, value) for each chunk or parameter. Returns false if one is malformed or rejected.
bool visit_items(ByteView items, absl::FunctionRef<bool(std::uint16_t, ByteView)> handle_item) {
  while (items.size() >= chunk_header_size) {
    const std::size_t size = load_big_endian<std::uint16_t>(items, 2);
    if (size < chunk_header_size || size > items.size() ||
        !handle_item(load_big_endian<std::uint16_t>(items, 0), items.first(size).subspan(chunk_header_size))) {
      return false;
    }
    items = items.subspan(std::min(get_padded_size(size), items.size()));
  }
  return items.empty();
}

}  // namespace

SctpAssociation::SctpAssociation(RandomSource& random, PacketSender send_packet)
    : send_packet_(std::move(send_packet)),
      local_tag_(random.draw<std::uint32_t>() | 1U),
      next_tsn_(random.draw<std::uint32_t>()) {}

void SctpAssociation::append_chunk(std::uint8_t type, std::uint8_t flags, ByteView tail, auto... fields) {
  const std::size_t size = chunk_header_size + (sizeof(fields) + ... + tail.size());
  append_big_endian(packet_, type, flags, static_cast<std::uint16_t>(size), fields...);
  packet_.insert(packet_.end(), tail.begin(), tail.end());
  packet_.resize(get_padded_size(packet_.size()));
}

void SctpAssociation::start_packet() {
  packet_.clear();
  append_big_endian(packet_, port, port, peer_tag_, std::uint32_t{0});
  if (std::exchange(sack_deadline_, never) != never) {
    append_chunk(sack_chunk, 0, {}, highest_received_tsn_, receive_window_size, std::uint32_t{0});
  }
  if (const std::optional<std::uint32_t> tsn = std::exchange(forward_tsn_, std::nullopt)) {
    append_chunk(forward_tsn_chunk, 0, {}, *tsn);
  }
}

void SctpAssociation::finish_packet() {
  const std::uint32_t checksum = ~crc32_iscsi(packet_.data(), static_cast<int>(packet_.size()), ~0U);
  std::memcpy(&packet_[checksum_offset], &checksum, sizeof checksum);
  send_packet_(packet_);
}

// The gateway opens the association and ignores the browser's INIT, which would be retransmitted only after 1 s.
void SctpAssociation::send_handshake_chunk(TimePoint now) {
  handshake_deadline_ = now + handshake_interval;
  start_packet();
  if (state_ == State::cookie_wait) {
    constexpr std::uint16_t stream_count = 1;
    append_chunk(init_chunk, 0, {}, local_tag_, receive_window_size, stream_count, stream_count, next_tsn_,
                 forward_tsn_parameter, std::uint16_t{chunk_header_size});
  } else {
    append_chunk(cookie_echo_chunk, 0, cookie_);
  }
  finish_packet();
}

void SctpAssociation::handle_timeout(TimePoint now) {
  if (state_ < State::established && now >= handshake_deadline_) {
    send_handshake_chunk(now);
  } else if (is_established() && now >= sack_deadline_) {
    start_packet();
    finish_packet();
  }
}

void SctpAssociation::repeat_acknowledgement(TimePoint now) {
  if (is_established()) {
    sack_deadline_ = std::min(sack_deadline_, now + sack_repeat_interval);
  }
}

void SctpAssociation::send_message(ByteView message) {
  if (is_established()) {
    start_packet();
    append_chunk(data_chunk, unordered_flag | beginning_flag | end_flag, message, next_tsn_++, std::uint32_t{0},
                 binary_protocol_id);
    finish_packet();
  }
}

int SctpAssociation::count_chunks(ByteView packet) {
  int chunk_count = 0;
  visit_items(packet.subspan(std::min(common_header_size, packet.size())), [&](std::uint16_t, ByteView) {
    ++chunk_count;
    return true;
  });
  return chunk_count;
}

bool SctpAssociation::starts_with_acknowledgement(ByteView packet) {
  return packet.size() > common_header_size && packet[common_header_size] == sack_chunk;
}

bool SctpAssociation::handle_packet(TimePoint now, ByteView packet, MessageHandler handle_message) {
  if (packet.size() < common_header_size + chunk_header_size) {
    return false;
  }
  if (packet[common_header_size] == init_chunk) {
    return true;
  }
  return load_big_endian<std::uint32_t>(packet, tag_offset) == local_tag_ &&
         visit_items(packet.subspan(common_header_size), [&](std::uint16_t type_and_flags, ByteView value) {
           return handle_chunk(now, type_and_flags >> 8U, type_and_flags & 0xffU, value, handle_message);
         });
}

bool SctpAssociation::handle_chunk(TimePoint now, std::uint8_t type, std::uint8_t flags, ByteView value,
                                   MessageHandler handle_message) {
  if (type == abort_chunk || type == shutdown_chunk) {
    state_ = State::closed;
  } else if (state_ == State::cookie_wait && type == init_ack_chunk) {
    return handle_init_ack(now, value);
  } else if (state_ == State::cookie_echoed && (type == cookie_ack_chunk || type == data_chunk)) {
    state_ = State::established;
  }
  if (!is_established()) {
    return true;
  }
  if (type == data_chunk && value.size() > data_prefix_size) {
    const auto tsn = load_big_endian<std::uint32_t>(value, 0);
    const ByteView data = value.subspan(data_prefix_size);
    record_tsn(now, tsn);
    reassemble_message({tsn, flags, {data.begin(), data.end()}}, handle_message);
  } else if (type == forward_tsn_chunk && value.size() >= sizeof(std::uint32_t)) {
    record_tsn(now, load_big_endian<std::uint32_t>(value, 0));
  } else if (type == sack_chunk && value.size() >= sack_prefix_size) {
    handle_sack(value);
  } else if (type == heartbeat_chunk && value.size() <= datagram_size_max) {
    start_packet();
    append_chunk(heartbeat_ack_chunk, 0, value);
    finish_packet();
  }
  return true;
}

bool SctpAssociation::handle_init_ack(TimePoint now, ByteView value) {
  ByteView cookie;
  const auto find_cookie = [&](std::uint16_t type, ByteView parameter) {
    cookie = type == cookie_parameter ? parameter : cookie;
    return true;
  };
  if (value.size() < init_prefix_size || !visit_items(value.subspan(init_prefix_size), find_cookie) || cookie.empty() ||
      cookie.size() > datagram_size_max) {
    return false;
  }
  state_ = State::cookie_echoed;
  peer_tag_ = load_big_endian<std::uint32_t>(value, 0);
  highest_received_tsn_ = load_big_endian<std::uint32_t>(value, 12) - 1;
  cookie_.assign(cookie.begin(), cookie.end());
  send_handshake_chunk(now);
  return true;
}

void SctpAssociation::handle_sack(ByteView value) {
  const std::size_t gap_blocks_end = sack_prefix_size + 4 * load_big_endian<std::uint16_t>(value, 8);
  if (gap_blocks_end == sack_prefix_size || gap_blocks_end > value.size()) {
    return;
  }
  const auto highest_offset = load_big_endian<std::uint16_t>(value, gap_blocks_end - 2);
  if (highest_offset > reordering_distance_max) {
    forward_tsn_ = load_big_endian<std::uint32_t>(value, 0) + highest_offset - reordering_distance_max;
  }
}

void SctpAssociation::record_tsn(TimePoint now, std::uint32_t tsn) {
  if (static_cast<std::int32_t>(tsn - highest_received_tsn_) > 0) {
    highest_received_tsn_ = tsn;
  }
  sack_deadline_ = std::min(sack_deadline_, now + sack_delay);
}

void SctpAssociation::reassemble_message(Fragment fragment, MessageHandler handle_message) {
  const auto find_fragment = [this](std::uint32_t tsn) {
    Fragment& slot = fragments_[tsn % fragments_.size()];
    return slot.tsn == tsn && !slot.data.empty() ? &slot : nullptr;
  };
  std::uint32_t tsn = fragment.tsn;
  fragments_[tsn % fragments_.size()] = std::move(fragment);
  while (find_fragment(tsn) != nullptr && (find_fragment(tsn)->flags & beginning_flag) == 0) {
    --tsn;
  }
  Bytes message;
  for (const Fragment* next = find_fragment(tsn); next != nullptr; next = find_fragment(++tsn)) {
    message.insert(message.end(), next->data.begin(), next->data.end());
    if ((next->flags & end_flag) != 0) {
      if (message.size() <= datagram_size_max) {
        handle_message(message);
      }
      return;
    }
  }
}

}  // namespace twinrender
