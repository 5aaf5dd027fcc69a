#pragma once

#include "logic/state/entity_store.h"
#include "logic/state/session_table.h"
#include "logic/tick_entry.h"

namespace twinrender {

/// An event that concerns one edge.
template <typename Value>
struct EdgeEvent {
  BootId boot_id = 0;
  Value value;
};

/// What the last entry did, apart from the entity changes that EntityStore records.
struct TickEvents {
  /// One for each edge with an instance of the session. The payloads point into the entry.
  std::vector<EdgeEvent<FeedInput>> inputs;
  /// The sessions for which an instance on the edge started or ended, with repeats.
  std::vector<EdgeEvent<SessionId>> changed_sessions;
  std::vector<EdgeEvent<AttachRejection>> rejections;
  std::vector<SiteChange> site_changes;
  DeferredShare deferred_share = 0;
};

/// The replicated state. It is a function of the log alone.
class LogicState {
 public:
  LogicState(const GameProfile& profile, const GameLogic& logic, EpochOrder epoch_order = is_newer_epoch);

  /// The result is valid until the next call, and for as long as entry.commands.
  const TickEvents& apply_entry(const TickEntry& entry);
  /// Equal states give equal bytes.
  [[nodiscard]] Bytes save_snapshot() const;
  /// Appends the next part of a snapshot of the state as it was at the first part. Returns true after the last one.
  bool append_snapshot_part(Bytes& output);
  /// Throws InvariantError if snapshot is malformed or has an unknown version.
  void restore_snapshot(ByteView snapshot);

  /// Returns 0 before the first entry.
  [[nodiscard]] Tick get_tick() const { return entities_.get_tick(); }
  [[nodiscard]] Tick get_previous_tick() const { return previous_tick_; }
  [[nodiscard]] std::uint64_t get_clock_epoch() const { return clock_epoch_; }
  [[nodiscard]] std::uint64_t get_applied_input_count() const { return applied_input_count_; }
  [[nodiscard]] const EntityStore& get_entities() const { return entities_; }
  [[nodiscard]] const SessionTable& get_sessions() const { return sessions_; }
  /// In ascending id order.
  [[nodiscard]] const SiteList& get_sites() const { return sites_; }

 private:
  void write_snapshot_header(Bytes& output) const;
  void prefetch_inputs(const InputPreview& inputs) const;
  void apply_input(const InputCommand& command, ByteView payload);
  void apply_command(const AttachCommand& command);
  void apply_command(const DetachCommand& command);
  void apply_command(const RenewCommand& command);
  void apply_command(const CloseCommand& command);
  void apply_command(const SiteChange& change);
  [[nodiscard]] std::optional<AttachRejection> find_rejection(const AttachCommand& command,
                                                              const Session* session) const;
  [[nodiscard]] Session* open_session(const AttachCommand& command);
  void close_session(Session& session);
  /// Ends the instances for which should_end returns true.
  void end_instances(Session& session, const auto& should_end);

  const GameLogic& logic_;
  EpochOrder epoch_order_;
  std::uint64_t entry_number_ = 0;
  Tick previous_tick_ = 0;
  std::uint64_t clock_epoch_ = 0;
  std::uint64_t applied_input_count_ = 0;
  EntityStore entities_;
  SessionTable sessions_;
  SiteList sites_;
  TickEvents events_;
  bool is_snapshot_started_ = false;
};

}  // namespace twinrender
