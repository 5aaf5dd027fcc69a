#pragma once

#include <atomic>
#include <functional>
#include <stop_token>

#include "edge/edge_node.h"
#include "runtime/udp_socket.h"

namespace twinrender {

/// One edge worker's socket and loop. The loop runs on a timer, not on packet arrivals, because a wake-up costs as much
/// as several frames. See journal/node-event-loops.md.
class WorkerLoop final : public DatagramSender {
 public:
  /// While is_isolated, the worker drops every datagram in both directions.
  WorkerLoop(std::size_t worker_index, std::unique_ptr<UdpSocket> socket, const std::atomic<bool>& is_isolated)
      : worker_index_(worker_index), socket_(std::move(socket)), is_isolated_(is_isolated) {}

  /// Worker 0 passes poll_site, which runs between reading the socket and rendering. The other workers pass nothing,
  /// and block on their socket while they are idle.
  void run(EdgeNode& node, const std::stop_token& stop_token, const std::function<void()>& poll_site);
  void send_segments(const Address& destination, ByteView data, std::size_t segment_size) override;
  /// Thread-safe.
  [[nodiscard]] std::uint64_t count_dropped_datagrams() const;

 private:
  /// Returns true if frames are still due.
  bool run_pass(EdgeNode& node, const std::function<void()>& poll_site);

  std::size_t worker_index_;
  std::unique_ptr<UdpSocket> socket_;
  const std::atomic<bool>& is_isolated_;
  /// Of the last datagram or frame.
  TimePoint activity_time_;
};

}  // namespace twinrender
