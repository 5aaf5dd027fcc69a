#include "runtime/tls/dialer.h"

#include "runtime/system_random.h"

namespace twinrender {
namespace {

constexpr Duration retry_delay_min = 10ms;
constexpr Duration retry_delay_max = 150ms;
/// The kernel repeats a lost SYN only after 1 s, so a new attempt finds a healed network sooner.
constexpr Duration connect_timeout = 250ms;

}  // namespace

Dialer::Dialer(LocalNode& node, std::uint64_t node_id, std::string_view address, Callbacks callbacks)
    : node_(node),
      node_id_(node_id),
      resolver_(address),
      callbacks_(std::move(callbacks)),
      socket_(node.io_context),
      timer_(node.io_context) {}

void Dialer::start() {
  if (is_stopped_) {
    return;
  }
  resolver_.poll_lookup();
  // An attempt uses the known addresses, and the lookup serves the next one.
  resolver_.start_lookup();
  if (const std::vector<Address>& addresses = resolver_.get_addresses(); !addresses.empty()) {
    // Successive attempts try each address of a name.
    connect_to(addresses[failure_count_ % addresses.size()]);
  } else {
    schedule_retry(resolver_.get_error());
  }
}

void Dialer::stop() {
  is_stopped_ = true;
  if (const std::shared_ptr<Connection> connection = connection_.lock()) {
    connection->close("the connection is no longer needed");
  }
}

Connection* Dialer::find_connection() const {
  const std::shared_ptr<Connection> connection = connection_.lock();
  return connection && connection->has_opened() ? connection.get() : nullptr;
}

void Dialer::connect_to(const Address& address) {
  const asio::ip::tcp::endpoint endpoint(asio::ip::make_address(format_host(address)), address.port);
  std::error_code ignored;  // async_connect reports a socket that cannot be opened.
  std::ignore = socket_.close(ignored);
  std::ignore = socket_.open(endpoint.protocol(), ignored);
  // Otherwise this socket's ephemeral port could keep a restarting node on this machine from listening on it.
  std::ignore = socket_.set_option(asio::socket_base::reuse_address(true), ignored);
  timer_.expires_after(connect_timeout);
  timer_.async_wait([this, self = shared_from_this()](std::error_code error) {
    if (!error) {
      std::ignore = socket_.cancel(error);
    }
  });
  socket_.async_connect(endpoint, [this, self = shared_from_this()](std::error_code error) {
    if (error || is_stopped_) {
      schedule_retry(error == asio::error::operation_aborted ? "connect timeout" : error.message());
      return;
    }
    const auto connection = node_.create_connection(std::move(socket_), node_id_, self);
    connection_ = connection;
    connection->start();
  });
}

void Dialer::schedule_retry(const std::string& reason) {
  if (is_stopped_) {
    return;
  }
  if (std::exchange(failure_reason_, reason) != reason) {
    callbacks_.handle_failure(reason);
  }
  const Duration delay = std::min<Duration>(retry_delay_min * ++failure_count_, retry_delay_max);
  // The random part spreads the handshakes of all edges after a logic node's restart.
  timer_.expires_after(delay / 2 + delay / 2 * SystemRandom().draw<std::uint8_t>() / 256);
  timer_.async_wait([this, self = shared_from_this()](std::error_code) { start(); });
}

void Dialer::handle_open(Connection& connection) {
  open_time_ = std::chrono::steady_clock::now();
  failure_reason_.clear();
  callbacks_.handle_open(connection);
}

void Dialer::handle_message(Connection& /*connection*/, ByteView message) {
  callbacks_.handle_message(message);
}

void Dialer::handle_close(Connection& connection, const std::string& reason) {
  connection_.reset();
  if (connection.has_opened()) {
    // A peer that closes each connection at once must not get a handshake every retry_delay_min.
    if (std::chrono::steady_clock::now() - open_time_ >= retry_delay_max) {
      failure_count_ = 0;
    }
    callbacks_.handle_close(connection);
  }
  schedule_retry(reason);
}

}  // namespace twinrender
