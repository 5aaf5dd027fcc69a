#include "logic/consensus/log_copier.h"

#include <algorithm>
#include <utility>

#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

constexpr Duration retry_interval_max = 8s;
/// The copy fails after this many intervals without a reply.
constexpr int silent_interval_count_max = 7;

}  // namespace

LogCopier::LogCopier(TimePoint now, ConsensusContext& context, Progress& progress, NodeId source_id, LogPosition target)
    : context_(context),
      progress_(progress),
      target_(target),
      previous_index_(context.log.get_commit_index()),
      start_term_(context.store.get_term()),
      source_message_time_(now) {
  select_source(source_id);
  if (const std::optional<TimePoint> start_time = std::exchange(progress_.silence_start_time, std::nullopt)) {
    progress_.silence_timeout = std::min(2 * (now - *start_time), retry_interval_max);
  }
  if (get_state() == State::running) {
    context.channel.send_message(source_id, context.make_position_request(0));
  }
  start_request(now);
}

void LogCopier::select_source(NodeId source_id) {
  Source& source = progress_.source;
  Source& former_source = progress_.former_source;
  if (source.id == source_id) {
    return;
  }
  if (former_source.id == source_id || source.received_size > former_source.received_size) {
    std::swap(source, former_source);
  }
  if (source.id != source_id) {
    source = {source_id};
  }
  progress_.voters = get_voters(context_.log.get_latest_members());
}

bool LogCopier::prefers_former_source() const {
  const Source& source = progress_.source;
  return get_state() == State::running && !source.partial_snapshot.empty() &&
         progress_.former_source.received_size > source.received_size;
}

void LogCopier::handle_reply(TimePoint now, Term term, const CopyReply& reply) {
  const std::uint64_t attempt_index = reply.nonce - first_nonce_;
  if (attempt_index >= send_times_.size() || get_state() != State::running) {
    return;
  }
  if (reply.last_position < target_) {
    has_failed_ = true;
    return;
  }
  // The source's term keeps out an earlier leader, whose log may lack what the source knows to be committed.
  context_.store.advance_term(term);
  if (const auto* batch = std::get_if<EntryBatch>(&reply.content)) {
    store_entries(*batch, reply);
  } else {
    store_chunk(std::get<SnapshotChunk>(reply.content));
    target_ = reply.last_position;
    if (prefers_former_source()) {
      context_.channel.send_message(progress_.former_source.id, context_.make_position_request(0));
    }
  }
  progress_.retry_interval = std::clamp(2 * (now - send_times_[attempt_index]), retry_interval_min, retry_interval_max);
  // The link's measurement replaces the estimate from an abandoned copy, which includes any wait for a leader.
  progress_.silence_timeout =
      std::min(progress_.silence_timeout, std::max(progress_.retry_interval, Progress{}.silence_timeout));
  has_measured_link_ = true;
  start_request(now);
}

void LogCopier::observe_message(TimePoint now, NodeId sender_id, const PeerMessage& message) {
  if (const auto* reply = std::get_if<PositionReply>(&message.body);
      reply != nullptr && sender_id == progress_.former_source.id && reply->last_position >= target_ &&
      prefers_former_source()) {
    select_source(sender_id);
    start_request(now);
  }
  const bool is_append_request = std::holds_alternative<AppendRequest>(message.body);
  const auto* relayed = std::get_if<RelayedAppendRequest>(&message.body);
  bool is_awaited = false;
  if (sender_id == progress_.source.id) {
    source_message_time_ = now;
    candidate_ids_.clear();
    if (const auto* reply = std::get_if<PositionReply>(&message.body)) {
      progress_.voters = reply->members;
    }
  } else if (std::holds_alternative<VoteRequest>(message.body) && has_voter(progress_.voters, sender_id)) {
    // A removed voter, or a minority that has lost its leader, campaigns without end and must not interrupt a copy.
    candidate_ids_.insert(sender_id);
    const NodeId node_id = context_.settings.node_id;
    const auto lacks_leader = [&](NodeId id) { return id == node_id || candidate_ids_.contains(id); };
    is_awaited = has_voter(progress_.voters, node_id) && has_voter_majority(progress_.voters, lacks_leader);
  } else if (is_append_request || (relayed != nullptr && relayed->leader_id != progress_.source.id)) {
    is_awaited = message.term > start_term_;
  }
  if (is_awaited && now >= source_message_time_ + progress_.silence_timeout) {
    has_failed_ = true;
    progress_.silence_start_time = source_message_time_;
  }
}

