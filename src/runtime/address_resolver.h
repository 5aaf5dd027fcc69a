#pragma once

#include <future>

#include "runtime/address_text.h"

namespace twinrender {

/// Follows the addresses of one "host:port" without ever blocking. Each lookup has its own thread, so a slow name
/// delays neither another name nor the exit of the process.
class AddressResolver {
 public:
  /// A malformed text has no addresses, and get_error() names the cause.
  explicit AddressResolver(std::string_view text);

  /// Takes the result of a finished lookup. A failure keeps the previous addresses.
  void poll_lookup();
  /// Does nothing for a numeric address, or while a lookup runs.
  void start_lookup();

  /// Empty until the first lookup has succeeded.
  [[nodiscard]] const std::vector<Address>& get_addresses() const { return addresses_; }
  /// Returns the cause of the last failed lookup, or an empty text.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  std::string text_;
  bool is_numeric_ = false;
  std::future<std::vector<Address>> lookup_;
  std::vector<Address> addresses_;
  std::string error_;
};

}  // namespace twinrender
