#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "history/records.h"
#include "history/summary.h"
#include "scenario/scenario.h"

namespace twinrender {

/// Checks what needs no knowledge of faults while the history happens, and reduces the rest to a HistorySummary.
/// Use one per thread, merge their summaries, and pass the result to evaluate_history().
/// Memory grows with gaps and attempts, not with frames. Call record_leave for every player that joined.
class HistoryChecker final : public HistorySink {
 public:
  /// scenario must outlive the checker.
  explicit HistoryChecker(const Scenario& scenario);
  ~HistoryChecker() override;

  void record_input(std::size_t player_index, InputSequence sequence, InputKind kind, ByteView payload,
                    std::int64_t created_us) override;
  void record_acknowledgement(std::size_t player_index, InputSequence sequence, Tick tick,
                              std::int64_t ack_us) override;
  void record_frame(std::size_t player_index, const FrameRecord& frame) override;
  void record_handover(std::size_t player_index, const HandoverRecord& handover) override;
  void record_join_refusal(std::size_t player_index, std::int64_t time_us) override;
  void record_traffic(std::size_t player_index, std::uint64_t byte_count) override;
  void record_blackout(std::size_t player_index, std::int64_t start_us, std::int64_t end_us) override;
  void record_final_gap(std::size_t player_index, FreezeCause cause) override;
  void record_leave(std::size_t player_index) override;

  /// Makes the remaining players leave. It is the last call.
  [[nodiscard]] HistorySummary finish();

 private:
  struct Player;

  Player& get_player(std::size_t player_index);
  std::uint32_t get_site_index(std::string_view site_id);
  void check_succession(const Player& player, const FrameRecord& frame);
  void append_frame(Player& player, const FrameRecord& frame);
  void measure_frame(Player& player, const FrameRecord& frame);
  void measure_decode(Player& player, const FrameRecord& frame);

  const Scenario& scenario_;
  double warmup_us_;
  absl::flat_hash_map<std::string_view, std::uint32_t> site_indexes_;
  std::vector<std::unique_ptr<Player>> players_;  ///< Null before a player's first record and after its leave.
  HistorySummary summary_;
};

}  // namespace twinrender
