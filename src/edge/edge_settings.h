#pragma once

#include "protocol/feed_messages.h"
#include "protocol/site.h"
#include "protocol/time.h"
#include "protocol/token.h"
#include "twinrender/game.h"

namespace twinrender {

inline constexpr std::size_t worker_count_max = 64;
inline constexpr std::string_view hidden_state_defect = "hidden_state";

/// How long an instance outlives its client's last datagram.
struct LeaseDurations {
  /// Covers a radio outage of a few seconds. See EvictionCredits for an earlier end.
  Duration displayed = 6s;
  /// Short, since the StreamRelease of an instance that is not displayed may be lost.
  Duration reserved = 1s;
};

struct EdgeSettings {
  SiteDescriptor site;
  /// See RegisterSiteCommand.
  bool is_ephemeral = false;
  /// Caps sessions plus twins.
  std::uint32_t max_sessions = 1000;
  std::size_t worker_count = 1;
  /// The host calls EdgeNode::poll() and EdgeNode::poll_worker() at this interval, since a wake-up for each datagram
  /// would cost more than its frame. 8 ms saves CPU at small sites, but takes 4 ms from every frame's margin against
  /// stalls and from resends. Use it where links are clean and cores are scarce. See journal/edge-speed.md.
  Duration poll_interval = default_edge_poll_interval;
  /// Caps the projected share that sessions take of the workers, the CPU quota and the link.
  double utilization_max = 0.9;
  /// false refuses and sheds nobody, to reproduce an arrival burst's overload. It gains nothing in production.
  /// See journal/admission.md.
  bool is_admission_enabled = true;
  /// false admits twins while the feed lags, to reproduce the thrashing of an update flood. It gains nothing in
  /// production. See journal/update-flood.md.
  bool is_lag_refusal_enabled = true;
  std::vector<TokenKey> token_keys;
  std::size_t feed_node_count = 0;
  std::size_t preferred_feed_index = 0;
  /// See FeedClientSettings.
  std::vector<std::uint64_t> feed_node_ids;
  std::vector<FeedNode> logic_nodes;
  std::uint64_t cluster_id = 0;
  std::string codec_name;
  /// The most that a lossy codec sends to one client, without parity.
  std::uint32_t bitrate_kbit_per_s = EncoderControl{}.bitrate_kbit_per_s;
  /// The host passes the game at this scale to EdgeNode. See Game::create_scaled_game().
  std::uint32_t frame_scale = 1;
  /// For load tests. See RendererSettings::extra_cost and RendererSettings::serial_cost.
  std::uint32_t render_extra_cost = 0;
  std::uint32_t render_serial_cost = 0;
  /// A RendererSettings::defect, or "hidden_state" to corrupt the replica outside the view. For tests of the gate.
  std::string defect;
  LeaseDurations lease_durations;
  /// The host calls ReceivedReports::confirm_storage(). One without a timeline leaves it false, and the receipt
  /// confirms.
  bool is_report_storage_confirmed = false;
  /// The RendererPool keeps up to this many renderers ready, half of them for recoveries.
  std::uint32_t spare_renderer_count = 48;

  [[nodiscard]] RendererSettings get_renderer_settings() const {
    return {site.id, render_extra_cost, defect == hidden_state_defect ? "" : defect, render_serial_cost};
  }
};

}  // namespace twinrender
