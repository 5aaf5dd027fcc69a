#pragma once

#include <deque>

#include "protocol/commands.h"

namespace twinrender {

/// Bounds the encoded commands in a leader's queue, and those that a node repeats.
inline constexpr std::size_t backend_queue_size_max = 1U << 20U;

/// A leader's backend commands that wait for an entry. They have their own share of it, so that they displace no
/// handover or input.
class BackendQueue {
 public:
  /// Returns false if the queue is full.
  bool add_command(const Command& command, FormatVersion format_version) {
    const auto& request = std::get<BackendCommand>(command);
    if (std::ranges::count(commands_, request.request_id, &QueuedCommand::request_id) > 0) {
      return true;
    }
    if (size_ >= backend_queue_size_max) {
      return false;
    }
    const auto* batch = std::get_if<CommandBatch>(&request.operation);
    commands_.push_back({request.request_id, batch != nullptr ? batch->payloads.size() : 0,
                         encode_stored_message(command, format_version)});
    size_ += commands_.back().record.size();
    return true;
  }

  /// Moves one entry's share to records.
  void take_commands(Bytes& records) {
    const std::size_t size_limit = records.size() + entry_share_size;
    for (std::size_t payload_count = 0;
         !commands_.empty() && payload_count < batch_command_count_max && records.size() < size_limit;
         commands_.pop_front()) {
      const QueuedCommand& command = commands_.front();
      records.insert(records.end(), command.record.begin(), command.record.end());
      payload_count += command.payload_count;
      size_ -= command.record.size();
    }
  }

 private:
  static constexpr std::size_t entry_share_size = 64U << 10U;

  struct QueuedCommand {
    std::uint64_t request_id = 0;
    std::size_t payload_count = 0;
    Bytes record;
  };

  std::deque<QueuedCommand> commands_;
  std::size_t size_ = 0;
};

}  // namespace twinrender
