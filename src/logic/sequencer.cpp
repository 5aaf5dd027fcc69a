#include "logic/sequencer.h"

namespace twinrender {
namespace {

/// The queue holds this many entries of inputs. Above half of that, a session may have only one input in it.
constexpr std::size_t queued_entry_count_max = 8;
/// However many other commands an entry has, inputs get its size limit divided by this.
constexpr std::size_t input_share_divisor = 4;

}  // namespace

bool Sequencer::add_command(const Command& command, ByteView encoding) {
  if (const auto* input = std::get_if<InputCommand>(&command)) {
    return add_input(*input, encoding);
  }
  if (const auto* advance = std::get_if<AdvanceClockCommand>(&command)) {
    // A restored log repeats these ticks, which clients have displayed without the queued inputs.
    hold_inputs_through(advance->tick);
  }
  if (other_records_.size() >= limits_.entry_size || get_queued_size() + encoding.size() > entry_size_max) {
    return false;
  }
  const auto* attach = std::get_if<AttachCommand>(&command);
  if (attach == nullptr || try_record_attach(*attach)) {
    other_records_.insert(other_records_.end(), encoding.begin(), encoding.end());
  }
  return true;
}

bool Sequencer::add_input(const InputCommand& command, ByteView encoding) {
  InputRecord* record = inputs_.find(command.session_id);
  const bool is_in_flight = record != nullptr && record->incarnation_number == command.incarnation_number;
  const Session* session = is_in_flight ? nullptr : state_.get_sessions().find(command.session_id);
  if (!is_in_flight && (session == nullptr || session->incarnation_number != command.incarnation_number)) {
    return true;
  }
  const InputSequence last_sequence = is_in_flight ? record->sequence : session->inputs.input_sequence;
  if (command.sequence != last_sequence + 1) {
    return true;
  }
  offered_size_ += encoding.size();
  const bool has_queued_input = is_in_flight && record->input_number > dequeued_input_count_;
  const std::size_t queue_size_max = std::min(queued_entry_count_max * limits_.entry_size, entry_input_size_max);
  if (get_queued_size() + encoding.size() > (has_queued_input ? queue_size_max / 2 : queue_size_max)) {
    return false;
  }
  queued_inputs_.push_back({command.session_id, encoding.size()});
  if (record == nullptr) {
    record = &inputs_.insert({.id = command.session_id});
  }
  record->incarnation_number = command.incarnation_number;
  record->sequence = command.sequence;
  record->input_number = dequeued_input_count_ + queued_inputs_.size();
  input_records_.insert(input_records_.end(), encoding.begin(), encoding.end());
  return true;
}

bool Sequencer::try_record_attach(const AttachCommand& command) {
  const Session* session = state_.get_sessions().find(command.session_id);
  const AttachKey key{command.session_id, command.incarnation_id, command.epoch, command.boot_id};
  if ((session != nullptr && session->incarnation_id == command.incarnation_id &&
       session->has_instance({command.epoch, command.boot_id})) ||
      !attaches_.insert(key).second) {
    return false;
  }
  queued_attaches_.push_back(key);
  return true;
}

Bytes Sequencer::seal_entry(TimePoint now, TickEntry header) {
  EntryRecord& entry = sealed_entries_.emplace_back(
      EntryRecord{.tick = header.tick, .seal_time = now, .attaches = std::exchange(queued_attaches_, {})});
  const std::size_t size_limit = limits_.entry_size;
  const std::size_t remaining_size = size_limit - std::min(size_limit, other_records_.size());
  const std::size_t input_size =
      dequeue_inputs(header.tick > held_tick_ ? std::max(remaining_size, size_limit / input_share_divisor) : 0, entry);
  // The inputs come first, so that a close does not precede its session's last input.
  other_records_.insert(other_records_.begin(), input_records_.begin(), input_records_.begin() + input_size);
  input_records_.erase(input_records_.begin(), input_records_.begin() + input_size);
  Bytes encoding;
  encoding.reserve(sizeof(TickEntry) + other_records_.size());
  header.commands = other_records_;
  header.limits = limits_;
  WireWriter{encoding}(header);
  other_records_.clear();
  return encoding;
}

std::size_t Sequencer::dequeue_inputs(std::size_t size_limit, EntryRecord& entry) {
  std::size_t size = 0;
  for (; size < size_limit && !queued_inputs_.empty(); queued_inputs_.pop_front()) {
    size += queued_inputs_.front().size;
    entry.input_session_ids.push_back(queued_inputs_.front().session_id);
    ++dequeued_input_count_;
  }
  entry.last_input_number = dequeued_input_count_;
  return size;
}

void Sequencer::discard_last_entry() {
  // A queued input may follow a discarded one of its session.
  std::ignore = dequeue_inputs(input_records_.size(), sealed_entries_.back());
  input_records_.clear();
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
        record != nullptr && record->input_number <= entry.last_input_number) {
      inputs_.erase(session_id);
    }
  }
  for (const AttachKey& key : entry.attaches) {
    attaches_.erase(key);
  }
}

}  // namespace twinrender
