#include "gateway/gateway_thread.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <mutex>
#include <thread>

#include "engine_process/owned_descriptor.h"
#include "gateway/gateway.h"
#include "gateway/relay_time_meter.h"
#include "runtime/address_text.h"
#include "runtime/cpu_clock.h"
#include "runtime/system_random.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

/// One socket's share of an iteration.
constexpr std::size_t message_count_max = 128;

/// Returns the loopback address that reaches a socket bound to address, with port 0.
Address get_loopback_address(const Address& address) {
  const bool is_wildcard = address.ip == get_wildcard_address(address).ip;
  return parse_numeric_address(is_ipv4(address) || is_wildcard ? "127.0.0.1:0" : "[::1]:0");
}

/// An epoll instance.
class Poller {
 public:
  Poller() { add_descriptor(interrupt_descriptor_.get_value(), this); }
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;

  void add_descriptor(int descriptor, void* owner) const {
    epoll_event event{EPOLLIN, {owner}};
    check_result(epoll_ctl(descriptor_.get_value(), EPOLL_CTL_ADD, descriptor, &event));
  }

  /// Call it before descriptor is closed. close() does not remove it while a child process or another descriptor table
  /// has a copy.
  void remove_descriptor(int descriptor) const {
    epoll_ctl(descriptor_.get_value(), EPOLL_CTL_DEL, descriptor, nullptr);
  }

  /// A timeout_ms of -1 is infinite.
  std::span<const epoll_event> wait_for_events(int timeout_ms) {
    const int event_count = epoll_wait(descriptor_.get_value(), events_.data(), events_.size(), timeout_ms);
    return std::span(events_).first(std::max(event_count, 0));
  }

  /// Ends this wait and every later one, with an event whose owner is the poller.
  void interrupt_waits() const { eventfd_write(interrupt_descriptor_.get_value(), 1); }

 private:
  static int check_result(int result) {
    if (result < 0) {
      throw std::system_error(errno, std::generic_category(), "cannot poll the gateway's sockets");
    }
    return result;
  }

  OwnedDescriptor descriptor_{check_result(epoll_create1(EPOLL_CLOEXEC))};
  OwnedDescriptor interrupt_descriptor_{check_result(eventfd(0, EFD_CLOEXEC))};
  std::array<epoll_event, 64> events_{};
};

/// By port, whether a LoopbackPath has it.
using PathPorts = std::array<std::atomic<bool>, std::numeric_limits<std::uint16_t>::max() + 1>;

/// Only this machine can reach it.
struct LoopbackPath final : EdgePath {
  /// socket_poller and ports outlive this object.
  LoopbackPath(const Poller& socket_poller, PathPorts& ports, const Address& browser_address,
               const Address& edge_address)
      : poller(socket_poller),
        browser(browser_address),
        edge(edge_address),
        socket(get_loopback_address(edge), {false}),
        is_open(ports.at(socket.get_local_address().port)) {
    poller.add_descriptor(socket.get_descriptor(), this);
    is_open = true;
  }
  LoopbackPath(const LoopbackPath&) = delete;
  LoopbackPath& operator=(const LoopbackPath&) = delete;
  ~LoopbackPath() override {
    is_open = false;
    poller.remove_descriptor(socket.get_descriptor());
  }

  void send_to_edge(ByteView datagram) override {
    socket.send_datagram(edge, datagram);
    socket.flush();
  }

  const Poller& poller;
  Address browser;
  Address edge;
  UdpSocket socket;
  std::atomic<bool>& is_open;
};

}  // namespace

class GatewayThread::Implementation final : private GatewayNetwork {
  /// These two are first, so that they outlive the paths of gateway.
  Poller poller_;
  PathPorts path_ports_{};

