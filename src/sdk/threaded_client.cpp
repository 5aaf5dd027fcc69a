#include "sdk/threaded_client.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <utility>

#include "runtime/address_text.h"

namespace twinrender {
namespace {

/// Further datagrams are dropped, as by a full socket buffer.
constexpr std::size_t outbox_size_max = 1024;
/// A flood delays the client's timer by at most this many datagrams.
constexpr std::size_t receive_count_max = 64;
/// Bounds the delay after a step of the application's clock.
constexpr Duration sleep_time_max = 100ms;

/// The socket is dual-stack whatever the first sites are, since the site list changes.
std::unique_ptr<UdpSocket> open_socket(const Address& first_site) {
  constexpr UdpOptions options{.is_offload_enabled = false};
  try {
    return std::make_unique<UdpSocket>(Address{}, options);
  } catch (const std::system_error&) {
    // The kernel may lack IPv6.
    return std::make_unique<UdpSocket>(get_wildcard_address(first_site), options);
  }
}

}  // namespace

ThreadedClient::Wakeup::Wakeup() : descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (descriptor < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open an eventfd");
  }
}

ThreadedClient::Wakeup::~Wakeup() {
  close(descriptor);
}

void ThreadedClient::Wakeup::signal() const noexcept {
  eventfd_write(descriptor, 1);
}

ThreadedClient::ThreadedClient(ClientSettings settings, std::unique_ptr<StreamCodec> codec, Clock clock,
                               bool has_video_thread)
    : codec_(std::move(codec)),
      clock_(std::move(clock)),
      socket_(open_socket(settings.sites->front().address)),
      client_(std::move(settings), *codec_, *this, random_) {
  client_.defer_video_work();
  if (has_video_thread) {
    video_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_video_thread(stop_token); });
  }
  network_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_network_thread(stop_token); });
}

ThreadedClient::~ThreadedClient() {
  network_thread_.request_stop();
  wakeup_.signal();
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
      client_.run_video_work(run_unlocked);
      client_.record_video_work_time(read_clock() - start_time);
      if (!outbox_.empty()) {
        wakeup_.signal();
      }
    }
  } catch (...) {
    failure_ = std::current_exception();
  }
}

Duration ThreadedClient::send_due_datagrams(bool should_close) {
  std::vector<QueuedDatagrams> outbox;
  const Duration timeout = run_locked([&](Client& client, TimePoint now) {
    if (should_close) {
      client.close(now);
    }
    client.handle_timeout(now);
    outbox.swap(outbox_);
    deadline_ = std::clamp(client.get_deadline(), now, now + sleep_time_max);
    return deadline_ - now;
  });
  for (const QueuedDatagrams& queued : outbox) {
    socket_->send_segments(queued.destination, queued.data, queued.segment_size);
  }
  socket_->flush();
  return timeout;
}

void ThreadedClient::receive_datagrams(Duration timeout) {
  std::array<pollfd, 2> descriptors{{{socket_->get_descriptor(), POLLIN}, {wakeup_.descriptor, POLLIN}}};
  const timespec timeout_specification{.tv_nsec = timeout.count()};
  ppoll(descriptors.data(), descriptors.size(), &timeout_specification, nullptr);
  if (eventfd_t count = 0; descriptors[1].revents != 0) {
    eventfd_read(wakeup_.descriptor, &count);
  }
  socket_->receive(
      [&](const Address& /*source*/, MutableByteView datagram) {
        run_locked([&](Client& client, TimePoint now) {
          client.handle_datagram(now, datagram);
          return true;
        });
      },
      receive_count_max);
}

}  // namespace twinrender
