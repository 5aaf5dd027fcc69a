#pragma once

#include <functional>

#include "protocol/handshake_messages.h"
#include "protocol/site.h"

namespace twinrender {

/// The longest gap that a fault may cause.
inline constexpr Duration recovery_deadline = 2s;
/// The timeout of an attempt's step. A fourth server still gets its turn within recovery_deadline. It outlasts a leader
/// failover, during which no attach commits. A display counts as paused after this long too.
inline constexpr Duration attempt_timeout = (recovery_deadline - 200ms) / 4;
/// How long a client without frames waits for a site's reply or for its next datagram, besides the round trip.
/// It outlasts a 100 ms stall of a virtual machine.
inline constexpr Duration reply_timeout = 130ms;
/// An older status is probed for again. It stays fresh for reply_timeout more, since a choice among many servers would
/// otherwise always wait for one of them.
inline constexpr Duration status_lifetime = 400ms;
/// The least interval between the transmissions of an unanswered probe or attach request, after the first round trip.
inline constexpr Duration retransmission_interval = 10ms;
/// The silence after which a source is suspect: the second frame is missing.
inline constexpr Duration missing_frame_timeout = get_tick_duration(2);
/// The silence after which a probed server counts as down while others reply. It outlasts two lost frames and their
/// jitter.
inline constexpr Duration silence_timeout = 45ms;
/// Frames may get through on a longer path, but if none does, the path is the likeliest cause.
inline constexpr Duration long_round_trip = 250ms;

/// Returns the time until the next transmission of a request that has been unanswered for wait_time. It grows
/// exponentially, but slowly enough to get through 60% of loss in each direction within about a second.
[[nodiscard]] constexpr Duration get_retransmission_interval(Duration wait_time) {
  return std::clamp(wait_time / 8, retransmission_interval, status_lifetime / 2);
}

/// A server and the result of its probes.
struct Candidate {
  SiteDescriptor site;
  std::uint32_t tag = 0;  ///< Identifies the site in replies.
  std::optional<SiteStatus> status;
  TimePoint status_time = distant_past;
  Duration round_trip{};

  [[nodiscard]] bool has_fresh_status(TimePoint now) const {
    return now - status_time < status_lifetime + reply_timeout;
  }
};

/// Decides which of a list of ranked sites to probe when. A site is probed once per status_lifetime. Retransmissions
/// share one token bucket and go to the best-ranked and longest-waiting sites, which bounds the traffic of an outage.
class ProbeScheduler {
 public:
  using SendFunction = std::function<void(const Candidate&)>;

  /// The number of retransmissions in a burst. The bucket gains one token per tick.
  static constexpr int token_count_max = 16;

  /// A status is probed for again after refresh_interval, which is at most status_lifetime.
  explicit ProbeScheduler(Duration expected_round_trip, Duration refresh_interval = status_lifetime)
      : expected_round_trip_(expected_round_trip), refresh_interval_(refresh_interval) {}

  /// sites is ordered best first. A site keeps its probe results, and a new one takes the tag after last_tag.
  void set_sites(SiteList sites, std::uint32_t& last_tag);
  /// Sends the due probes of the best site_count sites.
  void send_probes(TimePoint now, std::size_t site_count, const SendFunction& send);
  /// Probes the sites from first_rank on again whose first reply was too slow to count. They get no retransmissions.
  void repeat_slow_probes(TimePoint now, std::size_t first_rank, const SendFunction& send);
  /// Returns the candidate that sent reply, or null if reply is ignored.
  const Candidate* handle_reply(TimePoint now, const HandshakeReply& reply);
  /// Limits retransmissions to what a slow uplink carries, for a link on which silence is unlikely to be random loss.
  /// The limit is suspended while a lack of any reply may be a loss burst.
  void limit_retransmission_rate(TimePoint now) {
    is_rate_limited_ = true;
    reply_deadline_ = now + expected_round_trip_ + long_round_trip;
  }
  /// Retransmissions take every token until start_time, for a link on which most probes may be lost.
  void postpone_backoff(TimePoint start_time) { backoff_start_time_ = start_time; }
  /// site_id gets no retransmission before end_time.
  void defer_retransmissions(std::string site_id, TimePoint end_time) { deferral_ = {std::move(site_id), end_time}; }
  /// Makes every site's probe due.
  void expire_statuses();

  [[nodiscard]] std::size_t get_site_count() const { return entries_.size(); }
  [[nodiscard]] const Candidate& get_candidate(std::size_t rank) const { return entries_[rank].candidate; }
  [[nodiscard]] bool has_reply() const { return reply_time_ != distant_past; }
  /// Returns when the queue that the latest reply met will have drained. A retransmission before then would only
  /// lengthen it.
  [[nodiscard]] TimePoint get_queue_end_time() const { return queue_end_time_; }
  /// True while the last two replies suggest a queue on the uplink, which more probes would lengthen.
  [[nodiscard]] bool is_congested(TimePoint now) const { return now < congestion_end_time_; }
  /// Returns the delay above the least round trip that both the latest reply and that of the site with tag have met.
  [[nodiscard]] Duration get_queueing_delay(std::uint32_t tag) const;
  /// True if the site has no fresh status, and has had less than timeout to reply while the link worked.
  [[nodiscard]] bool is_reply_pending(TimePoint now, std::size_t rank, Duration timeout) const;
  /// True if the link has just returned from an outage, and the site's first reply since then may still be in flight.
  [[nodiscard]] bool is_reply_pending_after_outage(TimePoint now, std::size_t rank) const;

 private:
  struct Entry {
    Candidate candidate;
    /// Of the first probe since the last status.
    std::optional<TimePoint> first_probe_time;
    TimePoint retransmission_time;
    TimePoint last_probe_time = distant_past;
    /// See is_reply_pending_after_outage().
    TimePoint outage_reply_deadline = distant_past;
    /// When the first unexpectedly slow reply came. Only a probe sent since then shows the path's round trip.
    std::optional<TimePoint> slow_reply_time;
    /// The send time of the newest probe that has been answered.
    TimePoint answered_probe_time = distant_past;
    Duration round_trip_min = Duration::max();  ///< Of all replies, the ignored ones too.
    Duration queueing_delay{};
  };

  void record_round_trip(TimePoint now, Duration round_trip);
  [[nodiscard]] bool is_loss_burst_likely(TimePoint now) const;
  [[nodiscard]] bool try_take_token(TimePoint now);

  Duration expected_round_trip_;
  Duration refresh_interval_;
  std::vector<Entry> entries_;
  std::pair<std::string, TimePoint> deferral_;
  TimePoint backoff_start_time_ = distant_past;
  bool is_rate_limited_ = false;
  TimePoint reply_deadline_;  ///< By then, a slow link without loss delivers another reply.
  /// The bucket holds the tokens that it has gained since then.
  TimePoint bucket_empty_time_ = distant_past;
  Duration queueing_delay_{};  ///< Of the latest reply.
  TimePoint queue_end_time_ = distant_past;
  Duration excess_round_trip_{};  ///< Of the latest reply, above expected_round_trip_.
  TimePoint congestion_end_time_ = distant_past;
  TimePoint reply_time_ = distant_past;
  /// Of the first reply after status_lifetime without any.
  TimePoint link_return_time_ = distant_past;
};

}  // namespace twinrender
