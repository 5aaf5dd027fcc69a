#pragma once

#include <functional>

#include "protocol/handshake_messages.h"
#include "protocol/site.h"

namespace twinrender {

/// An older status no longer tells whether a site is alive, and is probed for again.
inline constexpr Duration status_lifetime = 400ms;
/// The interval between the transmissions of an unanswered probe or attach request, after the first round trip.
inline constexpr Duration retransmission_interval = 10ms;
/// The silence after which a source is suspect, or a probed server counts as down while others reply. It outlasts two
/// lost frames and their jitter.
inline constexpr Duration silence_timeout = 45ms;

/// A server and the result of its probes.
struct Candidate {
  SiteDescriptor site;
  std::uint32_t tag = 0;  ///< Identifies the site in replies.
  std::optional<SiteStatus> status;
  TimePoint status_time = distant_past;
  Duration round_trip{};

  [[nodiscard]] bool has_fresh_status(TimePoint now) const { return now - status_time < status_lifetime; }
};

/// Decides which of a list of ranked sites to probe when. A site is probed once per status_lifetime. Retransmissions
/// share one token bucket and go to the best-ranked and longest-waiting sites, which bounds the traffic of an outage.
class ProbeScheduler {
 public:
  using SendFunction = std::function<void(const Candidate&)>;

  /// The number of retransmissions in a burst. The bucket gains one token per tick.
  static constexpr int token_count_max = 16;

  explicit ProbeScheduler(Duration expected_round_trip) : expected_round_trip_(expected_round_trip) {}

  /// sites is ordered best first. A site keeps its probe results, and a new one takes the tag after last_tag.
  void set_sites(SiteList sites, std::uint32_t& last_tag);
  /// Sends the due probes of the best site_count sites.
  void send_probes(TimePoint now, std::size_t site_count, const SendFunction& send);
  /// Returns the candidate that sent reply, or null if reply is ignored.
  const Candidate* handle_reply(TimePoint now, const HandshakeReply& reply);
  /// Makes every site's probe due.
  void expire_statuses();

  [[nodiscard]] std::size_t get_site_count() const { return entries_.size(); }
  [[nodiscard]] const Candidate& get_candidate(std::size_t rank) const { return entries_[rank].candidate; }
  /// True if the site has no fresh status, and has had less than timeout to reply while the link worked.
  [[nodiscard]] bool is_reply_pending(TimePoint now, std::size_t rank, Duration timeout) const;

 private:
  struct Entry {
    Candidate candidate;
    /// Of the first probe since the last status.
    std::optional<TimePoint> first_probe_time;
    TimePoint retransmission_time;
    /// When the first unexpectedly slow reply came. Only a probe sent since then shows the path's round trip.
    std::optional<TimePoint> slow_reply_time;
    /// The send time of the newest probe that has been answered.
    TimePoint answered_probe_time = distant_past;
  };

  [[nodiscard]] bool try_take_token(TimePoint now);

  Duration expected_round_trip_;
  std::vector<Entry> entries_;
  /// The bucket holds one token for each tick since then, up to token_count_max.
  TimePoint bucket_empty_time_ = distant_past;
  TimePoint reply_time_ = distant_past;
  /// Of the first reply after status_lifetime without any.
  TimePoint link_return_time_ = distant_past;
};

}  // namespace twinrender
