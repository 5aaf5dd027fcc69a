#include "logic/consensus/log_entry.h"

#include "logic/consensus/membership.h"
#include "protocol/wire.h"

namespace twinrender {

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
