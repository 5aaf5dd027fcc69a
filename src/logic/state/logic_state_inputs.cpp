// How LogicState's sessions accept inputs. InputApplier then passes them to the rules.
#include "logic/indexed_inputs.h"
#include "logic/state/logic_state.h"

namespace twinrender {

bool LogicState::accept_indexed_inputs(ByteView records) {
  const auto sessions = sessions_.get_records();
  IndexedInputCodec codec;
  for (WireReader reader(records); !reader.get_remainder().empty();) {
    absl::InlinedVector<IndexedInput, command_batch_size> batch;
    while (batch.size() < command_batch_size && !reader.get_remainder().empty()) {
      const IndexedInput& input = batch.emplace_back(codec.read_input(reader));
      if (!reader.is_valid() || input.session_index >= sessions.size()) {
        return false;
      }
      prefetch_object(sessions[input.session_index]);
    }
    for (const IndexedInput& input : batch) {
      Session& session = sessions_.get_mutable_record(input.session_index);
      if (input.sequence_low_byte == static_cast<std::uint8_t>(session.inputs.input_sequence.get_value() + 1)) {
        accept_next_input(session, input.unconfirmed_count, input.payload);
      }
    }
  }
  return true;
}

void LogicState::accept_input(const InputCommand& command, ByteView payload) {
  Session* session = sessions_.find(command.session_id);
  if (session != nullptr && session->incarnation_number == command.incarnation_number &&
      command.sequence == session->inputs.input_sequence + 1) {
    accept_next_input(*session, static_cast<std::uint16_t>(command.sequence - command.confirmed_sequence), payload);
  }
}

void LogicState::accept_next_input(Session& session, std::uint16_t unconfirmed_count, ByteView payload) {
  if (backend_.logins.is_closing(session.id)) {
    return;
  }
  session.inputs.append_input(get_tick(), unconfirmed_count, payload);
  session.activity_entry_number = entry_number_;
  ++applied_input_count_;
  for (const Instance& instance : session.instances) {
    if (&instance == &session.instances.front() || instance.boot_id != session.instances.front().boot_id) {
      events_.inputs.push_back({instance.boot_id, {session.id, unconfirmed_count, payload}});
    }
  }
  input_applier_.add_input(session.id, payload);
}

}  // namespace twinrender
