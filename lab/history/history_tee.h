#pragma once

#include "history/records.h"

namespace twinrender {

/// Forwards every record to two sinks, such as a HistoryChecker and a HistoryRecorder.
class HistoryTee final : public HistorySink {
 public:
  HistoryTee(HistorySink& first, HistorySink& second) : first_(first), second_(second) {}

  void record_input(std::size_t player_index, InputSequence sequence, InputKind kind, ByteView payload,
                    std::int64_t created_us) override {
    forward(&HistorySink::record_input, player_index, sequence, kind, payload, created_us);
  }
  void record_acknowledgement(std::size_t player_index, InputSequence sequence, Tick tick,
                              std::int64_t ack_us) override {
    forward(&HistorySink::record_acknowledgement, player_index, sequence, tick, ack_us);
  }
  void record_frame(std::size_t player_index, const FrameRecord& frame) override {
    forward(&HistorySink::record_frame, player_index, frame);
  }
  void record_handover(std::size_t player_index, const HandoverRecord& handover) override {
    forward(&HistorySink::record_handover, player_index, handover);
  }
  void record_join_refusal(std::size_t player_index, std::int64_t time_us) override {
    forward(&HistorySink::record_join_refusal, player_index, time_us);
  }
  void record_traffic(std::size_t player_index, std::uint64_t byte_count) override {
    forward(&HistorySink::record_traffic, player_index, byte_count);
  }
  void record_blackout(std::size_t player_index, std::int64_t start_us, std::int64_t end_us) override {
    forward(&HistorySink::record_blackout, player_index, start_us, end_us);
  }
  void record_final_gap(std::size_t player_index, FreezeCause cause) override {
    forward(&HistorySink::record_final_gap, player_index, cause);
  }
  void record_leave(std::size_t player_index) override { forward(&HistorySink::record_leave, player_index); }

 private:
  void forward(auto method, const auto&... arguments) {
    (first_.*method)(arguments...);
    (second_.*method)(arguments...);
  }

  HistorySink& first_;
  HistorySink& second_;
};

}  // namespace twinrender
