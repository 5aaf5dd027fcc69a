// The messages between an edge and a logic node. docs/feed.md describes the protocol.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "protocol/commands.h"
#include "protocol/history_id.h"
#include "protocol/input_deferral.h"
#include "protocol/input_digest.h"
#include "protocol/log_position.h"
#include "protocol/protocol_versions.h"
#include "protocol/tick_clock.h"
#include "protocol/wire.h"
#include "twinrender/entity.h"

namespace twinrender {

inline constexpr ProtocolVersions feed_protocol_versions{.min = 7, .max = 7};

/// Rises with each subscription of an edge process. 0 means none.
using SubscriptionId = std::uint32_t;

/// Asks for the data of OmittedRecords. A node answers it at once, with or without a subscription.
struct RecordRequest {
  std::uint64_t id = 0;
  SessionId session_id = 0;
  std::vector<RecordKey> keys;

  static void visit_fields(auto& self, auto& visit) { visit(self.id, self.session_id, self.keys); }
};

/// Of one FeedRequest.
inline constexpr std::size_t record_request_count_max = 64;

/// Every message from an edge. It restates the connection's whole state, so a node needs no handshake.
struct FeedRequest {
  ProtocolVersions protocol_versions = feed_protocol_versions;
  std::int32_t view_range_cm = 0;  ///< Defines the grid, so it must equal the node's.
  BootId boot_id = 0;
  /// A new nonzero value requests a snapshot and the ticks after it.
  SubscriptionId subscription_id = 0;
  /// Acknowledges the FeedUpdates of this connection, of all its subscriptions.
  std::uint64_t received_update_count = 0;
  std::optional<Duration> ping_time;
  ByteView commands;  ///< Command records.
  /// The ClusterId that the edge belongs to, or 0 while it asks for it.
  std::uint64_t cluster_id = 0;
  /// The newest that the edge has passed to its clients. See AdvanceClockCommand.
  Tick seen_tick = 0;
  std::uint64_t seen_clock_epoch = 0;
  /// That of the edge's GameProfile, which may differ from the node's. It selects the tiles of crowded cells.
  std::uint32_t visible_entity_count_max = 0;
  /// That of the FeedUpdate with the highest tick that the edge has received from any node.
  TaggedPosition seen_position;
  /// The cluster that sent that update. After a restore into a new cluster, it differs from cluster_id.
  std::uint64_t seen_cluster_id = 0;
  /// Selects the sites that a subscription gets, which are all without it. Only a request that starts one needs it.
  std::optional<GeoPosition> site_position;
  /// Permits FeedUpdate::omitted_records.
  bool can_fetch_records = false;
  std::vector<RecordRequest> record_requests;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.protocol_versions, self.view_range_cm, self.boot_id, self.subscription_id, self.received_update_count,
          self.ping_time, self.commands, self.cluster_id, Compact(self.seen_tick), Compact(self.seen_clock_epoch),
          Compact(self.visible_entity_count_max), self.seen_position, self.seen_cluster_id, self.site_position,
          self.can_fetch_records, self.record_requests);
  }
  static constexpr std::size_t fixed_field_count = 3;
};
template <>
inline constexpr Encoding message_encoding<FeedRequest> = Encoding::tagged;

/// A member of the logic tier.
struct FeedNode {
  std::uint64_t id = 0;
  std::string address;
  bool is_voter = false;

  bool operator==(const FeedNode&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.id, self.address, self.is_voter); }
};

struct FeedPong {
  Duration ping_time{};
  TickClockReading clock;
  Tick applied_tick = 0;
  std::uint64_t cluster_id = 0;
  /// The ids that a copy of this cluster from before its migration can get. Present if the request has no cluster_id.
  std::vector<std::uint64_t> cluster_aliases;
  /// Present if they have changed since the last entry. The next may need a moved voter, which awaits the edges.
  std::vector<FeedNode> members;
  /// The request's cluster_id if this node's world descends from that cluster's, and otherwise 0.
  std::uint64_t predecessor_id = 0;
  /// The clusters whose world this one continues or has replaced, by `recover` or `restore`.
  std::vector<std::uint64_t> ancestor_ids;
  /// The age of this process, if it has taken part in the bootstrap of its cluster, and has ancestor_ids.
  std::optional<Duration> bootstrap_age;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.ping_time, self.clock, self.applied_tick, self.cluster_id, self.cluster_aliases, self.members,
          self.predecessor_id, self.ancestor_ids, self.bootstrap_age);
  }
};

