#include "logic/backend/outbox.h"

#include "world/state_hash.h"

namespace twinrender {

void Outbox::append_event(const OutboxEvent& event, FormatVersion format_version) {
  if (leader_epoch_ != 0) {
    std::vector<Branch>& terms = header_.end.lineage.terms;
    if (const std::uint64_t id = extend_hash(extend_hash(0, get_end().get_branch_id()), leader_epoch_);
        terms.empty() || terms.back().id != id) {
      terms.push_back({id, get_end().sequence});
    }
    if (terms.size() > term_count_max) {
      terms.erase(terms.begin());
    }
  }
  const std::uint64_t chunk_id = header_.end.sequence++ / chunk_event_count;
  Chunk* chunk = chunks_.find(chunk_id);
  chunk = chunk != nullptr ? chunk : &chunks_.insert({chunk_id});
  WireWriter{chunk->events}(event);
  chunk->size += get_event_size(event.payload);
  size_ += get_event_size(event.payload);
  header_.event_hash = extend_hash(extend_hash(header_.event_hash, event.tick), hash_bytes(event.payload));
  if (format_version >= 9) {
    header_.event_hash = extend_hash(header_.event_hash, event.payload.size());
  }
}

void Outbox::acknowledge_events(std::uint64_t last_sequence) {
  last_sequence = std::clamp(last_sequence, header_.acknowledged_sequence, header_.end.sequence);
  for (std::uint64_t chunk_id = header_.acknowledged_sequence / chunk_event_count;
       chunk_id < last_sequence / chunk_event_count; ++chunk_id) {
    size_ -= chunks_.find(chunk_id)->size;
    chunks_.erase(chunk_id);
  }
  header_.acknowledged_sequence = last_sequence;
}

void Outbox::start_branch(std::uint64_t seed) {
  std::vector<Branch>& branches = header_.end.branches;
  branches.push_back(
      {extend_hash(extend_hash(header_.end.get_branch_id(), header_.event_hash), seed), get_end().sequence});
  if (branches.size() > branch_count_max) {
    branches.erase(branches.begin());
    if (std::vector<std::uint32_t>& counts = header_.end.lineage.uncertain_counts; !counts.empty()) {
      counts.erase(counts.begin());
    }
  }
}

void Outbox::record_uncertain_end() {
  const EventCursor& end = get_end();
  if (end.branches.empty()) {
    return;
  }
  const std::uint64_t start_sequence = std::max(end.branches.back().start_sequence, header_.acknowledged_sequence);
  // Searches backwards for the last event up to committed_tick_.
  std::uint64_t sequence = end.sequence;
  while (sequence > start_sequence) {
    const std::uint64_t chunk_id = (sequence - 1) / chunk_event_count;
    sequence = std::max(chunk_id * chunk_event_count, start_sequence);
    Bytes events;
    if (const std::size_t count = read_events(sequence, committed_tick_, chunk_event_count, outbox_size_max, events);
        count > 0) {
      sequence += count;
      break;
    }
  }
  if (sequence < end.sequence) {
    std::vector<std::uint32_t>& counts = header_.end.lineage.uncertain_counts;
    counts.resize(end.branches.size());
    counts.back() = static_cast<std::uint32_t>(end.sequence - sequence);
  }
}

void Outbox::inherit_first_branch(const Outbox& other) {
  if (header_.end.branches.empty() && !other.get_end().branches.empty()) {
    // Any event here stems from a migration of the backup, and belongs to no branch of other.
    const std::uint64_t id = other.get_end().branches.front().id;
    header_.end.branches = {{id}, {extend_hash(id, header_.event_hash)}};
  }
}

std::size_t Outbox::read_events(std::uint64_t last_sequence, Tick last_tick, std::size_t count_max,
                                std::size_t size_max, Bytes& output) const {
  std::size_t count = 0;
  for (std::uint64_t chunk_id = last_sequence / chunk_event_count; const Chunk* chunk = chunks_.find(chunk_id);
       ++chunk_id) {
    std::uint64_t sequence = chunk_id * chunk_event_count;
    for (WireReader reader(chunk->events); reader.is_valid() && !reader.get_remainder().empty();) {
      OutboxEvent event;
      reader(event);
      if (event.tick > last_tick || count == count_max || output.size() >= size_max) {
        return count;
      }
      if (++sequence > last_sequence) {
        WireWriter{output}(event);
        ++count;
      }
    }
  }
  return count;
}

std::uint64_t Outbox::get_hash() const {
  return get_end().sequence == 0 ? 0 : extend_hash(header_.event_hash, header_.acknowledged_sequence);
}

bool Outbox::load_part(WireReader& reader) {
  const auto count_chunks = [this] {
    return (get_end().sequence + chunk_event_count - 1) / chunk_event_count -
           header_.acknowledged_sequence / chunk_event_count;
  };
  const auto store_chunk = [&](Chunk chunk) {
    check_invariant(chunks_.find(chunk.id) == nullptr &&
                        chunk.id - header_.acknowledged_sequence / chunk_event_count < count_chunks(),
                    "the snapshot's event chunk id={} is repeated or out of range", chunk.id);
    size_ += chunks_.insert(std::move(chunk)).size;
  };
  if (!chunks_.load_part(reader, store_chunk, header_)) {
    return false;
  }
  check_invariant(header_.acknowledged_sequence <= get_end().sequence && get_end().sequence >> 62U == 0 &&
                      chunks_.get_records().size() == count_chunks() && get_end().branches.size() <= branch_count_max &&
                      get_end().lineage.is_within_limits(),
                  "the snapshot's outbox with last_sequence={} is inconsistent", get_end().sequence);
  return true;
}

}  // namespace twinrender
