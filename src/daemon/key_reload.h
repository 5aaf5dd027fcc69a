#pragma once

#include "daemon/event_log.h"
#include "daemon/event_loop_call.h"
#include "daemon/keys.h"
#include "daemon/task_queue.h"

namespace twinrender {

/// Reads the role's certificates on the calling thread, which is not the event loop's. Open connections stay.
inline void reload_certificates(LocalNode& node, const std::filesystem::path& keys_directory, std::string_view role,
                                EventLog& log) {
  const TlsFiles files = get_tls_files(keys_directory, role);
  const auto context = std::make_shared<TlsContext>(files);
  // Unchanged certificates pass even if they have expired, so that they do not block the rotation of a token key.
  if (call_on_event_loop(node, [&node] { return node.tls.get_expiry_unix_s(); }) != context->get_expiry_unix_s()) {
    *context = TlsContext(files, TlsContext::ValidityPeriod::checked);
  }
  const std::int64_t expiry_unix_s = context->get_expiry_unix_s();
  call_on_event_loop(node, [&node, context] { node.tls = std::move(*context); });
  log.log_event("certificates_reloaded", {{"expiry_unix_s", expiry_unix_s}});
}

/// Runs reload_keys in tasks, and logs a failure. The node then keeps the keys that it has. tasks must be destroyed
/// before log and everything that reload_keys uses.
inline void post_key_reload(TaskQueue& tasks, EventLog& log, std::function<void()> reload_keys) {
  tasks.post_task([&log, reload_keys = std::move(reload_keys)] {
    try {
      reload_keys();
    } catch (const std::runtime_error& error) {
      log.log_event("key_reload_failed", {{"cause", error.what()}});
    }
  });
}

/// Notices new certificate files. A node whose certificate has expired is connected to no other, so a key command may
/// not find it.
class CertificateWatch {
 public:
  /// Construct it before the certificates are read.
  explicit CertificateWatch(TlsFiles files) : files_(std::move(files)), write_times_(read_write_times()) {}

  /// Like post_key_reload(), but it skips reload_keys unless a file has changed since the last call. All calls must
  /// name the same tasks.
  void post_reload_after_change(TaskQueue& tasks, EventLog& log, std::function<void()> reload_keys) {
    post_key_reload(tasks, log, [this, reload_keys = std::move(reload_keys)] {
      if (const WriteTimes write_times = read_write_times(); std::exchange(write_times_, write_times) != write_times) {
        reload_keys();
      }
    });
  }

 private:
  using WriteTimes = std::array<std::filesystem::file_time_type, 3>;

  [[nodiscard]] WriteTimes read_write_times() const {
    std::error_code ignored_error;
    return {last_write_time(files_.authority_certificate, ignored_error),
            last_write_time(files_.certificate, ignored_error), last_write_time(files_.private_key, ignored_error)};
  }

  TlsFiles files_;
  WriteTimes write_times_;
};

}  // namespace twinrender
