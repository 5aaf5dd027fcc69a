#include "gateway/gateway.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>

#include <ranges>

#include "gateway/network_order.h"
#include "gateway/sctp_association.h"
#include "protocol/datagram.h"

namespace twinrender {
namespace {

/// Handshakes share a thread with the streams. They get 500 per second, after a burst of 32.
constexpr Duration handshake_cost = 2ms;
constexpr Duration handshake_burst = 32 * handshake_cost;
/// The part of that burst which expired tokens leave to the others.
constexpr Duration handshake_reserve = handshake_burst / 2;
/// One session gets 4 per second, after a burst of 8.
constexpr Duration session_handshake_cost =
    Gateway::eviction_delay / static_cast<int>(Gateway::session_connection_count_max);
constexpr Duration session_handshake_burst = 8 * session_handshake_cost;
/// The share of a session's chunks of which each connection is sure. Its burst suffices for a new connection's set-up.
constexpr Duration connection_chunk_cost =
    static_cast<int>(Gateway::session_connection_count_max) * Gateway::chunk_cost;
constexpr Duration connection_chunk_burst = 8 * connection_chunk_cost;
constexpr int free_acknowledgement_count_max = Gateway::chunk_burst / Gateway::chunk_cost;
/// The bytes sent per byte received, until DTLS has shown that the browser receives at its address.
constexpr std::size_t amplification_factor_max = 3;
/// A browser sends about 20 binding requests per second until Gateway::handshake_timeout.
constexpr std::size_t handshake_request_count_max = 256;
/// After a stream's last datagram. A longer outage ends with a new channel, whose set-up the page restarts this often.
constexpr Duration acknowledgement_repeat_duration = 3s;

}  // namespace

struct Gateway::Connection {
  Connection(TimePoint now, Gateway& gateway, IceCredentials ice_credentials)
      : credentials(std::move(ice_credentials)),
        start_time(now),
        receive_time(now),
        stream_time(now),
        dtls(*gateway.contexts_by_key_id_.at(credentials.token.key_id),
             [this, &gateway](ByteView datagram) {
               if (dtls.is_established() || datagram.size() <= send_budget) {
                 send_budget -= std::min(send_budget, datagram.size());
                 gateway.send_to_browser(destination, datagram);
               }
             }),
        sctp(gateway.random_, [this](ByteView packet) { dtls.send_record(packet); }) {}

  /// Sends what DTLS and SCTP write meanwhile to browser, without making it the connection's current address.
  void run_with_destination(const Address& browser, const auto& operation) {
    destination = browser;
    operation();
    destination = current_address;
  }

  void handle_timeout(TimePoint now) {
    dtls.handle_timeout();
    if (dtls.is_established()) {
      sctp.handle_timeout(now);
    }
    if (has_carried_stream && now - stream_time < acknowledgement_repeat_duration) {
      sctp.repeat_acknowledgement(now);
    }
  }

  [[nodiscard]] bool has_ended(TimePoint now) const {
    return dtls.is_closed() || sctp.is_closed() || now - receive_time >= idle_timeout ||
           (!sctp.is_established() && now - start_time >= handshake_timeout);
  }

  /// Returns whether request may add an address. The records of a handshake are not authenticated, so an observer who
  /// repeats a request could take it over. Only the page can sign a new one, as it does on each of its networks.
  bool record_request(const BindingRequest& request) {
    if (dtls.is_established()) {
      request_signatures = {};
      return true;
    }
    return request_signatures.size() < handshake_request_count_max &&
           request_signatures.insert(load_big_endian<std::uint32_t>(request.signature, 0)).second;
  }

  [[nodiscard]] bool has_stream(TimePoint now) const {
    return has_carried_stream && now - stream_time < eviction_delay;
  }

  /// Returns how many chunks it may send: its session's allowance, without the unused shares of the other connections.
  [[nodiscard]] std::int64_t count_allowed_chunks(TimePoint now, const Session& session) const {
    std::int64_t chunk_count = session.chunk_allowance.get_balance(now) / chunk_cost;
    for (const Connection* other : session.connections) {
      chunk_count -= other == this ? 0 : other->unused_share.get_balance(now) / connection_chunk_cost;
    }
    return chunk_count;
  }

  /// Returns false if packet exceeds the limit.
  bool try_spend_chunks(TimePoint now, ByteView packet, Session& session) {
    int chunk_count = std::max(SctpAssociation::count_chunks(packet), 1);
    if (free_acknowledgement_count > 0 && SctpAssociation::starts_with_acknowledgement(packet)) {
      --free_acknowledgement_count;
      --chunk_count;
    }
    if (chunk_count > count_allowed_chunks(now, session)) {
      return false;
    }
    unused_share.spend(now, std::min(chunk_count * connection_chunk_cost, unused_share.get_balance(now)));
    session.chunk_allowance.spend(now, chunk_count * chunk_cost);
    return true;
  }

