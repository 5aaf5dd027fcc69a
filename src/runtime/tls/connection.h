// Mutually authenticated message connections between nodes. Each runs on the thread of its socket's io_context.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <functional>

#include "protocol/protocol_versions.h"
#include "protocol/time.h"
#include "runtime/tls/framing.h"
#include "runtime/tls/handshake_queue.h"
#include "runtime/tls/tls_session.h"

namespace twinrender {

inline constexpr ProtocolVersions connection_protocol_versions{.min = 8, .max = 8};
/// Bound the messages that a logic node sends to another, and those of an edge. A feed's snapshot may fill a frame.
inline constexpr std::size_t logic_message_size_max = 512U << 20U;
inline constexpr std::size_t edge_message_size_max = 16U << 20U;
/// Bounds the bytes that wait in each direction of a connection between an edge and a logic node. See
/// get_charged_size().
inline constexpr std::size_t feed_queue_size_max = 64U << 20U;
inline constexpr std::size_t cluster_name_size_max = 128;

class Connection;
class ConnectionHandler;

/// What all connections of one node share. It outlives them.
struct LocalNode {
  LocalNode(const TlsFiles& files, std::uint64_t id, std::string name);

  TlsContext tls;
  std::uint64_t node_id;  ///< 0 for an edge.
  /// Random. It distinguishes two processes with one node_id.
  std::uint64_t process_id;
  /// A connection opens only if the peer's is equal.
  std::string cluster_name;
  ProtocolVersions protocol_versions = connection_protocol_versions;
  /// A connection closes if it takes this long to establish, or receives nothing for this long.
  Duration idle_timeout = 2s;
  /// Takes the arguments of Connection's constructor. A replacement may return a subclass.
  std::function<std::shared_ptr<Connection>(asio::ip::tcp::socket, std::uint64_t, std::shared_ptr<ConnectionHandler>)>
      create_connection;
  /// These three are last, so that the connections in their pending operations are destroyed first.
  asio::io_context io_context{1};
  HandshakeQueue handshake_queue;  ///< The work of handshake_pool.
  /// Computes a logic node's TLS handshakes, each of which would delay its commits by milliseconds. An edge has none.
  std::optional<asio::thread_pool> handshake_pool;
};

/// Never called from inside one of Connection's public functions.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;
  virtual void handle_open(Connection& connection) = 0;
  virtual void handle_message(Connection& connection, ByteView message) = 0;
  /// More bytes of a frame have arrived, which now make up received_ratio of it.
  virtual void handle_partial_frame(Connection& /*connection*/, double /*received_ratio*/) {}
  /// Takes the payload of a FrameType::telemetry.
  virtual void handle_telemetry(Connection& /*connection*/, ByteView /*message*/) {}
  /// The last call for a connection, also if it never opened.
  virtual void handle_close(Connection& connection, const std::string& reason) = 0;
};

/// Owns itself until ConnectionHandler::handle_close() has returned.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  /// expected_node_id is the logic node that socket was connected to, or 0 if socket was accepted.
  Connection(LocalNode& node, asio::ip::tcp::socket socket, std::uint64_t expected_node_id,
             std::shared_ptr<ConnectionHandler> handler);
  virtual ~Connection() = default;
  void start();

  /// Queues message until the event loop's next turn, so that consecutive messages share one write. The connection
  /// closes if its queue is full.
  void send_message(Bytes message);
  void send_message_now(Bytes message, FrameType type = FrameType::message);
  void close(const std::string& reason);
  /// Continues an accepted connection as a new Connection on io_context, which begins with handler's handle_open().
  /// Call it from ConnectionHandler::handle_open(). That handler gets no further call.
  void transfer_to(asio::io_context& io_context, std::shared_ptr<ConnectionHandler> handler);

  /// Whether ConnectionHandler::handle_open() has been called.
  [[nodiscard]] bool has_opened() const { return has_opened_; }
  /// 0 for an edge.
  [[nodiscard]] std::uint64_t get_peer_node_id() const { return peer_node_id_; }
  [[nodiscard]] std::uint64_t get_peer_process_id() const { return peer_process_id_; }
  [[nodiscard]] std::string get_peer_address() const;

 protected:
  // A subclass may postpone or observe each of these steps.
  /// The next read starts only after this call. size bytes are in the read buffer.
  virtual void handle_read(std::error_code error, std::size_t size);
  virtual void handle_frame(const ConnectionFrame& frame);
  virtual void queue_frame(FrameType type, Bytes payload);
  virtual void flush();
  /// Returns how many of the next size queued bytes flush() sends now. If fewer, the subclass calls flush() later.
  virtual std::size_t take_send_quota(std::size_t size) { return size; }

  [[nodiscard]] bool is_closed() const { return !socket_.is_open(); }
  [[nodiscard]] asio::any_io_executor get_executor() { return socket_.get_executor(); }

 private:
  void configure_socket();
  void start_read();
  void start_handshake_step(std::size_t size);
  /// Returns the cause if TLS fails.
  [[nodiscard]] std::optional<std::string> decrypt_read_buffer(std::size_t size);
  void finish_read(std::size_t size, const std::optional<std::string>& failure);
  void parse_frames();
  void start_successor();
  void handle_hello(const ConnectionFrame& frame);
  void schedule_liveness_check();

  LocalNode& node_;
  std::shared_ptr<ConnectionHandler> handler_;
  asio::ip::tcp::socket socket_;
  asio::ip::tcp::endpoint peer_endpoint_;
  TlsSession tls_;
  std::uint64_t peer_node_id_;
  std::uint64_t peer_process_id_ = 0;
  /// LocalNode::handshake_pool has the use of tls_ and of the two receive buffers.
  bool is_handshake_step_pending_ = false;
  bool has_started_handshake_ = false;
  std::atomic<bool> is_handshake_cancelled_ = false;
  bool has_sent_hello_ = false;
  bool has_opened_ = false;
  /// From transfer_to() until the current read has been handled.
  std::shared_ptr<Connection> successor_;

  Bytes read_buffer_;
  Bytes received_plaintext_;

  SendQueue send_queue_;
  Bytes write_buffer_;
  bool is_writing_ = false;

  bool is_flush_posted_ = false;
  asio::steady_timer liveness_timer_;
  TimePoint receive_time_;
  TimePoint send_time_;
};

}  // namespace twinrender
