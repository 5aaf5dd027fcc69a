#pragma once

#include <span>
#include <string>
#include <vector>

#include "protocol/address.h"
#include "protocol/time.h"

namespace twinrender {

struct HttpReply {
  bool has_connected = false;
  int status = 0;  ///< 0 without a complete reply.
  std::string body;
};

/// Sends one GET to each server from a single thread, so that any number of silent servers costs about one timeout.
/// A server is a list of alternative addresses. timeout applies to connecting and to each read.
[[nodiscard]] std::vector<HttpReply> get_concurrently(std::span<const std::vector<Address>> servers,
                                                      std::string_view path, std::string_view bearer_token,
                                                      Duration timeout);

}  // namespace twinrender
