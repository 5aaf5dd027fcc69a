#include "sdk/threaded/threaded_client.h"

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "protocol/datagram.h"
#include "runtime/system_random.h"

namespace twinrender {
namespace {

/// Further datagrams are dropped, as by a full socket buffer.
constexpr std::size_t outbox_size_max = 1024;
/// A flood delays the client's timer by at most this many datagrams.
constexpr std::size_t receive_count_max = 64;
/// Bounds the delay after a step of the application's clock.
constexpr Duration sleep_time_max = 100ms;
/// See Client::start_close().
constexpr Duration close_timeout = 2s;

UnlockedRunner create_unlocked_runner(std::unique_lock<std::mutex>& lock) {
  return [&lock](const std::function<void()>& work) {
    lock.unlock();
    const absl::Cleanup relock = [&] { lock.lock(); };
    work();
  };
}

}  // namespace

ThreadedClient::ThreadedClient(const twinrender_settings& settings, ClientSettings client_settings,
                               std::unique_ptr<DecoderFactory> decoders)
    : twinrender_client(settings, *decoders),
      core_(std::move(client_settings), std::move(decoders), create_host_functions(settings)) {
  if (!should_decode_in_get_frame) {
    video_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_video_thread(stop_token); });
  }
  network_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_network_thread(stop_token); });
}

ThreadedClient::~ThreadedClient() {
  network_thread_.request_stop();
  socket_->interrupt_wait();
  network_thread_.join();
  video_thread_ = {};
  std::unique_lock lock(mutex_);
  core_.destroy_decoders(create_unlocked_runner(lock));
}

HostFunctions ThreadedClient::create_host_functions(const twinrender_settings& settings) {
  return {.read_clock = create_clock(settings),
          .send_datagram =
              [this](const Address& destination, FlowId flow_id, ByteView data) {
                if (outbox_.size() < outbox_size_max) {
                  outbox_.push_back({destination, flow_id, {data.begin(), data.end()}});
                }
              },
          .fill_random = [](MutableByteView output) { SystemRandom().fill(output); }};
}

twinrender_result ThreadedClient::access_core(absl::FunctionRef<twinrender_result(ClientCore&)> operation) {
  std::unique_lock lock(mutex_);
  const twinrender_result result = operation(core_);
  notify_video_thread();
  if (has_network_work()) {
    lock.unlock();
    socket_->interrupt_wait();
  }
  return result;
}

void ThreadedClient::notify_video_thread() {
  if (core_.has_video_work()) {
    video_work_condition_.notify_one();
  }
}

void ThreadedClient::run_network_thread(const std::stop_token& stop_token) noexcept {
  try {
    while (!stop_token.stop_requested()) {
      receive_datagrams(send_due_datagrams());
    }
    close_session();
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    core_.record_failure(std::current_exception());
  }
}

void ThreadedClient::run_video_thread(const std::stop_token& stop_token) noexcept {
  std::unique_lock lock(mutex_);
  const UnlockedRunner run_unlocked = create_unlocked_runner(lock);
  try {
    while (video_work_condition_.wait(lock, stop_token, [&] { return core_.has_video_work(); }) &&
           !stop_token.stop_requested()) {
      core_.run_video_work(run_unlocked);
      if (has_network_work()) {
        socket_->interrupt_wait();
      }
    }
  } catch (...) {
    core_.record_failure(std::current_exception());
  }
}

void ThreadedClient::close_session() {
  const auto run_locked = [&](const auto& operation) {
    const std::scoped_lock lock(mutex_);
    return core_.run_operation(operation);
  };
  run_locked([](Client& client, TimePoint now) { client.start_close(now); });
  // The client's own timeouts follow the application's clock, which may have stopped.
  for (const auto end_time = std::chrono::steady_clock::now() + close_timeout;
       std::chrono::steady_clock::now() < end_time;) {
    const Duration timeout = send_due_datagrams();
    if (run_locked([](const Client& client, TimePoint /*now*/) { return client.get_deadline() == never; })) {
      break;
    }
    receive_datagrams(timeout);
  }
  run_locked([](Client& client, TimePoint now) { client.close(now); });
  send_due_datagrams();
}

Duration ThreadedClient::send_due_datagrams() {
  std::unique_lock lock(mutex_);
  const TimePoint now = core_.handle_timeout();
  notify_video_thread();
  const std::vector<QueuedDatagram> outbox = std::exchange(outbox_, {});
  deadline_ = std::clamp(core_.get_deadline(), now, now + sleep_time_max);
  const Duration timeout = deadline_ - now;
  lock.unlock();
  for (const auto& [destination, flow_id, data] : outbox) {
    if (std::exchange(flow_id_, flow_id) != flow_id) {
      socket_->open_flow();
    }
    socket_->send_datagram(destination, data);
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
    const std::scoped_lock lock(mutex_);
    core_.receive_datagram(ByteView(buffer).first(*size));
    notify_video_thread();
  }
}

}  // namespace twinrender
