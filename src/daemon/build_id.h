#pragma once

#include <string>

namespace twinrender {

/// Identifies the code of this process by the GNU build ids of its program and shared libraries. Returns an empty
/// string if one of them has none.
[[nodiscard]] std::string compute_build_id();

}  // namespace twinrender
