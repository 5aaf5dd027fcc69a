#include "logic/consensus/log_entry.h"

#include <isa-l/crc64.h>

#include "logic/consensus/membership.h"
#include "protocol/vector_state.h"
#include "protocol/wire.h"
#include "world/state_hash.h"

namespace twinrender {

ChainLink extend_chain(LogPosition previous_position, ChainLink previous_link, const EntryView& entry) {
  if (entry.term != previous_position.term) {
    const std::optional<Barrier> barrier =
        entry.kind == EntryKind::barrier ? decode_message<Barrier>(entry.data) : std::nullopt;
    if (!barrier) {
      return {};
    }
    previous_link = {extend_hash(entry.term, previous_position.index), barrier->leader_id};
  } else if (previous_link.hash == 0) {
    return {};
  }
  const std::uint64_t checksum =
      crc64_ecma_refl(static_cast<std::uint64_t>(entry.kind), entry.data.data(), entry.data.size());
  clear_upper_vector_state();
  return {std::max<EntryHash>(extend_hash(previous_link.hash, checksum), 1), previous_link.leader_id};
}

std::optional<FoundingEntry> decode_founding_entry(const EntryView& entry) {
  if (entry.kind != EntryKind::membership) {
    return std::nullopt;
  }
  FoundingEntry founding;
  WireReader reader(entry.data);
  reader(founding);
  if (reader.is_valid() && reader.get_remainder().size() >= sizeof(ClusterId)) {
    reader(founding.abandoned_id);
  }
  return reader.is_valid() ? std::optional(std::move(founding)) : std::nullopt;
}

bool EntryBatch::is_well_formed() const {
  if (!previous.is_well_formed()) {
    return false;
  }
  Term term = std::max<Term>(previous.term, 1);
  for (const EntryView& entry : entries) {
    if (entry.term < term || entry.kind > EntryKind::membership) {
      return false;
    }
    term = entry.term;
    if (entry.kind == EntryKind::membership) {
      const std::optional<Membership> members = decode_message<Membership>(entry.data);
      if (&entry != entries.data() || !members || find_membership_error(*members)) {
        return false;
      }
    }
  }
  return true;
}

bool are_term_starts_ordered(std::span<const TermStart> term_starts) {
  return std::ranges::adjacent_find(term_starts, [](const TermStart& first, const TermStart& second) {
           return first.term >= second.term || first.index >= second.index;
         }) == term_starts.end();
}

bool SnapshotView::is_well_formed() const {
  return position.is_well_formed() && membership.index > 0 && membership.index <= position.index &&
         !find_membership_error(membership.members) && are_term_starts_ordered(term_starts) &&
         (term_starts.empty() ||
          (term_starts.back().term == position.term && term_starts.back().index <= position.index));
}

}  // namespace twinrender
