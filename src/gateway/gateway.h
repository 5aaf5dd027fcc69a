// Terminates the WebRTC data channels of browsers, and relays their datagrams to and from one edge. The datagrams stay
// encrypted. See docs/browser.md.
#pragma once

#include <map>

#include "gateway/dtls_session.h"
#include "gateway/gateway_statistics.h"
#include "gateway/stun.h"
#include "gateway/used_fragments.h"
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
  /// Returns whether address, to which browser claims to send, is one of this edge.
  [[nodiscard]] virtual bool is_edge_address(const Address& browser, const Address& address) const = 0;
  [[nodiscard]] virtual std::int64_t get_unix_time_s() const = 0;
};

/// A state machine without I/O. It keeps no state and parses no DTLS for a sender without a player's credentials.
/// An observer can still open one connection with each username fragment of a page of 0.6.0, which names no edge. So no
/// connection can take another's share of its session's limits. See journal/bugs/security/replayed-binding-requests.md.
class Gateway {
 public:
  static constexpr std::size_t session_connection_count_max = 4;
  static constexpr std::size_t connection_address_count_max = 4;
  /// Only a connection that is this old, and has carried no stream for this long, yields its slot to a new one.
  static constexpr Duration eviction_delay = 1s;
  /// A browser checks an open connection about every 2.5 s.
  static constexpr Duration idle_timeout = 15s;
  static constexpr Duration handshake_timeout = 5s;
  /// The connections of one session may together send one SCTP chunk per chunk_cost, after a burst of chunk_burst. Each
  /// is sure of an equal share of that rate, and may also acknowledge each datagram of the edge. The gateway drops the
  /// excess.
  static constexpr Duration chunk_cost = 1ms;
  static constexpr Duration chunk_burst = 500 * chunk_cost;
  /// Call handle_timeout() this often while there is a connection.
  static constexpr Duration timer_interval = 10ms;

  Gateway(std::size_t connection_count_max, GatewayNetwork& network, RandomSource& random);
  ~Gateway();

  /// Open connections outlast their key, since the edge judges the datagrams inside.
  void set_token_keys(std::vector<TokenKey> keys);
  /// These two return true for the traffic of a stream: an authentic datagram within its session's limit, of a
  /// connection that has carried a stream within eviction_delay, and such a stream's datagram from the edge.
  bool handle_browser_datagram(TimePoint now, const Address& browser, ByteView datagram);
  bool handle_edge_datagram(TimePoint now, const Address& browser, ByteView datagram);
  void handle_timeout(TimePoint now);

  [[nodiscard]] GatewayStatistics get_statistics() const;

 private:
  struct Connection;
  struct Path {
    Connection* connection = nullptr;
    /// Null before the first datagram for the edge.
    std::unique_ptr<EdgePath> edge;
  };

  /// What the connections of one session share.
  struct Session {
    Session();

    std::vector<const Connection*> connections;
    BurstAllowance chunk_allowance;
    BurstAllowance handshake_allowance;
  };

  /// Returns false for a forged or replayed request.
  bool handle_binding_request(TimePoint now, const Address& browser, const BindingRequest& request);
  /// Returns what handle_browser_datagram() does.
  bool handle_dtls_datagram(TimePoint now, const Address& browser, ByteView datagram);
  /// Returns null if a limit refuses it.
  Connection* open_connection(TimePoint now, const IceCredentials& credentials);
  bool try_free_slot(TimePoint now, const SessionToken& token);
  bool try_add_address(Connection& connection, const Address& browser);
  void close_connection(const Connection& connection);
  [[nodiscard]] bool has_expired(const SessionToken& token) const;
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
  /// An entry remains until its allowances are full again, so a new connection does not renew them.
  std::map<SessionId, Session> sessions_;
  UsedFragments used_fragments_;
  GatewayStatistics statistics_;
};

}  // namespace twinrender
