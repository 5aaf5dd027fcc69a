#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "logic/state/snapshot_table.h"
#include "protocol/feed_messages.h"

namespace twinrender {

/// Session and tombstone lifetimes count log entries, not ticks, so that an outage does not advance them.
/// The session timeout is the longest radio outage after which a player resumes, plus the age that its last renewal may
/// have when the outage begins.
inline constexpr std::uint64_t session_timeout_entry_count = 122 * ticks_per_second;
// An edge that fails loses the renewal that it has not committed yet.
static_assert((120s + 2 * session_renewal_interval) / 1s * ticks_per_second <= session_timeout_entry_count);
/// Applies to entries up to version 5.
inline constexpr std::uint64_t version_5_session_timeout_entry_count = 120 * ticks_per_second;
inline constexpr std::uint64_t tombstone_entry_count = 60 * ticks_per_second;
/// Each entry checks one of this many slices of the sessions for expiry.
inline constexpr std::uint64_t expiry_slice_count = 64;

struct Instance {
  StreamEpoch epoch = 0;
  BootId boot_id = 0;

  bool operator==(const Instance&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.epoch, self.boot_id); }
};

using InstanceList = absl::InlinedVector<Instance, 2>;

/// The alignment keeps it within two cache lines.
struct alignas(table_alignment) Session {
  SessionId id = 0;
  std::uint64_t activity_entry_number = 0;  ///< The last entry with an input, attach or renewal.
  IncarnationId incarnation_id = 0;
  IncarnationStart incarnation_start;
  IncarnationNumber incarnation_number = 0;
  StreamEpoch highest_epoch = 0;
  InstanceList instances;  ///< In ascending epoch order. Only SessionTable::set_instances() changes it.
  InputProgress inputs;

  [[nodiscard]] bool has_instance(const Instance& instance) const {
    return std::ranges::count(instances, instance) > 0;
  }
  [[nodiscard]] bool is_expired(std::uint64_t entry_number,
                                std::uint64_t timeout_entry_count = session_timeout_entry_count) const {
    return entry_number - activity_entry_number >= timeout_entry_count;
  }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.id, self.activity_entry_number, self.highest_epoch, self.instances, self.inputs, self.incarnation_id,
          self.incarnation_number, self.incarnation_start);
  }
};

/// The open sessions and the tombstones of the recently closed ones. A Session pointer is valid until the next open()
/// or close().
class SessionTable {
 public:
  [[nodiscard]] const Session* find(SessionId session_id) const { return sessions_.find(session_id); }
  [[nodiscard]] Session* find(SessionId session_id) { return sessions_.find(session_id); }
  /// Every replica has the same order. open() appends, and close() moves the last session to the vacated index.
  [[nodiscard]] auto get_records() const { return sessions_.get_records(); }
  [[nodiscard]] Session& get_mutable_record(std::size_t index) { return sessions_.get_mutable_record(index); }
  [[nodiscard]] std::uint32_t get_index(const Session& session) const { return sessions_.get_index(session.id); }
  void prefetch_sessions(std::span<const SessionId> session_ids) const;
  /// Returns false if the session has a tombstone, or had one that may have been discarded since request_tick.
  [[nodiscard]] bool can_open(SessionId session_id, Tick request_tick) const;
  /// For a session that is not open, returns a tick since which it has not been.
  [[nodiscard]] Tick get_closing_tick_max(SessionId session_id) const;
  Session& open(SessionId session_id);
  void close(SessionId session_id, std::uint64_t entry_number, Tick tick);
  void set_instances(Session& session, std::span<const Instance> instances);
  void set_incarnation_numbers(IncarnationNumber number);

  /// Gives every session a whole timeout from entry_number.
  void renew_all_sessions(std::uint64_t entry_number);
  /// Renews all sessions, and discards every tombstone.
  void reset_lifetimes(std::uint64_t entry_number);
  void discard_tombstones(std::uint64_t entry_number);
  /// Returns the expired sessions of this entry's slice.
  [[nodiscard]] std::vector<SessionId> find_expired(std::uint64_t entry_number,
                                                    std::uint64_t timeout_entry_count) const;
  /// Returns the sessions with an instance on the edge, in ascending order.
  [[nodiscard]] std::vector<SessionId> list_sessions(BootId boot_id) const;
  /// Returns the number of sessions whose oldest instance, the displayed one, is on none of live_boot_ids.
  [[nodiscard]] std::size_t count_orphaned_sessions(const absl::btree_set<BootId>& live_boot_ids) const;
  [[nodiscard]] std::size_t get_session_count() const { return sessions_.get_records().size(); }
  /// Returns the number of sessions without an instance.
  [[nodiscard]] std::size_t count_detached_sessions() const { return get_session_count() - attached_session_count_; }
  [[nodiscard]] std::size_t get_instance_count() const { return instances_by_edge_.size(); }

  void save(WireWriter& writer) const;
  /// See SnapshotTable.
  void start_snapshot();
  bool append_snapshot_part(Bytes& output) { return sessions_.append_snapshot_part(output); }
  [[nodiscard]] bool load_part(WireReader& reader, std::uint32_t snapshot_version);
  [[nodiscard]] std::size_t estimate_snapshot_size() const { return sessions_.estimate_snapshot_size(); }

 private:
  struct Tombstone {
    SessionId session_id = 0;
    std::uint64_t entry_number = 0;
    Tick tick = 0;

    static void visit_fields(auto& self, auto& visit) { visit(self.session_id, self.entry_number, self.tick); }
  };

  void index_instances(const Session& session);

  /// The order follows from the log alone, so snapshots and the expiry scan need no sorting.
  SnapshotTable<Session> sessions_;
  std::deque<Tombstone> tombstones_;  ///< Oldest first.
  Tick request_tick_min_ = 0;

  absl::flat_hash_map<SessionId, Tick> closing_ticks_;
  absl::btree_set<std::tuple<BootId, SessionId, StreamEpoch>> instances_by_edge_;
  std::size_t attached_session_count_ = 0;
};

}  // namespace twinrender
