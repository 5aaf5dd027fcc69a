#pragma once

#include <memory>

#include "protocol/token.h"
#include "protocol/wire.h"
#include "twinrender/client.h"

namespace twinrender {

using ClientHandle = std::unique_ptr<twinrender_client, decltype(&twinrender_client_destroy)>;

inline std::string format_credentials_line(const SessionCredentials& credentials) {
  return format_credentials(credentials) + '\n';
}

}  // namespace twinrender