/// The effect of a session's inputs so far. The logic tier and the edges compute it alike.
struct InputProgress {
  InputSequence input_sequence = 0;
  std::uint32_t input_digest = 0;
  /// The ticks of the last inputs, ending with input_sequence, which the client has not confirmed.
  absl::InlinedVector<Tick, 3> unconfirmed_ticks;

  /// Records the next input, and retains the ticks of at most the last unconfirmed_count inputs.
  void append_input(Tick tick, std::size_t unconfirmed_count, ByteView payload) {
    input_digest = update_input_digest(input_digest, ++input_sequence, tick, payload);
    const std::size_t earlier_count = std::clamp<std::size_t>(unconfirmed_count, 1, unconfirmed_ticks.size() + 1) - 1;
    unconfirmed_ticks.erase(unconfirmed_ticks.begin(), unconfirmed_ticks.end() - earlier_count);
    unconfirmed_ticks.push_back(tick);
  }

  bool operator==(const InputProgress&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.input_sequence, self.input_digest, self.unconfirmed_ticks);
  }
};

/// A session's next input.
struct FeedInput {
  SessionId session_id = 0;
  std::uint16_t unconfirmed_count = 0;  ///< Including this input.
  ByteView payload;

  static void visit_fields(auto& self, auto& visit) { visit(self.session_id, self.unconfirmed_count, self.payload); }
  static constexpr std::size_t fixed_field_count = 3;
};

/// Calls visit(column, row). A cell's are near 0, so each is encoded as a Varint of its zigzag code.
template <typename Key>
void visit_cell_key(Key& key, auto&& visit) {
  const auto encode_index = [](std::uint32_t index) { return Varint{index << 1U ^ (0 - (index >> 31U))}; };
  Varint column = encode_index(key >> 32U);
  Varint row = encode_index(key);
  visit(column, row);
  if constexpr (!std::is_const_v<Key>) {
    const auto decode_index = [](std::uint32_t code) { return std::uint64_t{code >> 1U ^ (0 - (code & 1U))}; };
    key = decode_index(column.value) << 32U | decode_index(row.value);
  }
}

/// The changes of one cell. A cell that the edge does not hold counts as empty.
struct CellChange {
  std::uint64_t cell_key = 0;
  ByteView edits;  ///< See world/cell_edits.h.

  static void visit_fields(auto& self, auto& visit) {
    visit_cell_key(self.cell_key, [&](Varint& column, Varint& row) { visit(column, row, self.edits); });
  }
  static constexpr std::size_t fixed_field_count = 3;
};

/// One of the records of a session's account.
struct RecordChange {
  SessionId session_id = 0;
  RecordKey key = 0;
  std::optional<ByteView> data;  ///< Absent for a removal.

  static void visit_fields(auto& self, auto& visit) { visit(self.session_id, self.key, self.data); }
};

/// A record without its data.
struct OmittedRecord {
  RecordKey key = 0;
  std::uint64_t digest = 0;  ///< See compute_record_digest().
  std::uint16_t size = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.key, self.digest, self.size); }
  static constexpr std::size_t fixed_field_count = 3;
};

/// Records of a session's account that the edge has from an earlier update, or else must fetch.
struct OmittedRecords {
  SessionId session_id = 0;
  std::vector<OmittedRecord> records;

  static void visit_fields(auto& self, auto& visit) { visit(self.session_id, self.records); }
};

/// The requested records as the node has them now, which may differ from any update's. It is empty unless the session
/// has an instance on the edge.
struct RecordReply {
  std::uint64_t request_id = 0;
  std::vector<RecordChange> records;

  static void visit_fields(auto& self, auto& visit) { visit(self.request_id, self.records); }
};

/// A session at the end of a tick in which its instances on the edge changed.
struct SessionSnapshot {
  SessionId session_id = 0;
  absl::InlinedVector<StreamEpoch, 2> epochs;  ///< Ascending. Empty if the session has left the edge.
  InputProgress inputs;
  std::uint64_t avatar_cell_key = 0;
  IncarnationId incarnation_id = 0;
  IncarnationNumber incarnation_number = 0;
  IncarnationStart incarnation_start;
  AccountId account_id = 0;

