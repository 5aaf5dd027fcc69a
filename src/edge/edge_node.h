#pragma once

#include "edge/edge_settings.h"
#include "edge/replica/feed_client.h"
#include "protocol/handover.h"

namespace twinrender {

/// The host calls EdgeNode::poll() and EdgeNode::poll_worker() at this interval. Each wake-up costs as much as several
/// frames, so the edge is driven by this timer and not by packet arrivals.
inline constexpr Duration edge_poll_interval = 4ms;

struct EdgeStatistics {
  Tick state_tick = 0;
  Duration feed_lag{};
  bool is_ready = false;  ///< The feed is current, so the edge can admit.
  bool is_draining = false;
  bool are_migrations_paused = false;
  std::uint32_t instance_count = 0;          ///< Served sessions, twins and reservations.
  std::uint32_t twin_count = 0;              ///< Instances that no client displays yet.
  std::uint32_t incoming_overlap_count = 0;  ///< Handovers in progress to this site.
  std::uint32_t outgoing_overlap_count = 0;  ///< Handovers in progress from this site.
  std::uint32_t capacity = 0;                ///< The lower of max_sessions and what the measured cost allows.
  std::uint64_t rendered_frame_count = 0;
  std::uint64_t predicted_frame_count = 0;
  std::uint64_t retransmitted_frame_count = 0;
  std::uint64_t sent_byte_count = 0;
  std::uint64_t rejected_datagram_count = 0;  ///< Malformed, unauthenticated or replayed.
  std::uint64_t rate_limited_input_count = 0;
  std::uint64_t admitted_count = 0;
  std::uint64_t refused_count = 0;
  FeedStatistics feed;
};

struct LoadSample {
  std::uint32_t peak_instance_count = 0;
  double utilization = 0;
};

struct ReportedAttempt {
  SessionId session_id = 0;
  AttemptSummary summary;
};

/// One edge site, without I/O: handshakes, admission, the world replica and the render workers.
///
/// The functions that take a worker_index may run on that worker's own thread. All others run on worker 0's thread.
class EdgeNode {
 public:
  /// datagram_senders has one element per worker.
  EdgeNode(TimePoint now, EdgeSettings settings, const Game& game, std::span<DatagramSender* const> datagram_senders,
           MessageSender& feed_sender, RandomSource& random);
  ~EdgeNode();

  /// Receives the feed's connection events and messages.
  [[nodiscard]] FeedClient& get_feed();
  /// Runs admission, leases and the feed. now_unix_s is the wall clock, which only token expiry uses.
  void poll(TimePoint now, std::int64_t now_unix_s);

  /// worker_index is the datagram's byte at worker_index_offset, or 0 if that names no worker. Decrypts in place.
  void handle_datagram(std::size_t worker_index, TimePoint now, const Address& source, MutableByteView datagram);
  /// Renders up to frame_count_max due frames by earliest deadline, and returns their number. Call it again at once
  /// if that is frame_count_max.
  std::size_t poll_worker(std::size_t worker_index, TimePoint now, std::size_t frame_count_max);
  /// Reports time that the worker's thread spent outside its sleep. Admission derives the cost of a session from it.
  void record_busy_time(std::size_t worker_index, Duration busy_time);

  /// Refuses arrivals and asks sessions_per_s clients to leave by ordinary handovers.
  void start_drain(double sessions_per_s);
  void cancel_drain();
  /// While paused, the edge refuses optional handovers and admits joins and recoveries.
  void set_migrations_paused(bool is_paused);
  void set_token_keys(std::vector<TokenKey> keys);

  [[nodiscard]] EdgeStatistics get_statistics() const;
  /// Returns the load since the last call.
  [[nodiscard]] LoadSample take_load_sample(TimePoint now);
  /// Returns the attempts that clients reported since the last call. It retains a bounded number.
  [[nodiscard]] std::vector<ReportedAttempt> take_reported_attempts();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinrender
