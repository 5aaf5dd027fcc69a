#include "client/session/history_filter.h"

namespace twinrender {
namespace {

/// Outlasts the reconnection of a running edge, whose report makes a restored tier continue the client's clock.
constexpr Duration confirmation_time = 2s;

bool is_state_current(const SiteStatus& status) {
  return status.state_tick != 0 && get_sealing_tick(status.clock) <= status.state_tick + prediction_tick_count_max;
}

}  // namespace

void HistoryFilter::record_state_tick(Tick state_tick) {
  if (state_tick > state_tick_) {
    state_tick_ = state_tick;
    other_history_.reset();
  }
}

bool HistoryFilter::is_continuation(const SiteStatus& status, std::uint64_t clock_epoch) const {
  return clock_epoch == 0 || (status.clock.epoch == clock_epoch && status.history_id.cluster_id == cluster_id_) ||
         (status.clock.epoch >= clock_epoch && get_sealing_tick(status.clock) >= state_tick_);
}

void HistoryFilter::filter_reply(TimePoint now, std::uint64_t clock_epoch, HandshakeReply& reply) {
  SiteStatus& status = reply.status;
  if (status.clock.epoch == 0) {
    return;
  }
  if (clock_epoch == 0 && status.unavailability && !is_state_current(status)) {
    // The edge may still hold the clock of a history that has been replaced.
    status.clock = {};
  } else if (is_continuation(status, clock_epoch)) {
    cluster_id_ = status.state_tick > state_tick_ ? status.history_id.cluster_id : cluster_id_;
    record_state_tick(status.state_tick);
  } else {
    if (is_state_current(status)) {
      record_other_history(now, reply);
    }
    status = {.unavailability = AttemptReason::feed_lagging, .handover_unavailability = AttemptReason::feed_lagging};
    if (reply.attach) {
      reply.attach->decision = Refusal{AttemptReason::feed_lagging};
    }
  }
}

void HistoryFilter::record_other_history(TimePoint now, const HandshakeReply& reply) {
  const SiteStatus& status = reply.status;
  if (!other_history_ || other_history_->history_id != status.history_id ||
      other_history_->clock_epoch != status.clock.epoch) {
    other_history_ = {now, status.history_id, status.clock.epoch, status.state_tick};
  } else if (TimePoint(reply.prefix.send_time) >= other_history_->time + confirmation_time &&
             status.state_tick >= other_history_->state_tick + count_ticks(confirmation_time)) {
    is_history_replaced_ = true;
  }
}

}  // namespace twinrender
