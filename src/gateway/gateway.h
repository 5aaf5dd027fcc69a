// Terminates the WebRTC data channels of browsers, and relays their datagrams to and from one edge. The datagrams stay
// encrypted. See docs/browser.md.
#pragma once

#include <map>

#include "gateway/dtls_session.h"
#include "gateway/gateway_statistics.h"
#include "gateway/stun.h"
#include "protocol/burst_allowance.h"
#include "protocol/ice_credentials.h"

namespace twinrender {

/// A socket of its own toward the edge, for one address of one browser. The edge thus sees each change of address, and
/// validates it as it does for any client.
class EdgePath {
 public:
  virtual ~EdgePath() = default;
  virtual void send_to_edge(ByteView datagram) = 0;
};

class GatewayNetwork {
 public:
  virtual ~GatewayNetwork() = default;
  virtual void send_to_browser(const Address& browser, ByteView datagram) = 0;
  /// The edge's replies go to Gateway::handle_edge_datagram(). Returns null if the system refuses a socket.
  [[nodiscard]] virtual std::unique_ptr<EdgePath> open_path(const Address& browser) = 0;
};

/// A state machine without I/O. It keeps no state and parses no DTLS for a sender without a player's credentials.
class Gateway {
 public:
  static constexpr std::size_t session_connection_count_max = 4;
  static constexpr std::size_t connection_address_count_max = 4;
  /// Only a connection that is this old, and has carried no stream for this long, yields its slot to a new one.
  static constexpr Duration eviction_delay = 1s;
  /// A browser checks an open connection about every 2.5 s.
  static constexpr Duration idle_timeout = 15s;
  static constexpr Duration handshake_timeout = 5s;
  /// The connections of one session may together send one SCTP chunk per chunk_cost, after a burst of chunk_burst, and
  /// one more for each datagram of the edge, which they acknowledge. The gateway drops the excess before decryption.
  static constexpr Duration chunk_cost = 1ms;
  static constexpr Duration chunk_burst = 500 * chunk_cost;
  /// Call handle_timeout() this often while there is a connection.
  static constexpr Duration timer_interval = 10ms;

  Gateway(std::size_t connection_count_max, GatewayNetwork& network, RandomSource& random);
  ~Gateway();

  /// Open connections outlast their key, since the edge judges the datagrams inside.
  void set_token_keys(std::vector<TokenKey> keys);
  /// Returns true for an authentic datagram within its session's limit, of a connection whose DTLS handshake has ended.
  bool handle_browser_datagram(TimePoint now, const Address& browser, ByteView datagram);
  void handle_edge_datagram(TimePoint now, const Address& browser, ByteView datagram);
  void handle_timeout(TimePoint now);

  [[nodiscard]] GatewayStatistics get_statistics() const;

 private:
  struct Connection;
  struct Path {
    Connection* connection = nullptr;
    /// Null before the first datagram for the edge.
    std::unique_ptr<EdgePath> edge;
  };

  /// Returns false for a forged request.
  bool handle_binding_request(TimePoint now, const Address& browser, const BindingRequest& request);
  /// Returns what handle_browser_datagram() does.
  bool handle_dtls_datagram(TimePoint now, const Address& browser, ByteView datagram);
  /// Returns null if a limit refuses it.
  Connection* open_connection(TimePoint now, const IceCredentials& credentials);
  bool try_free_slot(TimePoint now, SessionId session_id);
  bool try_add_address(Connection& connection, const Address& browser);
  void close_connection(const Connection& connection);
  BurstAllowance& get_chunk_allowance(const Connection& connection);
  void relay_to_edge(const Address& browser, Path& path, ByteView datagram);
  void send_to_browser(const Address& browser, ByteView datagram);

  std::size_t connection_count_max_;
  GatewayNetwork& network_;
  RandomSource& random_;
  std::vector<TokenKey> token_keys_;
  std::map<std::uint32_t, DtlsContext> contexts_by_key_id_;
  /// By username fragment.
  std::map<std::string, std::unique_ptr<Connection>, std::less<>> connections_;
  std::map<Address, Path> paths_;
  BurstAllowance handshake_allowance_;
  /// An entry remains until it is full again, so a new connection does not renew its session's burst.
  std::map<SessionId, BurstAllowance> chunk_allowances_;
  GatewayStatistics statistics_;
};

}  // namespace twinrender
