#include "logic/sequencer.h"

#include <hwy/contrib/sort/vqsort.h>

#include "logic/apply_time_limit.h"
#include "logic/indexed_inputs.h"

namespace twinrender {
namespace {

/// The queue holds this many entries of inputs. Above half of that, a session may have only one input in it.
constexpr std::size_t queued_entry_count_max = 8;
/// A few slow inputs do not make the queue drop the next ones.
constexpr std::size_t queue_count_limit_min = 4096;
/// The measured time per input may be outdated, and one slow entry then collects a far larger one. So an entry has at
/// most this multiple of the inputs of a measured one.
constexpr std::size_t input_count_growth_max = 4;
constexpr std::size_t prefetch_distance = 12;
/// However many other commands an entry has, inputs get its size limit divided by this.
constexpr std::size_t input_share_divisor = 4;

/// Returns the session whose instances command starts or ends.
std::optional<SessionId> find_changed_session(const Command& command) {
  return std::visit(
      []<typename Alternative>(const Alternative& alternative) -> std::optional<SessionId> {
        if constexpr (requires { alternative.epoch; }) {
          return alternative.session_id;
        }
        return std::nullopt;
      },
      command);
}

}  // namespace

bool Sequencer::add_command(const Command& command, ByteView encoding) {
  if (const auto* input = std::get_if<InputCommand>(&command)) {
    return add_input(*input, encoding);
  }
  // Its sender repeats it, like any lost command.
  if (twinrender::get_format_version(command) > format_version_) {
    return true;
  }
  if (const auto* close = std::get_if<CloseCommand>(&command); close != nullptr && is_input_missing(*close)) {
    return true;
  }
  if (std::holds_alternative<BackendCommand>(command)) {
    return backend_queue_.add_command(command, format_version_);
  }
  const bool is_full =
      other_records_.size() >= limits_.entry_size || get_queued_size() + encoding.size() > entry_size_max;
  // A restore's own command has no epoch, and no client of this cluster has seen its tick.
  if (const auto* advance = std::get_if<AdvanceClockCommand>(&command);
      advance != nullptr && advance->clock_epoch != 0 && advance->tick > held_tick_) {
    // A restored log repeats these ticks, which clients have displayed without the queued inputs.
    hold_inputs_through(advance->tick);
    holding_report_ = *advance;
    is_holding_report_lost_ = is_full;
  }
  if (is_full) {
    return false;
  }
  if (!try_defer_command(command, encoding.size())) {
    append_command(command);
    restore_part_size_ += std::holds_alternative<RestorePartCommand>(command) ? encoding.size() : 0;
  }
  return true;
}

void Sequencer::append_command(const Command& command) {
  if (const auto* attach = std::get_if<AttachCommand>(&command); attach == nullptr || try_record_attach(*attach)) {
    // The received encoding may hold fields that only some members would apply.
    append_tagged_message(other_records_, command, format_version_);
    session_changes_.add_command(command);
  }
}

bool Sequencer::is_pending(const InputRecord* record, IncarnationNumber incarnation_number) const {
  return record != nullptr && record->input_number > retired_input_count_ &&
         record->incarnation_number == incarnation_number;
}

bool Sequencer::is_input_missing(const CloseCommand& close) const {
  const Session* session = state_.get_sessions().find(close.session_id);
  if (session == nullptr || session->incarnation_id != close.incarnation_id) {
    return false;
  }
  const InputRecord* record = inputs_.find(session->id);
  return close.last_sequence >
         (is_pending(record, session->incarnation_number) ? record->sequence : session->inputs.input_sequence);
}

bool Sequencer::try_defer_command(const Command& command, std::size_t size) {
  const std::optional<SessionId> session_id = find_changed_session(command);
  if (!session_id) {
    return false;
  }
  const InputRecord* record = std::holds_alternative<CloseCommand>(command) ? inputs_.find(*session_id) : nullptr;
  const std::uint64_t input_number = record != nullptr ? record->input_number : 0;
  // A close needs a live instance, which a later attach or detach would end.
  if (input_number <= dequeued_input_count_ && !deferred_commands_.contains(*session_id)) {
    return false;
  }
  deferred_commands_[*session_id].push_back({command, input_number, size});
  deferred_size_ += size;
  return true;
}

void Sequencer::release_deferred_commands() {
  for (auto session = deferred_commands_.begin(); session != deferred_commands_.end();) {
    std::deque<DeferredCommand>& commands = session->second;
    for (; !commands.empty() && commands.front().input_number <= dequeued_input_count_; commands.pop_front()) {
      append_command(commands.front().command);
      deferred_size_ -= commands.front().size;
    }
    session = commands.empty() ? deferred_commands_.erase(session) : std::next(session);
  }
}

bool Sequencer::add_input(const InputCommand& command, ByteView encoding) {
  InputRecord* record = inputs_.find(command.session_id);
  const bool is_in_flight = is_pending(record, command.incarnation_number);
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
  const std::size_t queue_count_max = std::max(queued_entry_count_max * input_count_max_, queue_count_limit_min);
  const std::size_t divisor = has_queued_input ? 2 : 1;
  if (get_queued_size() + encoding.size() > queue_size_max / divisor ||
      queued_inputs_.size() >= queue_count_max / divisor) {
    return false;
  }
  const std::uint32_t session_index = is_in_flight ? record->session_index : state_.get_sessions().get_index(*session);
  queued_inputs_.push_back({command.session_id, command.sequence, command.incarnation_number,
                            static_cast<std::uint16_t>(command.sequence - command.confirmed_sequence), session_index,
                            static_cast<std::uint32_t>(command.payload.size()),
                            static_cast<std::uint32_t>(encoding.size())});
  if (record == nullptr) {
    record = &inputs_.insert({.id = command.session_id});
  }
  record->incarnation_number = command.incarnation_number;
  record->session_index = session_index;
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

void Sequencer::set_input_count_max(std::size_t count) {
  input_count_max_ = count;
  const std::size_t measured_count = state_.get_input_applier().get_measured_input_count();
  entry_input_count_max_ =
      std::min(count, std::max(unmeasured_input_count_max, input_count_growth_max * measured_count));
}

Bytes Sequencer::seal_entry(TimePoint now, TickEntry header) {
  EntryRecord& entry = sealed_entries_.emplace_back(EntryRecord{.tick = header.tick, .seal_time = now});
  const std::size_t size_limit = limits_.entry_size;
  const std::size_t restore_part_size = std::exchange(restore_part_size_, 0);
  const std::size_t remaining_size =
      size_limit - std::min(size_limit, other_records_.size() - std::min(restore_part_size, other_records_.size()));
  const std::vector<QueuedInput> inputs =
      dequeue_inputs(are_inputs_held(header.tick) ? 0 : std::max(remaining_size, size_limit / input_share_divisor),
                     entry_input_count_max_, entry);
  release_deferred_commands();
  entry.attaches = std::exchange(queued_attaches_, {});
  // The inputs come first, so that a close does not precede its session's last input.
  Bytes commands;
  Bytes indexed_inputs;
  encode_inputs(inputs, entry, commands, indexed_inputs);
  commands.insert(commands.end(), other_records_.begin(), other_records_.end());
  other_records_.clear();
  backend_queue_.take_commands(commands);
  if (std::exchange(is_holding_report_lost_, false) && header.tick <= holding_report_.tick) {
    append_tagged_message(commands, Command(holding_report_), format_version_);
  }
  session_changes_.seal_entry();
  header.version = format_version_;
  header.commands = commands;
  header.indexed_inputs = indexed_inputs;
  header.limits = limits_;
  return encode_stored_message(header, format_version_);
}

std::vector<Sequencer::QueuedInput> Sequencer::dequeue_inputs(std::size_t size_limit, std::size_t count_max,
                                                              EntryRecord& entry) {
  std::vector<QueuedInput> inputs;
  for (std::size_t size = 0; size < size_limit && inputs.size() < count_max && !queued_inputs_.empty();
       queued_inputs_.pop_front()) {
    size += inputs.emplace_back(queued_inputs_.front()).size;
    entry.input_session_ids.push_back(inputs.back().session_id);
  }
  entry.last_input_number = dequeued_input_count_ += inputs.size();
  return inputs;
}

void Sequencer::encode_inputs(std::span<const QueuedInput> inputs, const EntryRecord& entry, Bytes& commands,
                              Bytes& indexed_inputs) {
  const SessionTable& sessions = state_.get_sessions();
  const auto records = sessions.get_records();
  // Sorting shortens the indexes' differences. Its direction alternates, so that no session always precedes another.
  const std::uint32_t direction_mask = entry.tick % 2 == 0 ? 0 : ~0U;
  std::vector<IndexedInput> stable_inputs;
  std::vector<std::uint64_t> sort_keys;
  stable_inputs.reserve(inputs.size());
  sort_keys.reserve(inputs.size());
  std::size_t offset = 0;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    if (index + prefetch_distance < inputs.size() && inputs[index + prefetch_distance].session_index < records.size()) {
      prefetch_object(records[inputs[index + prefetch_distance].session_index]);
    }
    const QueuedInput& input = inputs[index];
    const ByteView record = ByteView(input_records_).subspan(std::exchange(offset, offset + input.size), input.size);
    // A session that has moved in the table or closed since the input arrived is rare.
    const bool has_moved = input.session_index >= records.size() || records[input.session_index].id != input.session_id;
    const Session* session = has_moved ? sessions.find(input.session_id) : &records[input.session_index];
    const std::uint32_t session_index =
        has_moved && session != nullptr ? sessions.get_index(*session) : input.session_index;
    if (session == nullptr || session->incarnation_number != input.incarnation_number ||
        input.sequence <= session->inputs.input_sequence ||
        !session_changes_.is_session_stable(state_, *session, session_index)) {
      commands.insert(commands.end(), record.begin(), record.end());
      continue;
    }
    sort_keys.push_back(std::uint64_t{session_index ^ direction_mask} << 32U | stable_inputs.size());
    stable_inputs.push_back({session_index, static_cast<std::uint8_t>(input.sequence.get_value()),
                             input.unconfirmed_count, record.last(input.payload_size)});
  }
  const hwy::Sorter sort;
  sort(sort_keys.data(), sort_keys.size(), hwy::SortAscending());
  indexed_inputs.reserve(offset);
  for (IndexedInputCodec codec; const std::uint64_t key : sort_keys) {
    codec.append_input(stable_inputs[static_cast<std::uint32_t>(key)], indexed_inputs);
  }
  input_records_.erase(input_records_.begin(), input_records_.begin() + offset);
}

void Sequencer::discard_last_entry() {
  // A queued input may follow a discarded one of its session.
  std::ignore = dequeue_inputs(input_records_.size(), queued_inputs_.size(), sealed_entries_.back());
  input_records_.clear();
  deferred_commands_.clear();
  deferred_size_ = 0;
  is_holding_report_lost_ = true;
  session_changes_.discard_last_entry();
  // Repeats of the inputs that remain in flight are accepted again, and only a whole sequence identifies them.
  session_changes_.invalidate_all_sessions();
  erase_inputs(sealed_entries_.back().input_session_ids, sealed_entries_.back().last_input_number);
  erase_attaches(sealed_entries_.back());
  sealed_entries_.pop_back();
}

std::optional<TimePoint> Sequencer::retire_entry(Tick tick) {
  erase_retired_inputs();
  std::optional<TimePoint> seal_time;
  for (; !sealed_entries_.empty() && sealed_entries_.front().tick <= tick; sealed_entries_.pop_front()) {
    seal_time = sealed_entries_.front().seal_time;
    const EntryRecord& entry = sealed_entries_.front();
    retired_input_count_ = entry.last_input_number;
    retired_session_ids_.insert(retired_session_ids_.end(), entry.input_session_ids.begin(),
                                entry.input_session_ids.end());
    erase_attaches(entry);
    session_changes_.retire_entry();
  }
  return seal_time;
}

void Sequencer::erase_retired_inputs() {
  erase_inputs(retired_session_ids_, retired_input_count_);
  retired_session_ids_.clear();
}

void Sequencer::erase_inputs(std::span<const SessionId> session_ids, std::uint64_t last_input_number) {
  inputs_.prefetch_records(session_ids);
  for (const SessionId session_id : session_ids) {
    if (const InputRecord* record = inputs_.find(session_id);
        record != nullptr && record->input_number <= last_input_number) {
      inputs_.erase(session_id);
    }
  }
}

void Sequencer::erase_attaches(const EntryRecord& entry) {
  for (const AttachKey& key : entry.attaches) {
    attaches_.erase(key);
  }
}

}  // namespace twinrender
