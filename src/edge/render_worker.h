#pragma once

#include <deque>
#include <map>

#include <absl/container/flat_hash_map.h>

#include "edge/frame_queue.h"
#include "edge/render_instance.h"
#include "edge/send_queue_limit.h"
#include "edge/stalls/long_path_detector.h"

namespace twinrender {

/// What the CPU quota and the link allow one poll to render. The frames of starved instances are exempt.
struct RenderLimits {
  std::size_t frame_count_max;                            ///< See CpuPacer. Handovers are exempt too.
  absl::FunctionRef<std::uint64_t()> measure_send_queue;  ///< See EdgeHost.
};

/// Runs the instances of one thread in the order of FrameQueue.
class RenderWorker {
 public:
  RenderWorker(const EdgeSettings& settings, const Game& game, const SecretKey& cookie_secret, DatagramSender& sender,
               WorkerExchange& exchange, EdgeHost& host);

  /// host outlives this object.
  void set_host(EdgeHost& host) { context_.host = &host; }
  /// May be called from any thread.
  void add_instance(std::shared_ptr<InstanceRecord> record) { new_records_.push(std::move(record)); }
  [[nodiscard]] WorkerCounters& get_counters() { return context_.counters; }

  void prefetch_receivers(std::span<const ByteView> datagrams) const;
  /// Returns false if datagram names no instance of this worker or is invalid.
  bool handle_datagram(TimePoint now, const Address& source, MutableByteView datagram);
  /// See EdgeNode.
  [[nodiscard]] bool should_poll_on_arrival() const {
    return context_.render_latency_ms * 1ms >= context_.poll_interval / 2;
  }
  /// See EdgeNode.
  bool send_completed_frame(TimePoint now);
  /// See EdgeNode::poll_worker().
  std::size_t poll(TimePoint now, std::size_t frame_count_max, RenderLimits limits);

 private:
  /// Takes the latest view and the new instances from the control thread.
  void load_site_updates(TimePoint now);
  void take_completions();
  void remove_instance(std::size_t index);
  /// Runs a prefix of frames within limits, and returns its size.
  std::size_t run_due_frames(TimePoint now, std::span<const DueFrame> frames, const RenderLimits& limits);
  /// Runs pending second renderings within limits, and drops those beyond. Returns how many have run.
  std::size_t run_second_renderings(TimePoint now, std::size_t count_max, const RenderLimits& limits);
  [[nodiscard]] bool check_send_queue(TimePoint now, const RenderLimits& limits);

  WorkerContext context_;
  Mailbox<std::shared_ptr<InstanceRecord>> new_records_;
  /// These two use the same indexes.
  std::vector<std::unique_ptr<RenderInstance>> instances_;
  FrameQueue queue_{context_.poll_interval};
  absl::flat_hash_map<RoutingId, std::size_t> indexes_;
  /// The number of instances with each mask key. There are several only during a rotation of the token key.
  std::map<SecretKey, std::size_t> mask_key_counts_;
  std::deque<RoutingId> completions_;  ///< Taken from WorkerContext::completions.
  SendQueueLimit send_queue_limit_;
  std::uint64_t paced_byte_count_ = 0;    ///< WorkerCounters::sent_bytes as of the last check_send_queue().
  TimePoint pacing_time_ = distant_past;  ///< When RenderLimits::frame_count_max last held back a frame.
  TimePoint update_time_ = distant_past;
  LongPathDetector long_paths_;
  TimePoint next_end_check_time_ = distant_past;
};

}  // namespace twinrender