  IceCredentials credentials;
  TimePoint start_time;
  TimePoint receive_time;
  /// Of the edge's last stream datagram, or else start_time.
  TimePoint stream_time;
  bool has_carried_stream = false;
  /// The edge answers only datagrams that are sealed with a player's credentials.
  bool has_edge_reply = false;
  BurstAllowance unused_share{connection_chunk_burst};
  int free_acknowledgement_count = 0;
  /// Oldest first. Each has an entry in paths_.
  std::vector<Address> addresses;
  /// The first bytes of the signature of each binding request during the handshake.
  absl::flat_hash_set<std::uint32_t> request_signatures;
  /// The source of the handshake, and then of the last authentic record.
  Address current_address;
  Address destination;
  std::size_t send_budget = 0;
  DtlsSession dtls;
  SctpAssociation sctp;
};

Gateway::Gateway(std::size_t connection_count_max, GatewayNetwork& network, RandomSource& random)
    : connection_count_max_(connection_count_max),
      network_(network),
      random_(random),
      handshake_allowance_(handshake_burst) {}

Gateway::~Gateway() = default;

Gateway::Session::Session() : chunk_allowance(chunk_burst), handshake_allowance(session_handshake_burst) {}

void Gateway::set_token_keys(std::vector<TokenKey> keys) {
  token_keys_ = std::move(keys);
  contexts_by_key_id_.clear();
  for (const TokenKey& key : token_keys_) {
    contexts_by_key_id_[key.id] = create_dtls_context(DtlsCertificate(key));
  }
}

bool Gateway::handle_browser_datagram(TimePoint now, const Address& browser, ByteView datagram) {
  const std::optional<BindingRequest> request = parse_binding_request(datagram);
  if (!request) {
    return handle_dtls_datagram(now, browser, datagram);
  }
  if (!handle_binding_request(now, browser, *request)) {
    ++statistics_.rejected_datagram_count;
  }
  return false;
}

bool Gateway::handle_binding_request(TimePoint now, const Address& browser, const BindingRequest& request) {
  const auto known = connections_.find(request.username_fragment);
  Connection* connection = known != connections_.end() ? known->second.get() : nullptr;
  std::optional<IceCredentials> credentials;
  if (connection != nullptr) {
    credentials = connection->credentials;
  } else {
    const std::string sealed_request = absl::HexStringToBytes(std::string(request.username_fragment));
    credentials = open_ice_credentials(token_keys_, Bytes(sealed_request.begin(), sealed_request.end()), random_);
  }
  if (!credentials || credentials->username_fragment != request.username_fragment ||
      !is_authentic(request, credentials->password)) {
    return false;
  }
  if (connection == nullptr) {
    if (used_fragments_.contains(request.username_fragment) ||
        (credentials->edge_address && !network_.is_edge_address(browser, *credentials->edge_address))) {
      return false;
    }
    // Another player could otherwise end a connection by forging its source address.
    connection = paths_.contains(browser) ? nullptr : open_connection(now, *credentials);
  }
  if (connection == nullptr || !(connection->record_request(request) || paths_.contains(browser)) ||
      !try_add_address(*connection, browser)) {
    ++statistics_.refused_count;
    return true;
  }
  connection->receive_time = now;
  connection->send_budget += (amplification_factor_max - 1) * request.signed_part.size();
  send_to_browser(browser, encode_binding_response(request, browser, credentials->password));
  return true;
}

bool Gateway::has_expired(const SessionToken& token) const {
  return network_.get_unix_time_s() >= token.expiry_unix_s;
}

Gateway::Connection* Gateway::open_connection(TimePoint now, const IceCredentials& credentials) {
  const SessionToken& token = credentials.token;
  if (handshake_allowance_.get_balance(now) < handshake_cost + (has_expired(token) ? handshake_reserve : Duration{})) {
    return nullptr;
  }
  Session& session = sessions_[token.session_id];
  if (session.handshake_allowance.get_balance(now) < session_handshake_cost || !try_free_slot(now, token)) {
    return nullptr;
  }
  handshake_allowance_.spend(now, handshake_cost);
  session.handshake_allowance.spend(now, session_handshake_cost);
  used_fragments_.insert(credentials.username_fragment);
  ++statistics_.opened_count;
  auto& connection = connections_[credentials.username_fragment] =
      std::make_unique<Connection>(now, *this, credentials);
  session.connections.push_back(connection.get());
  return connection.get();
}

bool Gateway::try_free_slot(TimePoint now, const SessionToken& token) {
  std::vector<const Connection*> candidates = sessions_.at(token.session_id).connections;
  const auto is_idle = [&](const Connection& connection) { return now - connection.stream_time >= eviction_delay; };
  if (candidates.size() < session_connection_count_max) {
    if (connections_.size() < connection_count_max_) {
      return true;
    }
    candidates.clear();
    const std::int64_t now_unix_s = network_.get_unix_time_s();
    const bool is_expired = now_unix_s >= token.expiry_unix_s;
    for (const auto& connection : connections_ | std::views::values) {
      const bool is_other_expired = now_unix_s >= connection->credentials.token.expiry_unix_s;
      // An expired token without a stream has no claim against a valid one.
      if (is_other_expired && !is_expired && !connection->has_stream(now)) {
        close_connection(*connection);
        return true;
      }
      if (is_idle(*connection) && (is_other_expired || !is_expired)) {
        candidates.push_back(connection.get());
      }
    }
  }
  const auto victim = std::ranges::min_element(
      candidates, {}, [](const Connection* other) { return std::pair(other->has_edge_reply, other->stream_time); });
  if (victim == candidates.end() || !is_idle(**victim)) {
    return false;
  }
  close_connection(**victim);
  return true;
}

bool Gateway::try_add_address(Connection& connection, const Address& browser) {
  if (const auto path = paths_.find(browser); path != paths_.end()) {
    return path->second.connection == &connection;
  }
  if (connection.addresses.size() == connection_address_count_max) {
    // A replayed request gives its address no path to the edge.
    const auto evicted = std::ranges::min_element(connection.addresses, {}, [&](const Address& address) {
      return std::pair(address == connection.current_address, paths_.at(address).edge != nullptr);
    });
    paths_.erase(*evicted);
    connection.addresses.erase(evicted);
  }
  connection.addresses.push_back(browser);
  paths_[browser].connection = &connection;
  return true;
}

void Gateway::close_connection(const Connection& connection) {
  std::erase(sessions_.at(connection.credentials.token.session_id).connections, &connection);
  for (const Address& address : connection.addresses) {
    paths_.erase(address);
  }
  connections_.erase(connections_.find(connection.credentials.username_fragment));
}

bool Gateway::handle_dtls_datagram(TimePoint now, const Address& browser, ByteView datagram) {
  const auto path = paths_.find(browser);
  if (path == paths_.end()) {
    ++statistics_.rejected_datagram_count;
    return false;
  }
  Connection& connection = *path->second.connection;
  Session& session = sessions_.at(connection.credentials.token.session_id);
  if (connection.count_allowed_chunks(now, session) <= 0) {
    ++statistics_.rejected_datagram_count;
    return false;
  }
  const bool was_established = connection.dtls.is_established();
  if (!was_established) {
    connection.current_address = browser;
    connection.send_budget += amplification_factor_max * datagram.size();
  }
  bool has_record = false;
  bool is_valid = true;
  connection.run_with_destination(browser, [&] {
    connection.dtls.handle_datagram(datagram, [&](ByteView packet) {
      connection.current_address = browser;
      connection.receive_time = now;
      has_record = true;
      // Only authentic records count, or else a forged source address could use up another player's allowance.
      is_valid &= connection.try_spend_chunks(now, packet, session) &&
                  connection.sctp.handle_packet(
                      now, packet, [&](ByteView message) { relay_to_edge(browser, path->second, message); });
    });
  });
  if (!was_established) {
    connection.handle_timeout(now);
  }
  is_valid &= has_record || !was_established || connection.dtls.is_closed();
  statistics_.rejected_datagram_count += is_valid ? 0 : 1;
  return has_record && is_valid && connection.has_stream(now);
}

void Gateway::relay_to_edge(const Address& browser, Path& path, ByteView datagram) {
  if (!path.edge) {
    path.edge = network_.open_path(browser);
  }
  if (path.edge) {
    path.edge->send_to_edge(datagram);
  } else {
    ++statistics_.refused_count;
  }
}

bool Gateway::handle_edge_datagram(TimePoint now, const Address& browser, ByteView datagram) {
  const auto path = paths_.find(browser);
  const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
  if (path == paths_.end() || !header) {
    return false;
  }
  Connection& connection = *path->second.connection;
  const bool is_stream = header->type == DatagramType::downlink;
  if (is_stream) {
    connection.stream_time = now;
    connection.has_carried_stream = true;
  }
  connection.has_edge_reply = true;
  connection.free_acknowledgement_count =
      std::min(connection.free_acknowledgement_count + 1, free_acknowledgement_count_max);
  connection.run_with_destination(browser, [&] { connection.sctp.send_message(datagram); });
  return is_stream;
}

void Gateway::handle_timeout(TimePoint now) {
  std::erase_if(sessions_, [&](const auto& entry) {
    const Session& session = entry.second;
    return session.connections.empty() && session.chunk_allowance.get_balance(now) == chunk_burst &&
           session.handshake_allowance.get_balance(now) == session_handshake_burst;
  });
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    Connection& connection = *entry++->second;
    if (connection.has_ended(now)) {
      close_connection(connection);
    } else {
      connection.handle_timeout(now);
    }
  }
}

void Gateway::send_to_browser(const Address& browser, ByteView datagram) {
  statistics_.sent_byte_count += datagram.size();
  network_.send_to_browser(browser, datagram);
}

GatewayStatistics Gateway::get_statistics() const {
  GatewayStatistics statistics = statistics_;
  statistics.connection_count = connections_.size();
  return statistics;
}

}  // namespace twinrender
