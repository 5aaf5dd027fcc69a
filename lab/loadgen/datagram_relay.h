// Carries the emulated radio links between the hosts of one run in large bundles. Edges and clients still send and
// receive ordinary datagrams. See journal/full-city.md.
#pragma once

#include <map>
#include <memory>
#include <thread>

#include "loadgen/delay_queue.h"
#include "loadgen/ingress_stall_meter.h"
#include "runtime/udp_socket.h"

namespace twinrender {

/// A bundle starts with its send time on the sender's clock. One without datagrams subscribes to a relay's heartbeats,
/// or is such a heartbeat. Calls visit(edge, datagram, offset) for each datagram in bundle. offset is the datagram's
/// time minus the send time, limited to LinkRelay::delay_max either way.
void visit_bundle(ByteView bundle, absl::FunctionRef<void(const Address&, ByteView, Duration)> visit);

/// Sends consecutive datagrams for one worker of an edge as one segmented message, which passes the network stack once.
/// Each worker's datagrams keep their order. It modifies datagrams, each of which must contain worker_index_offset.
void send_coalesced(std::span<DelayedDatagram> datagrams, DatagramSender& sender);

/// Collects datagrams, each with the address of its edge and a time, into one bundle per destination. An uplink
/// datagram has its delivery time, and a downlink datagram the time at which the relay's host received it.
class BundleWriter {
 public:
  explicit BundleWriter(UdpSocket& socket) : socket_(socket) {}

  void add_datagram(const Address& destination, const Address& edge, ByteView datagram, TimePoint time);
  /// Has the next flush() send a bundle to destination, even if it is empty. Returns that bundle.
  Bytes& open_bundle(const Address& destination);
  void flush();

 private:
  UdpSocket& socket_;
  std::map<Address, Bytes> bundles_;
  std::vector<std::map<Address, Bytes>::iterator> pending_bundles_;  ///< Those that are not empty.
};

/// A load generator thread's side: reaches the edges of other hosts through those hosts' relays.
class RelayClient final : public LinkRelay {
 public:
  using DatagramHandler = absl::FunctionRef<void(const Address& edge, ByteView datagram, const ArrivalTimes& times)>;

  /// local_relay is this host's address, and the first port on which every host's relay listens. references are the
  /// hosts that send heartbeats; see IngressStallMeter.
  explicit RelayClient(const Address& local_relay, std::vector<Address> references = {},
                       IngressStallMeter::CpuStallFinder find_cpu_stall = {});

  [[nodiscard]] bool is_remote(const Address& edge) const override { return edge.ip != local_relay_.ip; }
  void send_datagram(const Address& edge, ByteView datagram, TimePoint delivery_time) override;
  /// Returns when the bundles are due, or never if no datagram waits. They wait for the first delivery time, so the
  /// link's delay sets their interval.
  [[nodiscard]] TimePoint get_due_time() const { return due_time_; }
  /// Sends the bundles if they are due. Returns false if a datagram still waits.
  bool flush(TimePoint now);
  void receive(DatagramHandler handler, std::size_t bundle_count_max);
  [[nodiscard]] std::uint64_t count_socket_drops() const;
  [[nodiscard]] IngressStallMeter& get_stall_meter() { return stall_meter_; }

 private:
  Address local_relay_;
  UdpSocket socket_;
  std::uint16_t relay_port_;
  BundleWriter writer_{socket_};
  TimePoint flush_time_ = distant_past;
  TimePoint due_time_ = never;
  std::vector<Address> references_;
  TimePoint subscription_time_ = distant_past;
  IngressStallMeter stall_meter_;
};

/// A host's side: exchanges bundles with the other hosts' load generators and datagrams with its own edges. It forwards
/// only between the addresses that it was given.
class DatagramRelay {
 public:
  /// The relay listens on this many ports, from that of address upward, and a RelayClient uses one of them. As many
  /// threads take turns in serving all ports. A core that stalls between its turns thus delays datagrams by one turn,
  /// and a backlog is forwarded on several cores. See journal/host-cost.md.
  static constexpr std::uint16_t thread_count = 4;

  /// edges are those of all hosts. Bundles may come from any port of peers. Throws std::system_error.
  DatagramRelay(const Address& address, std::vector<Address> edges, std::vector<Address> peers);
  DatagramRelay(const DatagramRelay&) = delete;
  DatagramRelay& operator=(const DatagramRelay&) = delete;
  ~DatagramRelay();

  /// Returns the longest time that an edge's datagram has waited for its bundle since the last call.
  [[nodiscard]] Duration take_hold_time_max();

 private:
  class Forwarder;

  void run_thread(const std::stop_token& stop_token, std::size_t thread_index, TimePoint origin);

  std::vector<Address> edges_;  ///< Sorted.
  std::vector<Address> peers_;
  std::vector<std::unique_ptr<Forwarder>> forwarders_;
  std::vector<std::jthread> threads_;
};

}  // namespace twinrender
