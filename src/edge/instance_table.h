#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "edge/admission/frame_rate_limit.h"
#include "edge/admission/reservation.h"
#include "edge/edge_view.h"
#include "edge/instance_record.h"
#include "edge/replica/feed_client.h"

namespace twinrender {

struct InstanceCounts {
  std::uint32_t twin_count = 0;
  std::uint32_t incoming_overlap_count = 0;
  std::uint32_t outgoing_overlap_count = 0;
  std::uint32_t stalled_session_count = 0;
  std::uint32_t stereo_instance_count = 0;
  std::uint32_t limited_instance_count = 0;  ///< By limit_frame_rates(), or throttled by their worker.
};

/// What the table holds of one session, relative to one incarnation.
struct SessionInstances {
  /// Of the incarnation's instances, or 0 without one.
  StreamEpoch highest_epoch = 0;
  /// Of the instances of all incarnations.
  TimePoint latest_admission_time = distant_past;
  /// The incarnation has closed the session, and the log does not show it yet.
  bool is_closing = false;
  /// The log has yet to decide on an attach of another incarnation.
  bool has_other_pending_attach = false;
};

/// The instances that a site has admitted. It keeps them equal to the site's instances in the log: it repeats each
/// attach and close until it commits, ends an instance that the log has ended, and detaches one that only the log has.
/// A session has at most one instance per epoch here, since a datagram's header names no incarnation.
class InstanceTable {
 public:
  InstanceTable(FeedClient& feed, std::size_t worker_count) : feed_(feed), reservation_pool_(worker_count) {}

  [[nodiscard]] const InstanceRecord* find(SessionId session_id, StreamEpoch epoch) const;
  [[nodiscard]] SessionInstances get_session_instances(SessionId session_id, IncarnationId incarnation_id) const;
  [[nodiscard]] bool has_displayed_join(SessionId session_id, TimePoint admission_time_min) const;
  /// Removes the instances of attach's incarnation except its source_epoch, as the command will do in the log.
  void remove_superseded(const AttachCommand& attach);
  void insert_instance(TimePoint now, std::shared_ptr<InstanceRecord> record, Reservation reservation,
                       AttachCommand attach);

  /// Detaches an instance that its client has left, since a dead edge cannot. It would keep the session open.
  void detach_remote_instance(TimePoint now, const DetachCommand& detach);
  void handle_rejection(const AttachRejection& rejection);
  void reconcile_instances(TimePoint now, const EdgeView& view);
  /// If the state ends a pause of the feed, it repeats the pending attaches at once, since a failover has lost them.
  void handle_new_state(TimePoint now, const EdgeView& view);
  void drop_newest_twin();
  /// Returns its view count, or 0 if no instance has InstanceRecord::is_silent.
  std::uint32_t end_silent_instance();
  /// Lets the instances on trial send frames, or ends them.
  void end_trials(bool have_passed);
  void end_instances_of_key(std::uint32_t token_key_id);
  [[nodiscard]] bool has_instance_of_key(std::uint32_t token_key_id) const;
  /// Asks up to count more clients to hand over.
  void request_departures(std::size_t count);
  /// Asks the count oldest displayed instances to hand over, and withdraws the request from all others. An overloaded
  /// worker prefers those, so their handovers do not freeze. It first chooses worker_counts[i] instances of worker i,
  /// and relayed_count of browsers.
  void set_departure_count(std::size_t count, std::vector<std::size_t> worker_counts, std::size_t relayed_count);
  /// Sets StreamStatus::should_evacuate for up to count more displayed instances.
  void request_evacuations(std::size_t count);
  void cancel_evacuations();
  /// Applies limit to the most recently admitted instances, and restores the full rate of all others. It spares both
  /// sides of a handover, which would otherwise take several times as long. worker_limits[i] applies likewise to
  /// the instances of worker i. Returns the number of limited instances.
  std::size_t limit_frame_rates(const FrameRateLimit& limit, std::span<const FrameRateLimit> worker_limits);

  /// Counts a stereo instance twice, as do the counts that set_departure_count() and limit_frame_rates() take.
  [[nodiscard]] std::size_t get_size() const { return reservation_pool_.get_reservation_count(); }
  /// Returns the part of get_size() that has InstanceRecord::is_relayed.
  [[nodiscard]] std::size_t count_relayed_instances() const;
  [[nodiscard]] TimePoint get_state_time() const { return state_time_; }
  [[nodiscard]] ReservationPool& get_reservation_pool() { return reservation_pool_; }
  [[nodiscard]] InstanceCounts count_by_role() const;
  /// Returns the loss that most displayed instances reach, or 0 if they are too few to imply a shared cause.
  [[nodiscard]] double compute_median_loss_share() const;

 private:
  using Key = std::pair<SessionId, StreamEpoch>;
  struct Entry {
    std::shared_ptr<InstanceRecord> record;
    /// Absent once the entry only repeats a close.
    std::optional<Reservation> reservation;
    AttachCommand attach;
    TimePoint admission_time;
    /// The last state tick that showed the instance. Absent until its attach has committed.
    std::optional<Tick> live_tick;
    TimePoint next_submit_time;
    bool has_detached_source = false;
    int close_repeat_count = 0;
    Tick live_restore_tick = 0;  ///< HistoryId::restore_tick at live_tick.
  };
  struct RepeatedDetach {
    DetachCommand command;
    TimePoint next_submit_time;
    int submit_count = 1;
  };
  using Entries = absl::btree_map<Key, Entry>;

  /// Returns false if entry is to be removed.
  bool reconcile_instance(TimePoint now, const EdgeView& view, Entry& entry);
  /// Returns false once the repeats are exhausted. session may be null.
  bool repeat_close(TimePoint now, const SessionView* session, Entry& entry);
  void repeat_attach(TimePoint now, Entry& entry);
  void repeat_detaches(TimePoint now);
  void detach_orphans(const WorldVersion& version);
  /// Submits nothing for an instance whose close is pending, since a close needs a live instance.
  void submit_detach(const DetachCommand& detach);
  Entries::iterator remove_entry(Entries::iterator entry);

  FeedClient& feed_;
  ReservationPool reservation_pool_;
  Entries entries_;
  std::deque<RepeatedDetach> repeated_detaches_;  ///< By next_submit_time.
  TimePoint next_orphan_check_time_ = distant_past;
  TimePoint state_time_ = distant_past;  ///< Of the last handle_new_state().
};

}  // namespace twinrender
