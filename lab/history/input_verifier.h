#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>

#include "history/records.h"
#include "history/summary.h"

namespace twinrender {

/// Proves from one player's acknowledgements that each frame includes exactly the inputs up to its state tick, and
/// measures their latencies. A frame may precede or follow the acknowledgements that it depends on.
class InputVerifier {
 public:
  /// player_id and summary must outlive the verifier.
  InputVerifier(std::string_view player_id, double warmup_us, HistorySummary& summary)
      : player_id_(player_id), warmup_us_(warmup_us), summary_(summary) {}

  void record_input(InputSequence sequence, InputKind kind, ByteView payload, std::int64_t created_us);
  void record_acknowledgement(InputSequence sequence, Tick tick, std::int64_t ack_us);

  void record_frame(const FrameRecord& frame) {
    if (frame.input_sequence != latest_claim_.sequence || frame.input_digest != latest_claim_.digest) {
      start_claim(frame);
    }
    latest_claim_.state_tick_min = std::min(latest_claim_.state_tick_min, frame.state_tick);
    latest_claim_.state_tick_max = std::max(latest_claim_.state_tick_max, frame.state_tick);
  }

  /// Verifies the remaining frames, and returns the creation time of the first input without an acknowledgement.
  [[nodiscard]] std::optional<std::int64_t> finish();

 private:
  struct Input {
    std::int64_t created_us = 0;
    InputKind kind = InputKind::move;
    /// digest and tick are valid once the input is acknowledged.
    std::uint32_t digest = 0;
    Tick tick = 0;
    absl::InlinedVector<std::uint8_t, 16> payload;
  };

  /// Consecutive frames with the same input sequence and digest.
  struct Claim {
    InputSequence sequence = 0;
    std::uint32_t digest = 0;
    Tick state_tick_min = std::numeric_limits<Tick>::max();
    Tick state_tick_max = 0;
  };

  void start_claim(const FrameRecord& frame);
  void measure_taps(const FrameRecord& frame);
  void verify_claim(const Claim& claim);
  [[nodiscard]] InputSequence get_created_sequence() const { return first_sequence_ + inputs_.size() - 1; }
  [[nodiscard]] Input& get_input(InputSequence sequence) { return inputs_[sequence - first_sequence_]; }

  Claim latest_claim_;
  /// A claim waits here for the acknowledgement after its sequence, whose tick must exceed its state ticks.
  std::deque<Claim> waiting_claims_;
  /// From first_sequence_, the lowest that a claim or the next digest needs. Sequence 0 stands for "no input yet".
  std::deque<Input> inputs_{1};
  InputSequence first_sequence_ = 0;
  InputSequence acknowledged_sequence_ = 0;
  std::string_view player_id_;
  double warmup_us_;
  HistorySummary& summary_;
};

}  // namespace twinrender
