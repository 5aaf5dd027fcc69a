// The records that edges submit to the log. Each is idempotent and may be lost, so the edge repeats it until the feed
// shows its effect.
#pragma once

#include <optional>
#include <variant>

#include "protocol/backend_commands.h"
#include "protocol/client_requirements.h"
#include "protocol/content_versions.h"
#include "protocol/handover.h"
#include "protocol/identifiers.h"
#include "protocol/incarnation.h"
#include "protocol/site.h"
#include "protocol/stall_messages.h"
#include "protocol/wire.h"

namespace twinrender {

/// Bounds a session's inputs that are unacknowledged at the client, and so the ticks that the logic tier retains.
inline constexpr std::size_t pending_input_count_max = 256;

/// Applied only if incarnation_number is the session's current one and sequence is its next.
struct InputCommand {
  SessionId session_id = 0;
  InputSequence sequence = 0;
  /// The client has received the ticks of all inputs up to this one, so the logic tier may discard them.
  InputSequence confirmed_sequence = 0;
  Bytes payload;
  IncarnationNumber incarnation_number = 0;

  /// Inputs are nearly all of the log, so the numbers are encoded in a few bytes. The record ends with the payload,
  /// so another field needs another command.
  template <typename Self>
  static void visit_fields(Self& self, auto& visit) {
    Varint encoded_sequence{self.sequence};
    Varint unconfirmed_count{self.sequence - self.confirmed_sequence};
    Varint encoded_incarnation{self.incarnation_number};
    visit(self.session_id, encoded_incarnation, encoded_sequence, unconfirmed_count, Remainder(self.payload));
    if constexpr (!std::is_const_v<Self>) {
      self.incarnation_number = static_cast<IncarnationNumber>(encoded_incarnation.value);
      self.sequence = encoded_sequence.value;
      self.confirmed_sequence = encoded_sequence.value - unconfirmed_count.value;
    }
  }
  static constexpr std::size_t fixed_field_count = 5;
};

/// Valid only if epoch exceeds every earlier epoch of the session, and the session's incarnation is incarnation_id or
/// replaced_incarnation_id. It ends every instance except source_epoch of the same incarnation.
struct AttachCommand {
  SessionId session_id = 0;
  StreamEpoch epoch = 0;
  StreamEpoch source_epoch = 0;  ///< The displayed instance, or 0.
  BootId boot_id = 0;
  /// Present only until the client first hears from an instance. Without it the command cannot open a session.
  std::optional<Bytes> join_payload;
  /// The edge's state tick at admission. A command older than a closed session's tombstone cannot open a session.
  Tick request_tick = 0;
  IncarnationId incarnation_id = 0;
  /// From a ResumeHint, and only with join_payload. A delayed command names an earlier incarnation and has no effect.
  std::optional<IncarnationId> replaced_incarnation_id;
  /// Of the client's token. Both are 0 in a command that an edge sends of its own accord.
  AccountId account_id = 0;
  std::int64_t token_expiry_unix_s = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.session_id, self.epoch, self.source_epoch, self.boot_id, self.join_payload, self.request_tick,
          self.incarnation_id, self.replaced_incarnation_id, self.account_id, self.token_expiry_unix_s);
  }
};

/// Ends exactly this instance.
struct DetachCommand {
  SessionId session_id = 0;
  StreamEpoch epoch = 0;
  IncarnationId incarnation_id = 0;
  /// The instance's edge, or 0 for any. Two edges may have admitted one epoch, of which the log has accepted one.
  BootId boot_id = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.session_id, self.epoch, self.incarnation_id, Since(9, self.boot_id));
  }
};

/// The longest time between the commands that an edge submits for a client that it hears.
inline constexpr Duration session_renewal_interval = 1s;

/// Postpones the expiry of a session that sends no inputs. Inputs and attaches postpone it too.
struct RenewCommand {
  SessionId session_id = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.session_id); }
};

/// Ends the session, if this is one of its live instances.
struct CloseCommand {
  SessionId session_id = 0;
  StreamEpoch epoch = 0;
  IncarnationId incarnation_id = 0;
  /// A leader drops the command unless it has the incarnation's inputs up to this one. The state ignores it.
  InputSequence last_sequence = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.session_id, self.epoch, self.incarnation_id, Since(9, self.last_sequence));
  }
};

