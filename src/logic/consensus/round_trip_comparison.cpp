#include "logic/consensus/round_trip_comparison.h"

#include <algorithm>

#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

constexpr Duration probe_interval = 100ms;
/// Holds several probes of each route, so that one delayed burst causes no transfer.
constexpr Duration window_duration = 500ms;
/// A successor must save at least this, and a quarter of the leader's round trip.
constexpr Duration gain_min = 50ms;

/// Returns the time in which a voter with these round trips to the others hears a quorum, if it does.
std::optional<Duration> find_quorum_round_trip(const std::map<NodeId, Duration>& round_trips,
                                               const Membership& voters) {
  std::vector<Duration> durations{Duration{}};
  for (const auto& [id, round_trip] : round_trips) {
    if (has_voter(voters, id)) {
      durations.push_back(round_trip);
    }
  }
  std::ranges::sort(durations);
  const std::size_t index = get_quorum_size(voters.size()) - 1;
  return index < durations.size() ? std::optional(durations[index]) : std::nullopt;
}

}  // namespace

std::optional<RoundTripComparison::Successor> RoundTripComparison::find_successor(TimePoint now, bool is_commit_slow) {
  std::optional<Successor> successor;
  start_time_ = is_commit_slow ? std::min(start_time_, now) : never;
  if (is_commit_slow && now >= next_probe_time_) {
    next_probe_time_ = now + probe_interval;
    send_probes(now, get_voters(context_.log.get_latest_members()));
  }
  if (is_commit_slow && now >= window_end_) {
    successor = choose_successor(get_voters(context_.log.get_latest_members()));
  }
  if (!is_commit_slow || now >= window_end_) {
    window_end_ = never;
    own_round_trips_.clear();
    follower_round_trips_.clear();
  }
  return successor;
}

void RoundTripComparison::send_probes(TimePoint now, const Membership& voters) {
  const NodeId own_id = context_.settings.node_id;
  for (const Member& follower : voters) {
    for (const Member& target : voters) {
      if (follower.id != own_id && follower.id != target.id) {
        context_.channel.send_message(follower.id, RouteProbe{.route = {follower.id, target.id, follower.id, own_id},
                                                              .leader_send_time = now.time_since_epoch()});
      }
    }
  }
}

void RoundTripComparison::record_route(TimePoint now, const RouteProbe& probe) {
  const TimePoint send_time(probe.leader_send_time);
  const Membership& members = context_.log.get_latest_members();
  // A follower that restarts during the route reports a meaningless round trip.
  if (send_time < start_time_ || send_time > now || probe.follower_round_trip < 0s ||
      probe.follower_round_trip > now - send_time || !has_voter(members, probe.route[0]) ||
      !has_voter(members, probe.route[1])) {
    return;
  }
  window_end_ = std::min(window_end_, now + window_duration);
  Duration& own = own_round_trips_.try_emplace(probe.route[0], Duration::max()).first->second;
  own = std::min(own, now - send_time - probe.follower_round_trip);
  Duration& reported = follower_round_trips_[probe.route[0]][probe.route[1]];
  reported = std::max(reported, probe.follower_round_trip);
}

std::optional<RoundTripComparison::Successor> RoundTripComparison::choose_successor(const Membership& voters) const {
  const std::optional<Duration> own = find_quorum_round_trip(own_round_trips_, voters);
  if (!own) {
    return std::nullopt;
  }
  std::optional<Successor> successor;
  Duration round_trip_max = *own - std::max(gain_min, *own / 4);
  for (const auto& [id, round_trips] : follower_round_trips_) {
    const std::optional<Duration> round_trip = find_quorum_round_trip(round_trips, voters);
    // New entries would wait in vain for a transferee whose disk lags.
    if (round_trip && *round_trip < round_trip_max && has_voter(voters, id) &&
        core_.get_match_index(id) >= context_.log.get_commit_index()) {
      round_trip_max = *round_trip;
      successor = {id, own_round_trips_.at(id)};
    }
  }
  return successor;
}

}  // namespace twinrender
