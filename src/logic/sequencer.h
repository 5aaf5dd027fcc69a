#pragma once

#include "logic/state/logic_state.h"

namespace twinrender {

/// Inputs fill an entry up to this size. Above half of it, a session may add only one input per entry.
inline constexpr std::size_t entry_input_size_max = 2U << 20U;
/// The rest is reserved for the other commands, so that handovers continue in a flood of inputs.
inline constexpr std::size_t entry_size_max = entry_input_size_max + (256U << 10U);

/// Collects the commands of one leader's term into entries, without the repeats that are applied or in flight.
class Sequencer {
 public:
  /// state must have applied every entry of earlier terms, and receive no entries but this sequencer's.
  Sequencer(const LogicState& state, PlantedBug planted_bug);

  /// Speeds up add_command() for the inputs of these sessions.
  void prefetch_sessions(std::span<const SessionId> session_ids) const {
    state_.get_sessions().prefetch_sessions(session_ids);
    inputs_.prefetch_records(session_ids);
  }
  /// Takes a valid command and its encoding. Returns false if the open entry is too full for it.
  bool add_command(const Command& command, ByteView encoding);
  /// Closes the open entry and returns its encoding. It is in flight until one of the two calls below.
  [[nodiscard]] Bytes seal_entry(TimePoint now, Tick tick, std::uint64_t clock_epoch);
  /// Reports that the last sealed entry was not appended, so that its commands are accepted again.
  void discard_last_entry();
  /// Reports that the entry of tick has been applied. Returns the time of its sealing, if it was in flight.
  std::optional<TimePoint> retire_entry(Tick tick);

  [[nodiscard]] std::size_t get_in_flight_entry_count() const { return sealed_entries_.size(); }

 private:
  using AttachKey = std::tuple<SessionId, StreamEpoch, BootId>;

  struct EntryRecord {
    Tick tick = 0;
    TimePoint seal_time;
    std::uint64_t number = 0;
    std::vector<SessionId> input_session_ids;
    std::vector<AttachKey> attaches;
  };

  /// A session's last input in flight.
  struct InputRecord {
    SessionId id = 0;
    InputSequence sequence = 0;
    std::uint64_t entry_number = 0;
  };

  bool add_input(const InputCommand& command, ByteView encoding);
  [[nodiscard]] bool try_record_attach(const AttachCommand& command);
  void erase_records(const EntryRecord& entry);

  const LogicState& state_;
  PlantedBug planted_bug_;
  Bytes commands_;
  EntryRecord open_entry_;
  std::deque<EntryRecord> sealed_entries_;
  IdTable<InputRecord> inputs_;
  absl::flat_hash_set<AttachKey> attaches_;
};

}  // namespace twinrender
