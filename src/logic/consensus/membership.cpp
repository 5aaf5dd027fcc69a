#include "logic/consensus/membership.h"

#include <fmt/core.h>

#include <algorithm>

namespace twinrender {

const Member* find_member(const Membership& members, NodeId id) {
  const auto member = std::ranges::find(members, id, &Member::id);
  return member == members.end() ? nullptr : &*member;
}

bool has_voter(const Membership& members, NodeId id) {
  const Member* member = find_member(members, id);
  return member != nullptr && member->is_voter;
}

Membership get_voters(Membership members) {
  std::erase_if(members, [](const Member& member) { return !member.is_voter; });
  return members;
}

bool is_sole_voter(const Membership& members, NodeId id) {
  return has_voter(members, id) && std::ranges::count_if(members, &Member::is_voter) == 1;
}

void put_member(Membership& members, const Member& member) {
  const auto position = std::ranges::lower_bound(members, member.id, {}, &Member::id);
  if (position != members.end() && position->id == member.id) {
    *position = member;
  } else {
    members.insert(position, member);
  }
}

std::optional<std::string> find_membership_error(const Membership& members) {
  if (members.size() > member_count_max) {
    return fmt::format("member count {} exceeds the maximum of {}", members.size(), member_count_max);
  }
  if (std::ranges::none_of(members, &Member::is_voter)) {
    return "the membership must have at least one voter";
  }
  NodeId previous_id = 0;
  for (const Member& member : members) {
    if (member.id <= previous_id) {
      return fmt::format("member id {} must be nonzero and unique", member.id);
    }
    previous_id = member.id;
  }
  return std::nullopt;
}

}  // namespace twinrender
