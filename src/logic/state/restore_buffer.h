#pragma once

#include "logic/byte_rope.h"
#include "protocol/commands.h"

namespace twinrender {

/// The replicated progress of restores. It collects the parts of one backup at a time.
struct RestoreBuffer {
  /// A restore whose sender has stopped is discarded after this many entries.
  static constexpr std::uint64_t idle_entry_count_max = 10 * ticks_per_second;

  std::uint64_t restore_id = 0;
  ByteRope data;
  std::uint64_t idle_entry_count = 0;

  std::uint64_t restore_count = 0;
  std::uint64_t last_restore_id = 0;
  Tick last_restore_tick = 0;  ///< 0 if the last backup was refused.

  void begin_entry() {
    if (!data.empty() && ++idle_entry_count > idle_entry_count_max) {
      data = {};
    }
  }

  /// Returns false if part does not continue data. The last part empties it.
  [[nodiscard]] bool try_add_part(const RestorePartCommand& part) {
    if (part.offset != data.size() || (!data.empty() && part.restore_id != restore_id)) {
      return false;
    }
    restore_id = part.restore_id;
    idle_entry_count = 0;
    data.append_bytes(part.data);
    if (part.step != RestoreStep::append) {
      ++restore_count;
      last_restore_id = restore_id;
      last_restore_tick = 0;
      data = {};
    }
    return true;
  }

  void save(ByteRope& output) const {
    output.append_bytes(encode_values(restore_id, Varint{data.size()}));
    output.append_rope(data);
    output.append_bytes(encode_values(idle_entry_count, restore_count, last_restore_id, last_restore_tick));
  }

  void load(WireReader& reader) {
    ByteView bytes;
    reader(restore_id, bytes, idle_entry_count, restore_count, last_restore_id, last_restore_tick);
    data = {};
    data.append_bytes(bytes);
  }

  [[nodiscard]] static Bytes encode_values(const auto&... values) {
    Bytes encoding;
    WireWriter{encoding}(values...);
    return encoding;
  }
};

}  // namespace twinrender
