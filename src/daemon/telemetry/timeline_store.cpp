#include "daemon/telemetry/timeline_store.h"

#include <absl/hash/hash.h>

#include "protocol/feed_messages.h"

namespace twinrender {
namespace {

constexpr std::size_t segment_size = 256U << 10U;

std::uint32_t hash_id(std::uint64_t id) {
  return static_cast<std::uint32_t>(absl::HashOf(id));
}

bool is_match(const TimelineQuery& query, ByteView record) {
  const SessionEvent event = decode_message<SessionEvent>(record).value();
  return (query.is_account ? event.account_id : event.session_id.get_value()) == query.id;
}

}  // namespace

ByteView TimelineStore::Segment::get_record(std::size_t index) const {
  const std::size_t end_offset = index + 1 < keys.size() ? keys[index + 1].offset : records.size();
  return ByteView(records).first(end_offset).subspan(keys[index].offset);
}

void TimelineStore::Segment::add_event(const SessionEvent& event, ByteView record) {
  keys.push_back(
      {hash_id(event.session_id.get_value()), hash_id(event.account_id), static_cast<std::uint32_t>(records.size())});
  records.insert(records.end(), record.begin(), record.end());
}

bool TimelineStore::add_events(Duration now, ByteView records) {
  const std::scoped_lock lock(mutex_);
  // Only whole segments expire, so none spans more than a small part of the retention.
  if (const Duration span = limits_.retention / 8;
      !open_segment_.keys.empty() && now / span != open_segment_.end_time / span) {
    seal_segment();
  }
  const bool is_valid = visit_records<SessionEvent>(records, [&](const SessionEvent& event, ByteView record) {
    if (open_segment_.records.size() + record.size() > segment_size) {
      seal_segment();
    }
    open_segment_.add_event(event, record);
    open_segment_.end_time = now;
  });
  drop_old_segments(now);
  return is_valid;
}

bool TimelineStore::prepend_block(Duration now, const TimelineBlock& block) {
  Segment segment{.end_time = block.end_time, .is_from_earlier_process = true};
  std::ignore = visit_records<SessionEvent>(block.events, std::bind_front(&Segment::add_event, &segment));
  // The copy has no spare capacity.
  auto copy = std::make_shared<const Segment>(segment);
  const std::scoped_lock lock(mutex_);
  if (bound_ == TimelineBound::process_start) {
    sealed_size_ += sealed_segments_.emplace_front(std::move(copy))->get_memory_size();
    start_time_ = block.start_time;
    drop_old_segments(now);
  }
  return bound_ == TimelineBound::process_start;
}

void TimelineStore::seal_segment() {
  // The copy has no spare capacity, and the open segment keeps its own.
  sealed_size_ += sealed_segments_.emplace_back(std::make_shared<const Segment>(open_segment_))->get_memory_size();
  open_segment_.first_position = open_segment_.get_end_position();
  open_segment_.keys.clear();
  open_segment_.records.clear();
}

void TimelineStore::drop_old_segments(Duration now) {
  for (; !sealed_segments_.empty(); sealed_segments_.pop_front()) {
    const Segment& oldest = *sealed_segments_.front();
    const bool has_expired = oldest.end_time < now - limits_.retention;
    if (!has_expired && sealed_size_ + open_segment_.get_memory_size() <= limits_.memory_mib << 20U) {
      return;
    }
    start_time_ = oldest.end_time;
    bound_ = has_expired ? TimelineBound::retention : TimelineBound::memory;
    sealed_size_ -= oldest.get_memory_size();
  }
}

TimelineStore::SegmentList TimelineStore::copy_segments(std::optional<std::uint64_t> position,
                                                        TimelineReply& reply) const {
  const std::scoped_lock lock(mutex_);
  reply = {.start_time = start_time_,
           .bound = bound_,
           .process_id = process_id_,
           .end_position = open_segment_.get_end_position()};
  SegmentList segments(position ? std::ranges::upper_bound(sealed_segments_, *position, {}, &Segment::get_end_position)
                                : sealed_segments_.begin(),
                       sealed_segments_.end());
  segments.push_back(std::make_shared<const Segment>(open_segment_));
  return segments;
}

TimelineReply TimelineStore::find_events(const TimelineQuery& query) const {
  TimelineReply reply;
  const SegmentList segments = copy_segments(std::nullopt, reply);
  const auto key_member = query.is_account ? &EventKey::account_hash : &EventKey::session_hash;
  const std::uint32_t hash = hash_id(query.id);
  std::deque<ByteView> matches;
  for (const std::shared_ptr<const Segment>& segment : segments) {
    for (const EventKey& key : segment->keys) {
      if (key.*key_member != hash) {
        continue;
      }
      if (const ByteView record = segment->get_record(&key - segment->keys.data()); is_match(query, record)) {
        matches.push_back(record);
      }
      if (matches.size() > found_event_count_max) {
        matches.pop_front();
        reply.start_time = decode_message<SessionEvent>(matches.front()).value().report.start_time;
        reply.bound = TimelineBound::reply_size;
      }
    }
  }
  for (const ByteView record : matches) {
    reply.events.insert(reply.events.end(), record.begin(), record.end());
  }
  return reply;
}

TimelineReply TimelineStore::read_tail(const TimelinePosition& start) const {
  TimelineReply reply;
  const std::uint64_t position = start.process_id == process_id_ ? start.position : 0;
  const SegmentList segments = copy_segments(position, reply);
  if (reply.start_time <= process_start_time_) {
    reply.start_time = process_start_time_;
    reply.bound = TimelineBound::process_start;
  }
  const std::span tail = std::span(segments).last(std::min(segments.size(), tail_size_max / segment_size));
  if (tail.size() < segments.size()) {
    reply.start_time = segments[segments.size() - tail.size() - 1]->end_time;
    reply.bound = TimelineBound::reply_size;
  }
  reply.is_continuation = start.process_id == process_id_ && tail.front()->first_position <= position;
  for (const std::shared_ptr<const Segment>& segment : tail) {
    if (const std::uint64_t index = position - std::min(position, segment->first_position);
        index < segment->keys.size()) {
      reply.events.insert(reply.events.end(), segment->records.begin() + segment->keys[index].offset,
                          segment->records.end());
    }
  }
  return reply;
}

std::size_t TimelineStore::get_memory_size() const {
  const std::scoped_lock lock(mutex_);
  return sealed_size_ + open_segment_.get_memory_size();
}

}  // namespace twinrender
