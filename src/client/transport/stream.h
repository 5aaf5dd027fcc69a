#pragma once

#include "client/api/client_settings.h"
#include "client/rate/link_estimator.h"
#include "client/rate/round_trip_estimator.h"
#include "client/transport/loss_counter.h"
#include "client/transport/second_chain.h"
#include "client/transport/send_log.h"
#include "protocol/environment.h"

namespace twinrender {

struct FirstFrame {
  Tick tick = 0;
  TimePoint receive_time;
};

struct FrameArrival {
  Tick tick = 0;
  Tick state_tick = 0;
  TimePoint time;
  Duration edge_delay{};  ///< See FrameHeader::edge_delay_ms.
  bool is_resent = false;
  Duration pose_time = Duration::max();  ///< The sample_time of the frame's pose.
};

struct RoundTripSample {
  TimePoint time;
  Duration round_trip{};
  /// How much it exceeds the path's least. Absent if a standing queue or a late edge explains that.
  std::optional<Duration> jitter;
  std::size_t delivered_size = 0;  ///< What the instance has received since the previous sample.
};

/// What one datagram has delivered and shown.
struct StreamObservations {
  std::optional<ShardArrival> shard;
  std::optional<StreamStatus> status;
  /// These two come with a status.
  std::optional<ReceivedFrame> frame;
  std::optional<RoundTripSample> round_trip;
  std::optional<SiteUpdate> site_update;
  std::optional<StreamEnd> end;
};

/// Recognizes the downlink datagrams of one stream.
struct StreamRoute {
  SecretKey mask_key{};
  RoutingId routing_id = 0;

  [[nodiscard]] bool matches_datagram(ByteView datagram) const {
    return unmask_routing_id(mask_key, datagram) == routing_id;
  }
  bool operator==(const StreamRoute&) const = default;
};

/// The client's connection to one render instance. It changes no other component.
class Stream {
 public:
  Stream(TimePoint now, const ClientSettings& settings, DecoderFactory& decoders, DatagramSender& sender,
         SiteDescriptor site, const StreamIdentity& identity, Duration round_trip);

  /// Returns nothing if datagram is malformed, forged or replayed.
  [[nodiscard]] std::optional<StreamObservations> handle_datagram(TimePoint now, MutableByteView datagram,
                                                                  const LinkEstimate& link);
  /// Queues an observed frame for decoding.
  void accept_frame(ReceivedFrame frame);
  /// Sends request with the feedback of the second renderings. The first call prepares for them.
  void send_second_request(SecondRequest request, const ClientSettings& settings, DecoderFactory& decoders);
  void set_end(const StreamEnd& end) { end_ = end; }
  void send_message(const UplinkMessage& message);
  /// See Client::record_send_delay().
  void record_send_delay(TimePoint send_time, Duration delay) { updates_.try_set_delay(send_time, delay); }
  /// Sends a message that is not acknowledged several times, against loss.
  void send_repeatedly(const UplinkMessage& message) { send_repeatedly(std::span(&message, 1)); }
  /// Repeats the whole series, so that a receiver that needs its order tolerates reordering.
  void send_repeatedly(std::span<const UplinkMessage> messages);
  /// Call it at least once per tick. After the presentation delay has risen, the instance is ahead and has nothing to
  /// send, which is no silence.
  void record_next_tick(TimePoint now, Tick next_tick) { ahead_time_ = newest_tick_ >= next_tick ? now : ahead_time_; }
  /// Call it after decoding. It tells the instance at once of a frame that could not be decoded.
  void handle_decoder_progress();
  void prefetch_frames() const {
    frames_.prefetch_slots();
    prefetch_object(*decode_queue_);
  }
  /// See LossCounter. Call it once per tick.
  [[nodiscard]] LossCounts take_losses();
  /// Sets the delay and loss fields of update, for the time since the previous call. The losses of the session's own
  /// queue say nothing about the edge's link.
  void report_delivery(StreamUpdate& update, bool has_own_queue);
  /// Returns the size of the datagrams that were sent since the previous call, with their IP and UDP headers.
  [[nodiscard]] std::size_t take_sent_size() { return std::exchange(sent_size_, 0); }
  [[nodiscard]] bool has_consecutive_losses() const { return losses_.has_consecutive_losses(); }
  [[nodiscard]] float get_loss_share() const { return losses_.get_loss_share(); }

