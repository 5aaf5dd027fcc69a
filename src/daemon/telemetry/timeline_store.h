#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "protocol/telemetry_messages.h"

namespace twinrender {

struct TimelineLimits {
  Duration retention{};
  std::uint64_t memory_mib = 0;
};

/// Selects the events of a session, or else of an account.
struct TimelineQuery {
  bool is_account = false;
  std::uint64_t id = 0;
};

struct TimelinePosition {
  std::uint64_t process_id = 0;
  std::uint64_t position = 0;

  bool operator==(const TimelinePosition&) const = default;
};

/// The events that a node has received in an interval.
struct TimelineBlock {
  Duration start_time{};
  Duration end_time{};
  Bytes events;  ///< SessionEvent records.

  static void visit_fields(auto& self, auto& visit) { visit(self.start_time, self.end_time, self.events); }
};
template <>
inline constexpr Encoding message_encoding<TimelineBlock> = Encoding::tagged;

inline Duration get_unix_time() {
  return std::chrono::system_clock::now().time_since_epoch();
}

/// One logic node's share of the sessions' events, in memory. It is thread-safe, and a query delays add_events() only
/// while it copies one segment. Times are since the Unix epoch.
class TimelineStore {
 public:
  /// A reply has the newest events that fit.
  static constexpr std::size_t found_event_count_max = 10'000;
  static constexpr std::size_t tail_size_max = 8U << 20U;

  TimelineStore(Duration now, const TimelineLimits& limits, std::uint64_t process_id)
      : limits_(limits), process_id_(process_id), process_start_time_(now), start_time_(now) {}

  /// Stores the SessionEvent records, and drops the events beyond the limits. Returns false at a malformed record.
  [[nodiscard]] bool add_events(Duration now, ByteView records);
  /// Adds the events of an earlier process before all others. Only find_events() returns them. Returns false if they
  /// are beyond the limits, as all older ones then are.
  [[nodiscard]] bool prepend_block(Duration now, const TimelineBlock& block);
  [[nodiscard]] TimelineReply find_events(const TimelineQuery& query) const;
  /// Returns the events from start on. If start is another process's, that is this one's first event.
  [[nodiscard]] TimelineReply read_tail(const TimelinePosition& start) const;
  [[nodiscard]] std::size_t get_memory_size() const;
  [[nodiscard]] const TimelineLimits& get_limits() const { return limits_; }

 private:
  /// A query scans these, which are a sixth of the memory, and decodes only the candidates.
  struct EventKey {
    std::uint32_t session_hash = 0;
    std::uint32_t account_hash = 0;
    std::uint32_t offset = 0;
  };

  struct Segment {
    std::uint64_t first_position = 0;
    Duration end_time{};  ///< Of the last arrival.
    std::vector<EventKey> keys;
    Bytes records;
    bool is_from_earlier_process = false;  ///< It then has no positions.

    void add_event(const SessionEvent& event, ByteView record);
    [[nodiscard]] std::size_t get_memory_size() const {
      return records.capacity() + keys.capacity() * sizeof(EventKey);
    }
    [[nodiscard]] std::uint64_t get_end_position() const {
      return is_from_earlier_process ? 0 : first_position + keys.size();
    }
    [[nodiscard]] ByteView get_record(std::size_t index) const;
  };
  using SegmentList = std::vector<std::shared_ptr<const Segment>>;

  void seal_segment();
  void drop_old_segments(Duration now);
  /// Returns the segments that end after position, or all without it, and sets the other fields than events in reply.
  [[nodiscard]] SegmentList copy_segments(std::optional<std::uint64_t> position, TimelineReply& reply) const;

  const TimelineLimits limits_;
  const std::uint64_t process_id_;
  const Duration process_start_time_;
  mutable std::mutex mutex_;
  std::deque<std::shared_ptr<const Segment>> sealed_segments_;
  std::size_t sealed_size_ = 0;
  Segment open_segment_;
  Duration start_time_;
  TimelineBound bound_ = TimelineBound::process_start;
};

}  // namespace twinrender
