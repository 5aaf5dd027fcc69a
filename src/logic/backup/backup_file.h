// The file that `twinrender backup` writes. docs/feed.md describes its format.
#pragma once

#include "logic/consensus/consensus.h"
#include "logic/tick_entry.h"

namespace twinrender {

struct Backup {
  ClusterId cluster_id = 0;
  std::string game_name;
  Tick tick = 0;
  RulesVersion rules_version = 0;
  std::uint64_t session_count = 0;
  Bytes snapshot;  ///< Of LogicState.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.cluster_id, self.game_name, self.tick, self.rules_version, self.session_count, self.snapshot);
  }
};

[[nodiscard]] Bytes encode_backup(const Backup& backup);
/// Throws InputError if file is no backup, has an unknown version, or is truncated or corrupt.
[[nodiscard]] Backup decode_backup(ByteView file);

}  // namespace twinrender
