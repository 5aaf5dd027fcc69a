#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

namespace twinrender {

/// Makes the process a node, all of whose standard error is JSON lines. That includes an uncaught exception on any
/// thread. node_fields is an object that identifies the node.
void log_fatal_errors_as_json(nlohmann::json node_fields);
/// Writes the cause of the process's exit to standard error.
void report_fatal_error(std::string_view cause);

}  // namespace twinrender
