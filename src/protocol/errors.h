#pragma once

#include <fmt/core.h>

#include <stdexcept>

namespace twinrender {

/// An impossible internal state. A daemon exits on it, and the simulator reports it with the seed.
class InvariantError : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

inline constexpr int invalid_input_status = 2;

/// Invalid input from the user: a file, flag or configuration. The message names the file, line and cause.
/// The command line exits with invalid_input_status.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename... Arguments>
void check_invariant(bool condition, fmt::format_string<const Arguments&...> format, const Arguments&... arguments) {
  if (!condition) [[unlikely]] {
    throw InvariantError(fmt::format(format, arguments...));
  }
}

}  // namespace twinrender
