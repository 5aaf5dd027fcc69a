#include "logic/sequencer.h"

namespace twinrender {

Sequencer::Sequencer(const LogicState& state, PlantedBug planted_bug) : state_(state), planted_bug_(planted_bug) {}

bool Sequencer::add_command(const Command& command, ByteView encoding) {
  if (const auto* input = std::get_if<InputCommand>(&command)) {
    return add_input(*input, encoding);
  }
  if (commands_.size() + encoding.size() > entry_size_max) {
    return false;
  }
  const auto* attach = std::get_if<AttachCommand>(&command);
  if (attach == nullptr || try_record_attach(*attach)) {
    commands_.insert(commands_.end(), encoding.begin(), encoding.end());
  }
  return true;
}

bool Sequencer::add_input(const InputCommand& command, ByteView encoding) {
  InputRecord* record = inputs_.find(command.session_id);
  const bool is_in_flight = record != nullptr;
  const Session* session = is_in_flight ? nullptr : state_.get_sessions().find(command.session_id);
  if (!is_in_flight && session == nullptr) {
    return true;
  }
  const InputSequence last_sequence = is_in_flight ? record->sequence : session->inputs.input_sequence;
  if (command.sequence > last_sequence + 1 ||
      (command.sequence <= last_sequence && planted_bug_ != PlantedBug::no_input_deduplication)) {
    return true;
  }
  const bool is_first_in_entry = !is_in_flight || record->entry_number != open_entry_.number;
  if (commands_.size() + encoding.size() > (is_first_in_entry ? entry_input_size_max : entry_input_size_max / 2)) {
    return false;
  }
  if (is_first_in_entry) {
    open_entry_.input_session_ids.push_back(command.session_id);
  }
  if (!is_in_flight) {
    record = &inputs_.insert({.id = command.session_id});
  }
  record->sequence = std::max(last_sequence, command.sequence);
  record->entry_number = open_entry_.number;
  commands_.insert(commands_.end(), encoding.begin(), encoding.end());
  return true;
}

bool Sequencer::try_record_attach(const AttachCommand& command) {
  const Session* session = state_.get_sessions().find(command.session_id);
  const AttachKey key{command.session_id, command.epoch, command.boot_id};
  if ((session != nullptr && session->has_instance({command.epoch, command.boot_id})) ||
      !attaches_.insert(key).second) {
    return false;
  }
  open_entry_.attaches.push_back(key);
  return true;
}

Bytes Sequencer::seal_entry(TimePoint now, Tick tick, std::uint64_t clock_epoch) {
  Bytes entry = encode_message(TickEntry{.tick = tick, .clock_epoch = clock_epoch, .commands = commands_});
  commands_.clear();
  open_entry_.tick = tick;
  open_entry_.seal_time = now;
  sealed_entries_.push_back(std::exchange(open_entry_, {.number = open_entry_.number + 1}));
  return entry;
}

void Sequencer::discard_last_entry() {
  erase_records(sealed_entries_.back());
  sealed_entries_.pop_back();
}

std::optional<TimePoint> Sequencer::retire_entry(Tick tick) {
  std::optional<TimePoint> seal_time;
  for (; !sealed_entries_.empty() && sealed_entries_.front().tick <= tick; sealed_entries_.pop_front()) {
    seal_time = sealed_entries_.front().seal_time;
    erase_records(sealed_entries_.front());
  }
  return seal_time;
}

void Sequencer::erase_records(const EntryRecord& entry) {
  inputs_.prefetch_records(entry.input_session_ids);
  for (const SessionId session_id : entry.input_session_ids) {
    if (const InputRecord* record = inputs_.find(session_id);
        record != nullptr && record->entry_number == entry.number) {
      inputs_.erase(session_id);
    }
  }
  for (const AttachKey& key : entry.attaches) {
    attaches_.erase(key);
  }
}

}  // namespace twinrender
