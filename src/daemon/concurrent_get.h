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

struct HttpTarget {
  std::vector<Address> addresses;  ///< Alternatives. Without any, the request fails at once.
  std::string bearer_token;
};

/// Sends one GET to each server from a single thread, so that any number of silent servers costs about one timeout.
/// timeout applies to connecting and to each read.
[[nodiscard]] std::vector<HttpReply> get_concurrently(std::span<const HttpTarget> servers, std::string_view path,
                                                      Duration timeout);

}  // namespace twinrender
