// Carries the emulated radio links between the hosts of one run in large bundles. Edges and clients still send and
// receive ordinary datagrams. See journal/full-city.md.
#pragma once

#include <map>
#include <thread>

#include "protocol/time.h"
#include "runtime/udp_socket.h"

namespace twinrender {

/// Collects datagrams, each with the address of its edge, into one bundle per destination.
class BundleWriter {
 public:
  explicit BundleWriter(UdpSocket& socket) : socket_(socket) {}

  void add_datagram(const Address& destination, const Address& edge, ByteView datagram);
  void flush();

 private:
  UdpSocket& socket_;
  std::map<Address, Bytes> bundles_;
};

/// A load generator thread's side: reaches the edges of other hosts through those hosts' relays.
class RelayClient {
 public:
  /// local_relay is this host's address, and the port on which every host's relay listens.
  explicit RelayClient(const Address& local_relay);

  [[nodiscard]] bool is_remote(const Address& edge) const { return edge.ip != local_relay_.ip; }
  void send_datagram(const Address& edge, ByteView datagram);
  /// Sends the bundles if they are due.
  void flush(TimePoint now);
  /// Passes each datagram to handler, with its edge as the source.
  void receive(UdpSocket::DatagramHandler handler);

 private:
  Address local_relay_;
  UdpSocket socket_;
  BundleWriter writer_{socket_};
  TimePoint flush_time_ = distant_past;
};

/// A host's side: exchanges bundles with the other hosts' load generators and datagrams with its own edges, on a
/// thread of its own. It forwards only between the addresses that it was given.
class DatagramRelay {
 public:
  /// edges are those of all hosts. Only a host with an edge can be a peer. Throws std::system_error.
  DatagramRelay(const Address& address, std::vector<Address> edges);

 private:
  void forward_datagrams();
  void forward_bundle(const Address& peer, MutableByteView bundle);

  Address address_;
  std::vector<Address> edges_;  ///< Sorted.
  UdpSocket socket_;
  BundleWriter writer_{socket_};
  /// Each peer has its own socket, so that the edges' replies find their way back.
  std::map<Address, std::unique_ptr<UdpSocket>> peer_sockets_;
  std::jthread thread_;
};

}  // namespace twinrender
