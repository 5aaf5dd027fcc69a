#pragma once

#include <functional>
#include <stop_token>

#include "edge/edge_node.h"
#include "runtime/udp_socket.h"

namespace twinrender {

/// One edge worker's socket and loop. The loop runs on a timer, not on packet arrivals, because a wake-up costs as much
/// as several frames. See journal/node-event-loops.md.
class WorkerLoop final : public DatagramSender {
 public:
  /// should_drop_datagram is that of NodeHooks.
  WorkerLoop(std::size_t worker_index, std::unique_ptr<UdpSocket> socket, std::function<bool()> should_drop_datagram)
      : worker_index_(worker_index),
        socket_(std::move(socket)),
        should_drop_datagram_(std::move(should_drop_datagram)) {}

  /// Worker 0 passes poll_site, which runs between reading the socket and rendering. The other workers pass nothing,
  /// and block on their socket while they are idle.
  void run(EdgeNode& node, const std::stop_token& stop_token, const std::function<void()>& poll_site);
  void send_segments(const Address& destination, ByteView data, std::size_t segment_size) override;
  /// Thread-safe.
  [[nodiscard]] std::uint64_t count_dropped_datagrams() const;
  [[nodiscard]] const UdpSocket& get_socket() const { return *socket_; }

 private:
  /// Returns true if frames are still due.
  bool run_pass(EdgeNode& node, const std::function<void()>& poll_site);
  [[nodiscard]] bool should_pass_datagram() const { return !should_drop_datagram_ || !should_drop_datagram_(); }

  std::size_t worker_index_;
  std::unique_ptr<UdpSocket> socket_;
  std::function<bool()> should_drop_datagram_;
  /// Of the last datagram or frame.
  std::size_t batch_frame_count_ = 1;
  TimePoint activity_time_;
};

}  // namespace twinrender
