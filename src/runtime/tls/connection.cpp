#include "runtime/tls/connection.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <asio/post.hpp>
#include <asio/write.hpp>
#include <sstream>

#include "runtime/system_random.h"
#include "runtime/timer_grid.h"
#include "runtime/tls/certificates.h"
#include "runtime/tls/hello.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t hello_size_max = 1024;
constexpr std::size_t read_size_min = 4U << 10U;
/// Bounds one read or write, so that a snapshot does not stall the event loop.
constexpr std::size_t transfer_size_max = 256U << 10U;
constexpr std::size_t peer_queue_size_max = 2 * logic_message_size_max;
/// Timers expire on this grid, so that hundreds of connections share their wake-ups.
constexpr Duration liveness_granularity = 50ms;
constexpr int handshake_thread_count_max = 4;
/// On a shared core, a handshake thread then gets a tenth of the event loop's share.
constexpr int handshake_niceness = 10;
constexpr int liveness_checks_per_timeout = 8;

/// Counts the cores of this process, which may be far fewer than the machine's.
std::size_t count_handshake_threads() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return std::clamp(CPU_COUNT(&cores) / 2, 1, handshake_thread_count_max);
}

/// Linux keeps a niceness for each thread.
void lower_thread_priority() {
  [[maybe_unused]] thread_local const int niceness = nice(handshake_niceness);
}

std::string describe_node(std::uint64_t node_id) {
  return node_id == 0 ? "an edge" : fmt::format("logic node {}", node_id);
}

}  // namespace

LocalNode::LocalNode(const TlsFiles& files, std::uint64_t id, std::string name)
    : tls(files),
      node_id(id),
      process_id(SystemRandom().draw<std::uint64_t>()),
      cluster_name(std::move(name)),
      create_connection(
          [this](auto... arguments) { return std::make_shared<Connection>(*this, std::move(arguments)...); }) {
  if (node_id != 0) {
    handshake_pool.emplace(count_handshake_threads());
  }
}

Connection::Connection(LocalNode& node, asio::ip::tcp::socket socket, std::uint64_t expected_node_id,
                       std::shared_ptr<ConnectionHandler> handler)
    : node_(node),
      handler_(std::move(handler)),
      socket_(std::move(socket)),
      tls_(node.tls, expected_node_id != 0),
      peer_node_id_(expected_node_id),
      read_buffer_(read_size_min),
      liveness_timer_(get_executor()),
      receive_time_(Clock::now()),
      send_time_(receive_time_) {}

void Connection::start() {
  configure_socket();
  handle_read({}, 0);
}

void Connection::configure_socket() {
  // These fail only if the peer has reset the connection, which the first read then reports.
  std::error_code ignored;
  peer_endpoint_ = socket_.remote_endpoint(ignored);
  std::ignore = socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
  std::ignore = socket_.non_blocking(true, ignored);
  schedule_liveness_check();
}

void Connection::send_message(Bytes message) {
  queue_frame(FrameType::message, std::move(message));
  if (!std::exchange(is_flush_posted_, true)) {
    asio::post(get_executor(), [this, self = shared_from_this()] {
      is_flush_posted_ = false;
      flush();
    });
  }
}

void Connection::send_message_now(Bytes message, FrameType type) {
  queue_frame(type, std::move(message));
  flush();
}

void Connection::close(const std::string& reason) {
  if (!socket_.is_open()) {
    return;
  }
  std::error_code ignored;
  std::ignore = socket_.close(ignored);
  liveness_timer_.cancel();
  is_handshake_cancelled_ = true;
  asio::post(get_executor(), [this, self = shared_from_this(), reason] { handler_->handle_close(*this, reason); });
}

void Connection::transfer_to(asio::io_context& io_context, std::shared_ptr<ConnectionHandler> handler) {
  liveness_timer_.cancel();
  std::error_code error;
  const int descriptor = socket_.release(error);
  if (error) {
    return;
  }
  asio::ip::tcp::socket socket(io_context, peer_endpoint_.protocol(), descriptor);
  // The socket closes if it has not even taken the hello, and the peer then dials again.
  if (!is_writing_ && send_queue_.get_byte_count() == 0) {
    successor_ = node_.create_connection(std::move(socket), 0, std::move(handler));
  }
}

