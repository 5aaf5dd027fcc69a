#include "edge/input_forwarder.h"

namespace twinrender {
namespace {

constexpr double inputs_per_s_max = 120;
constexpr Duration retry_interval = 80ms;
/// The retry interval grows with each retry without progress, up to this multiple.
constexpr int retry_backoff_max = 4;

}  // namespace

void InputForwarder::handle_batch(TimePoint now, const SessionView& session, const InputBatch& batch,
                                  WorkerContext& context) {
  const SessionId session_id = session.avatar.id;
  if (!batch.payloads.empty() && !context.view->should_defer_inputs(session_id)) {
    forward_inputs(now, session, batch, context);
  }
  if (now - submit_time_ >= session_renewal_interval) {
    context.exchange.commands.push(RenewCommand{session_id});
    submit_time_ = now;
  }
}

void InputForwarder::forward_inputs(TimePoint now, const SessionView& session, const InputBatch& batch,
                                    WorkerContext& context) {
  // During an overlap the client may have learned of a commit from the other edge first.
  const InputSequence committed_sequence = std::max(session.input_sequence, batch.confirmed_sequence);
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

  for (auto index = forwarded_sequence_ - batch.confirmed_sequence; index < batch.payloads.size(); ++index) {
    if (!try_take_token(now)) {
      context.counters.rate_limited_inputs.add(1);
      return;
    }
    const ByteView payload = batch.payloads[index];
    context.exchange.commands.push(InputCommand{session.avatar.id, ++forwarded_sequence_, batch.confirmed_sequence,
                                                Bytes(payload.begin(), payload.end()), session.incarnation_number});
    submit_time_ = now;
  }
}

bool InputForwarder::try_take_token(TimePoint now) {
  const double elapsed_s = to_seconds(now - std::exchange(refill_time_, now));
  token_count_ = std::min(burst_input_count, token_count_ + elapsed_s * inputs_per_s_max);
  if (token_count_ < 1) {
    return false;
  }
  token_count_ -= 1;
  return true;
}

}  // namespace twinrender
