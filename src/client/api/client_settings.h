#pragma once

#include <functional>

#include "client/sites/site_selector.h"
#include "imaging/eyes.h"
#include "imaging/frame_views.h"
#include "imaging/similarity.h"
#include "protocol/handover.h"
#include "protocol/token.h"
#include "video/frame_signature.h"

namespace twinrender {

inline constexpr Duration latency_budget_max = 200ms;

/// What a player does once its server's frames are late, but still in time. See journal/degrading-hosts.md.
enum class SlowdownPolicy : std::uint8_t {
  /// Relies on the playout delay, and leaves a server that keeps stalling or losing frames.
  stay,
  /// Keeps a twin on a healthy server, and switches to it through the gate when the source's next frame is missing.
  /// Where a host's CPU time falls to a tenth within 12 s, it misses 0.005% of the refreshes instead of 2%. It is off
  /// because most slowdowns pass, and their twins add traffic and frozen handovers. Turn it on where hosts have spare
  /// capacity, and missed refreshes matter more than the handovers' freeze.
  standby,
  /// Hands over to a healthy server at once. No handover freezes on such a host, but slowdowns that pass move its
  /// players to farther sites and overload those, so it is off. Turn it on where slowdowns are rare and last.
  leave,
};

/// The behavior that a scenario or an application may tune.
struct ClientTuning {
  HandoverStrategy strategy = HandoverStrategy::gated;
  SelectionPolicy selection_policy = SelectionPolicy::predictive;
  SlowdownPolicy slowdown_policy = SlowdownPolicy::stay;
  SimilarityThresholds thresholds;
  /// Replace thresholds if the codec is lossy.
  SignatureThresholds signature_thresholds;
  /// Has the edge send a checksum of each rendered frame of a lossless codec, and sets PresentedFrame::integrity from
  /// it. It costs 4 bytes and about 0.5 µs per frame at each end, so it is off. Turn it on to test a codec. See
  /// journal/stream-transport.md.
  bool should_verify_frames = false;
  /// Requests an overdue frame again, on a lossy link and around a handover. With false, lost frames add no lead, and
  /// loss bursts and blackouts miss refreshes. Use false where latency matters more. See journal/playout.md.
  bool is_retransmission_enabled = true;
  /// Raises the number of parity datagrams on a lossy link and around a handover. With false, such a link takes fewer
  /// bytes, and more resends and lead. Use false where bandwidth is scarce. See journal/playout.md.
  bool is_adaptive_parity_enabled = true;
  /// The most lead that the client adds in order to bridge stalls, blackouts and loss bursts.
  Duration latency_budget = 110ms;
  /// The least added lead near a cell boundary and around a handover. It bridges blackouts before the city has learned
  /// them, but costs latency where there are none, so it is 0. Set it where they are known. See journal/playout.md.
  Duration handover_extra_lead{};
};

struct ClientSettings {
  SessionCredentials credentials;
  /// The sites known at the start. The serving edge sends changes.
  std::shared_ptr<const SiteList> sites;
  Bytes join_payload;
  std::uint64_t compatibility_id = 0;
  FrameFormat frame_format;  ///< With eyes, that of get_stereo_format().
  /// A site with another codec is incompatible. Empty for an application's own decoder, which is not checked.
  std::string codec_name;
  Duration refresh_interval = tick_period;
  ClientTuning tuning;
  std::uint64_t first_packet_number = 0;
  /// The low 32 bits of every RoutingId that this client receives, for a load generator whose clients share a socket.
  /// It links the client's datagrams, so a device leaves it empty. See journal/unlinkable-datagrams.md.
  std::optional<std::uint32_t> routing_tag;
  std::optional<Eyes> eyes;  ///< Valid ones, for a stereo session.
  /// Reads the device's wall clock. See RenewalClocks. The default stands for a device without one.
  std::function<std::int64_t()> read_unix_time_s = [] { return 0; };

  [[nodiscard]] FrameViews get_views() const { return {frame_format, count_views(eyes)}; }
};

}  // namespace twinrender
