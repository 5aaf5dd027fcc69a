#pragma once

#include <functional>

#include "logic/backup/restore_sender.h"

namespace twinrender {

/// An operator's request enters the log within this time or never. See journal/abandoned-commands.md.
inline constexpr Duration operator_request_lifetime = 1s;

/// The operator's requests that wait for an entry of one leader's term. They are never forwarded, since a queue or a
/// connection may hold a message for any time.
class OperatorRequests {
 public:
  /// get_rules_version_min returns the oldest rules that every member's build contains.
  OperatorRequests(const LogicState& state, std::function<RulesVersion()> get_rules_version_min)
      : state_(state), get_rules_version_min_(std::move(get_rules_version_min)) {}

  void add_command(TimePoint now, Command command, TimePoint deadline);
  /// Returns the reason if the live edges do not permit that version.
  [[nodiscard]] std::optional<std::string> request_content(TimePoint now, ContentVersion version, TimePoint deadline);
  /// It takes effect if every member reports that version before deadline.
  void request_format(FormatVersion version, TimePoint deadline) {
    format_version_ = version;
    format_deadline_ = deadline;
  }
  /// Returns 0 without a current request.
  [[nodiscard]] FormatVersion get_requested_format(TimePoint now) const {
    return now < format_deadline_ ? format_version_ : 0;
  }
  /// Prepares a restore, which proceeds only after continue_restore(). Returns the reason if that is not possible.
  [[nodiscard]] std::optional<std::string> stage_restore(TimePoint now, RestoreRequest request, const Backup& backup);
  /// Lets the restore proceed until deadline. Returns false if it is neither staged nor the last that the log applied.
  /// It then keeps the parts that an earlier leader has sent from expiring, since staging can take longer.
  [[nodiscard]] bool continue_restore(std::uint64_t restore_id, TimePoint deadline);
  [[nodiscard]] bool has_staged_restore() const { return restore_.has_value(); }
  /// Returns the commands for an entry that is sealed at now. See RestoreSender for feed_lag.
  [[nodiscard]] std::vector<Command> take_commands(TimePoint now, TickCount feed_lag);

 private:
  struct PendingCommand {
    Command command;
    TimePoint deadline;
  };

  void discard_expired_requests(TimePoint now);
  [[nodiscard]] bool is_staged(std::uint64_t restore_id) const;

  const LogicState& state_;
  std::function<RulesVersion()> get_rules_version_min_;
  std::vector<PendingCommand> commands_;
  std::optional<RestoreSender> restore_;
  RulesVersion restore_rules_version_ = 0;
  TimePoint restore_deadline_ = distant_past;
  FormatVersion format_version_ = 0;
  TimePoint format_deadline_ = distant_past;
};

}  // namespace twinrender