  /// A lagging edge's sessions have many unconfirmed ticks, so each is encoded as the distance from its predecessor.
  template <typename Self>
  static void visit_fields(Self& self, auto& visit) {
    absl::InlinedVector<Varint, 4> tick_distances;
    for (Tick previous_tick = 0; const Tick tick : self.inputs.unconfirmed_ticks) {
      tick_distances.push_back({tick - std::exchange(previous_tick, tick)});
    }
    visit_cell_key(self.avatar_cell_key, [&](Varint& column, Varint& row) {
      visit(self.session_id, self.epochs, Compact(self.inputs.input_sequence), self.inputs.input_digest, tick_distances,
            self.incarnation_id, Compact(self.incarnation_number), self.incarnation_start, column, row,
            self.account_id);
    });
    if constexpr (!std::is_const_v<Self>) {
      self.inputs.unconfirmed_ticks.clear();
      for (Tick tick = 0; const Varint distance : tick_distances) {
        self.inputs.unconfirmed_ticks.push_back(tick += distance.value);
      }
    }
  }
  static constexpr std::size_t fixed_field_count = 10;
};

/// A change of the edge's part of the site directory.
using SiteChange = std::variant<RegisterSiteCommand, RemoveSiteCommand>;

/// One log entry's effect on an edge's replica. The fields apply in their order here.
struct FeedUpdate {
  SubscriptionId subscription_id = 0;
  TickClockReading clock;
  Tick tick = 0;
  Tick previous_tick = 0;    ///< Of the preceding log entry, also in a snapshot.
  bool is_snapshot = false;  ///< The update applies to an empty replica and an empty site directory.
  ByteView cell_changes;     ///< CellChange records.
  std::vector<std::uint64_t> dropped_cell_keys;
  ByteView inputs;  ///< FeedInput records. Those of a session that the edge does not hold yet are ignored.
  std::vector<SessionSnapshot> sessions;
  std::vector<AttachRejection> rejections;
  std::vector<SiteChange> site_changes;
  DeferredShare deferred_share = 0;
  /// Present if the entry held a registration of this edge.
  std::optional<SiteLease> site_lease;
  /// The committed membership in a snapshot and after a change. Otherwise empty.
  std::vector<FeedNode> members;
  /// Present if the entry held a ReportStallsCommand of this edge.
  std::optional<StallDigest> stall_digest;
  /// A diverged node may have sent wrong states up to this tick, and a majority has outvoted it. Otherwise 0.
  Tick corrected_tick = 0;
  /// Present in a snapshot, and when it changes.
  std::optional<HistoryId> history_id;
  TaggedPosition position;  ///< Of the entry.
  /// Active at the end of the entry, or 0 until the cluster's first edge has registered.
  ContentVersion content_version = 0;
  /// For the sessions that the edge holds. A SessionSnapshot starts without records.
  std::vector<RecordChange> record_changes;
  /// Like record_changes, for the records whose data would delay the tick.
  std::vector<OmittedRecords> omitted_records;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.subscription_id, self.clock, self.tick, self.previous_tick, self.is_snapshot, self.cell_changes,
          self.dropped_cell_keys, self.inputs, self.sessions, self.rejections, self.site_changes, self.deferred_share,
          self.site_lease, self.members, self.stall_digest, Compact(self.corrected_tick), self.history_id,
          self.position, self.content_version, self.record_changes, self.omitted_records);
  }
  static constexpr std::size_t fixed_field_count = 1;
};

using FeedResponse = std::variant<FeedPong, FeedUpdate, RecordReply>;
template <>
inline constexpr Encoding message_encoding<FeedResponse> = Encoding::tagged;

/// Calls visit(Record&, ByteView encoding) for each of the concatenated records. Returns false, after the records
/// before it, at the first one that is malformed, or has an unknown type unless should_skip_unknown_types.
template <typename Record>
[[nodiscard]] bool visit_records(ByteView records, auto&& visit, bool should_skip_unknown_types = false) {
  while (!records.empty()) {
    Record record;
    WireReader reader(records);
    reader(record);
    if (reader.is_valid()) {
      visit(record, records.first(records.size() - reader.get_remainder().size()));
    } else if (reader.get_status() == DecodeStatus::malformed || !should_skip_unknown_types) {
      return false;
    }
    records = reader.get_remainder();
  }
  return true;
}

}  // namespace twinrender
