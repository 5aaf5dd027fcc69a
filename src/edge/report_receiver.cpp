#include "edge/report_receiver.h"

namespace twinrender {
namespace {

/// A client with a working network has a picture within this time of a site's return, even in a crowd.
constexpr Duration resumption_time_max = 5s;
/// If all are lost, the client repeats its report.
constexpr int confirmation_count_max = 4;

/// Computes with wraparound, since a client's timestamp may hold any value.
TimePoint convert_client_time(TimePoint now, Duration client_time, Duration clock_offset) {
  const auto get_bits = [](Duration duration) { return static_cast<std::uint64_t>(duration.count()); };
  const Duration age(get_bits(now.time_since_epoch()) + get_bits(clock_offset) - get_bits(client_time));
  return now - std::clamp(age, Duration{}, report_age_max);
}

void truncate_site_ids(SessionReport& report) {
  const auto truncate_id = [](std::string& id) { id.resize(std::min(id.size(), site_id_size_max)); };
  truncate_id(report.frozen_site_id);
  if (report.attempt) {
    truncate_id(report.attempt->source_site_id);
    truncate_id(report.attempt->destination_site_id);
  }
}

/// An edge that has not replied may have submitted the attach nonetheless.
bool may_have_left_twin(const AttemptSummary& attempt) {
  return attempt.outcome == AttemptOutcome::cancelled || attempt.reason == AttemptReason::no_reply;
}

/// The time between two edges' deletions of one key.
constexpr Duration key_deletion_skew_max = 2s;

}  // namespace

void ReportReceiver::handle_reports(TimePoint now, SessionReports message, Duration clock_offset,
                                    const InstanceRecord& record, WorkerContext& context) {
  confirmation_count_ = confirmation_count_max;
  std::erase_if(unconfirmed_events_,
                [&](const SessionEvent& event) { return event.report.sequence <= *stored_sequence_; });
  const std::size_t repeated_count = unconfirmed_events_.size();
  for (SessionReport& report : message.reports) {
    if (report.sequence <= received_sequence_) {
      continue;
    }
    if ((message.is_continuation && report.sequence != received_sequence_ + 1) || !try_accept_report(now, report)) {
      break;
    }
    received_sequence_ = report.sequence;
    report.start_time = convert_client_time(now, report.start_time, clock_offset).time_since_epoch();
    truncate_site_ids(report);
    if (std::optional<Freeze>& freeze = report.freeze) {
      const std::uint32_t reported_count = freeze->missed_refresh_count;
      correct_freeze(now, TimePoint(report.start_time), *freeze, *context.view);
      report.uncounted_refresh_count = reported_count - freeze->missed_refresh_count;
      if (!report.is_repeated && freeze->missed_refresh_count > 0 &&
          (freeze->cause == FreezeCause::network || freeze->cause == FreezeCause::reference_lost)) {
        context.exchange.network_freezes.push({record.identity.session_id, freeze->missed_refresh_count * tick_period});
      }
    }
    if (report.attempt && may_have_left_twin(*report.attempt)) {
      context.exchange.cancelled_twins.push({record.identity.session_id, report.attempt->epoch, record.incarnation_id});
    }
    unconfirmed_events_.push_back(
        {record.identity.session_id, record.account_id, record.incarnation_id, std::move(report)});
  }
  const bool is_repetition_due = repeated_count > 0 && now - forward_time_ >= report_repeat_interval / 2;
  if (unconfirmed_events_.size() > repeated_count || is_repetition_due) {
    forward_time_ = now;
    // The confirmation is cumulative, so each batch starts with the oldest unconfirmed event.
    ReceivedReports received{unconfirmed_events_, repeated_count, stored_sequence_};
    if (!context.is_report_storage_confirmed) {
      received.confirm_storage();
    }
    context.exchange.received_reports.push(std::move(received));
  }
}

bool ReportReceiver::try_accept_report(TimePoint now, const SessionReport& report) {
  // At most every second refresh ends a freeze.
  const Duration cost = report.attempt ? attempt_interval : tick_period;
  if (allowance_.get_balance(now) < cost || unconfirmed_events_.size() >= pending_report_count_max) {
    return false;
  }
  allowance_.spend(now, cost);
  return true;
}

void ReportReceiver::correct_freeze(TimePoint now, TimePoint start_time, Freeze& freeze, const EdgeView& view) {
  // A client that no site answers cannot tell their failure from that of its network.
  if ((freeze.cause == FreezeCause::network || freeze.cause == FreezeCause::unknown) &&
      now - view.outage_end_time < std::min(freeze.missed_refresh_count * tick_period, resumption_time_max)) {
    freeze.cause = FreezeCause::edge_failed;
  }
  // No site answers the tokens of a deleted key either, and this one cannot know which key the client had.
  if (freeze.cause == FreezeCause::network && start_time < view.key_deletion_time + key_deletion_skew_max &&
      view.key_deletion_time < start_time + freeze.missed_refresh_count * tick_period) {
    freeze.cause = FreezeCause::unknown;
  }
  freeze_end_time_ = std::clamp(freeze_end_time_, now - reported_freeze_max, now);
  freeze.missed_refresh_count =
      std::min<std::int64_t>(freeze.missed_refresh_count, count_ticks(now - freeze_end_time_));
  freeze_end_time_ += freeze.missed_refresh_count * tick_period;
}

}  // namespace twinrender
