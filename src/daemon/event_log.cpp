#include "daemon/event_log.h"

#include <fmt/chrono.h>

#include <asio/post.hpp>

#include "daemon/status_json.h"

namespace twinrender {
namespace {

constexpr std::size_t pending_task_count_max = 1024;

std::string format_current_time() {
  const auto now = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                     now.time_since_epoch().count() % 1000);
}

}  // namespace

void EventLog::log_event(const char* event, nlohmann::json fields) {
  post_task([this, event, fields = std::move(fields)] { write_event(event, fields); });
}

void EventLog::post_task(std::function<void()> task) {
  if (pending_task_count_ >= pending_task_count_max) {
    ++dropped_task_count_;
    return;
  }
  ++pending_task_count_;
  asio::post(thread_, [this, task = std::move(task)] {
    task();
    --pending_task_count_;
    if (const std::size_t count = dropped_task_count_.exchange(0); count > 0) {
      write_event("log_overflow", {{"dropped_count", count}});
    }
  });
}

void EventLog::write_event(const char* event, nlohmann::json fields) const {
  fields.update(node_fields_);
  // The time and the event come first, although JSON objects sort their keys.
  const std::string line = fmt::format("{{\"time\":\"{}\",\"event\":\"{}\",{}\n", format_current_time(), event,
                                       format_json(fields).substr(1));
  std::fputs(line.c_str(), stderr);
}

}  // namespace twinrender
