#include "logic/consensus/log_copier.h"

#include <algorithm>
#include <utility>

namespace twinrender {
namespace {

constexpr Duration retry_interval = 60ms;
constexpr int retry_count_max = 6;
constexpr std::size_t snapshot_size_max = std::size_t{1} << 30U;

}  // namespace

CopyReply make_copy_reply(const ConsensusContext& context, const CopyRequest& request) {
  const MemoryLog& log = context.log;
  CopyReply reply{request.nonce, log.get_last_position(), log.get_commit_index()};
  if (request.previous_index >= log.get_base_index()) {
    reply.content = log.get_batch(std::min(request.previous_index, log.get_last_index()), log.get_last_index());
    return reply;
  }
  const ByteView snapshot = context.store.get_encoded_snapshot();
  const LogIndex snapshot_index = log.get_snapshot_position().index;
  const bool is_continued = request.snapshot_index == snapshot_index && request.snapshot_offset < snapshot.size();
  const std::size_t offset = is_continued ? request.snapshot_offset : 0;
  const std::size_t size = std::min(MemoryLog::batch_size_limit, snapshot.size() - offset);
  reply.content =
      SnapshotChunk{snapshot_index, offset, offset + size == snapshot.size(), snapshot.subspan(offset, size)};
  return reply;
}

LogCopier::LogCopier(TimePoint now, ConsensusContext& context, NodeId source_id, LogPosition target)
    : context_(context),
      source_id_(source_id),
      target_(target),
      request_{context.random(), context.log.get_commit_index()} {
  send_request(now);
}

void LogCopier::handle_reply(TimePoint now, Term term, const CopyReply& reply) {
  if (reply.nonce != request_.nonce || get_state() != State::running) {
    return;
  }
  if (reply.last_position < target_) {
    has_failed_ = true;
    return;
  }
  // The source's term keeps out an earlier leader, whose log may lack what the source knows to be committed.
  context_.store.advance_term(term);
  if (const auto* batch = std::get_if<EntryBatch>(&reply.content)) {
    store_entries(*batch, reply.commit_index);
  } else {
    store_chunk(std::get<SnapshotChunk>(reply.content));
    target_ = reply.last_position;
  }
  ++request_.nonce;
  retry_count_ = 0;
  send_request(now);
}

void LogCopier::handle_timeout(TimePoint now) {
  if (now >= retry_time_) {
    has_failed_ = has_failed_ || ++retry_count_ > retry_count_max;
    send_request(now);
  }
}

LogCopier::State LogCopier::get_state() const {
  if (context_.log.get_last_position() >= target_) {
    return State::finished;
  }
  return has_failed_ ? State::failed : State::running;
}

void LogCopier::send_request(TimePoint now) {
  retry_time_ = never;
  if (get_state() == State::running) {
    context_.channel.send_message(source_id_, request_);
    retry_time_ = now + retry_interval;
  }
}

void LogCopier::store_entries(const EntryBatch& batch, LogIndex commit_index) {
  if (batch.entries.empty() || batch.previous.index != request_.previous_index ||
      !context_.log.has_position(batch.previous)) {
    has_failed_ = true;
    return;
  }
  for (const EntryView& entry : batch.entries) {
    const LogIndex index = ++request_.previous_index;
    if (!context_.log.has_position({entry.term, index})) {
      context_.store.put_entry(index, entry);
    }
    context_.store.advance_commit_index(std::min(commit_index, index));
  }
}

void LogCopier::store_chunk(const SnapshotChunk& chunk) {
  if (chunk.offset == 0) {
    partial_snapshot_.clear();
  }
  if (chunk.offset != partial_snapshot_.size() || chunk.offset > snapshot_size_max) {
    has_failed_ = true;
    return;
  }
  partial_snapshot_.insert(partial_snapshot_.end(), chunk.data.begin(), chunk.data.end());
  request_.snapshot_index = chunk.snapshot_index;
  request_.snapshot_offset = partial_snapshot_.size();
  if (!chunk.is_last) {
    return;
  }
  Bytes encoded_snapshot = std::exchange(partial_snapshot_, {});
  const std::optional<SnapshotView> snapshot = decode_snapshot(encoded_snapshot);
  if (!snapshot || snapshot->position.index <= context_.log.get_commit_index()) {
    has_failed_ = true;
    return;
  }
  request_ = {request_.nonce, snapshot->position.index};
  context_.store.put_snapshot(*snapshot, std::move(encoded_snapshot), 0);
}

}  // namespace twinrender
