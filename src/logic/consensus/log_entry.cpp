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

bool SnapshotView::is_well_formed() const {
  return position.is_well_formed() && membership.index > 0 && membership.index <= position.index &&
         !find_membership_error(membership.members);
}

}  // namespace twinrender
