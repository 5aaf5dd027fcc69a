#include "daemon/event_log.h"

#include <fmt/chrono.h>
#include <poll.h>
#include <unistd.h>

#include "daemon/status_json.h"

namespace twinrender {
namespace {

constexpr Duration flush_timeout = 1s;

std::string format_current_time() {
  const auto now = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                     now.time_since_epoch().count() % 1000);
}

/// Unlike fputs(), it holds no lock of the C library while it blocks.
bool write_line(std::string_view line) {
  while (!line.empty()) {
    if (const ssize_t size = write(STDERR_FILENO, line.data(), line.size()); size >= 0) {
      line.remove_prefix(size);
    } else if (errno == EAGAIN) {
      pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
      poll(&request, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::string format_log_line(const char* event, const nlohmann::json& fields) {
  // The time and the event come first, although JSON objects sort their keys.
  return fmt::format("{{\"time\":\"{}\",\"event\":\"{}\",{}\n", format_current_time(), event,
                     format_json(fields).substr(1));
}

struct EventLog::Writer {
  explicit Writer(nlohmann::json fields) : node_fields(std::move(fields)) {}

  [[nodiscard]] bool write_event(const char* event, nlohmann::json fields) const {
    fields.update(node_fields);
    return write_line(format_log_line(event, fields));
  }

  nlohmann::json node_fields;
  std::atomic<std::size_t> dropped_count = 0;
  TaskQueue lines;
};

EventLog::EventLog(nlohmann::json node_fields) : writer_(std::make_unique<Writer>(std::move(node_fields))) {}

EventLog::~EventLog() {
  if (!writer_->lines.wait_for_tasks(flush_timeout)) {
    // A blocked write cannot be cancelled, so the writer and its thread remain until the process exits.
    std::ignore = writer_.release();
  }
}

void EventLog::log_event(const char* event, nlohmann::json fields) {
  const bool is_queued = writer_->lines.post_task([&writer = *writer_, event, fields = std::move(fields)] {
    if (!writer.write_event(event, fields)) {
      ++writer.dropped_count;
    } else if (const std::size_t count = writer.dropped_count;
               count > 0 && writer.write_event("log_overflow", {{"dropped_count", count}})) {
      writer.dropped_count -= count;
    }
  });
  writer_->dropped_count += is_queued ? 0 : 1;
}

}  // namespace twinrender
