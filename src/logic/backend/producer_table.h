#pragma once

#include <absl/functional/function_ref.h>

#include "logic/backend/backend_result.h"
#include "logic/state/snapshot_table.h"
#include "protocol/backend_commands.h"

namespace twinrender {

inline constexpr std::size_t producer_count_max = 4096;
/// A repeat is compared, and gets the ticks of its commands, while they are among this many of its producer's latest
/// batches.
inline constexpr std::size_t retained_batch_count = 64;

/// Applies each producer's commands once and in order. format_version is that of the log.
class ProducerTable {
 public:
  /// Returns the error and the next_sequence that batch would get now, and the ticks of its applied commands. Within a
  /// branch of the history, only sequence_gap can later give way to success.
  [[nodiscard]] BackendResult check_batch(const CommandBatch& batch, FormatVersion format_version) const;
  /// Calls apply_payload for each command of batch that is new, unless it refuses the batch.
  [[nodiscard]] BackendResult apply_batch(const CommandBatch& batch, Tick tick, FormatVersion format_version,
                                          absl::FunctionRef<void(ByteView)> apply_payload);
  [[nodiscard]] std::uint64_t get_command_count() const { return command_count_; }
  [[nodiscard]] std::size_t estimate_snapshot_size() const { return stored_digest_size_; }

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
    /// A truncated SHA-256 of each payload.
    Bytes digests;
    /// Only for a range of format 8. Snapshots omit its digests, so only the nodes that have applied it have them.
    std::optional<std::uint64_t> payload_hash;

    [[nodiscard]] std::size_t get_stored_digest_size() const { return payload_hash ? 0 : digests.size(); }
    /// A range from format 9 on starts with a 0, which is no sequence number.
    template <typename Self>
    static void visit_fields(Self& self, auto& visit) {
      std::uint64_t format_8_sequence = self.payload_hash ? self.first_sequence : 0;
      visit(Compact(format_8_sequence));
      if (format_8_sequence == 0) {
        visit(Compact(self.first_sequence), Compact(self.end_sequence), Compact(self.tick), self.digests);
        return;
      }
      if constexpr (!std::is_const_v<Self>) {
        self.first_sequence = format_8_sequence;
        self.payload_hash.emplace();
      }
      visit(Compact(self.end_sequence), Compact(self.tick), *self.payload_hash);
    }
  };

  struct Producer {
    std::uint64_t id = 0;  ///< See find_producer_id().
    std::string name;
    std::vector<AppliedRange> ranges;  ///< Oldest first, and not empty.

    static void visit_fields(auto& self, auto& visit) { visit(self.id, self.name, self.ranges); }
  };

  /// Returns the hash of name, or from format 9 on the next id that no other producer has.
  [[nodiscard]] std::uint64_t find_producer_id(const std::string& name, FormatVersion format_version) const;
  /// producer may be null. The result differs between nodes if should_use_local_digests is set.
  [[nodiscard]] BackendResult compare_batch(const Producer* producer, const CommandBatch& batch,
                                            bool should_use_local_digests) const;
  /// Compares the payloads of batch that lie in range.
  [[nodiscard]] static BackendError compare_range(const AppliedRange& range, const CommandBatch& batch,
                                                  bool should_use_local_digests);
  /// Returns the tick of each command of batch. Those that producer lacks get tick.
  [[nodiscard]] static std::vector<Tick> list_command_ticks(const Producer* producer, const CommandBatch& batch,
                                                            Tick tick);
  void append_range(std::uint64_t id, const std::string& name, AppliedRange range);

  SnapshotTable<Producer> producers_;
  std::uint64_t command_count_ = 0;
  std::size_t stored_digest_size_ = 0;
};

}  // namespace twinrender
