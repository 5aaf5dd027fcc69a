#include "logic/backend/event_cursor.h"

#include <absl/strings/escaping.h>

#include <ranges>

#include "world/state_hash.h"

namespace twinrender {
namespace {

/// Returns the last sequence of the branch with this id that precedes cursor.
std::optional<std::uint64_t> find_branch_end(const EventCursor& cursor, std::uint64_t branch_id) {
  const auto branch = std::ranges::find(cursor.branches, branch_id, &Branch::id);
  if (branch == cursor.branches.end()) {
    return std::nullopt;
  }
  return branch + 1 == cursor.branches.end() ? cursor.sequence : std::min(cursor.sequence, branch[1].start_sequence);
}

}  // namespace

std::optional<std::uint64_t> find_common_sequence(const EventCursor& first, const EventCursor& second) {
  for (auto branch = first.branches.rbegin(); branch != first.branches.rend(); ++branch) {
    if (const std::optional<std::uint64_t> second_end = find_branch_end(second, branch->id)) {
      return std::min(*find_branch_end(first, branch->id), *second_end);
    }
  }
  return std::nullopt;
}

std::string format_cursor(const EventCursor& cursor) {
  Bytes bytes = encode_message(cursor);
  WireWriter{bytes}(static_cast<std::uint32_t>(hash_bytes(bytes)));
  return absl::WebSafeBase64Escape({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

std::optional<EventCursor> parse_cursor(std::string_view text) {
  std::string bytes;
  if (!absl::WebSafeBase64Unescape({text.data(), text.size()}, &bytes)) {
    return std::nullopt;
  }
  const auto cursor = decode_message<EventCursor>({reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()});
  return cursor && cursor->branches.size() <= branch_count_max && format_cursor(*cursor) == text ? cursor
                                                                                                 : std::nullopt;
}

}  // namespace twinrender
