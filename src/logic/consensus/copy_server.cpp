#include "logic/consensus/copy_server.h"

#include <algorithm>

namespace twinrender {

CopyReply CopyServer::serve_request(TimePoint now, NodeId requester_id, const CopyRequest& request) {
  const MemoryLog& log = store_.get_log();
  CopyReply reply{request.nonce, log.get_last_position(), log.get_commit_index()};
  if (request.previous_index >= log.get_base_index()) {
    EntryBatch batch = log.get_batch(std::min(request.previous_index, log.get_last_index()), log.get_last_index());
    // A copy that fits in one reply needs nothing retained.
    if (copies_.contains(requester_id) || batch.get_last_position().index < log.get_last_index()) {
      copies_[requester_id] = {now, request.previous_index};
    }
    reply.content = std::move(batch);
    return reply;
  }
  Copy& copy = copies_[requester_id];
  // A duplicate of the first request must not replace the snapshot that the requester has begun.
  if (copy.snapshot.empty() || copy.retained_index < log.get_base_index()) {
    copy = {now, log.get_snapshot_position().index, store_.get_encoded_snapshot()};
  }
  copy.request_time = now;
  const ByteRope& snapshot = copy.snapshot;
  const bool is_continued = request.snapshot_index == copy.retained_index && request.snapshot_offset < snapshot.size();
  const std::size_t offset = is_continued ? request.snapshot_offset : 0;
  chunk_.clear();
  const std::size_t size = snapshot.copy_to(chunk_, offset, MemoryLog::batch_size_limit);
  reply.content = SnapshotChunk{copy.retained_index, offset, offset + size == snapshot.size(), chunk_};
  return reply;
}

void CopyServer::record_replication(TimePoint now, NodeId peer_id, LogIndex match_index) {
  const auto copy = copies_.find(peer_id);
  if (copy == copies_.end() || match_index <= copy->second.retained_index) {
    return;
  }
  if (match_index >= store_.get_log().get_commit_index()) {
    copies_.erase(copy);
  } else {
    copy->second = {now, match_index};
  }
}

LogIndex CopyServer::update_retained_index(TimePoint now, LogIndex snapshot_index) {
  const MemoryLog& log = store_.get_log();
  const ByteRope& snapshot = store_.get_encoded_snapshot();
  // A peer that receives the snapshot faster than the log grows falls behind by less than its size, and by as much
  // again while it stores and loads it. A slower one can never catch up.
  const std::size_t retained_size_max = limits_.retained_size + 2 * snapshot.size();
  const Duration idle_timeout = limits_.idle_timeout + limits_.load_time_per_byte * std::ssize(snapshot);
  LogIndex lowest_index = snapshot_index;
  for (std::size_t size = 0; !copies_.empty() && lowest_index > log.get_base_index() && size < retained_size_max;) {
    size += log.get_entry(lowest_index--).data.size();
  }
  std::erase_if(copies_, [&](const auto& entry) {
    return now > entry.second.request_time + idle_timeout || entry.second.retained_index < lowest_index;
  });
  LogIndex retained_index = snapshot_index;
  for (const auto& [id, copy] : copies_) {
    retained_index = std::min(retained_index, copy.retained_index);
  }
  return retained_index;
}

}  // namespace twinrender
