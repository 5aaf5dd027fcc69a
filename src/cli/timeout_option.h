#pragma once

#include "cli/commands.h"
#include "protocol/time.h"

namespace twinrender {

inline const CLI::Option* add_timeout_option(CLI::App& command, int default_s) {
  return command.add_option("--timeout", "Fail after this time")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 1e6).description(""))
      ->default_val(default_s);
}

inline Duration get_timeout(const CLI::Option* option) {
  return from_seconds(option->as<double>());
}

}  // namespace twinrender
