#pragma once

#include <sys/eventfd.h>

#include <functional>
#include <stop_token>

#include "daemon/wake_chain.h"
#include "edge/edge_node.h"
#include "engine_process/owned_descriptor.h"
#include "runtime/udp_socket.h"

namespace twinrender {

/// One edge worker's socket and loop. The loop runs on a timer, not on packet arrivals, because a wake-up costs as much
/// as several frames. See journal/node-event-loops.md.
class WorkerLoop final : public DatagramSender {
 public:
  /// Only worker 0 has a handshake_socket. should_drop_datagram is that of NodeHooks.
  WorkerLoop(std::size_t worker_index, std::unique_ptr<UdpSocket> socket, std::unique_ptr<UdpSocket> handshake_socket,
             std::function<bool()> should_drop_datagram)
      : worker_index_(worker_index),
        socket_(std::move(socket)),
        handshake_socket_(std::move(handshake_socket)),
        should_drop_datagram_(std::move(should_drop_datagram)) {}

  /// Call it before either loop runs. See WakeChainLink.
  void set_predecessor(WorkerLoop& predecessor) {
    predecessor_ = &predecessor;
    predecessor.successor_ = this;
  }
  /// Worker 0 passes poll_site, which runs between reading the socket and rendering. The other workers pass nothing,
  /// and block on their socket while they are idle.
  void run(EdgeNode& node, const std::stop_token& stop_token, const std::function<void()>& poll_site);
  void send_segments(const Address& destination, ByteView data, std::size_t segment_size) override;
  /// See EdgeHost::wake_worker().
  void wake_up() { eventfd_write(completion_event_.get_value(), 1); }
  /// Thread-safe.
  [[nodiscard]] std::uint64_t count_dropped_datagrams() const;
  [[nodiscard]] const UdpSocket& get_socket() const { return *socket_; }
  [[nodiscard]] UdpSocket& get_socket() { return *socket_; }
  /// Returns the total. Only the loop's thread may call it.
  [[nodiscard]] Duration get_handshake_time() const { return handshake_time_; }

 private:
  /// Returns true if frames are still due.
  bool run_pass(EdgeNode& node, const std::function<void()>& poll_site);
  /// Starts the successor's pass on this thread's core, if it follows.
  void wake_successor();
  /// Sleeps until poll_time, except to send the frames that renderers complete meanwhile. See also
  /// EdgeNode::should_poll_on_arrival().
  void wait_for_poll(EdgeNode& node, TimePoint poll_time);
  /// Returns false if timeout has passed without a completion, or if should_watch_socket and a datagram waits.
  bool wait_for_completion(Duration timeout, bool should_watch_socket);
  /// Answers requests within EdgeNode::get_handshake_load(). The kernel drops those that its buffer cannot hold.
  void answer_handshakes(EdgeNode& node);
  void pass_datagram(EdgeNode& node, const Address& source, MutableByteView datagram) const;
  [[nodiscard]] bool should_pass_datagram() const { return !should_drop_datagram_ || !should_drop_datagram_(); }

  std::size_t worker_index_;
  std::unique_ptr<UdpSocket> socket_;
  std::unique_ptr<UdpSocket> handshake_socket_;
  /// A reply leaves through the socket that received its request, which knows the request's local address.
  UdpSocket* sending_socket_ = socket_.get();
  std::function<bool()> should_drop_datagram_;
  std::size_t batch_frame_count_ = 1;
  TimePoint next_handshake_time_;
  Duration handshake_time_{};
  OwnedDescriptor completion_event_{check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")};
  /// Of the last datagram or frame.
  TimePoint activity_time_;
  WorkerLoop* predecessor_ = nullptr;
  WorkerLoop* successor_ = nullptr;
  WakeChainLink chain_link_;
  ThreadAffinity affinity_;
};

}  // namespace twinrender
