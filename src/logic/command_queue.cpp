#include "logic/command_queue.h"

namespace twinrender {
namespace {

/// It holds the batches that six nodes may submit, or the joins of 50,000 players.
constexpr std::size_t queue_size_max = 4U << 20U;

}  // namespace

bool CommandQueue::try_add_command(QueuedCommand command) {
  if (size_ >= queue_size_max) {
    return false;
  }
  size_ += command.size;
  if (command.session_id) {
    ++session_command_counts_[*command.session_id];
  }
  commands_.push_back(std::move(command));
  return true;
}

CommandQueue::Selection CommandQueue::select_commands(const EntryCost& limit, std::uint64_t input_number) const {
  Selection selection;
  absl::flat_hash_set<SessionId> waiting_ids;
  absl::flat_hash_map<const CallMeter*, std::size_t> call_counts;
  for (auto command = commands_.begin(); command != commands_.end(); ++command) {
    if (const std::optional<SessionId> id = command->session_id;
        id && (command->input_number > input_number || waiting_ids.contains(*id))) {
      waiting_ids.insert(*id);
      continue;
    }
    EntryCost cost = selection.cost + EntryCost{command->size};
    bool is_measured = true;
    if (const CallMeter* meter = command->meter) {
      cost.time += meter->get_call_time() * static_cast<std::int64_t>(command->call_count);
      is_measured = (call_counts[meter] += command->call_count) <= meter->get_call_count_max();
    }
    if (!selection.commands.empty() && !(is_measured && cost.is_within(limit))) {
      break;
    }
    selection.commands.push_back(command);
    selection.cost = cost;
  }
  return selection;
}

EntryCost CommandQueue::compute_demand(const EntryCost& limit, std::uint64_t input_number) const {
  return (debt_ + select_commands(limit, input_number).cost).limit_to(limit);
}

EntryCost CommandQueue::pay_debt(const EntryCost& allowance, TickCount tick_count) {
  const std::uint64_t skipped_tick_count = tick_count - 1;
  const EntryCost debt = debt_ - EntryCost{allowance.size * skipped_tick_count,
                                           allowance.time * static_cast<std::int64_t>(skipped_tick_count)};
  debt_ = debt - allowance;
  return debt.limit_to(allowance);
}

EntryCost CommandQueue::take_commands(const EntryCost& allowance, TickCount tick_count, std::uint64_t input_number,
                                      std::vector<Command>& output, TimeCharge& charge) {
  const EntryCost payment = pay_debt(allowance, tick_count);
  if (!debt_.is_zero()) {
    return payment;
  }
  const Selection selection = select_commands(allowance - payment, input_number);
  for (const auto command : selection.commands) {
    output.push_back(remove_command(command));
  }
  charge = {(allowance - payment).time, selection.cost.time};
  debt_ = payment + selection.cost - allowance;
  return (payment + selection.cost).limit_to(allowance);
}

void CommandQueue::correct_debt(const TimeCharge& charge, Duration measured_time) {
  const Duration correction = std::max(measured_time, charge.allowance) - std::max(charge.estimate, charge.allowance);
  debt_.time = std::max(debt_.time + correction, Duration{});
}

void CommandQueue::promote_sessions(const absl::flat_hash_set<SessionId>& session_ids) {
  std::list<QueuedCommand> promoted;
  absl::flat_hash_set<SessionId> closing_ids;
  for (auto next = commands_.begin(); !session_ids.empty() && next != commands_.end();) {
    const auto command = next++;
    const std::optional<SessionId> id = command->session_id;
    if (!id || !session_ids.contains(*id) || closing_ids.contains(*id)) {
      continue;
    }
    if (std::holds_alternative<CloseCommand>(command->command)) {
      // It awaits its turn, and so do the joins behind it.
      closing_ids.insert(*id);
    } else {
      command->meter = nullptr;
      promoted.splice(promoted.end(), commands_, command);
    }
  }
  commands_.splice(commands_.begin(), promoted);
}

std::vector<Command> CommandQueue::take_expired_commands(Tick tick) {
  std::vector<Command> expired;
  for (auto command = commands_.cbegin(); command != commands_.end();) {
    if (const auto current = command++; current->expiry_tick <= tick) {
      expired.push_back(remove_command(current));
    }
  }
  return expired;
}

Command CommandQueue::remove_command(Iterator command) {
  std::list<QueuedCommand> removed;
  removed.splice(removed.end(), commands_, command);
  size_ -= command->size;
  if (command->session_id && --session_command_counts_[*command->session_id] == 0) {
    session_command_counts_.erase(*command->session_id);
  }
  return std::move(removed.front().command);
}

}  // namespace twinrender