void Connection::start_successor() {
  successor_->tls_ = std::move(tls_);
  successor_->received_plaintext_ = std::move(received_plaintext_);
  successor_->peer_node_id_ = peer_node_id_;
  successor_->peer_process_id_ = peer_process_id_;
  successor_->has_sent_hello_ = successor_->has_opened_ = true;
  const asio::any_io_executor executor = successor_->get_executor();
  asio::post(executor, [successor = std::move(successor_)] {
    successor->configure_socket();
    successor->handler_->handle_open(*successor);
    successor->handle_read({}, 0);
  });
}

std::string Connection::get_peer_address() const {
  return (std::ostringstream() << peer_endpoint_).str();
}

void Connection::start_read() {
  socket_.async_read_some(
      asio::buffer(read_buffer_),
      [this, self = shared_from_this()](std::error_code error, std::size_t size) { handle_read(error, size); });
}

void Connection::handle_read(std::error_code read_error, std::size_t size) {
  if (read_error) {
    close(read_error.message());
  }
  if (is_closed()) {
    return;
  }
  if (size > 0 && !tls_.is_established() && node_.handshake_pool) {
    start_handshake_step(size);
  } else {
    finish_read(size, decrypt_read_buffer(size));
  }
}

void Connection::start_handshake_step(std::size_t size) {
  is_handshake_step_pending_ = true;
  auto step = [this, self = shared_from_this(), executor = get_executor(), size]() mutable {
    // After a burst, the queue may hold many connections that have timed out.
    std::optional<std::string> failure = is_handshake_cancelled_ ? std::nullopt : decrypt_read_buffer(size);
    asio::post(executor, [this, self = std::move(self), size, failure = std::move(failure)] {
      is_handshake_step_pending_ = false;
      if (!is_closed()) {
        finish_read(size, failure);
      }
    });
  };
  // A dialed connection has sent its first message already.
  node_.handshake_queue.add_step(std::move(step), !std::exchange(has_started_handshake_, true) && peer_node_id_ == 0);
  asio::post(*node_.handshake_pool, [&queue = node_.handshake_queue] {
    lower_thread_priority();
    queue.take_step()();
  });
}

std::optional<std::string> Connection::decrypt_read_buffer(std::size_t size) {
  try {
    tls_.decrypt(ByteView(read_buffer_).first(size), received_plaintext_);
    return std::nullopt;
  } catch (const ConnectionError& error) {
    return error.what();
  }
}

void Connection::finish_read(std::size_t size, const std::optional<std::string>& failure) {
  try {
    if (failure) {
      throw ConnectionError(*failure);
    }
    if (tls_.is_established() && !std::exchange(has_sent_hello_, true)) {
      queue_frame(FrameType::hello, encode_message(Hello{node_.protocol_versions.max, node_.protocol_versions.min,
                                                         node_.node_id, node_.cluster_name, node_.process_id}));
    }
    if (!has_opened_) {
      flush();
    }
    parse_frames();
  } catch (const ConnectionError& error) {
    flush();  // The TLS alert tells the peer the cause.
    close(error.what());
    return;
  }
  if (successor_) {
    start_successor();
    return;
  }
  if (has_opened_ && size > 0) {
    receive_time_ = Clock::now();
    if (!received_plaintext_.empty() && socket_.is_open()) {
      handler_->handle_partial_frame(*this, get_received_ratio(received_plaintext_));
    }
  }
  if (size == read_buffer_.size()) {
    read_buffer_.resize(std::min(2 * size, transfer_size_max));
  }
  start_read();
}

void Connection::parse_frames() {
  ByteView input = received_plaintext_;
  while (socket_.is_open()) {
    const std::size_t logic_size_max = node_.node_id == 0 ? UINT32_MAX : logic_message_size_max;
    const std::size_t message_size_max = peer_node_id_ == 0 ? edge_message_size_max : logic_size_max;
    const std::optional<ConnectionFrame> frame = parse_frame(input, has_opened_ ? message_size_max : hello_size_max);
    if (!frame) {
      break;
    }
    handle_frame(*frame);
  }
  received_plaintext_.erase(received_plaintext_.begin(), received_plaintext_.end() - input.size());
  if (received_plaintext_.empty() && received_plaintext_.capacity() > 8 * transfer_size_max) {
    received_plaintext_.shrink_to_fit();
  }
}

