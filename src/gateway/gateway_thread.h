#pragma once

#include <memory>
#include <vector>

#include "gateway/gateway_statistics.h"
#include "protocol/token.h"
#include "runtime/udp_socket.h"

namespace twinrender {

/// Runs a Gateway on a thread of its own, until the destructor. Any thread may call the methods.
class GatewayThread {
 public:
  /// socket is the gateway's one of UdpSocket::open_group(). The edge is the rest of that group. A browser may
  /// address it by advertised_address or by a local address of socket.
  GatewayThread(std::unique_ptr<UdpSocket> socket, std::size_t connection_count_max, std::vector<TokenKey> keys,
                const Address& advertised_address = {});
  ~GatewayThread();

  void set_token_keys(std::vector<TokenKey> keys);
  /// Selects SCHED_FIFO, if the system allows that.
  void set_realtime_priority(int priority);
  /// These two return the totals of a RelayTimeMeter, and never wait for the thread.
  [[nodiscard]] Duration get_relay_time() const;
  [[nodiscard]] Duration get_other_time() const;
  /// Returns whether it relays a browser to the edge from source, and never waits for the thread.
  [[nodiscard]] bool has_path(const Address& source) const;
  /// Returns those of the socket toward the browsers, and never waits for the thread.
  [[nodiscard]] UdpCounters get_socket_counters() const;
  [[nodiscard]] GatewayStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinrender
