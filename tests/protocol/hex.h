#pragma once

#include <absl/strings/escaping.h>

#include "twinrender/types.h"

namespace twinrender {

inline std::string format_hex(ByteView bytes) {
  return absl::BytesToHexString(std::string(bytes.begin(), bytes.end()));
}

}  // namespace twinrender
