#include "logic/sequencer.h"

#include <hwy/contrib/sort/vqsort.h>

#include "logic/apply_time_limit.h"
#include "logic/backend/backend_server.h"
#include "logic/indexed_inputs.h"
#include "protocol/overloaded.h"

namespace twinrender {
namespace {

/// The queue holds this many entries of inputs. Above half of that, a session may have only one input in it.
constexpr std::size_t queued_entry_count_max = 8;
/// A few slow inputs do not make the queue drop the next ones.
constexpr std::size_t queue_count_limit_min = 4096;
/// The time of a small entry does not predict that of a large one, which may span several time slices of a shared core.
/// So inputs take at most this long, or twice as long as those of a measured entry.
constexpr Duration unmeasured_input_time_max = 2ms;
constexpr std::size_t prefetch_distance = 12;
/// However many other commands an entry has, the queues get its size limit divided by this.
constexpr std::size_t queue_share_divisor = 4;
/// A join or a backend command that has waited this long is dropped.
constexpr TickCount queue_timeout_tick_count = backend_request_timeout / tick_period;
constexpr Duration base_commit_delay_increase = 20us;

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

std::optional<Sequencer::CommandKey> Sequencer::find_key(const Command& command) {
  const std::uint64_t type = command.index();
  using Result = std::optional<CommandKey>;
  return std::visit(
      Overloaded{[&](const AttachCommand& attach) {
                   return Result(CommandKey{type, attach.session_id, attach.incarnation_id, attach.epoch.get_value(),
                                            attach.boot_id});
                 },
                 [&](const CloseCommand& close) {
                   return Result(CommandKey{type, close.session_id, close.incarnation_id, close.epoch.get_value()});
                 },
                 [&](const FinishCloseCommand& close) { return Result(CommandKey{type, close.session_id}); },
                 [&](const BackendCommand& request) { return Result(CommandKey{type, request.request_id}); },
                 [](const auto&) { return Result(); }},
      command);
}

bool Sequencer::add_command(const Command& command, ByteView encoding, Tick sender_tick) {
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
  const std::optional<CommandKey> key = find_key(command);
  if (key && is_repeat(command, *key, sender_tick)) {
    return true;
  }
  if (!try_queue_command(command, encoding.size())) {
    return false;
  }
  if (key) {
    pending_keys_.insert(*key);
  }
  return true;
}

bool Sequencer::is_repeat(const Command& command, const CommandKey& key, Tick sender_tick) const {
  if (const auto* attach = std::get_if<AttachCommand>(&command)) {
    if (const Session* session = state_.get_sessions().find(attach->session_id);
        session != nullptr && session->incarnation_id == attach->incarnation_id &&
        session->has_instance({attach->epoch, attach->boot_id})) {
      return true;
    }
  }
  // A node that repeats a request although it has passed that tick has missed or rejected the result.
  const auto applied = applied_ticks_.find(key);
  return pending_keys_.contains(key) || (applied != applied_ticks_.end() && sender_tick < applied->second);
}

bool Sequencer::is_session_open(SessionId session_id) const {
  return state_.get_sessions().find(session_id) != nullptr && !state_.get_backend().logins.is_closing(session_id) &&
         !session_changes_.is_session_changing(session_id);
}

QueuedCommand Sequencer::describe_command(const Command& command, std::size_t size) const {
  const CallMeters& meters = state_.get_call_meters();
  QueuedCommand queued{.command = command, .size = size, .call_count = 1, .session_id = find_changed_session(command)};
  std::visit(Overloaded{[&](const AttachCommand& attach) {
                          if (attach.join_payload) {
                            const bool is_resume =
                                is_session_open(attach.session_id) && !session_queue_.has_session(attach.session_id);
                            queued.meter = is_resume ? nullptr : &meters.joins;
                            queued.expiry_tick = sealed_tick_ + queue_timeout_tick_count;
                          }
                        },
                        [&](const CloseCommand& close) {
                          const InputRecord* record = inputs_.find(close.session_id);
                          queued.meter = &meters.closes;
                          queued.input_number = record != nullptr ? record->input_number : 0;
                        },
                        [&](const FinishCloseCommand&) { queued.meter = &meters.closes; },
                        [&](const BackendCommand& request) {
                          if (const auto* batch = std::get_if<CommandBatch>(&request.operation)) {
                            queued.meter = &meters.backend_commands;
                            queued.call_count = batch->payloads.size();
                            queued.expiry_tick = sealed_tick_ + queue_timeout_tick_count;
                          }
                        },
                        [](const auto&) {}},
             command);
  return queued;
}

bool Sequencer::try_queue_command(const Command& command, std::size_t size) {
  QueuedCommand queued = describe_command(command, size);
  if (queued.meter != nullptr && std::holds_alternative<BackendCommand>(command)) {
    return backend_queue_.try_add_command(std::move(queued));
  }
  // A close needs a live instance, which a later attach or detach would end.
  if (queued.meter != nullptr || (queued.session_id && session_queue_.has_session(*queued.session_id))) {
    return session_queue_.try_add_command(std::move(queued));
  }
  const bool is_full = other_records_.size() >= limits_.entry_size ||
                       input_records_.size() + other_records_.size() + size > entry_size_max;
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
  append_command(command);
  restore_part_size_ += std::holds_alternative<RestorePartCommand>(command) ? size : 0;
  return true;
}

void Sequencer::append_command(const Command& command) {
  // The received encoding may hold fields that only some members would apply.
  append_tagged_message(other_records_, command, format_version_);
  session_changes_.add_command(command);
  if (const std::optional<CommandKey> key = find_key(command)) {
    other_keys_.push_back(*key);
  }
}

std::size_t Sequencer::get_queued_size() const {
  // The size limit settles at twice the queued size.
  return input_records_.size() + other_records_.size() +
         std::min(session_queue_.get_size() + backend_queue_.get_size(), batch_payload_size_max / 2);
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
  if (input_records_.size() + other_records_.size() + encoding.size() > queue_size_max / divisor ||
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

void Sequencer::set_time_limit(Duration time_limit) {
  time_limit_ = time_limit;
  input_count_max_ = count_inputs(time_limit, estimate_input_time());
}

void Sequencer::sample_inputs() {
  const std::size_t input_count = std::min(queued_inputs_.size(), input_count_max_);
  for (std::optional<std::uint64_t> number;
       (number = sampler_.find_next_number()) && *number <= dequeued_input_count_ + input_count;) {
    for (; dequeued_input_count_ + sample_index_ < *number; ++sample_index_) {
      sample_offset_ += queued_inputs_[sample_index_].size;
    }
    const QueuedInput& input = queued_inputs_[sample_index_ - 1];
    sampler_.sample_input(*number,
                          {input.session_id, ByteView(input_records_).first(sample_offset_).last(input.payload_size)});
  }
}

std::size_t Sequencer::compute_input_count_max(Duration time) const {
  const std::optional<Duration> input_time = estimate_input_time();
  const std::size_t growth_count_max = std::max(count_inputs(unmeasured_input_time_max, input_time),
                                                2 * state_.get_input_applier().get_measured_input_count());
  return std::min({count_inputs(time, input_time), growth_count_max, input_count_max_,
                   sampler_.compute_input_count_max(dequeued_input_count_)});
}

std::size_t Sequencer::compute_late_backend_size(TimePoint now) {
  const Duration delay = get_commit_delay(now);
  base_commit_delay_ = std::min(delay, base_commit_delay_ + base_commit_delay_increase);
  std::size_t size = 0;
  for (const EntryRecord& entry : sealed_entries_) {
    size += entry.backend_size;
  }
  return delay > base_commit_delay_ + tick_period / 2 ? size : 0;
}

std::vector<Sequencer::QueuedInput> Sequencer::dequeue_commands(TimePoint now, TickCount tick_count,
                                                                EntryRecord& entry) {
  erase_keys(session_queue_.take_expired_commands(entry.tick));
  erase_keys(backend_queue_.take_expired_commands(entry.tick));
  const std::size_t size_limit = limits_.entry_size;
  const std::size_t other_size =
      other_records_.size() - std::min(std::exchange(restore_part_size_, 0), other_records_.size());
  EntryBudget budget(
      {std::max(size_limit - std::min(size_limit, other_size), size_limit / queue_share_divisor), time_limit_});
  // The size limit has a minimum, which a narrow link may not carry. Inputs rarely fill it, whereas batches do.
  const bool is_backend_waiting = compute_late_backend_size(now) >= budget.get_share().size;
  const EntryCost backend_demand =
      is_backend_waiting ? EntryCost{} : backend_queue_.compute_demand(budget.get_share(), 0);
  const EntryCost session_demand = session_queue_.compute_demand(budget.get_share(), dequeued_input_count_);

  sample_inputs();
  const EntryCost input_allowance = budget.get_allowance(session_demand + backend_demand);
  // The entry that its samples have filled must be measured before the next inputs follow it.
  const bool are_inputs_waiting =
      are_inputs_held(entry.tick) || std::ranges::any_of(sealed_entries_, &EntryRecord::is_filled_by_samples);
  const std::size_t filling_count = sampler_.count_filling_inputs(dequeued_input_count_);
  std::vector<QueuedInput> inputs =
      dequeue_inputs(are_inputs_waiting ? 0 : std::max<std::size_t>(input_allowance.size, 1),
                     compute_input_count_max(input_allowance.time), entry);
  // Inputs that are known to be costly reach that sample in small entries.
  entry.is_filled_by_samples =
      inputs.size() == filling_count && inputs.size() < count_inputs(input_allowance.time, estimate_input_time());
  EntryCost input_cost{.time = estimate_input_time().value_or(0ns) * std::ssize(inputs)};
  for (const QueuedInput& input : inputs) {
    input_cost.size += input.size;
  }
  budget.add_cost(input_cost.limit_to(input_allowance));

  std::vector<Command> commands;
  budget.add_cost(session_queue_.take_commands(budget.get_allowance(backend_demand), tick_count, dequeued_input_count_,
                                               commands, entry.session_charge));
  const std::size_t backend_size = backend_queue_.get_size();
  is_backend_waiting
      ? backend_queue_.pay_debt(budget.get_allowance(), tick_count)
      : backend_queue_.take_commands(budget.get_allowance(), tick_count, 0, commands, entry.backend_charge);
  entry.backend_size = backend_size - backend_queue_.get_size();
  for (const Command& command : commands) {
    append_command(command);
  }
  return inputs;
}

Bytes Sequencer::seal_entry(TimePoint now, TickEntry header) {
  EntryRecord& entry = sealed_entries_.emplace_back(EntryRecord{.tick = header.tick, .seal_time = now});
  const TickCount tick_count = header.tick - std::min(std::exchange(sealed_tick_, header.tick), header.tick - 1);
  const std::vector<QueuedInput> inputs = dequeue_commands(now, tick_count, entry);
  entry.keys = std::exchange(other_keys_, {});
  // The inputs come first, so that a close does not precede its session's last input.
  Bytes commands;
  Bytes indexed_inputs;
  encode_inputs(inputs, entry, commands, indexed_inputs);
  commands.insert(commands.end(), other_records_.begin(), other_records_.end());
  other_records_.clear();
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
  sampler_.remove_samples(dequeued_input_count_);
  sample_index_ = sample_offset_ = 0;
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
  erase_keys(session_queue_.take_expired_commands(std::numeric_limits<std::uint64_t>::max()));
  session_queue_.correct_debt(sealed_entries_.back().session_charge, {});
  backend_queue_.correct_debt(sealed_entries_.back().backend_charge, {});
  is_holding_report_lost_ = true;
  session_changes_.discard_last_entry();
  // Repeats of the inputs that remain in flight are accepted again, and only a whole sequence identifies them.
  session_changes_.invalidate_all_sessions();
  erase_inputs(sealed_entries_.back().input_session_ids, sealed_entries_.back().last_input_number);
  for (const CommandKey& key : sealed_entries_.back().keys) {
    pending_keys_.erase(key);
  }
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
    retire_keys(entry);
    const CallMeters& meters = state_.get_call_meters();
    session_queue_.correct_debt(entry.session_charge, meters.joins.get_entry_time() + meters.closes.get_entry_time());
    backend_queue_.correct_debt(entry.backend_charge, meters.backend_commands.get_entry_time());
    session_changes_.retire_entry();
    promote_opened_sessions(entry);
  }
  return seal_time;
}

void Sequencer::promote_opened_sessions(const EntryRecord& entry) {
  static const std::uint64_t attach_type = Command(AttachCommand{}).index();
  absl::flat_hash_set<SessionId> session_ids;
  for (const CommandKey& key : entry.keys) {
    if (const SessionId id(key[1]);
        key.front() == attach_type && session_queue_.has_session(id) && is_session_open(id)) {
      session_ids.insert(id);
    }
  }
  session_queue_.promote_sessions(session_ids);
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

void Sequencer::erase_keys(std::span<const Command> commands) {
  for (const Command& command : commands) {
    if (const std::optional<CommandKey> key = find_key(command)) {
      pending_keys_.erase(*key);
    }
  }
}

void Sequencer::retire_keys(const EntryRecord& entry) {
  static const std::uint64_t backend_type = Command(BackendCommand{}).index();
  for (const CommandKey& key : entry.keys) {
    pending_keys_.erase(key);
    if (key.front() == backend_type && applied_ticks_.emplace(key, entry.tick).second) {
      applied_keys_.push_back(key);
    }
  }
  for (; !applied_keys_.empty() && applied_ticks_[applied_keys_.front()] + queue_timeout_tick_count < entry.tick;
       applied_keys_.pop_front()) {
    applied_ticks_.erase(applied_keys_.front());
  }
}

}  // namespace twinrender
