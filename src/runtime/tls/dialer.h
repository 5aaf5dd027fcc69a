#pragma once

#include <functional>

#include "runtime/address_resolver.h"
#include "runtime/tls/connection.h"

namespace twinrender {

/// Keeps one connection to a logic node open, and reconnects with bounded backoff. It owns itself until stop().
class Dialer final : public ConnectionHandler, public std::enable_shared_from_this<Dialer> {
 public:
  struct Callbacks {
    std::function<void(Connection&)> handle_open;
    std::function<void(ByteView message)> handle_message;
    /// Follows each handle_open.
    std::function<void(Connection&)> handle_close;
    /// Reports why a connection or an attempt ended, unless the reason equals the previous one.
    std::function<void(const std::string& reason)> handle_failure;
    std::function<void(ByteView message)> handle_telemetry = [](ByteView) {};
    std::function<void(double received_ratio)> handle_partial_frame = [](double) {};
  };

  /// Throws InputError if address is malformed.
  Dialer(LocalNode& node, std::uint64_t node_id, std::string_view address, Callbacks callbacks);
  void start();
  /// Closes the connection. Only Callbacks::handle_close may follow.
  void stop();
  /// Returns null unless the connection is open.
  [[nodiscard]] Connection* find_connection() const;

 private:
  void connect_to(const Address& address);
  void schedule_retry(const std::string& reason);
  void handle_open(Connection& connection) override;
  void handle_message(Connection& connection, ByteView message) override;
  void handle_telemetry(Connection& /*connection*/, ByteView message) override { callbacks_.handle_telemetry(message); }
  void handle_partial_frame(Connection& /*connection*/, double received_ratio) override {
    callbacks_.handle_partial_frame(received_ratio);
  }
  void handle_close(Connection& connection, const std::string& reason) override;

  LocalNode& node_;
  std::uint64_t node_id_;
  AddressResolver resolver_;
  Callbacks callbacks_;
  asio::ip::tcp::socket socket_;
  asio::steady_timer timer_;
  std::weak_ptr<Connection> connection_;
  TimePoint open_time_;
  std::size_t failure_count_ = 0;
  std::string failure_reason_;
  bool is_stopped_ = false;
};

}  // namespace twinrender
