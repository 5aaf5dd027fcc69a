#pragma once

#include <map>

#include "edge/worker_context.h"
#include "protocol/stream_messages.h"

namespace twinrender {

/// Forwards one client's inputs to the log. It stores only FinalInputs: the client repeats any other until it is
/// acknowledged, so an input that is lost or over the rate limit arrives again.
class InputForwarder {
 public:
  explicit InputForwarder(TimePoint now) : renewal_time_(now), batch_time_(now) {}

  /// session is from context.view, and has the instance that received batch. See InputRange for skipped_count.
  void handle_batch(TimePoint now, const SessionView& session, const InputBatch& batch, std::size_t skipped_count,
                    WorkerContext& context);
  /// Returns the commands that it has forwarded for the FinalInputs, once they are complete. They cannot arrive again,
  /// so the rate limit does not apply.
  [[nodiscard]] std::optional<std::vector<InputCommand>> handle_final_inputs(const SessionView& session,
                                                                             const FinalInputs& inputs,
                                                                             WorkerContext& context);

 private:
  class RateLimiter {
   public:
    bool try_take_token(TimePoint now);

   private:
    static constexpr double burst_input_count = 64;
    double token_count_ = burst_input_count;
    TimePoint refill_time_ = distant_past;
  };

  /// Returns to the oldest uncommitted input if its commit is overdue.
  void update_progress(TimePoint now, InputSequence committed_sequence, Duration feed_delay);
  void forward_inputs(TimePoint now, const SessionView& session, const InputBatch& batch, std::size_t skipped_count,
                      WorkerContext& context);

  /// A repeat takes nothing from the client's limit, since the log has lost or delayed the input.
  RateLimiter new_input_limiter_;
  RateLimiter repeat_limiter_;
  /// They may arrive in any order. None is erased, so an instance accepts pending_input_count_max in all.
  std::map<InputSequence, Bytes> final_inputs_;
  std::vector<InputCommand> final_commands_;  ///< Of those that have been forwarded.
  /// The last of them that has been forwarded or committed. The log may have lost any earlier transmission.
  InputSequence final_sequence_ = 0;
  /// Of the last renewal, or shortly before the commit of an input. A forwarded input does not count, since it may be
  /// lost.
  TimePoint renewal_time_;
  /// The time of the last batch, and the session's sequence then.
  TimePoint batch_time_;
  InputSequence batch_sequence_ = 0;
  InputSequence forwarded_sequence_ = 0;
  InputSequence highest_forwarded_sequence_ = 0;
  InputSequence committed_sequence_ = 0;
  /// When the oldest uncommitted input was forwarded, or the last one committed.
  TimePoint progress_time_ = distant_past;
  int retry_count_ = 0;
};

}  // namespace twinrender
