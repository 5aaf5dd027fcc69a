#include "loadgen/datagram_relay.h"

#include <sched.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <mutex>

#include "protocol/datagram.h"
#include "protocol/errors.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

/// An uplink datagram waits up to this long after its delivery time.
constexpr Duration poll_interval = 2ms;
/// A downlink datagram waits up to this long for its bundle, as a part of its emulated delay.
constexpr Duration downlink_interval = 2 * poll_interval;
/// It bounds the packet rate on a link without delay.
constexpr Duration uplink_interval_min = poll_interval * 3 / 4;
constexpr std::size_t bundle_size_max = 48'000;
constexpr std::size_t peer_count_max = 1024;
constexpr Duration subscription_interval = 250ms;
constexpr Duration subscription_timeout = 2s;
/// The send time, in nanoseconds and in the byte order of the hosts.
using BundleHeader = std::int64_t;

/// Returns nothing for a short bundle, and for a time whose differences could overflow.
std::optional<Duration> read_send_time(ByteView bundle) {
  BundleHeader header = -1;
  if (bundle.size() >= sizeof header) {
    std::memcpy(&header, bundle.data(), sizeof header);
  }
  const bool is_valid = header >= 0 && header <= std::numeric_limits<BundleHeader>::max() / 4;
  return is_valid ? std::optional(header * 1ns) : std::nullopt;
}

/// Binds the calling thread to one core of its affinity. Linux would leave real-time threads that never run at the same
/// time on one core.
void bind_to_core(std::size_t core_index) {
  cpu_set_t cores;
  check_invariant(sched_getaffinity(0, sizeof cores, &cores) == 0, "sched_getaffinity failed with errno={}", errno);
  core_index %= CPU_COUNT(&cores);
  for (std::size_t core = 0, index = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && index++ != core_index) {
      CPU_CLR(core, &cores);
    }
  }
  std::ignore = sched_setaffinity(0, sizeof cores, &cores);
}

}  // namespace

void visit_bundle(ByteView bundle, absl::FunctionRef<void(const Address&, ByteView, Duration)> visit) {
  const std::optional<Duration> send_time = read_send_time(bundle);
  if (!send_time) {
    return;
  }
  for (WireReader reader(bundle.subspan(sizeof(BundleHeader))); !reader.get_remainder().empty();) {
    Address edge;
    ByteView datagram;
    Duration time{};
    reader(edge, datagram, time);
    if (reader.is_valid() && !datagram.empty()) {
      visit(edge, datagram,
            std::clamp(time, *send_time - LinkRelay::delay_max, *send_time + LinkRelay::delay_max) - *send_time);
    }
  }
}

void send_coalesced(std::span<DelayedDatagram> datagrams, DatagramSender& sender) {
  // The kernel passes a whole message to the socket that its first datagram selects. See UdpSocket::open_group().
  const auto get_socket_key = [](const DelayedDatagram& datagram) {
    const Bytes& data = datagram.data;
    return std::tuple(datagram.peer, data.front(), data[worker_index_offset]);
  };
  std::ranges::stable_sort(datagrams, {}, get_socket_key);
  for (auto next = datagrams.begin(); next != datagrams.end();) {
    DelayedDatagram& first = *next++;
    const std::size_t segment_size = first.data.size();
    // Only the last segment may be shorter.
    for (; next != datagrams.end() && get_socket_key(*next) == get_socket_key(first) &&
           next->data.size() <= segment_size && first.data.size() % segment_size == 0;
         ++next) {
      first.data.insert(first.data.end(), next->data.begin(), next->data.end());
    }
    sender.send_segments(first.peer, first.data, segment_size);
  }
}

Bytes& BundleWriter::open_bundle(const Address& destination) {
  const auto entry = bundles_.try_emplace(destination).first;
  if (entry->second.empty()) {
    entry->second.resize(sizeof(BundleHeader));
    pending_bundles_.push_back(entry);
  }
  return entry->second;
}

void BundleWriter::add_datagram(const Address& destination, const Address& edge, ByteView datagram, TimePoint time) {
  Bytes& bundle = open_bundle(destination);
  WireWriter{bundle}(edge, datagram, time.time_since_epoch());
  if (bundle.size() >= bundle_size_max) {
    flush();
  }
}

void BundleWriter::flush() {
  const BundleHeader header = std::chrono::steady_clock::now().time_since_epoch() / 1ns;
  for (const auto& entry : pending_bundles_) {
    std::memcpy(entry->second.data(), &header, sizeof header);
    socket_.send_datagram(entry->first, entry->second);
    entry->second.clear();
  }
  pending_bundles_.clear();
  socket_.flush();
}

RelayClient::RelayClient(const Address& local_relay, std::vector<Address> references,
                         IngressStallMeter::CpuStallFinder find_cpu_stall)
    : local_relay_(local_relay),
      socket_(Address{local_relay.ip, 0}, {.has_receive_times = true}),
      relay_port_(local_relay.port + socket_.get_local_address().port % DatagramRelay::thread_count),
      references_(std::move(references)),
      stall_meter_(references_, std::move(find_cpu_stall)) {}

