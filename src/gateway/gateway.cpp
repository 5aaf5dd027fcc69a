#include "gateway/gateway.h"

#include <absl/strings/escaping.h>

#include <ranges>

#include "gateway/sctp_association.h"
#include "protocol/datagram.h"

namespace twinrender {
namespace {

/// Handshakes share a thread with the streams. They get 500 per second, after a burst of 32.
constexpr Duration handshake_cost = 2ms;
constexpr Duration handshake_burst = 32 * handshake_cost;
/// The bytes sent per byte received, until DTLS has shown that the browser receives at its address.
constexpr std::size_t amplification_factor_max = 3;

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
  }

  [[nodiscard]] bool has_ended(TimePoint now) const {
    return dtls.is_closed() || sctp.is_closed() || now - receive_time >= idle_timeout ||
           (!sctp.is_established() && now - start_time >= handshake_timeout);
  }

  IceCredentials credentials;
  TimePoint start_time;
  TimePoint receive_time;
  /// Of the edge's last stream datagram, or else start_time.
  TimePoint stream_time;
  /// Oldest first. Each has an entry in paths_.
  std::vector<Address> addresses;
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
  connection = connection != nullptr ? connection : open_connection(now, *credentials);
  if (connection == nullptr || !try_add_address(*connection, browser)) {
    ++statistics_.refused_count;
    return true;
  }
  connection->receive_time = now;
  connection->send_budget += (amplification_factor_max - 1) * request.signed_part.size();
  send_to_browser(browser, encode_binding_response(request, browser, credentials->password));
  return true;
}

Gateway::Connection* Gateway::open_connection(TimePoint now, const IceCredentials& credentials) {
  if (handshake_allowance_.get_balance(now) < handshake_cost || !try_free_slot(now, credentials.token.session_id)) {
    return nullptr;
  }
  handshake_allowance_.spend(now, handshake_cost);
  ++statistics_.opened_count;
  return (connections_[credentials.username_fragment] = std::make_unique<Connection>(now, *this, credentials)).get();
}

bool Gateway::try_free_slot(TimePoint now, SessionId session_id) {
  std::vector<const Connection*> all;
  std::vector<const Connection*> own;
  for (const auto& connection : connections_ | std::views::values) {
    all.push_back(connection.get());
    if (connection->credentials.token.session_id == session_id) {
      own.push_back(connection.get());
    }
  }
  const bool is_session_at_limit = own.size() >= session_connection_count_max;
  if (!is_session_at_limit && all.size() < connection_count_max_) {
    return true;
  }
  const Connection* victim = std::ranges::min(is_session_at_limit ? own : all, {}, &Connection::stream_time);
  if (now - victim->stream_time < eviction_delay) {
    return false;
  }
  close_connection(*victim);
  return true;
}

bool Gateway::try_add_address(Connection& connection, const Address& browser) {
  if (const auto path = paths_.find(browser); path != paths_.end()) {
    // Another player could otherwise end a connection by forging its source address.
    return path->second.connection == &connection;
  }
  if (connection.addresses.size() == connection_address_count_max) {
    const auto oldest = connection.addresses.begin() + (connection.addresses[0] == connection.current_address ? 1 : 0);
    paths_.erase(*oldest);
    connection.addresses.erase(oldest);
  }
  connection.addresses.push_back(browser);
  paths_[browser].connection = &connection;
  return true;
}

void Gateway::close_connection(const Connection& connection) {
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
  BurstAllowance& allowance = get_chunk_allowance(connection);
  if (allowance.get_balance(now) < chunk_cost) {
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
      is_valid = connection.sctp.handle_packet(
          now, packet, [&](ByteView message) { relay_to_edge(browser, path->second, message); });
      // Only authentic records count, or else a forged source address could use up another player's allowance.
      allowance.spend(now, std::max(SctpAssociation::count_chunks(packet), 1) * chunk_cost);
    });
  });
  if (!was_established) {
    connection.handle_timeout(now);
  }
  statistics_.rejected_datagram_count += is_valid ? 0 : 1;
  return was_established && has_record && is_valid;
}

BurstAllowance& Gateway::get_chunk_allowance(const Connection& connection) {
  return chunk_allowances_.try_emplace(connection.credentials.token.session_id, chunk_burst).first->second;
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

void Gateway::handle_edge_datagram(TimePoint now, const Address& browser, ByteView datagram) {
  const auto path = paths_.find(browser);
  const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
  if (path == paths_.end() || !header) {
    return;
  }
  Connection& connection = *path->second.connection;
  if (header->type == DatagramType::downlink) {
    connection.stream_time = now;
  }
  get_chunk_allowance(connection).spend(now, -chunk_cost);
  connection.run_with_destination(browser, [&] { connection.sctp.send_message(datagram); });
}

void Gateway::handle_timeout(TimePoint now) {
  std::erase_if(chunk_allowances_, [&](const auto& entry) { return entry.second.get_balance(now) == chunk_burst; });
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
