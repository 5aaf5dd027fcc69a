#pragma once

#include "edge/replica/feed_client.h"
#include "edge/site_registrar.h"
#include "protocol/handover.h"

namespace twinrender {

struct EdgeStatistics {
  Tick state_tick = 0;
  std::optional<Duration> feed_lag;    ///< Absent before the first committed tick.
  ContentVersion content_version = 0;  ///< Active, or 0 before the first committed tick.
  ContentVersions content_versions;    ///< Of this build.
  bool is_ready = false;               ///< The feed is current, and is_awaiting_renderers is false.
  bool is_draining = false;
  bool are_migrations_paused = false;
  std::uint32_t instance_count = 0;          ///< Served sessions, twins and reservations.
  std::uint32_t stereo_instance_count = 0;   ///< Those of them that take twice the capacity.
  std::uint32_t twin_count = 0;              ///< Instances that no client displays yet.
  std::uint32_t incoming_overlap_count = 0;  ///< Handovers in progress to this site.
  std::uint32_t outgoing_overlap_count = 0;  ///< Handovers in progress from this site.
  std::uint32_t stalled_session_count = 0;   ///< Their clients are heard, but have decoded no frame for 1 s.
  std::uint32_t capacity = 0;                ///< The lower of max_sessions and what the measured cost allows.
  std::string capacity_limit;                ///< See CapacityEstimate::limit_name.
  std::uint32_t limited_instance_count = 0;  ///< Instances whose frame rate the edge has lowered.
  std::uint32_t blocked_worker_count = 0;    ///< See CpuController::count_blocked_workers().
  /// The RendererPool's spare renderers, and those whose load or destruction may never end.
  std::uint32_t ready_renderer_count = 0;
  std::uint32_t loading_renderer_count = 0;
  std::uint32_t overdue_renderer_count = 0;
  bool is_awaiting_renderers = false;       ///< The pool has yet to fill its reserve for the first time.
  std::uint64_t renderer_memory_bytes = 0;  ///< As reported, or of their child processes.
  std::string slow_cause;                   ///< One of slow_cause_names, or empty while the edge is healthy.
  double slow_score = 0;                    ///< See ServerRating::get_score().
  std::uint64_t slow_period_count = 0;
  std::uint64_t rendered_frame_count = 0;
  std::uint64_t predicted_frame_count = 0;
  std::uint64_t second_frame_count = 0;  ///< The second renderings among rendered_frame_count.
  std::uint64_t retransmitted_frame_count = 0;
  std::uint64_t sent_byte_count = 0;
  std::uint64_t rejected_datagram_count = 0;  ///< Malformed, unauthenticated or replayed.
  std::uint64_t rate_limited_input_count = 0;
  std::uint64_t renderer_failure_count = 0;
  std::uint64_t admitted_count = 0;
  std::uint64_t refused_count = 0;
  std::uint32_t refused_player_count = 0;  ///< See RefusedJoinTracker.
  FeedStatistics feed;
  SiteRegistration site_registration;
};

struct SiteLoadSample {
  std::uint32_t peak_instance_count = 0;
  double utilization = 0;
};

/// The failure of a renderer or an encoder, which has ended its instance.
struct RendererFailure {
  static constexpr std::size_t message_size_max = 1024;

  SessionId session_id = 0;  ///< 0 for a spare renderer.
  std::string message;
};

}  // namespace twinrender
