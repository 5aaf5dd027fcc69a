#pragma once

#include "protocol/feed_messages.h"

namespace twinrender {

/// This build's newest FormatVersion. An entry is applied as the release that introduced its version applied it. A
/// leader uses a newer version than the log's only once the operator has activated it. See docs/protocol.md.
inline constexpr FormatVersion tick_entry_version = 9;
/// The first version with the tagged encoding. decode_entry() also reads the older ones.
inline constexpr FormatVersion tagged_entry_version_min = 8;

/// Bounds the inputs of an entry, and those that wait for one.
inline constexpr std::size_t entry_input_size_max = 2U << 20U;
/// The rest is reserved for the other commands, so that handovers continue in a flood of inputs.
inline constexpr std::size_t entry_size_max = entry_input_size_max + (256U << 10U);

/// A leader's reaction to its load. It affects no replicated state.
struct LoadLimits {
  std::uint32_t entry_size = entry_input_size_max;  ///< The bytes of Command records that an entry takes.
  DeferredShare deferred_share = 0;
  std::uint32_t mean_entry_size = 0;  ///< A moving average of those bytes, or 0 if it is unknown.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.entry_size, self.deferred_share, self.mean_entry_size);
  }
};

/// GameLogic::get_rules_version().
using RulesVersion = std::uint32_t;

/// The hash of the state after the entry of tick.
struct Checkpoint {
  Tick tick = 0;
  std::uint64_t state_hash = 0;

  bool operator==(const Checkpoint&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.tick, self.state_hash); }
};

/// The commands of one tick. The ticks since the preceding entry are empty.
struct TickEntry {
  FormatVersion version = tick_entry_version;
  Tick tick = 0;
  std::uint64_t clock_epoch = 0;  ///< Of the clock on which the leader sealed the entry.
  ByteView commands;              ///< Command records that passed is_valid_command().
  LoadLimits limits;
  /// A higher version than the preceding entry's migrates the state first.
  RulesVersion rules_version = 1;
  /// Of an earlier entry. A replica that computed another hash halts.
  std::optional<Checkpoint> checkpoint;
  ByteView indexed_inputs;  ///< See IndexedInputCodec. They apply before commands.
  /// Identifies the leader's term, also among the histories of a restored log. It is 0 before format 9.
  std::uint64_t leader_epoch = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.version, self.tick, self.clock_epoch, self.commands, self.limits, self.rules_version, self.checkpoint,
          self.indexed_inputs, Since(9, self.leader_epoch));
  }
  static constexpr std::size_t fixed_field_count = 1;
};
template <>
inline constexpr Encoding message_encoding<TickEntry> = Encoding::tagged;

inline constexpr std::size_t command_batch_size = 32;

/// Like visit_records<Command>(), but calls prefetch(std::span<const SessionId>) for the inputs of each batch before it
/// visits that. A city's state exceeds the processor's caches, and this overlaps the misses.
[[nodiscard]] bool visit_commands(ByteView records, const auto& prefetch, const auto& visit,
                                  bool should_skip_unknown_types = false) {
  absl::InlinedVector<std::pair<Command, ByteView>, command_batch_size> batch;
  absl::InlinedVector<SessionId, command_batch_size> session_ids;
  const auto visit_batch = [&] {
    prefetch(std::span<const SessionId>(session_ids));
    for (const auto& [command, encoding] : batch) {
      visit(command, encoding);
    }
    batch.clear();
    session_ids.clear();
  };
  const auto add_to_batch = [&](Command& command, ByteView encoding) {
    if (const auto* input = std::get_if<InputCommand>(&command)) {
      session_ids.push_back(input->session_id);
    }
    batch.emplace_back(std::move(command), encoding);
    if (batch.size() == command_batch_size) {
      visit_batch();
    }
  };
  const bool is_valid = visit_records<Command>(records, add_to_batch, should_skip_unknown_types);
  visit_batch();
  return is_valid;
}

/// Returns the first version whose entries can hold command. A new command declares it:
///   static constexpr FormatVersion format_version = 10;
[[nodiscard]] FormatVersion get_format_version(const Command& command);
/// Checks the limits that do not depend on state.
[[nodiscard]] bool is_valid_command(const Command& command);
/// Returns false for the command of an operator, a backend or a leader, and for a registration in the name of another
/// edge than boot_id.
[[nodiscard]] bool is_permitted_for_edge(const Command& command, BootId boot_id);

}  // namespace twinrender
