#pragma once

#include <string_view>

#include "daemon/cluster_config.h"

namespace twinrender {

/// Notes in node.data_directory which network namespace and address the node runs with.
void record_directory_location(const LogicConfig& node);

/// Returns whether node may have moved to another machine since it last used the local node.data_directory.
/// logged_address is its address in that directory's log, which does not record a move.
[[nodiscard]] bool may_have_left_directory(const LogicConfig& node, std::string_view logged_address);

}  // namespace twinrender
