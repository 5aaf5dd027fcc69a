// The log's records of a backend's requests. See docs/backend.md.
#pragma once

#include <string>
#include <variant>

#include "protocol/wire.h"

namespace twinrender {

inline constexpr std::size_t producer_size_max = 64;
/// Both bound a batch, and so the time for which it delays its entry.
inline constexpr std::size_t batch_command_count_max = 1024;
inline constexpr std::size_t batch_payload_size_max = 128U << 10U;

/// Consecutive commands of one producer. Those that are applied already have no effect.
struct CommandBatch {
  std::string producer;
  std::uint64_t first_sequence = 0;  ///< A producer's sequence starts at 1.
  std::vector<Bytes> payloads;

  static void visit_fields(auto& self, auto& visit) { visit(self.producer, self.first_sequence, self.payloads); }
};

/// Returns which limit batch violates.
[[nodiscard]] std::optional<std::string> find_batch_error(const CommandBatch& batch);

/// Discards the events up to last_sequence.
struct EventAcknowledgement {
  std::uint64_t last_sequence = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.last_sequence); }
};

/// Closes the session, and refuses the tokens of its id.
struct SessionRevocation {
  SessionId session_id = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.session_id); }
};

using BackendOperation = std::variant<CommandBatch, EventAcknowledgement, SessionRevocation>;

/// Only from a logic node, which repeats it until it finds the result of request_id in a confirmed entry.
struct BackendCommand {
  std::uint64_t request_id = 0;
  /// It applies only in this branch of the history, so that no request of a discarded history is applied later.
  std::uint64_t branch_id = 0;
  BackendOperation operation;

  static void visit_fields(auto& self, auto& visit) { visit(self.request_id, self.branch_id, self.operation); }
};

/// Only from the leader. It removes a session that the rules or a backend have closed. The leader must know each
/// removal in advance, since an entry names sessions by their index.
struct FinishCloseCommand {
  SessionId session_id = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.session_id); }
};

}  // namespace twinrender