void LogCopier::handle_timeout(TimePoint now) {
  if (now < retry_time_) {
    return;
  }
  if (now >= send_times_.front() + silent_interval_count_max * progress_.retry_interval) {
    // The source is gone, or the link is slower than the next attempt should assume.
    has_failed_ = true;
    progress_.retry_interval = std::min(2 * progress_.retry_interval, retry_interval_max);
  }
  send_request(now);
}

LogCopier::State LogCopier::get_state() const {
  if (context_.log.get_last_position() >= target_) {
    return State::finished;
  }
  return has_failed_ ? State::failed : State::running;
}

void LogCopier::start_request(TimePoint now) {
  first_nonce_ = context_.random();
  send_times_.clear();
  send_request(now);
}

void LogCopier::send_request(TimePoint now) {
  retry_time_ = never;
  if (get_state() == State::running) {
    context_.channel.send_message(
        progress_.source.id, CopyRequest{first_nonce_ + send_times_.size(), previous_index_,
                                         progress_.source.snapshot_index, progress_.source.partial_snapshot.size()});
    // Each repetition draws another reply, which an unknown link may be too slow to carry.
    retry_time_ = now + progress_.retry_interval * (has_measured_link_ ? 1 : 1 << send_times_.size());
    send_times_.push_back(now);
  }
}

void LogCopier::store_entries(const EntryBatch& batch, const CopyReply& reply) {
  const MemoryLog& log = context_.log;
  const std::optional<LogPosition> divergence = find_divergence(log, batch);
  if (divergence && reply.last_position.term == log.get_last_position().term) {
    // Only an election can choose between the branches. The later term deposes their leader.
    context_.store.advance_term(log.get_last_position().term + 1);
    target_ = log.get_last_position();
    return;
  }
  if (batch.entries.empty() || batch.previous.index != previous_index_ || divergence == batch.previous) {
    has_failed_ = true;
    return;
  }
  for (const EntryView& entry : batch.entries) {
    context_.store.advance_commit_index(std::min(reply.commit_index, previous_index_));
    const LogIndex index = ++previous_index_;
    if (index > log.get_last_index() || (divergence && index == divergence->index)) {
      context_.store.put_entry(index, entry);
    }
  }
  context_.store.advance_commit_index(std::min(reply.commit_index, previous_index_));
}

void LogCopier::store_chunk(const SnapshotChunk& chunk) {
  Bytes& partial_snapshot = progress_.source.partial_snapshot;
  if (chunk.offset == 0) {
    partial_snapshot.clear();
  }
  if (chunk.offset != partial_snapshot.size()) {
    has_failed_ = true;
    return;
  }
  partial_snapshot.insert(partial_snapshot.end(), chunk.data.begin(), chunk.data.end());
  progress_.source.snapshot_index = chunk.snapshot_index;
  progress_.source.received_size = partial_snapshot.size();
  if (!chunk.is_last) {
    return;
  }
  Bytes encoded_snapshot = std::exchange(partial_snapshot, {});
  const std::optional<SnapshotView> snapshot = decode_snapshot(encoded_snapshot);
  const LogIndex commit_index = context_.log.get_commit_index();
  if (!snapshot || snapshot->position.index <= commit_index ||
      detect_fork(commit_index, context_.log.get_term_starts(commit_index), snapshot->position.index,
                  snapshot->term_starts)
          .value_or(false)) {
    has_failed_ = true;
    return;
  }
  previous_index_ = snapshot->position.index;
  context_.store.put_snapshot(*snapshot, std::move(encoded_snapshot), 0);
}

}  // namespace twinrender
