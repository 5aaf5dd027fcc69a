#pragma once

#include "client/rate/link_estimator.h"
#include "protocol/windowed_extremum.h"

namespace twinrender {

struct StreamDemand {
  int stream_count = 1;
  bool is_near_handover = false;
  /// The least StreamStatus::frame_rate_max of the streams.
  std::uint8_t frame_rate_max = ticks_per_second;
  int parity_count = 0;
};

/// How the downlink's capacity is divided. The defaults are those of an unlimited link.
struct ByteBudget {
  /// These four apply to each stream. See StreamUpdate.
  std::uint8_t frame_rate = ticks_per_second;
  std::uint32_t bitrate_kbit_per_s = 0;
  std::uint32_t pacing_kbit_per_s = 0;
  std::uint8_t signature_percent = 100;  ///< In an overlap.
  /// The shards per tick that the frames leave for parity and resends. Negative on overload.
  int spare_shard_count = shard_count_max;
  bool can_carry_twin = true;
  /// True if two streams have exceeded the capacity for longer than the lead hides.
  bool should_cancel_twin = false;
  /// How long a typical frame occupies the downlink, up to one tick.
  Duration transmission_time{};
  /// How much later than the base slack allows a frame may arrive, because it is large or follows a large one.
  Duration queueing_time{};
  /// How much longer than on an idle link the time between two datagrams of a working stream may be.
  Duration pacing_gap{};
};

/// Bounds the downlink's queue. A lack of capacity first limits parity, resends, signatures and twins, then a lossy
/// codec's bitrate, and last the frame rate. See journal/rate-control.md.
class RateController {
 public:
  RateController(const FrameFormat& format, bool is_lossless);

  /// Call it at least once per tick.
  const ByteBudget& plan_budget(TimePoint now, const LinkEstimate& link, const StreamDemand& demand);
  [[nodiscard]] const ByteBudget& get_budget() const { return budget_; }
  /// The size of a signature with a mask depends on the scene.
  void record_signature_size(std::size_t size) {
    signature_size_ = signature_size_ > 0 ? static_cast<double>(size) : signature_size_;
  }

 private:
  /// Returns the share of the frames of stream_count streams that fits at the lowest quality, at most 1.
  [[nodiscard]] double get_frame_share(const LinkEstimate& link, int stream_count) const;
  [[nodiscard]] bool can_lower_quality(const LinkEstimate& link, int stream_count) const;
  /// Returns true once the frames have exceeded the capacity for longer than the lead hides.
  bool confirm_overload(TimePoint now, const LinkEstimate& link, int stream_count);

  /// Both are 0 for a lossless codec.
  double bitrate_min_kbit_per_s_ = 0;
  double signature_size_ = 0;
  int stream_count_ = 1;
  TimePoint plan_time_ = distant_past;
  /// The measured queue plus what the full frame rate would add. An overload lasts from its upper limit until it is 0.
  Duration backlog_time_{};
  bool is_overloaded_ = false;
  /// A higher frame rate applies only to ticks that have not been requested, so one more gap may have the old length.
  WindowedMinimum<std::uint8_t> recent_frame_rate_{400ms};
  ByteBudget budget_;
};

}  // namespace twinrender
