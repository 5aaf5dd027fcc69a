#pragma once

#include <fmt/core.h>

#include <map>
#include <ostream>
#include <utility>

#include "simulator/scheduler.h"

namespace twinrender {

/// By the name of a rare event, how often it happened. It shows what a set of runs has covered.
using EventCounts = std::map<std::string, std::uint64_t>;

/// The readable log of a run, and a hash of everything that its nodes sent.
class Trace {
 public:
  /// log_stream may be null.
  Trace(const Scheduler& scheduler, std::ostream* log_stream) : scheduler_(scheduler), log_stream_(log_stream) {}

  /// Adds message and the current time to the hash.
  void record_message(ByteView message);
  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }

  void count_event(std::string_view name) { ++event_counts_[std::string(name)]; }
  [[nodiscard]] const EventCounts& get_event_counts() const { return event_counts_; }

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
  EventCounts event_counts_;
};

}  // namespace twinrender
