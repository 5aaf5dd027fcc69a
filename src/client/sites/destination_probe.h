#pragma once

#include "client/sites/probe_scheduler.h"
#include "client/sites/site_selector.h"

namespace twinrender {

/// Probes a few servers of the site that a handover goes to, and chooses one of them.
class DestinationProbe {
 public:
  /// selector has proposed the site at site_position. See ProbeScheduler for the last two parameters.
  DestinationProbe(TimePoint now, const SiteSelector& selector, GeoPosition site_position, SessionId session_id,
                   Duration expected_round_trip, std::uint32_t& last_tag);

  void send_probes(TimePoint now, const ProbeScheduler::SendFunction& send) {
    scheduler_.send_probes(now, scheduler_.get_site_count(), send);
  }
  /// See ProbeScheduler::handle_reply().
  const Candidate* handle_reply(TimePoint now, const HandshakeReply& reply) {
    return scheduler_.handle_reply(now, reply);
  }
  /// True once a server has replied, and its siblings have replied or timed out.
  [[nodiscard]] bool is_complete(TimePoint now) const;
  [[nodiscard]] bool has_reply() const { return scheduler_.has_reply(); }
  /// True if no server has replied within timeout. A site that was unavailable before may have a longer path than
  /// timeout allows, so it gets at least long_round_trip.
  [[nodiscard]] bool is_site_silent(TimePoint now, Duration timeout) const {
    return !has_reply() && now - start_time_ >= std::max(timeout, is_retry_ ? long_round_trip : Duration{});
  }
  /// Returns the server to ask, or null after it has recorded in selector why none suits.
  [[nodiscard]] const Candidate* choose_destination(TimePoint now, SiteSelector& selector) const;
  /// Returns a server with room beside which a source with these figures is starved, or null.
  [[nodiscard]] const Candidate* find_healthy_sibling(Duration source_stall_sum,
                                                      std::uint16_t source_lateness_ms) const;

 private:
  ProbeScheduler scheduler_;
  TimePoint start_time_;
  SessionId session_id_;
  /// What the selector knew when it proposed the site. It decides again if the site is far later.
  std::uint16_t expected_lateness_ms_;
  bool is_retry_;
};

}  // namespace twinrender
