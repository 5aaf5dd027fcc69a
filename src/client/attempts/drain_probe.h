#pragma once

#include "client/sites/probe_scheduler.h"
#include "client/sites/site_penalty.h"

namespace twinrender {

/// Asks a source that the player has not managed to leave whether it drains. A drain ends with the edge's exit, so the
/// player cannot wait for its backoff. An edge that only sheds load must not make its players thrash.
class DrainProbe {
 public:
  /// Call it while no handover can start. Returns the tag of a probe that is due, which follows last_tag.
  [[nodiscard]] std::optional<std::uint32_t> try_start(TimePoint now, bool should_leave, std::uint32_t& last_tag) {
    if (!should_leave || probe_time_ == never) {
      probe_time_ = now + failure_penalty;
    }
    if (now < probe_time_) {
      return std::nullopt;
    }
    probe_time_ = now + status_lifetime;
    tag_ = tag_ ? tag_ : ++last_tag;
    return tag_;
  }

  /// Returns true if reply is the first to answer a probe, and shows a drain.
  [[nodiscard]] bool try_confirm_drain(const HandshakeReply& reply) {
    if (reply.prefix.tag != tag_) {
      return false;
    }
    tag_.reset();
    probe_time_ += probe_interval;
    return reply.status.unavailability == AttemptReason::draining;
  }

 private:
  /// Gives a player six rounds of attempts within the default drain_timeout_s.
  static constexpr Duration probe_interval = 10s;

  TimePoint probe_time_ = never;
  std::optional<std::uint32_t> tag_;
};

}  // namespace twinrender
