#include "protocol/backend_commands.h"

#include "twinrender/game.h"

namespace twinrender {

std::optional<std::string> find_batch_error(const CommandBatch& batch) {
  // Every JSON parser reads such a number exactly.
  constexpr std::uint64_t first_sequence_max = std::uint64_t{1} << 52U;
  const auto is_visible_ascii = [](char character) { return character > ' ' && character <= '~'; };
  if (batch.producer.empty() || batch.producer.size() > producer_size_max ||
      !std::ranges::all_of(batch.producer, is_visible_ascii)) {
    return fmt::format("producer must have 1 to {} visible ASCII characters", producer_size_max);
  }
  if (batch.first_sequence == 0 || batch.first_sequence > first_sequence_max) {
    return fmt::format("first_sequence={} must be from 1 to {}", batch.first_sequence, first_sequence_max);
  }
  if (batch.payloads.size() > batch_command_count_max) {
    return fmt::format("the batch has {} payloads, and the limit is {}", batch.payloads.size(),
                       batch_command_count_max);
  }
  std::size_t size = 0;
  for (const Bytes& payload : batch.payloads) {
    size += payload.size();
    if (payload.size() > backend_command_size_max) {
      return fmt::format("payloads[{}] has {} bytes, and the limit is {}", &payload - batch.payloads.data(),
                         payload.size(), backend_command_size_max);
    }
  }
  if (size > batch_payload_size_max) {
    return fmt::format("the payloads have {} bytes, and the limit is {}", size, batch_payload_size_max);
  }
  return std::nullopt;
}

}  // namespace twinrender
