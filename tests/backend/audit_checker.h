// Checks a backend's records of an AuditedGame. It uses nothing of the product.
#pragma once

#include <zlib.h>

#include <cstdint>
#include <cstring>
#include <string>
#include <vector>

namespace twinrender {

struct StoredEvent {
  std::uint64_t tick = 0;
  std::vector<std::uint8_t> payload;
};

/// command_ticks[n] is the acknowledged tick of the echo of the value n, or 0. The last of them must have been
/// submitted after the last fault. Returns the first violation, or an empty string.
inline std::string find_audit_violation(const std::vector<std::uint64_t>& command_ticks,
                                        const std::vector<StoredEvent>& events) {
  struct {
    std::uint64_t number, value;
    std::uint32_t previous_crc;
    std::uint16_t kind, detail;
  } fields{};
  std::uint32_t crc = 0;
  std::size_t command_count = 0;
  for (std::size_t index = 0; index < events.size(); ++index) {
    const StoredEvent& event = events[index];
    std::memcpy(&fields, event.payload.data(), sizeof fields);
    if (fields.number != index + 1 || fields.previous_crc != crc) {
      return "event " + std::to_string(index + 1) + " does not follow its predecessor";
    }
    crc = crc32(crc32(0, reinterpret_cast<const Bytef*>(&event.tick), sizeof event.tick), event.payload.data(),
                event.payload.size());
    if (fields.kind != 1) {
      continue;
    }
    if (fields.value != command_count || command_count == command_ticks.size()) {
      return "command " + std::to_string(fields.value) + " is repeated or out of order";
    }
    if (const std::uint64_t tick = command_ticks[command_count++]; tick != 0 && tick != event.tick) {
      return "command " + std::to_string(fields.value) + " has another tick than its reply";
    }
  }
  return command_count == command_ticks.size() ? "" : "command " + std::to_string(command_count) + " is lost";
}

}  // namespace twinrender
