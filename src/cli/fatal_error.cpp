#include "cli/fatal_error.h"

#include <fmt/core.h>

#include "cli/standard_streams.h"
#include "daemon/event_log.h"

namespace twinrender {
namespace {

/// Null unless the process is a node. It is set before any other thread starts.
nlohmann::json& get_node_fields() {
  static nlohmann::json fields;
  return fields;
}

[[noreturn]] void report_termination() {
  try {
    if (const std::exception_ptr exception = std::current_exception()) {
      std::rethrow_exception(exception);
    }
    report_fatal_error("std::terminate was called");
  } catch (const std::exception& error) {
    report_fatal_error(error.what());
  } catch (...) {
    report_fatal_error("an exception that is no std::exception");
  }
  std::abort();
}

}  // namespace

void log_fatal_errors_as_json(nlohmann::json node_fields) {
  get_node_fields() = std::move(node_fields);
  std::set_terminate(report_termination);
}

void report_fatal_error(std::string_view cause) {
  nlohmann::json fields = get_node_fields();
  if (fields.is_null()) {
    write_exit_message(fmt::format("error: {}\n", cause));
  } else {
    fields["cause"] = cause;
    write_exit_message(format_log_line("exited", fields));
  }
}

}  // namespace twinrender
