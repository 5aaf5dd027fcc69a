#include "emulation/emulated_connection.h"

#include <fmt/core.h>

#include "protocol/wire.h"
#include "runtime/timer_grid.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration delay_max = 10s;
constexpr Duration isolation_poll_interval = 20ms;
constexpr Duration resume_granularity = 200us;

}  // namespace

class EmulatedConnection final : public Connection {
 public:
  EmulatedConnection(const EmulatedNetwork& network, LocalNode& node, auto... arguments)
      : Connection(node, std::move(arguments)...), network_(network), resume_timer_(get_executor()) {}

  void send_request() {
    if (network_.request_ && has_opened()) {
      queue_frame(FrameType::extension, encode_message(*network_.request_));
      flush();
    }
  }

 private:
  struct DelayedMessage {
    TimePoint release_time;
    Bytes message;
  };

  void handle_read(std::error_code error, std::size_t size) override {
    if (network_.is_isolated) {
      // After a failed read, the next one reports the error again.
      stalled_read_size_ = size;
      schedule_resume(Clock::now() + isolation_poll_interval);
    } else {
      Connection::handle_read(error, size);
    }
  }

  void handle_frame(const ConnectionFrame& frame) override {
    if (!has_opened()) {
      Connection::handle_frame(frame);
      send_request();
    } else if (frame.type == FrameType::extension) {
      apply_emulation(frame.payload);
    } else if (frame.type != FrameType::message || (delay_ == Duration{} && delayed_messages_.empty())) {
      Connection::handle_frame(frame);
    } else if (delayed_byte_count_ > feed_queue_size_max) {
      throw ConnectionError(fmt::format("the delayed messages exceed {} bytes", feed_queue_size_max));
    } else {
      delayed_byte_count_ += get_charged_size(frame.payload.size());
      delayed_messages_.push_back({Clock::now() + delay_, Bytes(frame.payload.begin(), frame.payload.end())});
      schedule_resume(delayed_messages_.front().release_time);
    }
  }

  void apply_emulation(ByteView payload) {
    if (const std::optional<LinkEmulation> emulation = decode_message<LinkEmulation>(payload)) {
      delay_ = std::clamp(emulation->delay, Duration{}, delay_max);
      shaper_.set_rate(emulation->feed_kbit_per_s > 0 ? std::clamp(emulation->feed_kbit_per_s, 1.0, 1e9) : 0);
      flush();
    }
  }

  void queue_frame(FrameType type, Bytes payload) override {
    shaper_.add_bytes(Clock::now() + delay_, frame_header_size + payload.size());
    Connection::queue_frame(type, std::move(payload));
  }

  void flush() override {
    if (network_.is_isolated) {
      schedule_resume(Clock::now() + isolation_poll_interval);
    } else {
      Connection::flush();
    }
  }

  std::size_t take_send_quota(std::size_t size) override {
    const std::size_t quota = shaper_.take_bytes(Clock::now(), size);
    schedule_resume(shaper_.get_deadline());
    return quota;
  }

  void schedule_resume(TimePoint time) {
    if (time >= resume_time_ || is_closed()) {
      return;
    }
    resume_time_ = time;
    resume_timer_.expires_at(round_up_time(time, resume_granularity));
    resume_timer_.async_wait([this, self = shared_from_this()](std::error_code error) {
      if (!error) {
        resume_time_ = never;
        resume_transfer();
      }
    });
  }

  /// Continues whatever an isolation, the delay or the rate has postponed.
  void resume_transfer() {
    const TimePoint now = Clock::now();
    while (!delayed_messages_.empty() && !is_closed()) {
      const DelayedMessage& delayed = delayed_messages_.front();
      if (network_.is_isolated || delayed.release_time > now) {
        schedule_resume(delayed.release_time > now ? delayed.release_time : now + isolation_poll_interval);
        break;
      }
      Connection::handle_frame({FrameType::message, delayed.message});
      delayed_byte_count_ -= get_charged_size(delayed.message.size());
      delayed_messages_.pop_front();
    }
    if (const std::optional<std::size_t> size = std::exchange(stalled_read_size_, std::nullopt)) {
      handle_read({}, *size);
    }
    flush();
  }

  const EmulatedNetwork& network_;
  /// Of the read that waits for the end of an isolation.
  std::optional<std::size_t> stalled_read_size_;
  std::deque<DelayedMessage> delayed_messages_;
  std::size_t delayed_byte_count_ = 0;
  Duration delay_{};
  LinkShaper shaper_;
  asio::steady_timer resume_timer_;
  TimePoint resume_time_ = never;
};

std::shared_ptr<EmulatedNetwork> EmulatedNetwork::attach_node(LocalNode& node) {
  auto network = std::make_shared<EmulatedNetwork>();
  node.create_connection = [network, &node](auto... arguments) {
    auto connection = std::make_shared<EmulatedConnection>(*network, node, std::move(arguments)...);
    std::erase_if(network->connections_, [](const auto& pointer) { return pointer.expired(); });
    network->connections_.push_back(connection);
    return connection;
  };
  return network;
}

void EmulatedNetwork::request_emulation(const LinkEmulation& emulation) {
  request_ = emulation;
  for (const auto& pointer : connections_) {
    if (const std::shared_ptr<EmulatedConnection> connection = pointer.lock()) {
      connection->send_request();
    }
  }
}

}  // namespace twinrender
