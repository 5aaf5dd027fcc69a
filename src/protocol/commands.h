// The records that edges submit to the log. Each is idempotent and may be lost, so the edge repeats it until the feed
// shows its effect.
#pragma once

#include <optional>
#include <variant>

#include "protocol/site.h"
#include "protocol/wire.h"
#include "twinrender/types.h"

namespace twinrender {

/// Random for each start of an edge process, so that a restarted edge revives no instance.
using BootId = std::uint64_t;

/// Bounds a session's inputs that are unacknowledged at the client, and so the ticks that the logic tier retains.
inline constexpr std::size_t pending_input_count_max = 256;

/// Applied only if sequence is the session's next.
struct InputCommand {
  SessionId session_id = 0;
  InputSequence sequence = 0;
  /// The client has received the ticks of all inputs up to this one, so the logic tier may discard them.
  InputSequence confirmed_sequence = 0;
  Bytes payload;

  /// Inputs are nearly all of the log, so both sequences are encoded in a few bytes.
  template <typename Self>
  static void visit_fields(Self& self, auto& visit) {
    Varint encoded_sequence{self.sequence};
    Varint unconfirmed_count{self.sequence - self.confirmed_sequence};
    visit(self.session_id, encoded_sequence, unconfirmed_count, self.payload);
    if constexpr (!std::is_const_v<Self>) {
      self.sequence = encoded_sequence.value;
      self.confirmed_sequence = encoded_sequence.value - unconfirmed_count.value;
    }
  }
};

/// Valid only if epoch exceeds every earlier epoch of the session. It ends every instance except source_epoch.
struct AttachCommand {
  SessionId session_id = 0;
  StreamEpoch epoch = 0;
  StreamEpoch source_epoch = 0;  ///< The displayed instance, or 0.
  BootId boot_id = 0;
  /// Present only until the client first hears from an instance. Without it the command cannot open a session.
  std::optional<Bytes> join_payload;
  /// The edge's state tick at admission. A command older than a closed session's tombstone cannot open a session.
  Tick request_tick = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.session_id, self.epoch, self.source_epoch, self.boot_id, self.join_payload, self.request_tick);
  }
};

/// Ends exactly this instance, on whichever edge it is.
struct DetachCommand {
  SessionId session_id = 0;
  StreamEpoch epoch = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.session_id, self.epoch); }
};

/// Postpones the expiry of a session that sends no inputs. Inputs and attaches postpone it too.
struct RenewCommand {
  SessionId session_id = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.session_id); }
};

/// Ends the session, if epoch is one of its live instances.
struct CloseCommand {
  SessionId session_id = 0;
  StreamEpoch epoch = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.session_id, self.epoch); }
};

/// Adds a site to the directory, or replaces the site with the same id.
struct RegisterSiteCommand {
  SiteDescriptor site;

  static void visit_fields(auto& self, auto& visit) { visit(self.site); }
};

struct RemoveSiteCommand {
  std::string site_id;

  static void visit_fields(auto& self, auto& visit) { visit(self.site_id); }
};

using Command = std::variant<InputCommand, AttachCommand, DetachCommand, RenewCommand, CloseCommand,
                             RegisterSiteCommand, RemoveSiteCommand>;

/// The result of a committed AttachCommand that started no instance and whose epoch is not live.
struct AttachRejection {
  SessionId session_id = 0;
  StreamEpoch epoch = 0;
  bool is_session_closed = false;  ///< Otherwise the epoch was stale.

  static void visit_fields(auto& self, auto& visit) { visit(self.session_id, self.epoch, self.is_session_closed); }
};

}  // namespace twinrender
