// Mutually authenticated message connections between nodes. Everything here runs on one io_context's thread.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>

#include "runtime/tls/framing.h"
#include "runtime/tls/tls_session.h"

namespace twinrender {

inline constexpr std::uint32_t connection_protocol_version = 2;
/// Bound the messages that a logic node and an edge send.
inline constexpr std::size_t logic_message_size_max = 512U << 20U;
inline constexpr std::size_t edge_message_size_max = 16U << 20U;

/// The conditions that an edge asks a logic node to apply to their connection.
struct LinkEmulation {
  Duration delay{};            ///< In each direction.
  double feed_kbit_per_s = 0;  ///< From the logic node to the edge. 0 is unlimited.

  static void visit_fields(auto& self, auto& visit) { visit(self.delay, self.feed_kbit_per_s); }
};

/// What all connections of one node share. It outlives them.
struct LocalNode {
  LocalNode(const TlsFiles& files, std::uint64_t id, bool allows_emulation)
      : tls(files), node_id(id), is_emulation_enabled(allows_emulation) {}

  TlsContext tls;
  std::uint64_t node_id;  ///< 0 for an edge.
  /// Whether this node honors an edge's LinkEmulation.
  bool is_emulation_enabled;
  std::uint32_t protocol_version = connection_protocol_version;
  /// A connection closes if it takes this long to establish, or receives nothing for this long.
  Duration idle_timeout = 2s;
  /// While set, no connection sends or receives. Their bytes wait, so none is lost unless the connection times out.
  std::atomic<bool> is_isolated = false;
  /// Last, so that the connections in its pending operations are destroyed first.
  asio::io_context io_context{1};
};

class Connection;

/// Never called from inside one of Connection's public functions.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;
  virtual void handle_open(Connection& connection) = 0;
  virtual void handle_message(Connection& connection, ByteView message) = 0;
  /// The last call for a connection, also if it never opened.
  virtual void handle_close(Connection& connection, const std::string& reason) = 0;
};

/// Owns itself until ConnectionHandler::handle_close() has returned.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  /// expected_node_id is the logic node that socket was connected to, or 0 if socket was accepted.
  Connection(LocalNode& node, asio::ip::tcp::socket socket, std::uint64_t expected_node_id,
             std::shared_ptr<ConnectionHandler> handler);
  void start();

  /// Queues message until the event loop's next turn, so that consecutive messages share one write. The connection
  /// closes if its queue is full.
  void send_message(Bytes message);
  void send_message_now(Bytes message);
  void request_emulation(const LinkEmulation& emulation);
  void close(const std::string& reason);

  /// Whether ConnectionHandler::handle_open() has been called.
  [[nodiscard]] bool has_opened() const { return has_opened_; }
  /// 0 for an edge.
  [[nodiscard]] std::uint64_t get_peer_node_id() const { return peer_node_id_; }
  [[nodiscard]] std::string get_peer_address() const;

 private:
  struct DelayedMessage {
    TimePoint release_time;
    Bytes message;
  };

  void start_read();
  void process_input();
  void parse_frames();
  void handle_frame(const ConnectionFrame& frame);
  void handle_hello(const ConnectionFrame& frame);
  void apply_emulation(ByteView payload);
  void queue_frame(FrameType type, Bytes payload);
  void flush();
  void schedule_resume(TimePoint time);
  void resume();
  void schedule_liveness_check();

  LocalNode& node_;
  std::shared_ptr<ConnectionHandler> handler_;
  asio::ip::tcp::socket socket_;
  asio::ip::tcp::endpoint peer_endpoint_;
  TlsSession tls_;
  std::uint64_t peer_node_id_;
  bool has_sent_hello_ = false;
  bool has_opened_ = false;

  Bytes read_buffer_;
  std::size_t unprocessed_size_ = 0;
  /// No read is pending, and read_buffer_ waits for the end of an isolation.
  bool is_input_stalled_ = false;
  Bytes received_plaintext_;
  std::deque<DelayedMessage> delayed_messages_;
  std::size_t delayed_byte_count_ = 0;
  Duration delay_{};

  SendQueue send_queue_;
  Bytes write_buffer_;
  bool is_writing_ = false;

  asio::steady_timer resume_timer_;
  TimePoint resume_time_ = never;
  bool is_flush_posted_ = false;
  asio::steady_timer liveness_timer_;
  TimePoint receive_time_;
  TimePoint send_time_;
};

}  // namespace twinrender
