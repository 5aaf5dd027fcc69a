// How LogicState applies the requests of backends.
#include "logic/state/logic_state.h"

namespace twinrender {

void LogicState::apply_command(const BackendCommand& command) {
  const std::uint64_t branch_id = backend_.outbox.get_end().get_branch_id();
  BackendResult result =
      command.branch_id == branch_id
          ? std::visit([this](const auto& operation) { return apply_operation(operation); }, command.operation)
          : BackendResult{.error = BackendError::unavailable};
  result.tick = get_tick();
  result.branch_id = branch_id;
  events_.backend_results.emplace_back(command.request_id, std::move(result));
}

BackendResult LogicState::apply_operation(const CommandBatch& batch) {
  RulesWorld world = get_world();
  BackendResult result;
  measure_calls(call_meters_.backend_commands, [&] {
    std::size_t call_count = 0;
    result = backend_.producers.apply_batch(batch, get_tick(), format_version_, [&](ByteView payload) {
      world.try_call("apply_backend_command", 0,
                     [&] { logic_->apply_backend_command(world, batch.producer, payload); });
      ++call_count;
    });
    return call_count;
  });
  return result;
}

BackendResult LogicState::apply_operation(const EventAcknowledgement& acknowledgement) {
  backend_.outbox.acknowledge_events(acknowledgement.last_sequence);
  return {};
}

BackendResult LogicState::apply_operation(const SessionRevocation& revocation) {
  backend_.logins.revoke_tokens(revocation.session_id);
  const bool is_open = std::as_const(sessions_).find(revocation.session_id) != nullptr;
  if (is_open) {
    backend_.logins.mark_closing(revocation.session_id);
  }
  return {.was_session_open = is_open};
}

void LogicState::apply_command(const FinishCloseCommand& command) {
  if (Session* session = sessions_.find(command.session_id);
      session != nullptr && backend_.logins.is_closing(session->id)) {
    close_session_on_request(*session);
  }
}

bool LogicState::can_open_session(const AttachCommand& command) const {
  // An incarnation's number derives from its first tick, which must differ from its predecessor's.
  const bool is_new_login =
      backend_.logins.is_new_login(command) && sessions_.get_closing_tick_max(command.session_id) < get_tick();
  return command.join_payload && !backend_.logins.is_revoked(command.session_id) &&
         (is_new_login || sessions_.can_open(command.session_id, command.request_tick));
}

bool LogicState::is_join_premature(const AttachCommand& command, const Session* session) const {
  if (!command.join_payload || backend_.logins.is_revoked(command.session_id)) {
    return false;
  }
  return session != nullptr
             ? backend_.logins.is_closing(session->id) && session->incarnation_id != command.incarnation_id
             : backend_.logins.is_new_login(command) && !can_open_session(command);
}

}  // namespace twinrender
