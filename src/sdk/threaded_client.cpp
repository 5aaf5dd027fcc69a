#include "sdk/threaded_client.h"

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "protocol/datagram.h"

namespace twinrender {
namespace {

/// Further datagrams are dropped, as by a full socket buffer.
constexpr std::size_t outbox_size_max = 1024;
/// A flood delays the client's timer by at most this many datagrams.
constexpr std::size_t receive_count_max = 64;
/// Bounds the delay after a step of the application's clock.
constexpr Duration sleep_time_max = 100ms;

}  // namespace

ThreadedClient::ThreadedClient(ClientSettings settings, std::unique_ptr<StreamCodec> codec, Clock clock,
                               bool has_video_thread)
    : codec_(std::move(codec)), clock_(std::move(clock)), client_(std::move(settings), *codec_, *this, random_) {
  client_.defer_video_work();
  if (has_video_thread) {
    video_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_video_thread(stop_token); });
  }
  network_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_network_thread(stop_token); });
}

ThreadedClient::~ThreadedClient() {
  network_thread_.request_stop();
  socket_->interrupt_wait();
  network_thread_.join();
}

void ThreadedClient::send_segments(const Address& destination, ByteView data, std::size_t segment_size) {
  if (outbox_.size() < outbox_size_max) {
    outbox_.push_back({destination, {data.begin(), data.end()}, segment_size});
  }
}

void ThreadedClient::run_network_thread(const std::stop_token& stop_token) noexcept {
  try {
    run_locked([&](Client&, TimePoint) { return network_thread_id_ = std::this_thread::get_id(); });
    while (!stop_token.stop_requested()) {
      receive_datagrams(send_due_datagrams(false));
    }
    send_due_datagrams(true);
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    failure_ = std::current_exception();
  }
}

void ThreadedClient::run_video_thread(const std::stop_token& stop_token) noexcept {
  std::unique_lock lock(mutex_);
  const UnlockedRunner run_unlocked = [&](const std::function<void()>& work) {
    lock.unlock();
    const absl::Cleanup relock = [&] { lock.lock(); };
    work();
  };
  try {
    while (video_work_condition_.wait(lock, stop_token, [&] { return !failure_ && client_.has_video_work(); }) &&
           !stop_token.stop_requested()) {
      const TimePoint start_time = read_clock();
      const VideoStep step = client_.run_video_work(start_time, run_unlocked);
      client_.record_video_work_time(step, read_clock() - start_time);
      if (!outbox_.empty()) {
        socket_->interrupt_wait();
      }
    }
  } catch (...) {
    failure_ = std::current_exception();
  }
}

Duration ThreadedClient::send_due_datagrams(bool should_close) {
  std::vector<QueuedDatagrams> outbox;
  const FlowId previous_flow_id = flow_id_;
  const Duration timeout = run_locked([&](Client& client, TimePoint now) {
    if (should_close) {
      client.close(now);
    }
    client.handle_timeout(now);
    outbox.swap(outbox_);
    flow_id_ = client.get_flow_id();
    deadline_ = std::clamp(client.get_deadline(), now, now + sleep_time_max);
    return deadline_ - now;
  });
  if (flow_id_ != previous_flow_id) {
    socket_->open_flow();
  }
  for (const QueuedDatagrams& queued : outbox) {
    for (ByteView data = queued.data; !data.empty();) {
      const ByteView datagram = data.first(std::min(data.size(), queued.segment_size));
      socket_->send_datagram(queued.destination, datagram);
      data = data.subspan(datagram.size());
    }
  }
  return timeout;
}

void ThreadedClient::receive_datagrams(Duration timeout) {
  socket_->wait_for_datagram(timeout);
  std::array<std::uint8_t, datagram_size_max> buffer{};
  for (std::size_t count = 0; count < receive_count_max; ++count) {
    const std::optional<std::size_t> size = socket_->receive_datagram(buffer);
    if (!size) {
      return;
    }
    run_locked([&](Client& client, TimePoint now) {
      client.handle_datagram(now, MutableByteView(buffer).first(*size));
      return true;
    });
  }
}

}  // namespace twinrender
