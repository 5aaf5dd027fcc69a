// What a client reports for its session's timeline. See docs/timeline.md.
#pragma once

#include <vector>

#include "protocol/freeze_cause.h"

namespace twinrender {

/// Numbers the reports of one client from 1.
using ReportSequence = std::uint32_t;

/// A client holds at most this many reports that no logic node has stored, and an instance as many.
inline constexpr std::size_t pending_report_count_max = 128;
/// A client repeats its unconfirmed reports at this interval.
inline constexpr Duration report_repeat_interval = 1s;

/// Has either an attempt or a freeze, or a field of a later release.
struct SessionReport {
  ReportSequence sequence = 0;
  /// On the sender's clock: the client's, then the edge's, and in a timeline since the Unix epoch.
  Duration start_time{};
  std::optional<AttemptSummary> attempt;
  std::optional<Freeze> freeze;
  /// The server of the last frame before the freeze, or empty if it is unknown.
  std::string frozen_site_id;
  /// The client has also sent it to an earlier instance, whose edge may have counted it.
  bool is_repeated = false;
  /// freeze is the sum of the one at start_time and this many later ones.
  std::uint32_t merged_freeze_count = 0;
  /// Set by the edge: the refreshes that it has removed from freeze, since no total may trust them. A timeline has
  /// them.
  std::uint32_t uncounted_refresh_count = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.sequence, self.start_time, self.attempt, self.freeze, self.frozen_site_id, self.is_repeated,
          self.merged_freeze_count, self.uncounted_refresh_count);
  }
};

/// Consecutive reports that StreamStatus::stored_report_sequence has not confirmed.
struct SessionReports {
  std::vector<SessionReport> reports;
  /// They do not start with the oldest, so an instance that lacks their predecessor ignores them.
  bool is_continuation = false;

  static void visit_fields(auto& self, auto& visit) { visit(self.reports, self.is_continuation); }
};

/// One row of a timeline.
struct SessionEvent {
  SessionId session_id = 0;
  std::uint64_t account_id = 0;  ///< 0 for none.
  IncarnationId incarnation_id = 0;
  /// Its sequence is 0 if the edge has measured it, and no client.
  SessionReport report;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.session_id, self.incarnation_id, self.account_id, self.report);
  }
  static constexpr std::size_t fixed_field_count = 2;
};

}  // namespace twinrender
