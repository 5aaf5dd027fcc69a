#pragma once

#include <utility>

#include "protocol/commands.h"

namespace twinrender {

/// The replicated progress of restores. It collects the parts of one backup at a time.
struct RestoreBuffer {
  /// A restore whose sender has stopped is discarded after this many entries.
  static constexpr std::uint64_t idle_entry_count_max = 10 * ticks_per_second;

  std::uint64_t restore_id = 0;
  Bytes data;
  std::uint64_t idle_entry_count = 0;

  std::uint64_t restore_count = 0;
  std::uint64_t last_restore_id = 0;
  Tick last_restore_tick = 0;  ///< 0 if the last backup was refused.

  void begin_entry() {
    if (!data.empty() && ++idle_entry_count > idle_entry_count_max) {
      data = Bytes();
    }
  }

  /// Returns the whole backup after its last part.
  [[nodiscard]] std::optional<Bytes> add_part(const RestorePartCommand& part) {
    if (part.offset != data.size() || (!data.empty() && part.restore_id != restore_id)) {
      return std::nullopt;
    }
    restore_id = part.restore_id;
    idle_entry_count = 0;
    data.insert(data.end(), part.data.begin(), part.data.end());
    if (part.step == RestoreStep::append) {
      return std::nullopt;
    }
    ++restore_count;
    last_restore_id = restore_id;
    last_restore_tick = 0;
    return std::exchange(data, {});
  }

  static void visit_fields(auto& self, auto& visit) {
    visit(self.restore_id, self.data, self.idle_entry_count, self.restore_count, self.last_restore_id,
          self.last_restore_tick);
  }
};

}  // namespace twinrender
