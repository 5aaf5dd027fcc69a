#include "logic/backend/event_cursor.h"

#include <absl/strings/escaping.h>

#include <ranges>

#include "world/state_hash.h"

namespace twinrender {
namespace {

using Checksum = std::uint32_t;

/// Returns the id of the latest element of first that second has too, and the last sequence before either list's next.
std::optional<Branch> find_common_end(std::span<const Branch> first, std::span<const Branch> second) {
  const auto get_end = [](std::span<const Branch> list, auto element) {
    return element + 1 == list.end() ? std::numeric_limits<std::uint64_t>::max() : element[1].start_sequence;
  };
  for (auto element = first.end(); element != first.begin();) {
    --element;
    if (const auto other = std::ranges::find(second, element->id, &Branch::id); other != second.end()) {
      return Branch{element->id, std::min(get_end(first, element), get_end(second, other))};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::uint64_t> find_common_sequence(const EventCursor& first, const EventCursor& second) {
  const std::optional<Branch> branch_end = find_common_end(first.branches, second.branches);
  if (!branch_end) {
    return std::nullopt;
  }
  std::uint64_t sequence = std::min({first.sequence, second.sequence, branch_end->start_sequence});
  if (const std::optional<Branch> term_end = find_common_end(first.lineage.terms, second.lineage.terms)) {
    return std::min(sequence, term_end->start_sequence);
  }
  for (const EventCursor* cursor : {&first, &second}) {
    const std::vector<std::uint32_t>& counts = cursor->lineage.uncertain_counts;
    const std::size_t index =
        std::ranges::find(cursor->branches, branch_end->id, &Branch::id) - cursor->branches.begin();
    if (index < counts.size() && index + 1 < cursor->branches.size()) {
      sequence = std::min(sequence, cursor->branches[index + 1].start_sequence - counts[index]);
    }
  }
  return sequence;
}

EventCursor add_root_branch(EventCursor end, std::uint64_t origin_id) {
  if (origin_id != 0 && !end.branches.empty() && end.branches.size() < branch_count_max) {
    end.branches.insert(end.branches.begin(), Branch{origin_id});
    if (std::vector<std::uint32_t>& counts = end.lineage.uncertain_counts; !counts.empty()) {
      counts.insert(counts.begin(), 0);
    }
  }
  return end;
}

std::string format_cursor(const EventCursor& cursor) {
  Bytes bytes = encode_message(cursor);
  if (cursor.lineage != EventLineage{}) {
    WireWriter{bytes}(cursor.lineage);
  }
  WireWriter{bytes}(static_cast<Checksum>(hash_bytes(bytes)));
  return absl::WebSafeBase64Escape({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

std::optional<EventCursor> parse_cursor(std::string_view text) {
  std::string bytes;
  if (!absl::WebSafeBase64Unescape({text.data(), text.size()}, &bytes)) {
    return std::nullopt;
  }
  WireReader reader({reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()});
  EventCursor cursor;
  reader(cursor);
  if (reader.is_valid() && reader.get_remainder().size() > sizeof(Checksum)) {
    reader(cursor.lineage);
  }
  return reader.is_valid() && cursor.branches.size() <= branch_count_max && cursor.lineage.is_within_limits() &&
                 format_cursor(cursor) == text
             ? std::optional(std::move(cursor))
             : std::nullopt;
}

}  // namespace twinrender
