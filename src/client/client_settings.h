#pragma once

#include "client/sites/site_selector.h"
#include "imaging/similarity.h"
#include "protocol/handover.h"
#include "protocol/token.h"
#include "video/frame_signature.h"

namespace twinrender {

/// The behavior that a scenario or an application may tune.
struct ClientTuning {
  HandoverStrategy strategy = HandoverStrategy::gated;
  SelectionPolicy selection_policy = SelectionPolicy::predictive;
  SimilarityThresholds thresholds;
  /// Replace thresholds if the codec is lossy.
  SignatureThresholds signature_thresholds;
  /// Has the edge send a checksum of each rendered frame of a lossless codec, and sets PresentedFrame::integrity from
  /// it. It costs 4 bytes and about 0.5 µs per frame at each end, so it is off. Turn it on to test a codec. See
  /// journal/stream-transport.md.
  bool should_verify_frames = false;
  /// Requests an overdue frame again, on a lossy link and around a handover. Under burst loss, false lowers the p99
  /// pose age from 50 to 39 ms, but misses 0.3% of the refreshes instead of 0.006% and sends 36% more bytes. Use false
  /// where pose age matters more than freezes. See journal/loss-recovery.md.
  bool is_retransmission_enabled = true;
  /// Raises the number of parity datagrams on a lossy link and around a handover. Under burst loss, false saves 6% of
  /// the bytes, but leaves a path that is too long for a resend without added protection. Use false where all paths
  /// are short and bandwidth is scarce. See journal/loss-recovery.md.
  bool is_adaptive_parity_enabled = true;
  /// Renders this much earlier near a cell boundary and around a handover, which bridges a radio blackout of that
  /// length. There it raises pose age by as much, above its guard, and it raises tap latency everywhere, so it is off.
  /// Turn it on where the radio blacks out at cell boundaries. See journal/loss-recovery.md.
  Duration handover_extra_lead{};
};

struct ClientSettings {
  SessionCredentials credentials;
  /// The sites known at the start. The serving edge sends changes.
  std::shared_ptr<const SiteList> sites;
  Bytes join_payload;
  std::uint64_t compatibility_id = 0;
  FrameFormat frame_format;
  Duration refresh_interval = tick_period;
  ClientTuning tuning;
  std::uint64_t first_packet_number = 0;
};

}  // namespace twinrender
