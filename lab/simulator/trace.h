#pragma once

#include <fmt/core.h>

#include <ostream>
#include <utility>

#include "simulator/scheduler.h"

namespace twinrender {

/// The readable log of a run, and a hash of everything that its nodes sent.
class Trace {
 public:
  /// log_stream may be null.
  Trace(const Scheduler& scheduler, std::ostream* log_stream) : scheduler_(scheduler), log_stream_(log_stream) {}

  /// Adds message and the current time to the hash.
  void record_message(ByteView message);
  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }

  /// Log lines show the time since origin.
  void set_time_origin(Duration origin) { origin_ = origin; }
  template <typename... Arguments>
  void log(fmt::format_string<const Arguments&...> format, const Arguments&... arguments) {
    if (log_stream_ != nullptr) {
      write_line(fmt::format(format, arguments...));
    }
  }

 private:
  void write_line(std::string_view text);

  const Scheduler& scheduler_;
  std::ostream* log_stream_;
  Duration origin_{};
  std::uint64_t hash_ = 0;
};

}  // namespace twinrender