/// Adds or replaces a site in the directory and renews boot_id's lease on its id, unless another edge holds the lease.
struct RegisterSiteCommand {
  SiteDescriptor site;
  BootId boot_id = 0;     ///< 0 takes no lease.
  Tick request_tick = 0;  ///< The edge's state tick, which proves that it ran at that tick.
  ContentVersions content_versions;
  /// The edge has no table, so nobody expects its return. The directory forgets it once it is presumed to have stopped.
  bool is_ephemeral = false;
  /// The edge is about to exit. If it holds the lease, this removes its site for good.
  bool is_leaving = false;
  /// Logins state them.
  std::optional<ClientRequirements> client_requirements;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.site, self.boot_id, self.request_tick, self.content_versions, self.is_ephemeral, self.is_leaving,
          Since(9, self.client_requirements));
  }
};

/// Only from an operator. The site stays removed for as long as its edge keeps running.
struct RemoveSiteCommand {
  std::string site_id;

  static void visit_fields(auto& self, auto& visit) { visit(self.site_id); }
};

/// Names a committed tick and a clock epoch that an edge has seen. If the log has not passed both, it has been restored
/// from an older copy, and the leader continues beyond them.
struct AdvanceClockCommand {
  /// 0 if tick is that of a backup. No time has then passed in the current world, so its timers are postponed by the
  /// jump.
  std::uint64_t clock_epoch = 0;
  Tick tick = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.clock_epoch, self.tick); }
};

enum class RestoreStep : std::uint8_t {
  append,              ///< Appends data to the backup that is being restored.
  replace,             ///< Appends data, and replaces the world at the end of the entry.
  replace_and_retain,  ///< The same, and the state retains a backup of the replaced world.
  release,             ///< Discards that backup, which the operator has saved.
};

/// Only from an operator.
struct RestorePartCommand {
  std::uint64_t restore_id = 0;
  /// The number of earlier restores, so that a delayed part cannot restore again.
  std::uint64_t restore_count = 0;
  std::uint64_t offset = 0;
  RestoreStep step = RestoreStep::append;
  Bytes data;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.restore_id, self.restore_count, self.offset, self.step, self.data);
  }
};

/// One second of an edge's client reports, without positions. It is not repeated. It applies only if request_tick
/// exceeds that of the edge's previous one, and the feed answers it with a StallDigest.
struct ReportStallsCommand {
  BootId boot_id = 0;
  Tick request_tick = 0;
  GapSample boundary_sample;
  GapSample interior_sample;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.boot_id, self.request_tick, self.boundary_sample, self.interior_sample);
  }
};

/// Only from an operator. It has no effect if SiteRegistry::find_content_refusal() has a reason.
struct ActivateContentCommand {
  ContentVersion version = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.version); }
};

using Command = std::variant<InputCommand, AttachCommand, DetachCommand, RenewCommand, CloseCommand,
                             RegisterSiteCommand, RemoveSiteCommand, AdvanceClockCommand, RestorePartCommand,
                             ReportStallsCommand, ActivateContentCommand, BackendCommand, FinishCloseCommand>;
template <>
inline constexpr Encoding message_encoding<Command> = Encoding::delimited;

/// The result of a committed RegisterSiteCommand: the last registration that took effect.
struct SiteLease {
  RegisterSiteCommand owner;
  bool is_removed = false;

  static void visit_fields(auto& self, auto& visit) { visit(self.owner, self.is_removed); }
};

/// The result of a committed AttachCommand that started no instance and whose epoch is not live.
struct AttachRejection {
  SessionId session_id = 0;
  StreamEpoch epoch = 0;
  IncarnationId incarnation_id = 0;  ///< Of the command.
  /// session_closed, join_rejected, session_replaced if another incarnation holds the session, or stale_request.
  AttemptReason reason = AttemptReason::stale_request;
  /// For a join that met another incarnation. Its reason is stale_request.
  std::optional<ResumeHint> resume_hint;
  std::optional<Tick> incarnation_end_tick;  ///< See StreamEnd.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.session_id, self.epoch, self.incarnation_id, self.reason, self.resume_hint, self.incarnation_end_tick);
  }
};

}  // namespace twinrender
