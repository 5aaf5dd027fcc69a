#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "logic/backend/backend_queue.h"
#include "logic/pending_session_changes.h"

namespace twinrender {

/// Collects the commands of one leader's term into entries, without the repeats that are applied or in flight.
/// Inputs that exceed an entry's limits wait for later entries, in order of arrival. All sizes are those of
/// Command records, although an entry holds most inputs as the shorter IndexedInput. A close waits for its session's
/// inputs.
class Sequencer {
 public:
  /// state must have applied every entry of earlier terms, and receive no entries but this sequencer's.
  explicit Sequencer(const LogicState& state) : state_(state) {}

  /// Speeds up add_command() for the inputs of these sessions.
  void prefetch_sessions(std::span<const SessionId> session_ids) const {
    state_.get_sessions().prefetch_sessions(session_ids);
    inputs_.prefetch_records(session_ids);
  }
  void set_limits(const LoadLimits& limits) { limits_ = limits; }
  /// Bounds the inputs of an entry. It must be at least 1.
  /// count is predicted from the recent entries, so the next one takes fewer inputs if those had far fewer.
  void set_input_count_max(std::size_t count);
  /// Its entries hold only the commands and fields of this version, which must not decrease.
  void set_format_version(FormatVersion version) { format_version_ = version; }
  [[nodiscard]] FormatVersion get_format_version() const { return format_version_; }
  /// Makes inputs wait for an entry after tick.
  void hold_inputs_through(Tick tick) { held_tick_ = std::max(held_tick_, tick); }
  [[nodiscard]] bool are_inputs_held(Tick tick) const { return tick <= held_tick_; }
  /// Takes a valid command and its encoding. Returns false if too many commands are queued.
  bool add_command(const Command& command, ByteView encoding);
  /// Completes header with the version, the queued commands and the limits, and returns its encoding. The entry is in
  /// flight until one of the two calls below.
  [[nodiscard]] Bytes seal_entry(TimePoint now, TickEntry header);
  /// Reports that the last sealed entry was not appended, so that its commands and the queued ones are accepted again.
  void discard_last_entry();
  /// Reports that the entry of tick has been applied. Returns the time of its sealing, if it was in flight.
  std::optional<TimePoint> retire_entry(Tick tick);
  /// Frees the records of the retired entries' inputs, which the next retire_entry() otherwise does.
  void erase_retired_inputs();

  [[nodiscard]] std::size_t get_in_flight_entry_count() const { return sealed_entries_.size(); }
  /// Returns the age of the oldest entry in flight, or 0.
  [[nodiscard]] Duration get_commit_delay(TimePoint now) const {
    return sealed_entries_.empty() ? Duration{} : now - sealed_entries_.front().seal_time;
  }
  [[nodiscard]] std::size_t get_queued_size() const {
    return input_records_.size() + other_records_.size() + deferred_size_;
  }
  [[nodiscard]] std::size_t get_queued_input_count() const { return queued_inputs_.size(); }
  [[nodiscard]] std::size_t get_queued_input_size() const { return input_records_.size(); }
  /// Returns the size of the inputs since the last call that were neither repeats nor out of order.
  [[nodiscard]] std::size_t take_offered_size() { return std::exchange(offered_size_, 0); }

 private:
  using AttachKey = std::tuple<SessionId, IncarnationId, StreamEpoch, BootId>;

  struct EntryRecord {
    Tick tick = 0;
    TimePoint seal_time;
    std::uint64_t last_input_number = 0;
    std::vector<SessionId> input_session_ids;
    std::vector<AttachKey> attaches;
  };

  struct QueuedInput {
    SessionId session_id = 0;
    InputSequence sequence = 0;
    IncarnationNumber incarnation_number = 0;
    std::uint16_t unconfirmed_count = 0;
    std::uint32_t session_index = 0;  ///< When the input arrived.
    std::uint32_t payload_size = 0;
    std::uint32_t size = 0;  ///< Of the Command record, which ends with the payload.
  };

  /// A session's last input that is queued or in flight.
  struct InputRecord {
    SessionId id = 0;
    IncarnationNumber incarnation_number = 0;
    std::uint32_t session_index = 0;
    InputSequence sequence = 0;
    std::uint64_t input_number = 0;  ///< Counts the inputs of all sessions.
  };

  /// A close, or a later command for its session's instances.
  struct DeferredCommand {
    Command command;
    std::uint64_t input_number = 0;  ///< Of the last input that must precede it.
    std::size_t size = 0;
  };

  bool add_input(const InputCommand& command, ByteView encoding);
  /// Returns whether record, which may be null, is of an input of that incarnation that is queued or in flight.
  [[nodiscard]] bool is_pending(const InputRecord* record, IncarnationNumber incarnation_number) const;
  /// Returns whether an input that close must follow is neither applied, in flight nor queued.
  [[nodiscard]] bool is_input_missing(const CloseCommand& close) const;
  /// Returns true if command must wait for inputs, and has been put into deferred_commands_.
  [[nodiscard]] bool try_defer_command(const Command& command, std::size_t size);
  /// Moves the deferred commands whose inputs have been dequeued to the next entry.
  void release_deferred_commands();
  void append_command(const Command& command);
  [[nodiscard]] bool try_record_attach(const AttachCommand& command);
  /// Removes inputs from the queue until they reach a limit. Their records remain in input_records_.
  [[nodiscard]] std::vector<QueuedInput> dequeue_inputs(std::size_t size_limit, std::size_t count_max,
                                                        EntryRecord& entry);
  /// Moves the records of the dequeued inputs to commands, or to indexed_inputs where that encoding is valid.
  void encode_inputs(std::span<const QueuedInput> inputs, const EntryRecord& entry, Bytes& commands,
                     Bytes& indexed_inputs);
  void erase_inputs(std::span<const SessionId> session_ids, std::uint64_t last_input_number);
  void erase_attaches(const EntryRecord& entry);

  const LogicState& state_;
  FormatVersion format_version_ = state_.get_format_version();
  LoadLimits limits_;
  std::size_t input_count_max_ = entry_input_size_max;
  std::size_t entry_input_count_max_ = entry_input_size_max;
  std::size_t offered_size_ = 0;
  Tick held_tick_ = 0;
  /// The last report that raised held_tick_. Only its entry makes the clock jump there, and its edge may not repeat it.
  AdvanceClockCommand holding_report_;
  bool is_holding_report_lost_ = false;
  /// Parallel to the Command records in input_records_.
  std::deque<QueuedInput> queued_inputs_;
  Bytes input_records_;
  std::uint64_t dequeued_input_count_ = 0;
  /// The bytes of other_records_ that take nothing from the inputs, since RestoreSender limits them itself.
  std::size_t restore_part_size_ = 0;
  /// The commands other than inputs that go into the next entry.
  Bytes other_records_;
  /// For each session in the order of arrival.
  absl::btree_map<SessionId, std::deque<DeferredCommand>> deferred_commands_;
  std::size_t deferred_size_ = 0;
  BackendQueue backend_queue_;
  std::vector<AttachKey> queued_attaches_;
  std::deque<EntryRecord> sealed_entries_;
  /// A record up to retired_input_count_ counts as absent. Its session is in retired_session_ids_.
  IdTable<InputRecord> inputs_;
  std::uint64_t retired_input_count_ = 0;
  std::vector<SessionId> retired_session_ids_;
  PendingSessionChanges session_changes_;
  absl::flat_hash_set<AttachKey> attaches_;
};

}  // namespace twinrender
