#pragma once

#include <algorithm>

#include "logic/consensus/memory_log.h"

namespace twinrender {

inline constexpr std::size_t member_count_max = 64;

/// Returns nullptr if members does not contain id.
[[nodiscard]] const Member* find_member(const Membership& members, NodeId id);
[[nodiscard]] bool has_voter(const Membership& members, NodeId id);
[[nodiscard]] Membership get_voters(Membership members);
[[nodiscard]] bool is_sole_voter(const Membership& members, NodeId id);
[[nodiscard]] bool has_voter_majority(const Membership& members, const auto& is_counted) {
  return 2 * std::ranges::count_if(members,
                                   [&](const Member& member) { return member.is_voter && is_counted(member.id); }) >
         std::ranges::count_if(members, &Member::is_voter);
}
/// True while the uncommitted latest membership adds id to an even number of voters. With id, half of those would be a
/// majority, and could all forget the promotion that the rejoin gate needs to know. So id does not campaign,
/// and neither its acknowledgements nor its votes count.
[[nodiscard]] bool is_provisional_voter(const MemoryLog& log, NodeId id);
/// Inserts member in order of id, or replaces the member that has its id.
void put_member(Membership& members, const Member& member);
/// Returns the reason why members cannot form a cluster, if there is one.
[[nodiscard]] std::optional<std::string> find_membership_error(const Membership& members);

}  // namespace twinrender
