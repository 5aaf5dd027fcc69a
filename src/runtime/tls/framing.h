// The plaintext of a connection is a sequence of frames: a 32-bit little-endian payload size, a type and the payload.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

#include "twinrender/types.h"

namespace twinrender {

/// A receiver ignores other values, so that a later version can add types. A subclass of Connection defines the payload
/// of an extension frame.
enum class FrameType : std::uint8_t { hello, message, heartbeat, extension, telemetry };

inline constexpr std::size_t frame_header_size = 5;

struct ConnectionFrame {
  FrameType type{};
  ByteView payload;
};

/// Removes the first frame from input, or returns nothing if it is incomplete. Throws ConnectionError as soon as a
/// header announces more than payload_size_max bytes.
[[nodiscard]] std::optional<ConnectionFrame> parse_frame(ByteView& input, std::size_t payload_size_max);

/// Returns the share of an incomplete frame that input holds.
[[nodiscard]] double get_received_ratio(ByteView input);

/// Returns what a frame counts against the limit of a feed's queue. No payload counts more than the feed's flow control
/// lets wait behind it, so that a snapshot of any size fits.
constexpr std::size_t get_charged_size(std::size_t payload_size) {
  constexpr std::size_t charged_payload_size_max = 16U << 20U;
  return frame_header_size + std::min(payload_size, charged_payload_size_max);
}

/// The frames that wait to be sent, in order.
class SendQueue {
 public:
  void push(FrameType type, Bytes payload);
  /// Moves the next size bytes to the end of output. size is at most get_byte_count(), and may split a frame.
  void pop(std::size_t size, Bytes& output);

  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  /// Returns the sum of get_charged_size() over the frames that have not left completely.
  [[nodiscard]] std::size_t get_charged_byte_count() const { return charged_byte_count_; }

 private:
  struct Entry {
    std::array<std::uint8_t, frame_header_size> header;
    Bytes payload;
  };

  std::deque<Entry> entries_;
  /// Of the first entry, with its header.
  std::size_t sent_size_ = 0;
  std::size_t byte_count_ = 0;
  std::size_t charged_byte_count_ = 0;
};

}  // namespace twinrender
