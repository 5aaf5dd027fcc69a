#pragma once

#include "edge/instance_record.h"
#include "edge/shard_pacer.h"
#include "edge/unconfirmed_bytes.h"
#include "edge/worker_context.h"
#include "protocol/burst_allowance.h"
#include "protocol/prefetch.h"

namespace twinrender {

/// One instance's encrypted path to its client: frame shards, retransmissions and address changes.
class Downlink {
 public:
  Downlink(const InstanceRecord& record, WorkerContext& context);
  Downlink(const Downlink&) = delete;
  Downlink& operator=(const Downlink&) = delete;
  ~Downlink();

  /// Authenticates and decrypts datagram. If it came from a new address, it starts to validate that address.
  [[nodiscard]] std::optional<ByteView> open_datagram(TimePoint now, const Address& source, MutableByteView datagram);
  void handle_challenge(const PathChallenge& challenge);
  void handle_update(TimePoint now, const StreamUpdate& update);

  /// These two prefetch what send_frame() overwrites for tick. The second reads what the first has requested.
  [[gnu::always_inline]] void prefetch_retained_slot(Tick tick) const {
    prefetch_object(retained_frames_[tick % retained_frames_.size()]);
  }
  [[gnu::always_inline]] void prefetch_retained_payload(Tick tick) const {
    const ByteView payload = retained_frames_[tick % retained_frames_.size()].padded_payload;
    prefetch_span(payload.first(std::min(payload.size(), datagram_size_max)));
  }

  void send_message(const DownlinkMessage& message);
  void send_encoded_message(ByteView plaintext);
  /// Overwrites up to data_shard_count_max bytes after payload with padding.
  void send_frame(TimePoint now, Tick tick, MutableByteView payload);
  /// The same for a second rendering, which has no parity and is not retained.
  void send_second_frame(TimePoint now, Tick tick, MutableByteView payload);
  /// Resends the requested frames, except those that may have been in flight when the request was sent.
  void handle_resend(TimePoint now, const ResendRequest& resend);
  /// Sends the next burst of the shards that wait, if it is due.
  void send_paced_shards(TimePoint now);
  [[nodiscard]] bool has_backlog() const { return !pacer_.is_empty(); }
  /// See StreamStatus::received_size.
  [[nodiscard]] std::uint16_t get_received_size() const { return received_size_; }

 private:
  static constexpr Duration resend_allowance_max = 6s;

  struct RetainedFrame {
    FrameShard header;
    Bytes padded_payload;
    std::size_t parity_count = 0;
    std::size_t resend_offset = 0;  ///< See send_shards().
    TimePoint first_send_time;
    TimePoint send_time;
  };
  struct PathValidation {
    Address address;
    std::uint64_t challenge = 0;
    TimePoint send_time;
  };

  void validate_path(TimePoint now, const Address& address, std::size_t received_size);
  void set_path_long(bool is_path_long);
  void record_losses(const StreamUpdate& update, std::size_t sent_size);
  /// Takes one resend from WorkerContext::speculative_resend_allowance, or returns false.
  [[nodiscard]] bool try_charge_speculative_resend(TimePoint now);
  /// send_time is on the client's clock. Returns when the message would have arrived without any queue.
  TimePoint record_uplink_delay(TimePoint now, Duration send_time);
  /// Sends missing_count new parity shards of each block, and up to extra_count_max more against a loss burst.
  void resend_frame(TimePoint now, RetainedFrame& retained, std::size_t missing_count, std::size_t extra_count_max);
  /// A resend has resend_count shards of each block, from resend_offset after those of the first transmission.
  void send_shards(TimePoint now, FrameShard header, ByteView padded_payload, std::size_t parity_count,
                   std::size_t resend_offset = 0, std::size_t resend_count = 0);
  /// Seals or queues the shards of one block from first_index to end_index.
  void add_block(FrameShard header, const ShardLayout& layout, ByteView data, std::size_t first_index,
                 std::size_t end_index, bool is_paced);
  void seal_message(const DownlinkMessage& message);
  void send_datagrams(const Address& address, std::size_t segment_size);

  StreamCipher cipher_;
  WorkerContext& context_;
  const InstanceRecord& record_;
  Address address_;
  std::optional<PathValidation> validation_;
  std::size_t parity_count_ = 0;
  bool should_send_pairs_ = false;
  bool is_path_long_ = false;
  std::uint16_t received_size_ = 0;
  std::size_t unreported_size_ = 0;  ///< The bytes that were sent since the last update.
  UnconfirmedBytes unconfirmed_bytes_;
  /// Indexed by tick modulo size.
  std::vector<RetainedFrame> retained_frames_;
  BurstAllowance resend_allowance_{resend_allowance_max};
  TimePoint resend_time_ = distant_past;
  /// The uplink's least delay plus the offset between the clocks.
  WindowedMinimum<Duration> uplink_delay_{1s};
  TimePoint timely_arrival_time_ = distant_past;  ///< Of the last message that no stall had held.
  TimePoint stall_start_time_ = distant_past;     ///< The timely_arrival_time_ at stall_end_time_.
  /// When a message last arrived that the path or the worker had held.
  TimePoint stall_end_time_ = distant_past;
  TimePoint delay_report_time_ = never;  ///< See QueueingBackoff.
  Tick blocked_tick_ = 0;                ///< See DecoderFeedback.
  ShardPacer pacer_;
};

}  // namespace twinrender