void Connection::handle_frame(const ConnectionFrame& frame) {
  if (!has_opened_) {
    handle_hello(frame);
  } else if (frame.type == FrameType::message) {
    handler_->handle_message(*this, frame.payload);
  } else if (frame.type == FrameType::telemetry) {
    handler_->handle_telemetry(*this, frame.payload);
  }
}

void Connection::handle_hello(const ConnectionFrame& frame) {
  const std::optional<Hello> hello = decode_message<Hello>(frame.payload);
  if (const auto version_max = decode_message<ProtocolVersion>(frame.payload);
      frame.type == FrameType::hello && version_max) {
    const ProtocolVersions versions{hello ? hello->protocol_version_min : *version_max, *version_max};
    if (!node_.protocol_versions.negotiate_version(versions)) {
      throw ConnectionError(fmt::format("the peer has protocol_version={}, and this node has {}",
                                        versions.format_range(), node_.protocol_versions.format_range()));
    }
  }
  if (frame.type != FrameType::hello || !hello) {
    throw ConnectionError("the first frame is not a hello");
  }
  if (hello->cluster_name != node_.cluster_name) {
    throw ConnectionError(fmt::format("the peer ({}) has cluster_name={:?}, and this node ({}) has cluster_name={:?}",
                                      describe_node(hello->node_id), hello->cluster_name, describe_node(node_.node_id),
                                      node_.cluster_name));
  }
  if (const std::string role = tls_.get_peer_role(); role != (hello->node_id == 0 ? edge_role : logic_role)) {
    throw ConnectionError(fmt::format("a certificate with role={} cannot claim node_id={}", role, hello->node_id));
  }
  if (peer_node_id_ != 0 && hello->node_id != peer_node_id_) {
    throw ConnectionError(fmt::format("the peer has node_id={}, expected {}", hello->node_id, peer_node_id_));
  }
  peer_node_id_ = hello->node_id;
  peer_process_id_ = hello->process_id;
  has_opened_ = true;
  handler_->handle_open(*this);
}

void Connection::queue_frame(FrameType type, Bytes payload) {
  const bool is_feed = node_.node_id == 0 || peer_node_id_ == 0;
  if (is_feed ? send_queue_.get_charged_byte_count() > feed_queue_size_max
              : send_queue_.get_byte_count() > peer_queue_size_max) {
    close(fmt::format("the send queue is full with {} bytes", send_queue_.get_byte_count()));
  }
  if (socket_.is_open()) {
    send_time_ = Clock::now();
    send_queue_.push(type, std::move(payload));
  }
}

void Connection::flush() {
  if (is_writing_ || is_handshake_step_pending_ || !socket_.is_open()) {
    return;
  }
  write_buffer_.clear();
  const std::size_t quota = take_send_quota(std::min(send_queue_.get_byte_count(), transfer_size_max));
  send_queue_.pop(quota, write_buffer_);
  if (!tls_.encrypt(write_buffer_)) {
    close("TLS encryption failed: " + take_openssl_error());
    return;
  }
  tls_.take_ciphertext(write_buffer_);
  // A failed write leaves everything to async_write, which reports the error.
  std::error_code ignored;
  const std::size_t size = write_buffer_.empty() ? 0 : socket_.write_some(asio::buffer(write_buffer_), ignored);
  if (size == write_buffer_.size() && quota < transfer_size_max) {
    return;
  }
  is_writing_ = true;
  asio::async_write(socket_, asio::buffer(write_buffer_) + size,
                    [this, self = shared_from_this()](std::error_code error, std::size_t) {
                      is_writing_ = false;
                      if (error) {
                        close(error.message());
                      }
                      flush();
                    });
}

void Connection::schedule_liveness_check() {
  const Duration interval = node_.idle_timeout / liveness_checks_per_timeout;
  liveness_timer_.expires_at(round_up_time(Clock::now() + interval, liveness_granularity));
  liveness_timer_.async_wait([this, self = shared_from_this(), interval](std::error_code error) {
    const TimePoint now = Clock::now();
    if (error || !socket_.is_open()) {
      return;
    }
    if (now - receive_time_ > node_.idle_timeout) {
      close(has_opened_ ? "idle timeout" : "handshake timeout");
      return;
    }
    if (has_opened_ && now - send_time_ > 2 * interval && send_queue_.get_byte_count() == 0) {
      queue_frame(FrameType::heartbeat, {});
      flush();
    }
    schedule_liveness_check();
  });
}

}  // namespace twinrender