 public:
  Implementation(std::unique_ptr<UdpSocket> socket, std::size_t connection_count_max, std::vector<TokenKey> keys,
                 const Address& advertised_address)
      : gateway(connection_count_max, *this, random_),
        socket_(std::move(socket)),
        edge_address_(socket_->get_local_address()),
        advertised_address_(advertised_address) {
    if (edge_address_.ip == get_wildcard_address(edge_address_).ip) {
      edge_address_.ip = get_loopback_address(edge_address_).ip;
    }
    gateway.set_token_keys(std::move(keys));
    poller_.add_descriptor(socket_->get_descriptor(), socket_.get());
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run_loop(stop_token); });
  }

  std::mutex mutex;  ///< Guards gateway.
  Gateway gateway;
  RelayTimeMeter relay_time;

  [[nodiscard]] UdpCounters get_socket_counters() const { return socket_->get_counters(); }

  [[nodiscard]] bool has_path(const Address& source) const {
    return path_ports_.at(source.port) && source.ip == get_loopback_address(edge_address_).ip;
  }

  void set_realtime_priority(int priority) {
    const sched_param parameters{.sched_priority = priority};
    pthread_setschedparam(thread_.native_handle(), SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters);
  }

 private:
  void run_loop(const std::stop_token& stop_token) {
    const std::stop_callback interrupt(stop_token, [this] { poller_.interrupt_waits(); });
    TimePoint timer_deadline = distant_past;
    for (int timeout_ms = -1; !stop_token.stop_requested();) {
      const std::span<const epoll_event> events = poller_.wait_for_events(timeout_ms);
      const std::scoped_lock lock(mutex);
      const TimePoint now = Clock::now();
      handle_events(now, events);
      if (now >= timer_deadline) {
        timer_deadline = now + Gateway::timer_interval;
        gateway.handle_timeout(now);
        relay_time.record_cpu_time(read_cpu_clock(CLOCK_THREAD_CPUTIME_ID).value_or(Duration{}));
      }
      socket_->flush();
      timeout_ms = gateway.get_statistics().connection_count > 0 ? Gateway::timer_interval / 1ms : -1;
    }
  }

  /// The browsers' datagrams come last, since they may close a path that events names.
  void handle_events(TimePoint now, std::span<const epoll_event> events) {
    std::uint32_t socket_events = 0;
    for (const epoll_event& event : events) {
      if (event.data.ptr == socket_.get()) {
        socket_events = event.events;
      } else if (event.data.ptr != &poller_) {
        auto& path = *static_cast<LoopbackPath*>(event.data.ptr);
        const auto relay_datagram = [&](const Address& source, MutableByteView datagram) {
          if (source == edge_address_) {
            measure_datagram([&] { return gateway.handle_edge_datagram(now, path.browser, datagram); });
          }
        };
        path.socket.receive(relay_datagram, message_count_max);
      }
    }
    socket_->flush();
    if ((socket_events & EPOLLERR) != 0) {
      socket_->wait_for_datagram({});
    }
    if (socket_events != 0) {
      const auto handle_datagram = [&](const Address& source, MutableByteView datagram) {
        measure_datagram([&] { return gateway.handle_browser_datagram(now, source, datagram); });
      };
      socket_->receive(handle_datagram, message_count_max);
    }
  }

  /// handle_datagram returns whether the datagram belongs to a stream.
  void measure_datagram(absl::FunctionRef<bool()> handle_datagram) {
    const TimePoint start_time = Clock::now();
    if (handle_datagram()) {
      relay_time.record_channel_datagram();
    } else {
      relay_time.record_other_datagram(Clock::now() - start_time);
    }
  }

  [[nodiscard]] bool is_edge_address(const Address& browser, const Address& address) const override {
    return address == advertised_address_ || address == socket_->get_local_address(browser);
  }

  [[nodiscard]] std::int64_t get_unix_time_s() const override {
    return std::chrono::system_clock::now().time_since_epoch() / 1s;
  }

  void send_to_browser(const Address& browser, ByteView datagram) override {
    socket_->send_datagram(browser, datagram);
  }

  std::unique_ptr<EdgePath> open_path(const Address& browser) override {
    try {
      return std::make_unique<LoopbackPath>(poller_, path_ports_, browser, edge_address_);
    } catch (const std::system_error&) {
      return nullptr;
    }
  }

  SystemRandom random_;
  std::unique_ptr<UdpSocket> socket_;
  Address edge_address_;
  Address advertised_address_;
  std::jthread thread_;
};

GatewayThread::GatewayThread(std::unique_ptr<UdpSocket> socket, std::size_t connection_count_max,
                             std::vector<TokenKey> keys, const Address& advertised_address)
    : implementation_(std::make_unique<Implementation>(std::move(socket), connection_count_max, std::move(keys),
                                                       advertised_address)) {}

GatewayThread::~GatewayThread() = default;

void GatewayThread::set_token_keys(std::vector<TokenKey> keys) {
  const std::scoped_lock lock(implementation_->mutex);
  implementation_->gateway.set_token_keys(std::move(keys));
}

void GatewayThread::set_realtime_priority(int priority) {
  implementation_->set_realtime_priority(priority);
}

Duration GatewayThread::get_relay_time() const {
  return implementation_->relay_time.get_relay_time();
}

Duration GatewayThread::get_other_time() const {
  return implementation_->relay_time.get_other_time();
}

bool GatewayThread::has_path(const Address& source) const {
  return implementation_->has_path(source);
}

UdpCounters GatewayThread::get_socket_counters() const {
  return implementation_->get_socket_counters();
}

GatewayStatistics GatewayThread::get_statistics() const {
  const std::scoped_lock lock(implementation_->mutex);
  return implementation_->gateway.get_statistics();
}

}  // namespace twinrender
