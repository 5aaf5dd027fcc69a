#include "client/reports/report_queue.h"

namespace twinrender {
namespace {

/// A larger message would delay the requests on a slow uplink. A single report may exceed it.
constexpr std::size_t message_size_max = 256;

}  // namespace

void ReportQueue::report_attempt(TimePoint start_time, const AttemptSummary& summary, Stream* source) {
  // A session's last attempts are reported as it closes, when no timeout follows.
  if (add_report({.start_time = start_time.time_since_epoch(), .attempt = summary}, source)) {
    source->send_repeatedly(create_message(*source));
  }
}

void ReportQueue::report_freeze(TimePoint end_time, const Freeze& freeze, Stream* source) {
  const TimePoint start_time = end_time - get_tick_duration(freeze.missed_refresh_count);
  if (add_report({.start_time = start_time.time_since_epoch(), .freeze = freeze, .frozen_site_id = displayed_site_id_},
                 source)) {
    source->send_message(create_message(*source));
  }
}

bool ReportQueue::add_report(SessionReport report, const Stream* source) {
  if (source != nullptr) {
    discard_stored_reports(*source);
  }
  if (pending_.size() == pending_report_count_max) {
    pending_.erase(pending_.begin());
  }
  report.sequence = ++last_sequence_;
  const std::size_t encoded_size = encode_message(UplinkMessage(SessionReports{{report}})).size();
  pending_.push_back({std::move(report), encoded_size});
  return source != nullptr && count_message_reports() == pending_.size();
}

void ReportQueue::discard_stored_reports(const Stream& source) {
  std::erase_if(pending_, [&](const PendingReport& pending) {
    return pending.report.sequence <= source.get_status().stored_report_sequence;
  });
}

std::size_t ReportQueue::count_message_reports() const {
  std::size_t count = 1;
  for (std::size_t size = pending_.front().encoded_size;
       count < pending_.size() && size + pending_[count].encoded_size <= message_size_max; ++count) {
    size += pending_[count].encoded_size;
  }
  return count;
}

SessionReports ReportQueue::create_message(const Stream& source) {
  sent_epoch_ = source.get_stream_epoch();
  send_time_.reset();
  SessionReports message;
  for (PendingReport& pending : std::span(pending_).first(count_message_reports())) {
    pending.first_epoch = pending.first_epoch == 0 ? sent_epoch_ : pending.first_epoch;
    pending.report.is_repeated = pending.first_epoch != sent_epoch_;
    message.reports.push_back(pending.report);
  }
  sent_sequence_ = message.reports.back().sequence;
  return message;
}

void ReportQueue::repeat_reports(TimePoint now, Stream& source) {
  discard_stored_reports(source);
  if (pending_.empty()) {
    return;
  }
  send_time_ = send_time_.value_or(now);
  // A silent source gets no repetition.
  const bool is_overdue = source.get_receive_time() >= *send_time_ + report_repeat_interval;
  if (is_overdue || source.get_stream_epoch() != sent_epoch_ || pending_.front().report.sequence > sent_sequence_) {
    source.send_message(create_message(source));
  }
}

}  // namespace twinrender
