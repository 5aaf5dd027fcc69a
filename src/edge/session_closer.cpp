#include "edge/session_closer.h"

namespace twinrender {
namespace {

/// The commands are repeated across a failover, until the log rejects an attach.
constexpr int submit_count_max = 8;
/// The first wait lets an instance that still runs forward the session's last inputs, over the slowest backhaul.
constexpr Duration submit_interval = 1s;

}  // namespace

void SessionCloser::add_request(TimePoint now, const SessionToken& token, const HandshakeRequest& request) {
  PendingClose close{request.close.value(), now + submit_interval};
  if (close.request.highest_epoch.get_value() >= std::numeric_limits<std::uint32_t>::max() - submit_count_max) {
    return;
  }
  if (request.attach && request.attach->account) {
    close.account_id = request.attach->account->account_id;
  } else if (token.has_account) {
    close.request.predecessor_tick_max = 0;
  }
  close.token_expiry_unix_s = token.expiry_unix_s;
  PendingClose& pending = pending_closes_.try_emplace(token.session_id, close).first->second;
  if (close.request.incarnation_id > pending.request.incarnation_id) {
    pending = close;
  }
}

void SessionCloser::handle_rejection(const AttachRejection& rejection) {
  const auto pending = pending_closes_.find(rejection.session_id);
  if (pending == pending_closes_.end() || pending->second.request.incarnation_id != rejection.incarnation_id ||
      pending->second.submit_count == 0 || rejection.reason == AttemptReason::stale_request) {
    return;
  }
  CloseRequest& request = pending->second.request;
  const std::optional<ResumeHint>& holder = rejection.resume_hint;
  if (holder && request.predecessor_tick_max != 0 && rejection.incarnation_end_tick &&
      *rejection.incarnation_end_tick <= request.predecessor_tick_max) {
    request = {holder->incarnation_id, holder->highest_epoch};
  } else {
    pending_closes_.erase(pending);
  }
}

void SessionCloser::submit_commands(TimePoint now, FeedClient& feed, BootId boot_id, Tick state_tick) {
  for (auto& [session_id, pending] : pending_closes_) {
    if (now < pending.submit_time) {
      continue;
    }
    // Each repeat takes a new epoch, since an attach whose close was lost is detached as an orphan.
    const StreamEpoch epoch = ++pending.request.highest_epoch;
    const IncarnationId incarnation_id = pending.request.incarnation_id;
    AttachCommand attach{.session_id = session_id,
                         .epoch = epoch,
                         .boot_id = boot_id,
                         .request_tick = state_tick,
                         .incarnation_id = incarnation_id};
    if (pending.request.predecessor_tick_max != 0) {
      // The rejection then names the holder only if that has the same account.
      attach.account_id = pending.account_id;
      attach.token_expiry_unix_s = pending.token_expiry_unix_s;
    }
    feed.submit_command(attach);
    feed.submit_command(CloseCommand{session_id, epoch, incarnation_id});
    pending.submit_time = now + submit_interval;
    ++pending.submit_count;
  }
  std::erase_if(pending_closes_, [](const auto& entry) { return entry.second.submit_count == submit_count_max; });
}

}  // namespace twinrender
