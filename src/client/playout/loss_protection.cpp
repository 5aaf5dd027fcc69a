#include "client/playout/loss_protection.h"

namespace twinrender {
namespace {

/// The loss share that is assumed at the least. Loss can start at any time, so a handover is protected as on a lossy
/// link.
constexpr double clean_loss_share = 0.001;
/// The shares of the frames that parity may fail to repair.
constexpr double residual_share = 1e-4;
constexpr double handover_residual_share = 1e-6;
/// A resend that fits into the slack repairs all but about one in this many of those, and so does a second rendering.
constexpr double resend_gain = 10;
/// A busy edge protects against losses only for this long after the last one.
constexpr Duration busy_edge_loss_memory = 2s;
/// A session that has had a loss burst or a long path this recently follows its own measurements. Those of other
/// sessions may come from the same overload, to which parity would add.
constexpr Duration disturbance_memory = 5min;

/// Returns the least parity count with which at most lost_frame_share_max of the frames are lost.
int get_parity_count(double data_shard_count, double loss_share, double lost_frame_share_max) {
  // The union bound on losing more than p of d + p shards is C(d + p, p + 1) * loss_share^(p + 1).
  const double data_count = std::min<double>(data_shard_count, parity_group_shard_count);
  double lost_frame_share = data_count * loss_share;
  int parity_count = 0;
  while (lost_frame_share > lost_frame_share_max && std::cmp_less(parity_count, parity_count_max)) {
    ++parity_count;
    lost_frame_share *= loss_share * (data_count + parity_count) / (parity_count + 1);
  }
  return parity_count;
}

}  // namespace

LossProtection plan_protection(const ClientTuning& tuning, const PlayoutConditions& conditions,
                               const RequestTiming& timing, bool has_second_renderings) {
  const LinkEstimate& link = conditions.link;
  const ByteBudget& budget = conditions.budget;
  const bool should_ignore_losses = conditions.is_edge_busy && link.time_since_loss > busy_edge_loss_memory;
  // Other sessions' paths are noisy, and this one lacks the slack for its own first burst.
  const bool is_loss_likely = conditions.are_paths_long && !conditions.is_edge_busy &&
                              std::min(link.time_since_burst, timing.time_since_long_path) > disturbance_memory;
  const double loss_share =
      std::max(should_ignore_losses ? 0 : link.loss_share,
               conditions.is_near_handover || is_loss_likely ? lossy_loss_share : clean_loss_share);
  const bool has_bursts = link.has_loss_bursts && !should_ignore_losses;
  // A frame and its resend may each be this late, and most wait for only half of the edge's poll interval. An earlier
  // request costs fewer bytes than the parity that it avoids.
  const Duration lateness = timing.overdue_time + budget.transmission_time;
  const Duration overdue_time =
      std::clamp(timing.slack - conditions.round_trip - lateness, lateness - default_edge_poll_interval / 2, lateness);
  // On a link with queues, the request waits for the next frame.
  const Duration resend_time =
      std::max(overdue_time, link.has_recent_queue ? tick_period : Duration{}) + conditions.round_trip;
  // The pacing rate includes resends, so they cannot prolong a queue.
  const bool is_resend_in_time = timing.pose_lead - conditions.round_trip >= resend_time;
  const bool should_resend =
      tuning.is_retransmission_enabled && link.is_settled && is_resend_in_time &&
      (budget.pacing_kbit_per_s > 0 || budget.spare_shard_count > conditions.stream_count * link.data_shard_count);

  int parity_count = 0;
  if (!tuning.is_adaptive_parity_enabled) {
    parity_count = get_parity_count(link.data_shard_count, clean_loss_share, residual_share);
  } else if (!should_resend || timing.slack < resend_time + std::max(lateness, 2 * link.jitter) || has_bursts ||
             link.data_shard_count * loss_share >= lossy_loss_share) {
    // Where only parity can repair a frame, a link counts as lossy until it has been measured.
    const double prior_share = is_resend_in_time || conditions.is_edge_busy
                                   ? 0
                                   : link.loss_share + link.unmeasured_loss_weight * lossy_loss_share;
    parity_count = get_parity_count(link.data_shard_count, std::max(loss_share, prior_share),
                                    (conditions.is_near_handover ? handover_residual_share : residual_share) *
                                        (should_resend ? resend_gain : 1) * (has_second_renderings ? resend_gain : 1));
    parity_count = std::max(parity_count, has_second_renderings ? 0 : 1);
  }
  const int source_parity_count =
      std::clamp((budget.spare_shard_count + conditions.stream_count - 1) / conditions.stream_count, 0, parity_count);

  // A lost frame takes its successors with it unless a resend is in time, so under such loss each frame references an
  // acknowledged one. Behind a queue, older references would enlarge the frames and prolong it.
  const bool has_unrepaired_loss =
      should_resend ? conditions.is_codec_lossless && timing.has_unbounded_gaps : link.loss_share >= lossy_loss_share;
  const bool should_chain =
      !has_unrepaired_loss || should_ignore_losses || link.is_congested() || budget.spare_shard_count <= 0;
  // On a clean link, an overdue frame is more likely late than lost, so a long slack goes to waiting for it.
  const bool is_lossy = has_bursts || loss_share >= lossy_loss_share;
  const Duration spare_time = std::min(timing.slack - resend_time - overdue_time, overdue_time + tick_period / 2);
  return {.parity_count = static_cast<std::uint8_t>(source_parity_count),
          .twin_parity_count =
              static_cast<std::uint8_t>(std::clamp(budget.spare_shard_count - source_parity_count, 0, parity_count)),
          .overdue_time = should_resend ? std::optional(is_lossy ? overdue_time : std::max(overdue_time, spare_time))
                                        : std::nullopt,
          .should_await_evidence = !is_lossy,
          .should_repeat_requests =
              loss_share >= lossy_loss_share && !should_ignore_losses && timing.pose_lead < 2 * tick_period,
          .unacknowledged_tick_count_max = static_cast<std::uint8_t>(should_chain ? ticks_per_second : 0)};
}

}  // namespace twinrender
