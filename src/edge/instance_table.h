#pragma once

#include <absl/container/btree_map.h>

#include "edge/admission/reservation.h"
#include "edge/edge_view.h"
#include "edge/instance_record.h"
#include "edge/replica/feed_client.h"

namespace twinrender {

struct InstanceCounts {
  std::uint32_t twin_count = 0;
  std::uint32_t incoming_overlap_count = 0;
  std::uint32_t outgoing_overlap_count = 0;
};

/// The instances that a site has admitted. It keeps them equal to the site's instances in the log: it repeats each
/// attach until it commits, ends an instance that the log has ended, and detaches one that only the log still has.
class InstanceTable {
 public:
  InstanceTable(FeedClient& feed, std::size_t worker_count) : feed_(feed), reservation_pool_(worker_count) {}

  [[nodiscard]] const InstanceRecord* find(SessionId session_id, StreamEpoch epoch) const;
  /// Returns 0 if the session has no instance here.
  [[nodiscard]] StreamEpoch get_highest_epoch(SessionId session_id) const;
  /// Returns whether the session has an instance here that was admitted after time.
  [[nodiscard]] bool has_admitted_since(SessionId session_id, TimePoint time) const;
  /// Removes the session's instances except source_epoch, as the attach record will do in the log.
  void remove_superseded(SessionId session_id, StreamEpoch source_epoch);
  void insert(TimePoint now, std::shared_ptr<InstanceRecord> record, Reservation reservation, AttachCommand attach);

  void handle_rejection(const AttachRejection& rejection);
  void reconcile(TimePoint now, const EdgeView& view);
  void drop_newest_twin();
  /// Asks up to count more clients to hand over.
  void request_departures(std::size_t count);
  /// Asks exactly count displayed instances to hand over, and withdraws the request from all others.
  void set_departure_count(std::size_t count);

  [[nodiscard]] std::size_t get_size() const { return entries_.size(); }
  [[nodiscard]] ReservationPool& get_reservation_pool() { return reservation_pool_; }
  [[nodiscard]] InstanceCounts count_by_role() const;

 private:
  using Key = std::pair<SessionId, StreamEpoch>;
  struct Entry {
    std::shared_ptr<InstanceRecord> record;
    Reservation reservation;
    AttachCommand attach;
    TimePoint admission_time;
    bool is_committed = false;
    TimePoint next_submit_time;
    int source_detach_count = 0;
  };
  using Entries = absl::btree_map<Key, Entry>;

  void reconcile_entry(TimePoint now, const EdgeView& view, Entry& entry);
  Entries::iterator remove(Entries::iterator entry);

  FeedClient& feed_;
  ReservationPool reservation_pool_;
  Entries entries_;
  TimePoint next_orphan_check_time_ = distant_past;
};

}  // namespace twinrender
