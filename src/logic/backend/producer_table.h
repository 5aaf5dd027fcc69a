#pragma once

#include <absl/functional/function_ref.h>

#include "logic/backend/backend_result.h"
#include "logic/state/snapshot_table.h"
#include "protocol/backend_commands.h"

namespace twinrender {

inline constexpr std::size_t producer_count_max = 4096;
/// A repeat gets the ticks of its commands while they are among this many of its producer's latest batches.
inline constexpr std::size_t retained_batch_count = 64;

/// Applies each producer's commands once and in order.
class ProducerTable {
 public:
  /// Calls apply_payload for each command of batch that is new, unless the result is an error.
  [[nodiscard]] BackendResult apply_batch(const CommandBatch& batch, Tick tick,
                                          absl::FunctionRef<void(ByteView)> apply_payload);
  [[nodiscard]] std::uint64_t get_command_count() const { return command_count_; }

  /// See SnapshotTable.
  void save(WireWriter& writer) const {
    writer(command_count_);
    producers_.save(writer);
  }
  void start_snapshot() { producers_.start_snapshot(encode_message(command_count_)); }
  bool append_snapshot_part(Bytes& output) { return producers_.append_snapshot_part(output); }
  [[nodiscard]] bool load_part(WireReader& reader);

 private:
  /// The commands that one batch has added.
  struct AppliedRange {
    std::uint64_t first_sequence = 0;
    std::uint64_t end_sequence = 0;
    Tick tick = 0;
    std::uint64_t payload_hash = 0;

    static void visit_fields(auto& self, auto& visit) {
      visit(Compact(self.first_sequence), Compact(self.end_sequence), Compact(self.tick), self.payload_hash);
    }
  };

  struct Producer {
    std::uint64_t id = 0;  ///< The hash of name.
    std::string name;
    std::vector<AppliedRange> ranges;  ///< Oldest first, and not empty.

    static void visit_fields(auto& self, auto& visit) { visit(self.id, self.name, self.ranges); }
  };

  SnapshotTable<Producer> producers_;
  std::uint64_t command_count_ = 0;
};

}  // namespace twinrender
