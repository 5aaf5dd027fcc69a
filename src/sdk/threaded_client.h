#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/client.h"
#include "runtime/system_random.h"
#include "sdk/client_socket.h"

namespace twinrender {

/// A Client with a socket and two threads. Only the network thread uses the socket, and only the video thread decodes,
/// neither of them under the lock.
class ThreadedClient final : private DatagramSender {
 public:
  using Clock = std::function<TimePoint()>;

  /// Without has_video_thread, the caller does the client's video work.
  /// Throws std::system_error if the system refuses a descriptor or a thread.
  ThreadedClient(ClientSettings settings, std::unique_ptr<StreamCodec> codec, Clock clock, bool has_video_thread);
  /// Closes the session.
  ~ThreadedClient() override;

  /// Returns operation(client, now), called under the lock. Thread-safe. An exception may leave the client
  /// inconsistent, so every later call throws it again.
  auto run_locked(const auto& operation) {
    std::unique_lock lock(mutex_);
    if (failure_) {
      std::rethrow_exception(failure_);
    }
    try {
      const auto result = operation(client_, read_clock());
      if (client_.has_video_work()) {
        video_work_condition_.notify_one();
      }
      if (std::this_thread::get_id() != network_thread_id_ &&
          (!outbox_.empty() || client_.get_deadline() < deadline_)) {
        lock.unlock();
        socket_->interrupt_wait();
      }
      return result;
    } catch (...) {
      failure_ = std::current_exception();
      throw;
    }
  }

 private:
  struct QueuedDatagrams {
    Address destination;
    Bytes data;
    std::size_t segment_size = 0;
  };

  void send_segments(const Address& destination, ByteView data, std::size_t segment_size) override;
  /// Never decreases, even if the clock does.
  TimePoint read_clock() { return now_ = std::max(now_, clock_()); }
  void run_network_thread(const std::stop_token& stop_token) noexcept;
  void run_video_thread(const std::stop_token& stop_token) noexcept;
  /// Handles the client's timer, sends the outbox, and returns the time until the timer's next expiry.
  Duration send_due_datagrams(bool should_close);
  void receive_datagrams(Duration timeout);

  std::unique_ptr<StreamCodec> codec_;
  Clock clock_;
  SystemRandom random_;
  std::unique_ptr<ClientSocket> socket_ = open_client_socket();
  FlowId flow_id_ = 0;  ///< Of socket_.

  /// Guards the members from here to network_thread_id_.
  std::mutex mutex_;
  Client client_;
  std::vector<QueuedDatagrams> outbox_;
  TimePoint now_;
  TimePoint deadline_ = never;  ///< At which the network thread wakes by itself.
  std::exception_ptr failure_;
  std::thread::id network_thread_id_;

  std::condition_variable_any video_work_condition_;
  std::jthread video_thread_;
  std::jthread network_thread_;
};

}  // namespace twinrender
