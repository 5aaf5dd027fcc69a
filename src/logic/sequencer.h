#pragma once

#include <absl/container/flat_hash_map.h>

#include "logic/command_queue.h"
#include "logic/input_sampler.h"
#include "logic/pending_session_changes.h"

namespace twinrender {

/// Collects the commands of one leader's term into entries, without the repeats that are applied or in flight.
/// The commands that run the rules share an EntryBudget, and the excess waits in order of arrival: inputs in one queue,
/// joins and closes in another, and a backend's batches in a third. A close also waits for its session's inputs. All
/// sizes are those of Command records, although an entry holds most inputs as the shorter IndexedInput.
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
  /// Bounds the time for which an entry's commands run the rules.
  void set_time_limit(Duration time_limit);
  /// Its entries hold only the commands and fields of this version, which must not decrease.
  void set_format_version(FormatVersion version) { format_version_ = version; }
  [[nodiscard]] FormatVersion get_format_version() const { return format_version_; }
  /// Makes inputs wait for an entry after tick.
  void hold_inputs_through(Tick tick) { held_tick_ = std::max(held_tick_, tick); }
  [[nodiscard]] bool are_inputs_held(Tick tick) const { return tick <= held_tick_; }
  /// Takes a valid command and its encoding. Returns false if too many commands are queued. sender_tick is the last one
  /// that the node from which command comes had applied.
  bool add_command(const Command& command, ByteView encoding, Tick sender_tick = 0);
  /// Samples the new inputs of the next entry, which seal_entry() otherwise does.
  void sample_inputs();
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
  /// Counts the CommandQueues only as far as makes the size limit hold one full batch.
  [[nodiscard]] std::size_t get_queued_size() const;
  [[nodiscard]] std::optional<Duration> estimate_input_time() const { return sampler_.estimate_input_time(); }
  [[nodiscard]] std::size_t get_queued_input_count() const { return queued_inputs_.size(); }
  [[nodiscard]] std::size_t get_queued_input_size() const { return input_records_.size(); }
  /// Returns the size of the inputs since the last call that were neither repeats nor out of order.
  [[nodiscard]] std::size_t take_offered_size() { return std::exchange(offered_size_, 0); }

 private:
  /// The index of a command's type, and the fields that tell it from others of that type.
  using CommandKey = std::array<std::uint64_t, 5>;

  struct EntryRecord {
    Tick tick = 0;
    TimePoint seal_time;
    std::uint64_t last_input_number = 0;
    std::vector<SessionId> input_session_ids;
    std::vector<CommandKey> keys;
    std::size_t backend_size = 0;
    TimeCharge session_charge;
    TimeCharge backend_charge;
    bool is_filled_by_samples = false;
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

  /// Returns none for a command whose repeats are harmless and small.
  [[nodiscard]] static std::optional<CommandKey> find_key(const Command& command);
  bool add_input(const InputCommand& command, ByteView encoding);
  /// Returns whether record, which may be null, is of an input of that incarnation that is queued or in flight.
  [[nodiscard]] bool is_pending(const InputRecord* record, IncarnationNumber incarnation_number) const;
  /// Returns whether an input that close must follow is neither applied, in flight nor queued.
  [[nodiscard]] bool is_input_missing(const CloseCommand& close) const;
  /// Returns whether command is applied, in flight or queued, and its sender will learn the result.
  [[nodiscard]] bool is_repeat(const Command& command, const CommandKey& key, Tick sender_tick) const;
  [[nodiscard]] bool try_queue_command(const Command& command, std::size_t size);
  /// Returns whether the session is open, and no entry in flight will close it.
  [[nodiscard]] bool is_session_open(SessionId session_id) const;
  [[nodiscard]] QueuedCommand describe_command(const Command& command, std::size_t size) const;
  /// Adds command to the next entry.
  void append_command(const Command& command);
  /// Takes each queue's part of the entry's budget. Returns the inputs, and appends the other commands.
  [[nodiscard]] std::vector<QueuedInput> dequeue_commands(TimePoint now, TickCount tick_count, EntryRecord& entry);
  /// Returns the size of the backend commands in flight if commits take longer than usual, or else 0.
  [[nodiscard]] std::size_t compute_late_backend_size(TimePoint now);
  /// Returns how many inputs may take time.
  [[nodiscard]] std::size_t compute_input_count_max(Duration time) const;
  /// Removes inputs from the queue until they reach a limit. Their records remain in input_records_.
  [[nodiscard]] std::vector<QueuedInput> dequeue_inputs(std::size_t size_limit, std::size_t count_max,
                                                        EntryRecord& entry);
  /// Moves the records of the dequeued inputs to commands, or to indexed_inputs where that encoding is valid.
  void encode_inputs(std::span<const QueuedInput> inputs, const EntryRecord& entry, Bytes& commands,
                     Bytes& indexed_inputs);
  void erase_inputs(std::span<const SessionId> session_ids, std::uint64_t last_input_number);
  void erase_keys(std::span<const Command> commands);
  void retire_keys(const EntryRecord& entry);
  /// A client repeats a join that waits. Once entry has opened its session, those repeats need no time of the budget.
  void promote_opened_sessions(const EntryRecord& entry);

  const LogicState& state_;
  FormatVersion format_version_ = state_.get_format_version();
  LoadLimits limits_;
  Duration time_limit_ = tick_period;
  std::size_t input_count_max_ = entry_input_size_max;  ///< That take time_limit_.
  Tick sealed_tick_ = state_.get_tick();
  /// Follows the least commit delay at a seal, which the voters' distance and disks cause.
  Duration base_commit_delay_ = Duration::max() / 2;
  std::size_t offered_size_ = 0;
  Tick held_tick_ = 0;
  /// The last report that raised held_tick_. Only its entry makes the clock jump there, and its edge may not repeat it.
  AdvanceClockCommand holding_report_;
  bool is_holding_report_lost_ = false;
  /// Parallel to the Command records in input_records_.
  std::deque<QueuedInput> queued_inputs_;
  Bytes input_records_;
  std::uint64_t dequeued_input_count_ = 0;
  InputSampler sampler_{state_};
  /// The queued input at which sample_inputs() has stopped, and the offset of its record.
  std::size_t sample_index_ = 0;
  std::size_t sample_offset_ = 0;
  /// The bytes of other_records_ that take nothing from the inputs, since RestoreSender limits them itself.
  std::size_t restore_part_size_ = 0;
  /// The commands other than inputs that go into the next entry.
  Bytes other_records_;
  std::vector<CommandKey> other_keys_;
  /// Joins and closes, and the later commands for the instances of their sessions.
  CommandQueue session_queue_;
  CommandQueue backend_queue_;
  std::deque<EntryRecord> sealed_entries_;
  /// A record up to retired_input_count_ counts as absent. Its session is in retired_session_ids_.
  IdTable<InputRecord> inputs_;
  std::uint64_t retired_input_count_ = 0;
  std::vector<SessionId> retired_session_ids_;
  PendingSessionChanges session_changes_;
  /// Of the commands that are queued or in flight.
  absl::flat_hash_set<CommandKey> pending_keys_;
  /// The recent backend commands that have been applied, oldest first, and their ticks.
  std::deque<CommandKey> applied_keys_;
  absl::flat_hash_map<CommandKey, Tick> applied_ticks_;
};

}  // namespace twinrender
