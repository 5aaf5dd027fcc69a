#pragma once

#include "logic/backend/event_cursor.h"
#include "logic/state/snapshot_table.h"

namespace twinrender {

/// Part of the log's format, since it decides the result of World::emit_event().
inline constexpr std::size_t outbox_size_max = 64U << 20U;

struct OutboxEvent {
  Tick tick = 0;
  ByteView payload;

  static void visit_fields(auto& self, auto& visit) { visit(self.tick, self.payload); }
};

/// The events that no backend has acknowledged. They are numbered from 1.
class Outbox {
 public:
  /// Returns what an event counts toward outbox_size_max.
  [[nodiscard]] static std::size_t get_event_size(ByteView payload) { return payload.size() + event_overhead_size; }
  [[nodiscard]] bool has_room(std::size_t size) const { return size_ + size <= outbox_size_max; }
  /// Precedes the events of an entry from format 9 on, and follows the start of its branch. See TickEntry.
  void begin_entry(std::uint64_t leader_epoch, Tick checkpoint_tick) {
    leader_epoch_ = leader_epoch;
    committed_tick_ = std::max(committed_tick_, checkpoint_tick);
  }
  void append_event(const OutboxEvent& event, FormatVersion format_version);
  void count_refused_events(std::size_t count) { header_.refused_event_count += count; }
  /// Discards the events up to last_sequence, or all if it is beyond them.
  void acknowledge_events(std::uint64_t last_sequence);
  /// seed must differ from that of any other branch that starts from this state.
  void start_branch(std::uint64_t seed);
  /// Precedes start_branch() if the last entries may have been uncommitted in another history.
  void record_uncertain_end();
  /// Gives an outbox without a branch the oldest one of other, so that the cursors of other stay related to it.
  void inherit_first_branch(const Outbox& other);

  /// Appends the encodings of the events after last_sequence, which is not below get_acknowledged_sequence(), up to
  /// last_tick and count_max, and until output has size_max bytes. Returns their number.
  std::size_t read_events(std::uint64_t last_sequence, Tick last_tick, std::size_t count_max, std::size_t size_max,
                          Bytes& output) const;
  /// Returns the position after the last event.
  [[nodiscard]] const EventCursor& get_end() const { return header_.end; }
  [[nodiscard]] std::uint64_t get_acknowledged_sequence() const { return header_.acknowledged_sequence; }
  [[nodiscard]] std::uint64_t get_refused_event_count() const { return header_.refused_event_count; }
  [[nodiscard]] std::size_t get_size() const { return size_; }
  /// Covers every event that was ever appended, so an equal hash confirms all of them. It is 0 before the first.
  [[nodiscard]] std::uint64_t get_hash() const;

  /// The state that format 9 has added, which belongs to the snapshot's header.
  void save_lineage(WireWriter& writer) const { writer(header_.end.lineage, committed_tick_); }
  void load_lineage(WireReader& reader) { reader(header_.end.lineage, committed_tick_); }

  /// See SnapshotTable.
  void save(WireWriter& writer) const {
    writer(header_);
    chunks_.save(writer);
  }
  void start_snapshot() { chunks_.start_snapshot(encode_message(header_)); }
  bool append_snapshot_part(Bytes& output) { return chunks_.append_snapshot_part(output); }
  [[nodiscard]] bool load_part(WireReader& reader);

 private:
  /// Covers an event's tick and length.
  static constexpr std::size_t event_overhead_size = 10;
  static constexpr std::uint64_t chunk_event_count = 64;

  struct Header {
    EventCursor end;
    std::uint64_t acknowledged_sequence = 0;
    std::uint64_t event_hash = 0;
    std::uint64_t refused_event_count = 0;

    static void visit_fields(auto& self, auto& visit) {
      visit(self.end, self.acknowledged_sequence, self.event_hash, self.refused_event_count);
    }
  };

  /// It stays until all its events are acknowledged.
  struct Chunk {
    std::uint64_t id = 0;  ///< The number of earlier events, divided by chunk_event_count.
    Bytes events;          ///< OutboxEvent records.
    std::uint64_t size = 0;

    static void visit_fields(auto& self, auto& visit) { visit(self.id, self.events, self.size); }
  };

  Header header_;
  SnapshotTable<Chunk> chunks_;
  std::size_t size_ = 0;
  std::uint64_t leader_epoch_ = 0;  ///< Of the current entry.
  Tick committed_tick_ = 0;         ///< The entries up to it were committed before a later one was sealed.
};

}  // namespace twinrender
