#pragma once

#include <atomic>

#include "protocol/stream_messages.h"

namespace twinrender {

enum class InstanceState : std::uint8_t {
  reserved,  ///< May be dropped under pressure.
  granted,   ///< The client may switch to it, so it counts as served.
  ended,
};

/// The part of an instance that its worker and the site's InstanceTable share. Either side may end the instance.
struct InstanceRecord {
  /// Constant once the worker has the record.
  StreamIdentity identity;
  std::uint64_t attempt_id = 0;
  SecretKey session_key{};
  Address address;

  std::atomic<InstanceState> state = InstanceState::reserved;
  std::atomic<AttemptReason> end_reason = AttemptReason::twin_ended;
  std::atomic<StreamRole> role = StreamRole::replacement;
  std::atomic<bool> should_leave = false;

  /// Returns false if the instance has ended. A grant and a drop exclude each other.
  bool try_grant() {
    InstanceState expected = InstanceState::reserved;
    return state == InstanceState::granted || state.compare_exchange_strong(expected, InstanceState::granted);
  }

  bool try_drop() {
    InstanceState expected = InstanceState::reserved;
    return state.compare_exchange_strong(expected, InstanceState::ended);
  }

  void end(AttemptReason reason) {
    end_reason = reason;
    state = InstanceState::ended;
  }

  [[nodiscard]] bool has_ended() const { return state == InstanceState::ended; }
  [[nodiscard]] bool is_displayed() const { return role >= StreamRole::displayed; }
};

}  // namespace twinrender
