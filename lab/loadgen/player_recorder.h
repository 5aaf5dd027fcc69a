#pragma once

#include "client/client.h"
#include "imaging/reprojection.h"
#include "loadgen/player_context.h"

namespace twinrender {

/// Converts what one client reports into history rows and counters.
class PlayerRecorder {
 public:
  /// start_time is scenario time 0 on the client's clock.
  PlayerRecorder(PlayerContext& context, std::size_t player_index, TimePoint start_time)
      : context_(context), player_index_(player_index), start_time_(start_time) {}

  void record_input(TimePoint now, InputSequence sequence, InputKind kind, ByteView payload);
  /// true_pose is the head's at display_time. gap_cause is that of the gap that frame ends.
  void record_refresh(TimePoint display_time, const std::optional<PresentedFrame>& frame,
                      const std::optional<Reprojection>& reprojection, TimePoint decoded_time,
                      const ViewPose& true_pose, std::optional<FreezeCause> gap_cause);
  /// The client receives a datagram at now that would have arrived at uncorrected_time. See IngressStallMeter.
  void record_arrival_correction(TimePoint now, TimePoint uncorrected_time);
  /// size is the UDP payload of a datagram from an edge.
  void count_datagram(std::size_t size) { received_byte_count_ += size; }
  void record_event(TimePoint now, const ClientEvent& event);
  /// A new client follows. The history continues the player's stream epochs, and its input sequences after input_count.
  void record_rollback(TimePoint now, std::uint64_t input_count);
  void record_leave(TimePoint now, std::span<const LinkInterruption> blackouts, std::optional<FreezeCause> gap_cause);

 private:
  void record_attempt(const AttemptFinished& attempt);
  void finish_resumption(AttemptOutcome outcome, TimePoint end_time);
  /// Every time is rounded here and nowhere else, so that equal times stay equal.
  [[nodiscard]] std::int64_t to_scenario_us(TimePoint time) const;

  PlayerContext& context_;
  std::size_t player_index_;
  TimePoint start_time_;
  std::uint64_t received_byte_count_ = 0;
  bool has_displayed_frame_ = false;
  /// Of the last displayed frame.
  StreamEpoch epoch_ = 0;
  std::string site_id_;
  std::uint32_t epoch_offset_ = 0;
  std::uint64_t sequence_offset_ = 0;
  /// The arguments of record_arrival_correction() of about the last second, in order.
  std::vector<std::pair<TimePoint, TimePoint>> corrected_arrivals_;
  /// From a rollback until the new client's first frame.
  std::unique_ptr<HandoverRecord> resumption_;
};

}  // namespace twinrender
