#include "runtime/tls/framing.h"

#include <fmt/core.h>

#include "protocol/wire.h"
#include "runtime/tls/tls_session.h"

namespace twinrender {
namespace {

/// A rate-limited link sends this much of its time at once.
constexpr double burst_duration_s = 0.01;
/// It makes up for a timer that was this late.
constexpr Duration timer_tolerance = 2ms;

}  // namespace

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

void SendQueue::push(TimePoint release_time, FrameType type, Bytes payload) {
  byte_count_ += frame_header_size + payload.size();
  entries_.push_back({release_time, type, std::move(payload)});
}

void SendQueue::pop(TimePoint now, std::size_t size_max, Bytes& output) {
  if (bytes_per_s_ > 0) {
    size_max = std::min(size_max, static_cast<std::size_t>(bytes_per_s_ * burst_duration_s) + 1);
  }
  WireWriter writer(output);
  const std::size_t initial_size = output.size();
  while (get_deadline() <= now && output.size() - initial_size < size_max) {
    const Entry& entry = entries_.front();
    const std::size_t size = std::min(entry.payload.size() - sent_size_, size_max - (output.size() - initial_size));
    if (sent_size_ == 0) {
      writer(static_cast<std::uint32_t>(entry.payload.size()), entry.type);
    }
    writer.write_raw(entry.payload.data() + sent_size_, size);
    sent_size_ += size;
    if (sent_size_ == entry.payload.size()) {
      entries_.pop_front();
      sent_size_ = 0;
    }
  }
  const std::size_t popped_size = output.size() - initial_size;
  byte_count_ -= popped_size;
  if (bytes_per_s_ > 0) {
    link_idle_time_ = std::max(link_idle_time_, now - timer_tolerance) +
                      std::chrono::ceil<Duration>(std::chrono::duration<double>(popped_size / bytes_per_s_));
  }
}

void SendQueue::set_rate(double kbit_per_s) {
  bytes_per_s_ = kbit_per_s * 1000 / 8;
  link_idle_time_ = distant_past;
}

TimePoint SendQueue::get_deadline() const {
  return entries_.empty() ? never : std::max(entries_.front().release_time, link_idle_time_);
}

}  // namespace twinrender
