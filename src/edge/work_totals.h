#pragma once

#include <functional>
#include <limits>
#include <optional>
#include <vector>

#include "protocol/time.h"

namespace twinrender {

/// The time between two LoadSamples, and between two updates of the RendererPool.
inline constexpr Duration edge_maintenance_interval = 50ms;
/// Bounds the period of a CPU quota. Under one, only some samples have late frames, and a load is a mean over this
/// time.
inline constexpr Duration quota_period_max = 300ms;

/// The work of one or all workers since their start, or during an interval.
struct WorkTotals {
  Duration busy_time{};
  std::uint64_t frame_count = 0;
  /// Frames, plus the ticks that instances ran without rendering, as in their warm-up.
  std::uint64_t tick_count = 0;
  /// Ticks that a worker's own delay has made too late for their refresh.
  std::uint64_t missed_tick_count = 0;
  std::uint64_t sent_byte_count = 0;
  /// How long due frames waited for room in a send queue.
  Duration link_wait_time{};
  /// The bytes that were sent to the clients that report a loss, and those that they have received. See LossCounts.
  std::uint64_t lossy_sent_byte_count = 0;
  std::uint64_t lossy_received_byte_count = 0;
  std::uint64_t tail_loss_count = 0;
  std::uint64_t head_loss_count = 0;
  /// The part of link_wait_time that the EgressPacer has caused.
  Duration pacing_wait_time{};
};

/// Applies operation to each pair of fields.
WorkTotals combine_work(const WorkTotals& left, const WorkTotals& right, const auto& operation) {
  return {operation(left.busy_time, right.busy_time),
          operation(left.frame_count, right.frame_count),
          operation(left.tick_count, right.tick_count),
          operation(left.missed_tick_count, right.missed_tick_count),
          operation(left.sent_byte_count, right.sent_byte_count),
          operation(left.link_wait_time, right.link_wait_time),
          operation(left.lossy_sent_byte_count, right.lossy_sent_byte_count),
          operation(left.lossy_received_byte_count, right.lossy_received_byte_count),
          operation(left.tail_loss_count, right.tail_loss_count),
          operation(left.head_loss_count, right.head_loss_count),
          operation(left.pacing_wait_time, right.pacing_wait_time)};
}

inline WorkTotals sum_work(const std::vector<WorkTotals>& worker_work) {
  WorkTotals sum;
  for (const WorkTotals& work : worker_work) {
    sum = combine_work(sum, work, std::plus{});
  }
  return sum;
}

/// See EdgeHost.
struct HostSample {
  // Totals since the start, or during an interval.
  Duration cpu_time{};            ///< Of the whole process.
  Duration gateway_time{};        ///< The part that one thread takes to relay the browsers' datagrams.
  Duration gateway_other_time{};  ///< The rest of that thread's time, for handshakes and floods.
  Duration handshake_time{};
  std::uint64_t receive_drop_count = 0;
  /// The part of WorkTotals::sent_byte_count that did not fit the kernel's queues, as far as the kernel reports it.
  std::uint64_t overflow_byte_count = 0;

  // Current values.
  std::uint64_t queued_byte_count = 0;
  /// What the CPU affinity and quota allow.
  double core_count = std::numeric_limits<double>::infinity();
  /// The load of all processes and the hypervisor on the affinity's cores, from 0 to 1. Only some samples have it, and
  /// it covers the time since the previous one of those.
  std::optional<double> utilization;
  /// The network interface's speed.
  double link_bytes_per_s = std::numeric_limits<double>::infinity();
};

/// See EdgeHost.
struct HostMemory {
  double available_bytes = std::numeric_limits<double>::infinity();
  std::uint64_t resident_bytes = 0;  ///< Of the process.
};

/// The work of the pooled renderers during an interval.
struct RendererWork {
  Duration external_cpu_time{};  ///< Of the sessions' renderers. HostSample::cpu_time omits it.
  /// The part of HostSample::cpu_time that has loaded, reset or destroyed renderers.
  Duration background_cpu_time{};
  Duration device_time{};
  /// The further frames that renderers would have completed in their CPU time, if a frame took them only one tick.
  /// Such a renderer omits them because it is slow alone, so it needs no more time for the full frame rate.
  double omitted_frame_count = 0;
  bool has_backlog = false;  ///< Sessions have deferred their frames. See assign_frame_credits().
};

/// All measurements of one interval.
struct LoadSample {
  Duration interval{};
  WorkTotals work;
  HostSample host;
  std::uint64_t previous_queued_byte_count = 0;
  /// The longest time by which a poll of worker 0 was overdue.
  Duration stall_time{};
  Duration network_stall_time{};  ///< See FreezeQuorum.
  /// Many instances are new. Their allocations and first frames inflate the cost per frame.
  bool has_arrival_burst = false;
  bool is_full = false;  ///< The edge has no room for a join.
  /// Each worker's part of work.
  std::vector<WorkTotals> worker_work;
  RendererWork renderer_work;
};

}  // namespace twinrender
