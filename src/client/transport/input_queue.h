#pragma once

#include <deque>
#include <numeric>

#include "client/api/client_events.h"
#include "protocol/stream_messages.h"

namespace twinrender {

/// Holds each input until the logic tier has acknowledged it.
class InputQueue {
 public:
  static constexpr std::size_t length_prefix_size_max = 2;
  static constexpr std::size_t encoded_input_size_max = input_payload_size_max + length_prefix_size_max;

  /// Returns nothing if pending_input_count_max inputs are pending.
  std::optional<InputSequence> push(ByteView payload);
  /// Sets the confirmed sequence of batch and as many pending inputs as fit. They point into the queue.
  void fill_batch(InputBatch& batch) const;
  /// The same for the inputs of update, whose other fields must have their final values. They take at most
  /// inputs_size_max bytes.
  void fill_update(StreamUpdate& update, std::size_t inputs_size_max = stream_plaintext_size_max) const;
  /// Returns some of the inputs that first_batch has no room for, if any. Successive calls cycle through them.
  [[nodiscard]] std::optional<InputRange> create_next_range(const InputBatch& first_batch,
                                                            std::size_t inputs_size_max = stream_plaintext_size_max);
  /// Makes the next range start with the oldest inputs.
  void restart_ranges() { range_end_sequence_ = 0; }
  /// Returns as many of the pending inputs after sequence as fit, if there is one.
  [[nodiscard]] std::optional<InputRange> create_range_after(InputSequence sequence) const;
  /// Returns all pending inputs, in order.
  [[nodiscard]] std::vector<FinalInputs> create_final_inputs() const;
  void handle_acknowledgements(TimePoint now, const StreamStatus& status, EventQueue& events);
  /// True if the state of a frame, which came with status, contradicts the acknowledgements or the frames so far.
  [[nodiscard]] bool is_rolled_back(const FrameHeader& header, const StreamStatus& status) const;
  /// True if a new acknowledgement of status contradicts the frames so far.
  [[nodiscard]] bool is_rolled_back(const StreamStatus& status) const;
  /// Requires that header is not rolled back.
  void record_frame(const FrameHeader& header);

  [[nodiscard]] std::size_t get_pending_count() const { return pending_.size(); }
  /// These two count the payloads and their length prefixes.
  [[nodiscard]] std::size_t get_pending_size() const { return sum_encoded_sizes(pending_); }
  [[nodiscard]] static std::size_t get_encoded_size(const InputBatch& batch) {
    return sum_encoded_sizes(batch.payloads);
  }

 private:
  /// The session's inputs at one state tick.
  struct InputState {
    Tick tick = 0;
    InputSequence sequence = 0;
    std::uint32_t digest = 0;
  };

  static std::size_t sum_encoded_sizes(const auto& payloads) {
    return std::transform_reduce(payloads.begin(), payloads.end(), std::size_t{0}, std::plus{},
                                 [](ByteView payload) { return payload.size() + length_prefix_size_max; });
  }

  /// message_size is the encoded size of the message that contains batch, without payloads.
  void add_payloads(InputBatch& batch, std::size_t message_size,
                    std::size_t inputs_size_max = stream_plaintext_size_max, std::size_t skipped_count = 0) const;
  [[nodiscard]] InputRange create_range(std::size_t skipped_count,
                                        std::size_t inputs_size_max = stream_plaintext_size_max) const;

  std::deque<Bytes> pending_;
  InputSequence range_end_sequence_ = 0;  ///< create_next_range() continues after it.
  InputSequence acknowledged_sequence_ = 0;
  /// The tick of that input, and the session's input digest after it.
  Tick acknowledged_tick_ = 0;
  std::uint32_t acknowledged_digest_ = 0;
  /// Of the frame with the newest state, which may show inputs ahead of their acknowledgements.
  InputState frame_state_;
  /// The newest one with fewer inputs than frame_state_.
  InputState previous_frame_state_;
  /// The ticks of the last inputs, indexed by sequence modulo size, to notice an edge that names another tick.
  std::array<Tick, acknowledgements_per_status_max> recent_ticks_{};
};

}  // namespace twinrender
