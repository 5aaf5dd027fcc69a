#pragma once

#include "client/client_context.h"
#include "client/frame_buffer.h"
#include "client/loss_counter.h"

namespace twinrender {

struct FirstFrame {
  Tick tick = 0;
  TimePoint receive_time;
};

/// The client's connection to one render instance.
class Stream {
 public:
  Stream(TimePoint now, ClientContext& context, SiteDescriptor site, const StreamIdentity& identity,
         Duration round_trip);

  /// Returns false if datagram is malformed, forged or replayed.
  bool handle_datagram(TimePoint now, MutableByteView datagram);
  void send_message(const UplinkMessage& message);
  /// Sends a message that is not acknowledged several times, against loss.
  void send_repeatedly(const UplinkMessage& message);
  /// See LossCounter. Call it once per tick.
  [[nodiscard]] std::uint64_t take_loss_count() { return losses_.take_loss_count(); }
  [[nodiscard]] float get_loss_share() const { return losses_.get_loss_share(); }

  [[nodiscard]] const SiteDescriptor& get_site() const { return site_; }
  [[nodiscard]] StreamEpoch get_epoch() const { return epoch_; }
  [[nodiscard]] FrameBuffer& get_frames() { return frames_; }
  /// Returns the latest status. Its state_tick is 0 before the first.
  [[nodiscard]] const StreamStatus& get_status() const { return status_; }
  [[nodiscard]] std::optional<AttemptReason> get_end_reason() const { return end_reason_; }
  /// Returns the time since the last datagram, or since the admission.
  [[nodiscard]] Duration get_silence(TimePoint now) const { return now - receive_time_; }
  [[nodiscard]] std::optional<FirstFrame> get_first_frame() const { return first_frame_; }
  /// Returns the highest tick of a complete frame, or 0.
  [[nodiscard]] Tick get_newest_tick() const { return newest_tick_; }
  [[nodiscard]] std::uint32_t get_site_update_checksum() const { return site_update_checksum_; }
  /// Returns the path's least round trip.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_.get_value(); }
  /// True if the last several round trips have all waited in a queue.
  [[nodiscard]] bool is_congested() const;

 private:
  void handle_status(TimePoint now, const StreamStatus& status);
  void handle_round_trip(TimePoint now, Duration round_trip, const TickClockReading& clock);
  void handle_site_update(const SiteUpdate& update);

  StreamCipher cipher_;
  ClientContext& context_;
  FrameBuffer frames_;
  LossCounter losses_;
  StreamStatus status_;
  TimePoint receive_time_;
  std::optional<FirstFrame> first_frame_;
  WindowedMinimum<Duration> round_trip_{1s};
  WindowedMinimum<Duration> recent_round_trip_{120ms};
  Tick newest_tick_ = 0;
  TimePoint path_change_time_ = distant_past;
  std::uint32_t queued_round_trip_count_ = 0;
  StreamEpoch epoch_;
  std::uint32_t site_update_checksum_ = 0;
  std::optional<AttemptReason> end_reason_;
  SiteDescriptor site_;
};

}  // namespace twinrender
