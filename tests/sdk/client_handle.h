#pragma once

#include <fmt/format.h>

#include <memory>

#include "protocol/token.h"
#include "protocol/wire.h"
#include "twinrender/client.h"

namespace twinrender {

using ClientHandle = std::unique_ptr<twinrender_client, decltype(&twinrender_client_destroy)>;

inline std::string format_credentials(const SessionCredentials& credentials) {
  return fmt::format("{:02x}\n", fmt::join(encode_message(credentials), ""));
}

}  // namespace twinrender
