#include "edge/input_forwarder.h"

namespace twinrender {
namespace {

constexpr double inputs_per_s_max = 120;
constexpr Duration retry_interval_min = 80ms;
/// The retry interval grows with each retry without progress, up to this multiple.
constexpr int retry_backoff_max = 4;

/// During an overlap the client may have learned of a commit from the other edge first.
InputSequence get_committed_sequence(const SessionView& session, const InputBatch& batch) {
  return std::max(session.input_sequence, batch.confirmed_sequence);
}

InputCommand create_command(const SessionView& session, InputSequence sequence, InputSequence confirmed_sequence,
                            ByteView payload) {
  return {session.avatar.id, sequence, confirmed_sequence, Bytes(payload.begin(), payload.end()),
          session.incarnation_number};
}

}  // namespace

void InputForwarder::handle_batch(TimePoint now, const SessionView& session, const InputBatch& batch,
                                  std::size_t skipped_count, WorkerContext& context) {
  const SessionId session_id = session.avatar.id;
  if (!batch.payloads.empty() && !context.view->should_defer_inputs(session_id)) {
    update_progress(now, get_committed_sequence(session, batch), context.view->feed_delay);
    forward_inputs(now, session, batch, skipped_count, context);
  }
  if (std::exchange(batch_sequence_, session.input_sequence) != session.input_sequence) {
    renewal_time_ = batch_time_;
  }
  batch_time_ = now;
  if (now - renewal_time_ >= session_renewal_interval) {
    context.exchange.commands.push(RenewCommand{session_id});
    renewal_time_ = now;
  }
}

std::optional<std::vector<InputCommand>> InputForwarder::handle_final_inputs(const SessionView& session,
                                                                             const FinalInputs& inputs,
                                                                             WorkerContext& context) {
  const InputBatch& batch = inputs.range.batch;
  InputSequence sequence = batch.confirmed_sequence + inputs.range.skipped_count;
  for (const ByteView payload : batch.payloads) {
    if (final_inputs_.size() < pending_input_count_max) {
      final_inputs_.try_emplace(++sequence, payload.begin(), payload.end());
    }
  }
  final_sequence_ = std::max(final_sequence_, get_committed_sequence(session, batch));
  for (auto input = final_inputs_.upper_bound(final_sequence_);
       input != final_inputs_.end() && input->first == final_sequence_ + 1; ++input) {
    context.exchange.commands.push(final_commands_.emplace_back(
        create_command(session, ++final_sequence_, batch.confirmed_sequence, input->second)));
  }
  return final_sequence_ >= inputs.last_sequence ? std::optional(std::exchange(final_commands_, {})) : std::nullopt;
}

void InputForwarder::update_progress(TimePoint now, InputSequence committed_sequence, Duration feed_delay) {
  // An input travels to the logic tier, waits for a tick, and returns in the feed.
  const Duration retry_interval = std::max(retry_interval_min, 2 * (feed_delay + tick_period));
  if (committed_sequence != committed_sequence_ || forwarded_sequence_ <= committed_sequence) {
    committed_sequence_ = committed_sequence;
    forwarded_sequence_ = std::max(forwarded_sequence_, committed_sequence);
    progress_time_ = now;
    retry_count_ = 0;
  } else if (now - progress_time_ >= retry_interval * (retry_count_ + 1)) {
    forwarded_sequence_ = committed_sequence;
    progress_time_ = now;
    retry_count_ = std::min(retry_count_ + 1, retry_backoff_max - 1);
  }
}

void InputForwarder::forward_inputs(TimePoint now, const SessionView& session, const InputBatch& batch,
                                    std::size_t skipped_count, WorkerContext& context) {
  // The index wraps around if an input before the batch is missing, so nothing is forwarded out of order.
  for (auto index = forwarded_sequence_ - batch.confirmed_sequence - skipped_count; index < batch.payloads.size();
       ++index) {
    RateLimiter& limiter = forwarded_sequence_ < highest_forwarded_sequence_ ? repeat_limiter_ : new_input_limiter_;
    if (!limiter.try_take_token(now)) {
      context.counters.rate_limited_inputs.add(1);
      return;
    }
    context.exchange.commands.push(
        create_command(session, ++forwarded_sequence_, batch.confirmed_sequence, batch.payloads[index]));
    highest_forwarded_sequence_ = std::max(highest_forwarded_sequence_, forwarded_sequence_);
  }
}

bool InputForwarder::RateLimiter::try_take_token(TimePoint now) {
  const double elapsed_s = to_seconds(now - std::exchange(refill_time_, now));
  token_count_ = std::min(burst_input_count, token_count_ + elapsed_s * inputs_per_s_max);
  if (token_count_ < 1) {
    return false;
  }
  token_count_ -= 1;
  return true;
}

}  // namespace twinrender