void RelayClient::send_datagram(const Address& edge, ByteView datagram, TimePoint delivery_time) {
  writer_.add_datagram({edge.ip, relay_port_}, edge, datagram, delivery_time);
  due_time_ = std::min(due_time_, std::max(delivery_time, flush_time_ + uplink_interval_min));
}

bool RelayClient::flush(TimePoint now) {
  if (now < due_time_ && due_time_ != never) {
    return false;
  }
  flush_time_ = std::exchange(due_time_, never) != never ? now : flush_time_;
  if (now - subscription_time_ >= subscription_interval) {
    subscription_time_ = now;
    for (const Address& reference : references_) {
      writer_.open_bundle({reference.ip, relay_port_});
    }
  }
  writer_.flush();
  return true;
}

void RelayClient::receive(DatagramHandler handler, std::size_t bundle_count_max) {
  socket_.receive(
      [&](const Address& source, ByteView bundle) {
        const std::optional<Duration> send_time = read_send_time(bundle);
        if (!send_time) {
          return;
        }
        const TimePoint receive_time = socket_.get_receive_time();
        const Duration correction = stall_meter_.record_bundle(source, *send_time, receive_time);
        visit_bundle(bundle, [&](const Address& edge, ByteView datagram, Duration offset) {
          const Duration hold_time = std::clamp(-offset, Duration{}, downlink_interval);
          handler(edge, datagram, {receive_time - correction, hold_time, correction});
        });
      },
      bundle_count_max);
}

std::uint64_t RelayClient::count_socket_drops() const {
  const UdpCounters counters = socket_.get_counters();
  return counters.receive_drop_count + counters.send_drop_count;
}

/// One port of the relay, with its peers.
class DatagramRelay::Forwarder {
 public:
  Forwarder(const DatagramRelay& relay, const Address& address);
  Forwarder(const Forwarder&) = delete;
  Forwarder& operator=(const Forwarder&) = delete;
  ~Forwarder();

  [[nodiscard]] Duration take_hold_time_max() { return hold_time_max_.exchange({}); }

  /// Does nothing while another thread is in this call.
  void forward_datagrams();

 private:
  struct Peer {
    explicit Peer(const Address& bind_address) : socket(bind_address, {.has_receive_times = true}) {}

    UdpSocket socket;  ///< Each peer has its own, so that the edges' replies find their way back.
    DelayQueue uplink;
  };
  using Peers = std::map<Address, Peer>;

  void watch_socket(const UdpSocket& socket, void* peer) const;
  void queue_bundle(const Address& peer, MutableByteView bundle);
  /// Sends the datagrams of peer.uplink that are due by time to their edges.
  void deliver_datagrams(Peer& peer, TimePoint time);
  void bundle_downlink(const Address& peer, UdpSocket& socket);
  void add_heartbeats();

  const DatagramRelay& relay_;
  Address address_;
  UdpSocket socket_;
  BundleWriter writer_{socket_};
  Peers peers_;
  BufferPool buffers_;
  std::vector<DelayedDatagram> due_datagrams_;
  TimePoint downlink_time_ = distant_past;
  std::map<Address, TimePoint> subscription_times_;  ///< By peer.
  TimePoint heartbeat_time_ = distant_past;
  int epoll_descriptor_;  ///< Watches socket_ and those of peers_, most of which are empty at any time.
  std::atomic<Duration> hold_time_max_{};
  std::mutex mutex_;
};

DatagramRelay::DatagramRelay(const Address& address, std::vector<Address> edges, std::vector<Address> peers)
    : edges_(std::move(edges)), peers_(std::move(peers)) {
  std::ranges::sort(edges_);
  for (std::uint16_t index = 0; index < thread_count; ++index) {
    forwarders_.push_back(
        std::make_unique<Forwarder>(*this, Address{address.ip, static_cast<std::uint16_t>(address.port + index)}));
  }
  const TimePoint origin = std::chrono::steady_clock::now();
  for (std::uint16_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, index, origin](const std::stop_token& stop_token) {
      run_thread(stop_token, index, origin - index * poll_interval);
    });
  }
}

void DatagramRelay::run_thread(const std::stop_token& stop_token, std::size_t thread_index, TimePoint origin) {
  // The relay stands for a network device, which does not wait for the edges' threads. This needs CAP_SYS_NICE.
  const sched_param parameters{.sched_priority = 1};
  if (sched_setscheduler(0, SCHED_FIFO, &parameters) == 0) {
    bind_to_core(thread_index);
  }
  while (!stop_token.stop_requested()) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    // All threads use one order, so that the passes of a port are evenly spaced.
    std::ranges::for_each(forwarders_, &Forwarder::forward_datagrams);
    std::this_thread::sleep_until(advance_on_grid(origin, thread_count * poll_interval, start_time));
  }
}