  [[nodiscard]] const SiteDescriptor& get_site() const { return site_; }
  [[nodiscard]] StreamEpoch get_stream_epoch() const { return stream_epoch_; }
  [[nodiscard]] const StreamRoute& get_route() const { return route_; }
  /// Returns 0 if the frame of tick has arrived, or a later one has been decoded.
  [[nodiscard]] std::uint8_t count_missing_shards(Tick tick) const { return frames_.count_missing_shards(tick); }
  /// Returns a message without requests.
  [[nodiscard]] ResendRequest create_resend_request(TimePoint now) const {
    return {.send_time = now.time_since_epoch(), .round_trip_ms = to_saturated_ms(get_round_trip())};
  }
  /// Returns when one of the last 32 ticks' frames became complete, unless a later frame had been decoded by then.
  [[nodiscard]] std::optional<FrameArrival> find_arrival(Tick tick) const {
    const FrameArrival& arrival = arrivals_[tick % arrivals_.size()];
    return arrival.tick == tick && tick != 0 ? std::optional(arrival) : std::nullopt;
  }
  /// Shared, since the stream may end while a frame is being decoded.
  [[nodiscard]] const std::shared_ptr<DecodeQueue>& get_decode_queue() const { return decode_queue_; }
  /// Returns the queue of the second renderings, or null if none has been requested.
  [[nodiscard]] DecodeQueue* get_second_queue() const {
    return second_chain_ ? &second_chain_->get_decode_queue() : nullptr;
  }
  /// Returns both queues, of which the second may be null.
  [[nodiscard]] std::array<DecodeQueue*, 2> get_queues() const { return {decode_queue_.get(), get_second_queue()}; }
  /// Returns the queue that has the decoder, or null.
  [[nodiscard]] DecodeQueue* find_queue(DecoderId decoder_id) const;
  [[nodiscard]] const DecoderFeedback& get_feedback() const { return decode_queue_->get_feedback(); }
  /// Returns the latest status. Its state_tick is 0 before the first.
  [[nodiscard]] const StreamStatus& get_status() const { return status_; }
  [[nodiscard]] bool can_vary_folding() const { return can_vary_folding_; }
  [[nodiscard]] const std::optional<StreamEnd>& get_end() const { return end_; }
  /// Returns the last time at which the stream delivered a datagram or was ahead of the requests.
  [[nodiscard]] TimePoint get_activity_time() const { return std::max(receive_time_, ahead_time_); }
  /// Returns the time of the datagram with the highest packet number, or of the admission.
  [[nodiscard]] TimePoint get_receive_time() const { return receive_time_; }
  [[nodiscard]] bool has_slow_feed() const { return status_.feed_delay > slow_feed_delay; }
  [[nodiscard]] std::optional<FirstFrame> get_first_frame() const { return first_frame_; }
  /// True once a frame with FrameHeader::is_granted has arrived, decoded or not.
  [[nodiscard]] bool is_granted() const { return is_granted_; }
  /// Returns the highest tick of a complete frame, or 0.
  [[nodiscard]] Tick get_newest_tick() const { return newest_tick_; }
  [[nodiscard]] std::uint32_t get_site_update_checksum() const { return site_update_checksum_; }
  /// Returns the path's least round trip.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_.get_round_trip(); }
  /// Returns the least time from a request until its frame arrives.
  [[nodiscard]] Duration get_response_time() const { return get_round_trip() + status_.render_latency_ms * 1ms; }
  [[nodiscard]] Duration get_round_trip_lower_bound() const { return round_trip_.get_lower_bound(); }

 private:
  [[nodiscard]] std::optional<RoundTripSample> record_status(TimePoint arrival_time, const StreamStatus& status,
                                                             bool is_link_congested);

  StreamCipher cipher_;
  DatagramSender& sender_;
  /// Not thread_local, since a thread's exit handlers run after the destruction of such objects, and may send inputs.
  Bytes plaintext_buffer_;
  Bytes datagram_buffer_;
  FrameBuffer frames_;
  std::shared_ptr<DecodeQueue> decode_queue_;
  std::unique_ptr<SecondChain> second_chain_;
  /// The newest frame that the instance has been told was not decoded.
  Tick reported_failure_tick_ = 0;
  LossCounter losses_;
  /// Since the last update.
  LossCounts unreported_losses_;
  std::uint32_t unreported_size_ = 0;
  Duration unreported_delay_{};
  std::size_t sent_size_ = 0;
  std::uint16_t delivered_size_ = 0;        ///< The highest StreamStatus::received_size.
  Duration echoed_time_ = Duration::min();  ///< The highest StreamStatus::echoed_time.
  StreamStatus status_;
  bool can_vary_folding_ = false;  ///< Only the status of a frame states it.
  TimePoint receive_time_;
  TimePoint ahead_time_ = distant_past;
  std::optional<FirstFrame> first_frame_;
  bool is_granted_ = false;
  RoundTripEstimator round_trip_;
  SendLog updates_;
  DownlinkMonitor downlink_;
  Tick newest_tick_ = 0;
  StreamEpoch stream_epoch_;
  StreamRoute route_;
  std::uint32_t site_update_checksum_ = 0;
  std::optional<StreamEnd> end_;
  SiteDescriptor site_;
  std::array<FrameArrival, 32> arrivals_{};
};

}  // namespace twinrender
