// The plaintext of a connection is a sequence of frames: a 32-bit little-endian payload size, a type and the payload.
#pragma once

#include <deque>
#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// A receiver ignores other values, so that a later version can add types.
enum class FrameType : std::uint8_t { hello, message, heartbeat, link_emulation };

inline constexpr std::size_t frame_header_size = 5;

struct ConnectionFrame {
  FrameType type{};
  ByteView payload;
};

/// Removes the first frame from input, or returns nothing if it is incomplete. Throws ConnectionError as soon as a
/// header announces more than payload_size_max bytes.
[[nodiscard]] std::optional<ConnectionFrame> parse_frame(ByteView& input, std::size_t payload_size_max);

/// The frames that wait to be sent, in order. It also emulates a link's delay and rate.
class SendQueue {
 public:
  /// The frame leaves at release_time or later, and after all earlier frames.
  void push(TimePoint release_time, FrameType type, Bytes payload);
  /// Appends about size_max bytes at most to output. A frame may be split across calls.
  void pop(TimePoint now, std::size_t size_max, Bytes& output);
  /// Applies to the bytes that are already queued too. 0 removes the limit.
  void set_rate(double kbit_per_s);

  /// Returns when pop() next yields bytes, or never if the queue is empty.
  [[nodiscard]] TimePoint get_deadline() const;
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  struct Entry {
    TimePoint release_time;
    FrameType type{};
    Bytes payload;
  };

  std::deque<Entry> entries_;
  /// Of the first entry's payload. It is nonzero exactly if that entry's header has left.
  std::size_t sent_size_ = 0;
  std::size_t byte_count_ = 0;
  double bytes_per_s_ = 0;
  /// When the rate-limited link has finished transmitting the popped bytes.
  TimePoint link_idle_time_ = distant_past;
};

}  // namespace twinrender
