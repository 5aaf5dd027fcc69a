#pragma once

#include <absl/container/flat_hash_map.h>

#include "edge/render_instance.h"
#include "edge/stalls/long_path_detector.h"

namespace twinrender {

/// Runs the instances of one thread by earliest deadline.
class RenderWorker {
 public:
  RenderWorker(const EdgeSettings& settings, const Game& game, const SecretKey& cookie_secret, DatagramSender& sender,
               WorkerExchange& exchange);

  /// May be called from any thread.
  void add_instance(std::shared_ptr<InstanceRecord> record) { new_records_.push(std::move(record)); }
  [[nodiscard]] WorkerCounters& get_counters() { return context_.counters; }

  void prefetch_receivers(std::span<const ByteView> datagrams) const;
  /// Returns false if datagram names no instance of this worker or is invalid.
  bool handle_datagram(TimePoint now, const Address& source, const DatagramHeader& header, MutableByteView datagram);
  /// See EdgeNode::poll_worker().
  std::size_t poll(TimePoint now, std::size_t frame_count_max);

 private:
  /// Takes the latest view and the new instances from the control thread.
  void load_site_updates(TimePoint now);
  void remove_instance(std::size_t index);
  /// Fills due_frames_ and due_times_.
  void collect_due_frames(TimePoint now);
  /// Runs the frame_count earliest elements of due_frames_.
  void run_due_frames(TimePoint now, std::size_t frame_count);

  WorkerContext context_;
  Mailbox<std::shared_ptr<InstanceRecord>> new_records_;
  /// These three are parallel.
  std::vector<std::unique_ptr<RenderInstance>> instances_;
  std::vector<PendingFrame> pending_frames_;
  /// When an idle worker would have run each pending frame, or never if it is not due.
  std::vector<TimePoint> due_times_;
  absl::flat_hash_map<RoutingId, std::size_t> indexes_;
  std::vector<std::pair<TimePoint, std::size_t>> due_frames_;
  TimePoint update_time_ = distant_past;
  /// When the next poll is expected, or never if no frame is pending.
  TimePoint next_poll_time_ = never;
  LongPathDetector long_paths_;
  TimePoint next_end_check_time_ = distant_past;
};

}  // namespace twinrender
