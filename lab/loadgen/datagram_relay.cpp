#include "loadgen/datagram_relay.h"

#include <algorithm>

#include "protocol/wire.h"

namespace twinrender {
namespace {

/// A datagram waits up to this long in each direction, on top of its emulated delay.
constexpr Duration bundle_interval = 2ms;
constexpr std::size_t bundle_size_max = 48'000;
constexpr std::size_t peer_count_max = 1024;

/// Calls visit(edge, datagram) for each datagram in bundle.
void visit_bundle(MutableByteView bundle, const auto& visit) {
  for (WireReader reader(bundle); !reader.get_remainder().empty();) {
    Address edge;
    ByteView datagram;
    reader(edge, datagram);
    if (reader.is_valid() && !datagram.empty()) {
      visit(edge, bundle.subspan(datagram.data() - bundle.data(), datagram.size()));
    }
  }
}

}  // namespace

void BundleWriter::add_datagram(const Address& destination, const Address& edge, ByteView datagram) {
  Bytes& bundle = bundles_[destination];
  WireWriter{bundle}(edge, datagram);
  if (bundle.size() >= bundle_size_max) {
    flush();
  }
}

void BundleWriter::flush() {
  for (auto& [destination, bundle] : bundles_) {
    socket_.send_datagram(destination, bundle);
    bundle.clear();
  }
  socket_.flush();
}

RelayClient::RelayClient(const Address& local_relay) : local_relay_(local_relay), socket_(Address{local_relay.ip, 0}) {}

void RelayClient::send_datagram(const Address& edge, ByteView datagram) {
  writer_.add_datagram({edge.ip, local_relay_.port}, edge, datagram);
}

void RelayClient::flush(TimePoint now) {
  if (now - flush_time_ >= bundle_interval * 3 / 4) {
    flush_time_ = now;
    writer_.flush();
  }
}

void RelayClient::receive(UdpSocket::DatagramHandler handler) {
  socket_.receive([&](const Address&, MutableByteView bundle) { visit_bundle(bundle, handler); });
}

DatagramRelay::DatagramRelay(const Address& address, std::vector<Address> edges)
    : address_(address), edges_(std::move(edges)), socket_(address) {
  std::ranges::sort(edges_);
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const TimePoint start_time = std::chrono::steady_clock::now();
      forward_datagrams();
      std::this_thread::sleep_until(start_time + bundle_interval);
    }
  });
}

void DatagramRelay::forward_datagrams() {
  socket_.receive([this](const Address& peer, MutableByteView bundle) { forward_bundle(peer, bundle); });
  for (const auto& [peer, socket] : peer_sockets_) {
    socket->flush();
    socket->receive([this, &destination = peer](const Address& edge, ByteView datagram) {
      writer_.add_datagram(destination, edge, datagram);
    });
  }
  writer_.flush();
}

void DatagramRelay::forward_bundle(const Address& peer, MutableByteView bundle) {
  auto entry = peer_sockets_.find(peer);
  if (entry == peer_sockets_.end()) {
    if (peer_sockets_.size() == peer_count_max || !std::ranges::binary_search(edges_, peer.ip, {}, &Address::ip)) {
      return;
    }
    entry = peer_sockets_.emplace(peer, std::make_unique<UdpSocket>(Address{address_.ip, 0})).first;
  }
  visit_bundle(bundle, [&](const Address& edge, ByteView datagram) {
    if (edge.ip == address_.ip && std::ranges::binary_search(edges_, edge)) {
      entry->second->send_datagram(edge, datagram);
    }
  });
}

}  // namespace twinrender
