// How LogicState's sessions accept inputs. InputApplier then passes them to the rules.
#include "logic/indexed_inputs.h"
#include "logic/state/format_migration.h"
#include "logic/state/logic_state.h"

namespace twinrender {
namespace {

/// Returns the inputs that precede the entry's other commands and belong to an open session. The sessions accept all of
/// them, unless the entry repeats some or they are closing.
std::vector<SessionInput> list_leading_inputs(const TickEntry& entry, const SessionTable& sessions) {
  const auto records = sessions.get_records();
  std::vector<SessionInput> inputs;
  IndexedInputCodec codec;
  for (WireReader reader(entry.indexed_inputs); !reader.get_remainder().empty();) {
    const IndexedInput& input = codec.read_input(reader);
    if (!reader.is_valid() || input.session_index >= records.size()) {
      return {};
    }
    inputs.push_back({input.session_index, input.payload});
  }
  // The cache misses overlap in a loop of their own.
  for (SessionInput& input : inputs) {
    input.session_id = records[input.session_id.get_value()].id;
  }
  for (ByteView commands = entry.commands; !commands.empty();) {
    WireReader reader(commands);
    Command command;
    reader(command);
    const auto* input = std::get_if<InputCommand>(&command);
    if (!reader.is_valid() || input == nullptr) {
      break;
    }
    const ByteView encoding = commands.first(commands.size() - reader.get_remainder().size());
    if (sessions.find(input->session_id) != nullptr) {
      inputs.push_back({input->session_id, encoding.last(input->payload.size())});
    }
    commands = reader.get_remainder();
  }
  return inputs;
}

}  // namespace

void LogicState::prepare_entry(ByteView encoding) {
  input_applier_.discard_speculation();
  const GameLogic* logic = rules_.find_rules(rules_version_);
  if (logic == nullptr || !input_applier_.can_speculate_early(*logic) ||
      decode_message<FormatVersion>(encoding) > tick_entry_version) {
    return;
  }
  // The log may drop an entry that has not committed.
  Bytes storage(encoding.begin(), encoding.end());
  Bytes migrated_commands;
  std::optional<TickEntry> entry = decode_entry(storage, migrated_commands);
  if (!entry || entry->rules_version != rules_version_ || entry->tick <= get_tick()) {
    return;
  }
  if (!migrated_commands.empty()) {
    entry->commands = {};
  }
  entities_.discard_moves(input_applier_.get_pool());
  std::vector<SessionInput> inputs = list_leading_inputs(*entry, sessions_);
  input_applier_.speculate_early(*logic, get_world(), entry->tick, std::move(inputs), std::move(storage));
}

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
