#pragma once

#include "edge/admission/load_sampler.h"
#include "edge/site_admission.h"
#include "edge/stalls/freeze_quorum.h"
#include "edge/stalls/stall_aggregator.h"

namespace twinrender {

/// One edge site, without I/O: handshakes, admission, the world replica and the render workers.
///
/// The functions that take a worker_index may run on that worker's own thread. All others run on worker 0's thread.
class EdgeNode {
 public:
  /// datagram_senders has one element per worker.
  EdgeNode(TimePoint now, EdgeSettings settings, const Game& game, std::span<DatagramSender* const> datagram_senders,
           MessageSender& feed_sender, RandomSource& random);

  [[nodiscard]] Duration get_poll_interval() const { return settings_.poll_interval; }
  /// Receives the feed's connection events and messages.
  [[nodiscard]] FeedClient& get_feed() { return feed_; }
  /// Runs admission, leases and the feed. now_unix_s is the wall clock, which only tokens and renewals use.
  void poll(TimePoint now, std::int64_t now_unix_s);

  /// Loads the instances that datagrams name into the cache. It changes no result.
  void prefetch_receivers(std::size_t worker_index, std::span<const ByteView> datagrams) {
    workers_.get_worker(worker_index).prefetch_receivers(datagrams);
  }
  /// worker_index is the datagram's byte at worker_index_offset, or 0 if that names no worker. Decrypts in place.
  void handle_datagram(std::size_t worker_index, TimePoint now, const Address& source, MutableByteView datagram);
  /// Renders up to frame_count_max due frames, and returns their number. Call it again at once if that is
  /// frame_count_max.
  std::size_t poll_worker(std::size_t worker_index, TimePoint now, std::size_t frame_count_max);
  /// Encodes and sends the oldest frame that a pooled renderer has completed. Returns false if there is none.
  bool send_completed_frame(std::size_t worker_index, TimePoint now) {
    return workers_.get_worker(worker_index).send_completed_frame(now);
  }
  /// True if the host should poll the worker as soon as a datagram arrives. Its renderers' latency takes a part of each
  /// frame's deadline margin, and a wake-up costs little beside such a frame.
  [[nodiscard]] bool should_poll_on_arrival(std::size_t worker_index) const {
    return workers_.get_worker(worker_index).should_poll_on_arrival();
  }
  /// True if a worker's wake-up costs more than a frame, and only its polls give it work. Runs on any worker's thread.
  [[nodiscard]] bool has_cheap_frames() const { return has_cheap_frames_; }
  /// Reports time that the worker's thread spent outside its sleep. Admission derives the cost of a session from it.
  void record_busy_time(std::size_t worker_index, Duration busy_time);
  /// host outlives this object. Without one, admission knows only the workers' busy time.
  void set_host(EdgeHost& host) {
    host_ = &host;
    workers_.set_host(host);
    site_admission_.set_host(host);
    load_sampler_.set_baseline(host.take_sample());
  }
  [[nodiscard]] const SiteAdmission& get_admission() const { return site_admission_; }
  /// Returns the share of worker 0's time that handshakes may take.
  [[nodiscard]] double get_handshake_load() const { return site_admission_.get_handshake_load(); }

  /// Refuses arrivals and asks sessions_per_s clients to leave by ordinary handovers. They shorten their backoff as
  /// deadline approaches, which is at most 49 days ahead.
  void start_drain(double sessions_per_s, TimePoint deadline = distant_past) {
    site_admission_.start_drain(sessions_per_s);
    view_.drain_deadline = deadline;
  }
  void cancel_drain() {
    site_admission_.cancel_drain();
    view_.drain_deadline = distant_past;
  }
  /// While paused, the edge refuses optional handovers and admits joins and recoveries.
  void set_migrations_paused(bool is_paused) { site_admission_.set_migrations_paused(is_paused); }
  /// Ends every instance that was admitted with a key that keys lacks.
  void set_token_keys(std::vector<TokenKey> keys);
  [[nodiscard]] bool has_instance_of_key(std::uint32_t key_id) const { return table_.has_instance_of_key(key_id); }
  [[nodiscard]] const std::vector<SessionToken>& get_last_expiring_tokens() const {
    return handshake_server_.get_last_expiring_tokens();
  }

  /// Leaves the directory for good. The registration's ownership then becomes removed.
  void start_deregistration() { registrar_.start_deregistration(); }
  [[nodiscard]] const SiteRegistration& get_site_registration() const { return registrar_.get_registration(); }
  /// See RendererPool::get_start_failure().
  [[nodiscard]] std::optional<std::string> get_renderer_start_failure() const {
    return renderer_pool_ ? renderer_pool_->get_start_failure() : std::nullopt;
  }
  [[nodiscard]] const StallAggregator& get_stalls() const { return stalls_; }
  [[nodiscard]] EdgeStatistics get_statistics() const;
  /// Returns the load since the last call. A call within 100 ms of the last repeats its utilization.
  [[nodiscard]] SiteLoadSample take_load_sample(TimePoint now);
  /// Returns the attempts and freezes that clients reported since the last call. It retains a bounded number.
  [[nodiscard]] std::vector<ReceivedReports> take_received_reports() { return exchange_.received_reports.take_all(); }
  /// Returns the first few failures since the last call.
  [[nodiscard]] std::vector<RendererFailure> take_renderer_failures() { return exchange_.renderer_failures.take_all(); }
  [[nodiscard]] BootId get_boot_id() const { return boot_id_; }

 private:
  /// Returns true if output has a new version of the world.
  bool apply_feed_output(TimePoint now, FeedOutput output);
  /// A directory that lacks this edge, although it should be listed, is that of a restored log. Clients that took it
  /// could forget every running edge, so it waits for this edge's registration.
  bool try_accept_pending_sites();
  void run_maintenance(TimePoint now);

  EdgeSettings settings_;
  BootId boot_id_;
  FeedClient feed_;
  SiteRegistrar registrar_;
  StallAggregator stalls_;
  std::shared_ptr<const SiteList> sites_;
  std::shared_ptr<const SiteList> pending_sites_;
  Tick corrected_tick_ = 0;
  EdgeView view_;
  FeedLagMonitor lag_monitor_;
  WorkerExchange exchange_;
  InstanceTable table_;
  /// Null for a game with inline renderers. The workers detach from its slots before its destruction.
  std::unique_ptr<RendererPool> renderer_pool_;
  WorkerPool workers_;
  SiteAdmission site_admission_;
  HandshakeServer handshake_server_;

  EdgeHost unlimited_host_;
  EdgeHost* host_ = &unlimited_host_;
  CpuPacer cpu_pacer_;
  std::atomic<bool> has_cheap_frames_ = false;
  FreezeQuorum freeze_quorum_;
  TimePoint maintenance_time_;
  LoadSampler load_sampler_{workers_, settings_.poll_interval};
  TimePoint load_sample_time_;
  WorkTotals sampled_work_;
  double sampled_utilization_ = 0;
};

}  // namespace twinrender
