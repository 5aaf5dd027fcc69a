#pragma once

#include <memory>

#include "history/records.h"
#include "scenario/scenario.h"

namespace twinrender {

/// Writes TABLE-NAME.csv for each of player_table_prefixes. The caller only appends to a batch; a
/// background thread formats and writes. Use one per thread, each with its own name.
class HistoryRecorder final : public HistorySink {
 public:
  /// Creates history_directory, which is OUTPUT/history. scenario must outlive the recorder.
  HistoryRecorder(const Scenario& scenario, const std::filesystem::path& history_directory, std::string_view name);
  ~HistoryRecorder() override;

  void record_input(std::size_t player_index, InputSequence sequence, InputKind kind, ByteView payload,
                    std::int64_t created_us) override;
  void record_acknowledgement(std::size_t player_index, InputSequence sequence, Tick tick,
                              std::int64_t ack_us) override;
  void record_frame(std::size_t player_index, const FrameRecord& frame) override;
  void record_handover(std::size_t player_index, const HandoverRecord& handover) override;
  void record_join_refusal(std::size_t player_index, std::int64_t time_us) override;
  void record_traffic(std::size_t player_index, std::uint64_t byte_count) override;
  void record_blackout(std::size_t player_index, std::int64_t start_us, std::int64_t end_us) override;
  void record_leave(std::size_t player_index) override;

  /// Writes everything, including the inputs that were never acknowledged, and throws if a write failed.
  /// It is the last call. failures go to the failures table.
  void finish(std::span<const std::string> failures = {});

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
  std::filesystem::path failures_path_;
};

}  // namespace twinrender
