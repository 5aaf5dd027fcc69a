#pragma once

#include "edge/worker_context.h"
#include "protocol/stream_messages.h"

namespace twinrender {

/// Forwards one client's inputs to the log. It stores none: the client repeats each until it is acknowledged, so an
/// input that is lost or over the rate limit arrives again.
class InputForwarder {
 public:
  explicit InputForwarder(TimePoint now) : refill_time_(now), submit_time_(now) {}

  /// session is from context.view, and has the instance that received batch.
  void handle_batch(TimePoint now, const SessionView& session, const InputBatch& batch, WorkerContext& context);

 private:
  void forward_inputs(TimePoint now, const SessionView& session, const InputBatch& batch, WorkerContext& context);
  bool try_take_token(TimePoint now);

  static constexpr double burst_input_count = 64;
  double token_count_ = burst_input_count;
  TimePoint refill_time_;
  TimePoint submit_time_;
  InputSequence forwarded_sequence_ = 0;
  InputSequence committed_sequence_ = 0;
  /// When the oldest uncommitted input was forwarded, or the last one committed.
  TimePoint progress_time_ = distant_past;
  int retry_count_ = 0;
};

}  // namespace twinrender
