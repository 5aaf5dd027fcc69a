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
[[nodiscard]] inline std::size_t count_voters(std::span<const Member> members) {
  return std::ranges::count_if(members, &Member::is_voter);
}
[[nodiscard]] std::size_t count_voters(std::span<const Member> members, const auto& is_counted) {
  return std::ranges::count_if(members, [&](const Member& member) { return member.is_voter && is_counted(member.id); });
}
[[nodiscard]] bool has_voter_majority(const Membership& members, const auto& is_counted) {
  return 2 * count_voters(members, is_counted) > count_voters(members);
}
/// From this many voters on, any two quorums share two of them, so one may forget anything.
inline constexpr std::size_t rollback_tolerant_voter_count_min = 4;
/// Returns how many of voter_count voters a commit, an election or the confirmation of a state needs.
[[nodiscard]] constexpr std::size_t get_quorum_size(std::size_t voter_count) {
  return voter_count < rollback_tolerant_voter_count_min ? voter_count / 2 + 1 : (voter_count + 3) / 2;
}
[[nodiscard]] bool has_voter_quorum(const Membership& members, const auto& is_counted) {
  return count_voters(members, is_counted) >= get_quorum_size(count_voters(members));
}
/// Returns the fewest of voter_count voters that stored a commit of a release before 0.6.0, whose entries have no hash.
/// It needed a majority, and for a membership change only that of the new voters.
[[nodiscard]] constexpr std::size_t get_legacy_quorum_size(std::size_t voter_count) {
  return (voter_count + 1) / 2;
}
/// Inserts member in order of id, or replaces the member that has its id.
void put_member(Membership& members, const Member& member);
/// Returns the reason why members cannot form a cluster, if there is one.
[[nodiscard]] std::optional<std::string> find_membership_error(const Membership& members);

}  // namespace twinrender
