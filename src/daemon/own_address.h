#pragma once

#include "protocol/errors.h"
#include "runtime/address_text.h"

namespace twinrender {

/// Resolves a validated address of this node. An unknown name is no InputError, so that the service manager restarts
/// the node: the name may be registered only after the machine's boot.
[[nodiscard]] inline Address resolve_own_address(std::string_view text) {
  try {
    return resolve_address(text);
  } catch (const InputError& error) {
    throw std::runtime_error(error.what());
  }
}

}  // namespace twinrender
