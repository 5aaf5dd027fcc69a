#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "sdk/handle.h"
#include "sdk/threaded/client_socket.h"

namespace twinrender {

/// Hosts a ClientCore with a socket and two threads. Only the network thread uses the socket, and only the video thread
/// decodes, neither of them under the lock.
class ThreadedClient final : public twinrender_client {
 public:
  /// Throws std::system_error if the system refuses a descriptor or a thread.
  ThreadedClient(const twinrender_settings& settings, ClientSettings client_settings,
                 std::unique_ptr<DecoderFactory> decoders);
  ~ThreadedClient() override;

  /// Thread-safe.
  twinrender_result access_core(absl::FunctionRef<twinrender_result(ClientCore&)> operation) override;

 private:
  struct QueuedDatagram {
    Address destination;
    FlowId flow_id = 0;
    Bytes data;
  };

  [[nodiscard]] HostFunctions create_host_functions(const twinrender_settings& settings);
  void run_network_thread(const std::stop_token& stop_token) noexcept;
  void run_video_thread(const std::stop_token& stop_token) noexcept;
  /// Handles the client's timer, sends the outbox, and returns the time until the timer's next expiry.
  Duration send_due_datagrams();
  /// Runs the client until it has sent its close. A client that has failed throws, and leaves its session open.
  void close_session();
  void receive_datagrams(Duration timeout);
  /// These two require the lock.
  void notify_video_thread();
  [[nodiscard]] bool has_network_work() const { return !outbox_.empty() || core_.get_deadline() < deadline_; }

  std::unique_ptr<ClientSocket> socket_ = open_client_socket();
  FlowId flow_id_ = 0;  ///< Of socket_.

  /// Guards the members from here to deadline_.
  std::mutex mutex_;
  std::vector<QueuedDatagram> outbox_;
  ClientCore core_;
  TimePoint deadline_ = never;  ///< At which the network thread wakes by itself.

  std::condition_variable_any video_work_condition_;
  std::jthread video_thread_;
  std::jthread network_thread_;
};

}  // namespace twinrender
