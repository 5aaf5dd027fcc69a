#include "logic/consensus/fork_detector.h"

#include <algorithm>
#include <ranges>

#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

/// Two nodes need only one term start to compare their own logs. The others let a third node compare the two.
constexpr std::size_t summarized_term_count_max = 8;
/// A running peer repeats its summary every second.
constexpr Duration forked_peer_timeout = 10s;

const TermStart* find_term_start(std::span<const TermStart> term_starts, LogIndex index) {
  const auto next = std::ranges::upper_bound(term_starts, index, {}, &TermStart::index);
  return next == term_starts.begin() ? nullptr : &*std::prev(next);
}

}  // namespace

std::optional<bool> detect_fork(LogIndex first_commit_index, std::span<const TermStart> first_starts,
                                LogIndex second_commit_index, std::span<const TermStart> second_starts) {
  const LogIndex index = std::min(first_commit_index, second_commit_index);
  if (first_commit_index > index) {
    std::swap(first_starts, second_starts);
  }
  const TermStart* shorter = find_term_start(first_starts, index);
  if (shorter == nullptr || second_starts.empty()) {
    return false;
  }
  if (const TermStart* longer = find_term_start(second_starts, index)) {
    return shorter->term != longer->term || (shorter->tag != longer->tag && shorter->tag != 0 && longer->tag != 0);
  }
  return shorter->term > second_starts.front().term ? std::optional(true) : std::nullopt;
}

bool contradicts_commits(const MemoryLog& log, const EntryBatch& batch) {
  const LogIndex index = std::min(log.get_commit_index(), batch.get_last_position().index);
  const std::span<const TermStart> term_starts = log.get_term_starts(index);
  if (index < batch.previous.index || term_starts.empty()) {
    return false;
  }
  const Term term =
      index == batch.previous.index ? batch.previous.term : batch.entries[index - batch.previous.index - 1].term;
  return term != term_starts.back().term;
}

CommitSummary summarize_log(const MemoryLog& log, NodeId node_id, std::size_t term_count_max) {
  std::span<const TermStart> term_starts = log.get_term_starts(log.get_commit_index());
  term_starts = term_starts.last(std::min(term_starts.size(), term_count_max));
  return {log.get_commit_index(),
          {term_starts.begin(), term_starts.end()},
          has_voter(log.get_latest_members(), node_id),
          log.find_hash(log.get_commit_index())};
}

CommitSummary ForkDetector::summarize_commits() const {
  return summarize_log(log_, node_id_, summarized_term_count_max);
}

std::optional<bool> ForkDetector::detect_fork_with(const CommitSummary& commits) const {
  if (commits.commit_index <= log_.get_commit_index() &&
      do_hashes_conflict(log_.find_hash(commits.commit_index), commits.commit_hash)) {
    return true;
  }
  return detect_fork(log_.get_commit_index(), log_.get_term_starts(log_.get_commit_index()), commits.commit_index,
                     commits.term_starts);
}

void ForkDetector::check_commits(TimePoint now, NodeId peer_id, const CommitSummary& commits) {
  if (detect_fork_with(commits).value_or(false)) {
    add_forked_peer(now, peer_id, commits.is_voter);
  }
}

bool ForkDetector::compare_commits(TimePoint now, NodeId peer_id, const CommitSummary& commits) {
  const std::optional<bool> has_forked = detect_fork_with(commits);
  if (has_forked.value_or(false)) {
    add_forked_peer(now, peer_id, commits.is_voter);
  } else if (has_forked.has_value()) {
    forked_peers_.erase(peer_id);
  }
  return has_forked.value_or(false);
}

void ForkDetector::add_forked_peer(TimePoint now, NodeId peer_id, bool is_voter) {
  if (forked_peers_.size() < member_count_max || is_forked(peer_id)) {
    forked_peers_[peer_id] = {now, is_voter};
  }
}

void ForkDetector::expire_peers(TimePoint now) {
  std::erase_if(forked_peers_,
                [&](const auto& peer) { return now > peer.second.detection_time + forked_peer_timeout; });
}

std::vector<NodeId> ForkDetector::list_forked_peers() const {
  const auto ids = std::views::keys(forked_peers_);
  return {ids.begin(), ids.end()};
}

bool ForkDetector::is_majority_forked() const {
  if (forked_peers_.empty()) {
    return false;
  }
  Membership members = log_.get_latest_members();
  for (const auto& [id, peer] : forked_peers_) {
    if (peer.is_voter) {
      put_member(members, {.id = id});
    }
  }
  return has_voter_majority(members, [this](NodeId id) { return is_forked(id); });
}

}  // namespace twinrender
