#include "client/reports/report_queue.h"

namespace twinrender {
namespace {

/// A message of this size takes no further report, which would delay the requests on a slow uplink.
constexpr std::size_t full_message_size = 200;
/// Covers the gaps of the lowest frame rate, and of a session that an edge's backlog defers.
constexpr Duration merged_freeze_max = 400ms;

}  // namespace

void ReportQueue::report_attempt(TimePoint start_time, AttemptSummary summary, Stream* source) {
  if (summary.kind == AttemptKind::recovery && summary.reason == AttemptReason::source_silent &&
      start_time >= resume_time_ && start_time < resume_time_ + recovery_deadline) {
    summary.kind = AttemptKind::join;
    summary.reason = AttemptReason::first_instance;
    summary.source_site_id.clear();
    summary.freeze = {};
  }
  report_merged_freezes(source);
  // A session's last attempts are reported as it closes, when no timeout follows.
  if (const auto message =
          add_report({.start_time = start_time.time_since_epoch(), .attempt = std::move(summary)}, source)) {
    source->send_repeatedly(*message);
  }
}

void ReportQueue::report_freeze(TimePoint end_time, const Freeze& freeze, Stream* source) {
  const Duration length = get_tick_duration(freeze.missed_refresh_count);
  const bool can_merge = freeze.cause == FreezeCause::edge_late && length <= merged_freeze_max;
  if (can_merge && merged_freezes_ && merged_freezes_->frozen_site_id == displayed_site_id_) {
    merged_freezes_->freeze.value().missed_refresh_count += freeze.missed_refresh_count;
    ++merged_freezes_->merged_freeze_count;
    return;
  }
  report_merged_freezes(source);
  SessionReport report{
      .start_time = (end_time - length).time_since_epoch(), .freeze = freeze, .frozen_site_id = displayed_site_id_};
  if (can_merge && end_time < merge_end_time_) {
    merged_freezes_ = std::move(report);
    return;
  }
  merge_end_time_ = can_merge ? end_time + freeze_merge_interval : merge_end_time_;
  send_freeze_report(std::move(report), source);
}

void ReportQueue::report_merged_freezes(Stream* source) {
  if (std::optional<SessionReport> report = std::exchange(merged_freezes_, std::nullopt)) {
    send_freeze_report(std::move(*report), source);
  }
}

void ReportQueue::send_freeze_report(SessionReport report, Stream* source) {
  if (const auto message = add_report(std::move(report), source)) {
    source->send_message(*message);
  }
}

std::optional<SessionReports> ReportQueue::add_report(SessionReport report, const Stream* source) {
  if (source != nullptr) {
    discard_stored_reports(*source);
  }
  if (pending_.size() == pending_report_count_max) {
    pending_.erase(pending_.begin());
  }
  report.sequence = ++last_sequence_;
  pending_.push_back({std::move(report)});
  if (source == nullptr) {
    return std::nullopt;
  }
  if (pending_.size() == 1 || source->get_stream_epoch() != sent_epoch_) {
    return create_message(*source, 0);
  }
  return sent_sequence_ + 1 == last_sequence_ ? std::optional(create_message(*source, pending_.size() - 1))
                                              : std::nullopt;
}

void ReportQueue::discard_stored_reports(const Stream& source) {
  const auto is_stored = [&](const PendingReport& pending) {
    return pending.report.sequence <= source.get_status().stored_report_sequence;
  };
  if (std::erase_if(pending_, is_stored) > 0) {
    wait_start_time_.reset();
  }
}

SessionReports ReportQueue::create_message(const Stream& source, std::size_t first_index) {
  sent_epoch_ = source.get_stream_epoch();
  SessionReports message{.is_continuation = first_index > 0};
  if (!message.is_continuation) {
    wait_start_time_.reset();
  }
  for (PendingReport& pending : std::span(pending_).subspan(first_index)) {
    pending.first_epoch = pending.first_epoch == 0 ? sent_epoch_ : pending.first_epoch;
    pending.report.is_repeated = pending.first_epoch != sent_epoch_;
    message.reports.push_back(pending.report);
    sent_sequence_ = pending.report.sequence;
    if (encode_message(UplinkMessage(message)).size() >= full_message_size) {
      break;
    }
  }
  return message;
}

void ReportQueue::repeat_reports(TimePoint now, Stream& source) {
  discard_stored_reports(source);
  if (pending_.empty()) {
    return;
  }
  const TimePoint wait_start_time = wait_start_time_.emplace(wait_start_time_.value_or(now));
  // A silent source gets no repetition.
  const bool is_overdue = source.get_receive_time() >= wait_start_time + report_repeat_interval;
  if (is_overdue || source.get_stream_epoch() != sent_epoch_ || pending_.front().report.sequence > sent_sequence_) {
    source.send_message(create_message(source, 0));
  }
}

}  // namespace twinrender