DatagramRelay::~DatagramRelay() = default;

Duration DatagramRelay::take_hold_time_max() {
  Duration hold_time_max{};
  for (const auto& forwarder : forwarders_) {
    hold_time_max = std::max(hold_time_max, forwarder->take_hold_time_max());
  }
  return hold_time_max;
}

DatagramRelay::Forwarder::Forwarder(const DatagramRelay& relay, const Address& address)
    : relay_(relay),
      address_(address),
      socket_(address, {.has_receive_times = true}),
      epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)) {
  check_invariant(epoll_descriptor_ >= 0, "epoll_create1 failed with errno={}", errno);
  watch_socket(socket_, nullptr);
}

DatagramRelay::Forwarder::~Forwarder() {
  close(epoll_descriptor_);
}

void DatagramRelay::Forwarder::watch_socket(const UdpSocket& socket, void* peer) const {
  epoll_event event{EPOLLIN, {.ptr = peer}};
  const int result = epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, socket.get_descriptor(), &event);
  check_invariant(result == 0, "epoll_ctl failed with errno={}", errno);
}

void DatagramRelay::Forwarder::forward_datagrams() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) {
    return;
  }
  std::array<epoll_event, peer_count_max + 1> events;
  const int event_count = epoll_wait(epoll_descriptor_, events.data(), events.size(), 0);
  const TimePoint now = std::chrono::steady_clock::now();
  const bool is_downlink_due = now - downlink_time_ >= downlink_interval - poll_interval / 2;
  downlink_time_ = is_downlink_due ? now : downlink_time_;
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    if (event.data.ptr == nullptr) {
      socket_.receive([this](const Address& peer, MutableByteView bundle) { queue_bundle(peer, bundle); });
    } else if (is_downlink_due) {
      auto& [address, peer] = *static_cast<Peers::value_type*>(event.data.ptr);
      bundle_downlink(address, peer.socket);
    }
  }
  add_heartbeats();
  writer_.flush();
  for (auto& [address, peer] : peers_) {
    deliver_datagrams(peer, now);
  }
}

void DatagramRelay::Forwarder::bundle_downlink(const Address& peer, UdpSocket& socket) {
  const TimePoint now = std::chrono::steady_clock::now();
  Duration hold_time_max{};
  socket.receive([&](const Address& edge, ByteView datagram) {
    const TimePoint receive_time = socket.get_receive_time();
    hold_time_max = std::max(hold_time_max, now - receive_time);
    writer_.add_datagram(peer, edge, datagram, receive_time);
  });
  hold_time_max_ = std::max(hold_time_max_.load(), hold_time_max);
}

void DatagramRelay::Forwarder::deliver_datagrams(Peer& peer, TimePoint time) {
  while (peer.uplink.get_next_time() <= time) {
    due_datagrams_.push_back(peer.uplink.pop());
  }
  send_coalesced(due_datagrams_, peer.socket);
  peer.socket.flush();
  for (DelayedDatagram& datagram : due_datagrams_) {
    buffers_.release_buffer(std::move(datagram.data));
  }
  due_datagrams_.clear();
}

void DatagramRelay::Forwarder::add_heartbeats() {
  if (subscription_times_.empty()) {
    return;
  }
  const TimePoint now = std::chrono::steady_clock::now();
  if (now - heartbeat_time_ >= heartbeat_interval - poll_interval / 2) {
    heartbeat_time_ = now;
    std::erase_if(subscription_times_, [&](const auto& entry) { return now - entry.second > subscription_timeout; });
    for (const auto& [peer, subscription_time] : subscription_times_) {
      writer_.open_bundle(peer);
    }
  }
}

void DatagramRelay::Forwarder::queue_bundle(const Address& peer, MutableByteView bundle) {
  if (bundle.size() == sizeof(BundleHeader)) {
    if (subscription_times_.size() < peer_count_max && std::ranges::count(relay_.peers_, peer.ip, &Address::ip) > 0) {
      subscription_times_[peer] = std::chrono::steady_clock::now();
    }
    return;
  }
  auto entry = peers_.find(peer);
  if (entry == peers_.end()) {
    if (peers_.size() == peer_count_max || std::ranges::count(relay_.peers_, peer.ip, &Address::ip) == 0) {
      return;
    }
    entry = peers_.try_emplace(peer, Address{address_.ip, 0}).first;
    watch_socket(entry->second.socket, &*entry);
  }
  const TimePoint receive_time = socket_.get_receive_time();
  visit_bundle(bundle, [&](const Address& edge, ByteView datagram, Duration offset) {
    if (datagram.size() > worker_index_offset && edge.ip == address_.ip &&
        std::ranges::binary_search(relay_.edges_, edge)) {
      if (entry->second.uplink.is_full()) {
        deliver_datagrams(entry->second, entry->second.uplink.get_next_time());
      }
      entry->second.uplink.push({receive_time + offset, buffers_.copy_data(datagram), edge});
    }
  });
}

}  // namespace twinrender
