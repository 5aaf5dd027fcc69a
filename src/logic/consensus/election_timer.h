#pragma once

#include <algorithm>

#include "protocol/time.h"

namespace twinrender {

/// Decides when a voter starts an election, and when it listens to another's. The voters' first attempts follow each
/// other in a fixed order, which is faster than random timeouts and rarely splits the vote.
class ElectionTimer {
 public:
  /// rank is this voter's index in the order of succession.
  void handle_leader_contact(TimePoint now, std::size_t rank) {
    restart(now, rank);
    lease_end_ = now + leader_lease;
    failed_election_count_ = 0;
  }

  void restart(TimePoint now, std::size_t rank) {
    rank_ = static_cast<int>(rank);
    deadline_ = now + election_timeout + rank_interval * rank_;
    can_postpone_ = true;
  }

  /// The leader may be busy until end_time.
  void expect_silence_until(TimePoint end_time) {
    deadline_ = std::max(deadline_, end_time + election_timeout + rank_interval * rank_);
  }

  /// A pre-vote postpones only once, so that a candidate that cannot receive does not suppress all others.
  /// vote_latency is the measured time in which a quorum answers a candidate.
  void handle_granted_vote(TimePoint now, bool is_pre_vote, Duration vote_latency) {
    if (can_postpone_ || !is_pre_vote) {
      deadline_ = std::max(deadline_, now + get_retry_interval(vote_latency));
    }
    can_postpone_ = false;
  }

  /// Each term without a leader doubles the retry interval, so that an election also completes on a slow disk.
  void handle_new_term() {
    failed_election_count_ = std::min(failed_election_count_ + 1, doubling_count_max + 1);
    lease_end_ = distant_past;
  }

  /// A retry that wins its pre-vote discards the votes in flight. It discards no pre-votes, so those need no
  /// vote_latency.
  void schedule_retry(TimePoint now, std::uint64_t random_value, Duration vote_latency = {}) {
    const Duration interval = get_retry_interval(vote_latency);
    deadline_ = now + interval + interval * rank_ * 2 / 3 + Duration(random_value % (interval / 4).count());
  }

  /// Returns whether this voter has granted nothing since it last heard a leader.
  [[nodiscard]] bool can_postpone() const { return can_postpone_; }
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  /// While the leader is presumed alive, vote requests are ignored.
  [[nodiscard]] bool is_leader_alive(TimePoint now) const { return now < lease_end_; }

 private:
  static constexpr Duration election_timeout = 125ms;
  static constexpr Duration rank_interval = 15ms;
  /// Shorter than election_timeout by more than two ticks: the first candidate's peers may have heard the leader later.
  static constexpr Duration leader_lease = 90ms;
  static constexpr Duration retry_interval_min = 35ms;
  static constexpr Duration measured_retry_interval_max = 400ms;
  static constexpr int doubling_count_max = 5;

  [[nodiscard]] Duration get_retry_interval(Duration vote_latency) const {
    return std::max(retry_interval_min * (1 << std::max(failed_election_count_ - 1, 0)),
                    std::min(vote_latency * 3 / 2, measured_retry_interval_max));
  }

  TimePoint deadline_ = never;
  TimePoint lease_end_ = distant_past;
  int rank_ = 0;
  int failed_election_count_ = 0;
  bool can_postpone_ = true;
};

}  // namespace twinrender
