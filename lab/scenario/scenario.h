#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "client/api/client_settings.h"
#include "imaging/reprojection.h"
#include "protocol/site.h"
#include "scenario/traces.h"
#include "twinrender/stream_codec.h"

namespace twinrender {

struct ScenarioSite {
  std::string id;
  GeoPosition position;
  std::uint32_t max_sessions = 0;
  double backhaul_ms = 0;
  /// Optional columns. See EdgeSettings.
  std::optional<std::uint32_t> worker_count;
  std::uint32_t render_extra_cost = 0;
  std::uint32_t render_serial_cost = 0;
  std::string defect;
};

struct Waypoint {
  double time_s = 0;
  PlanePosition position;  ///< In Scenario::get_projection().
};

[[nodiscard]] PlanePosition interpolate_position(const Waypoint& start, const Waypoint& end, double time_s);
/// Interpolates linearly, and clamps time_s to the first and last waypoint. waypoints is not empty and in time order.
[[nodiscard]] PlanePosition interpolate_position(const std::vector<Waypoint>& waypoints, double time_s);

struct TapInterval {
  double start_s = 0;
  double end_s = 0;
  double taps_per_s = 0;
};

struct ScenarioPlayer {
  std::string id;
  std::vector<Waypoint> waypoints;  ///< Not empty, in time order.
  std::vector<TapInterval> taps;

  [[nodiscard]] PlanePosition get_position(double time_s) const { return interpolate_position(waypoints, time_s); }
};

/// An emulated radio link, in each direction, shared by a player's streams.
struct LinkParameters {
  double base_delay_ms = 3;
  double delay_per_km_ms = 3;
  double jitter_ms = 1;
  double loss_percent = 0.1;
  double loss_burst_packets = 1;
  double duplicate_percent = 0;
  double position_noise_m = 5;
  /// Share of position samples that are displaced by position_outlier_m in a random direction.
  double position_outlier_percent = 0;
  double position_outlier_m = 250;
  /// 0 is unlimited. Otherwise datagrams wait in a drop-tail queue of queue_packets.
  double bandwidth_kbit_per_s = 0;
  double queue_packets = 32;
  /// Larger UDP payloads are dropped silently.
  double payload_bytes_max = 1200;
  /// The link drops everything for this long when the nearest site changes, as in a radio handover.
  double handover_blackout_ms = 0;
  /// If it is larger, each player has its own blackout length, uniform from handover_blackout_ms to this.
  double handover_blackout_max_ms = 0;
  /// If above 0, the mean length of a loss burst in time, in place of loss_burst_packets.
  double loss_burst_ms = 0;
  /// Once per period, at each player's own phase, the link drops everything, or holds it until the stall's end.
  double blackout_ms = 0;
  double blackout_period_s = 1;
  double stall_ms = 0;
  double stall_period_s = 1;
  /// Scenario time 0 is at trace_offset_s + player_index * trace_stagger_s of a link's traces.
  double trace_offset_s = 0;
  double trace_stagger_s = 0;
  /// The age of each position fix, and the shares of fixes that repeat the previous one or are missing.
  double position_delay_s = 0;
  double position_stale_percent = 0;
  double position_missing_percent = 0;
  /// The time constant of the error of position_noise_m. With 0, the errors of all fixes are independent.
  double position_correlation_s = 0;
};

enum class LinkDirection : std::uint8_t { uplink, downlink };
inline constexpr std::array<std::string_view, 2> link_direction_names{"uplink", "downlink"};

struct LinkEvent {
  double start_s = 0;
  double end_s = 0;
  std::optional<std::vector<std::size_t>> player_indexes;  ///< Sorted. Absent means all.
  std::optional<std::vector<std::size_t>> site_indexes;    ///< Sorted. Absent means all.
  std::vector<std::pair<double LinkParameters::*, double>> overrides;
  std::optional<LinkDirection> direction;  ///< Absent means both.
  /// The link holds every datagram until end_s.
  bool is_stall = false;
  /// Adds half of its round trip to the delay.
  std::shared_ptr<const RoundTripTrace> round_trip_trace;
  /// Replaces bandwidth_kbit_per_s.
  std::shared_ptr<const DeliveryTrace> delivery_trace;
  /// Replaces the true position in the player's fixes.
  std::optional<GeoPosition> reported_position;
};

/// A player's link drops everything for blackout_ms when the player enters the circle.
struct BlackoutZone {
  PlanePosition center;
  double radius_m = 0;
  double blackout_ms = 0;
};

enum class FaultAction : std::uint8_t {
  kill,
  pause,
  isolate,
  restart_empty_disk,
  restart_old_disk,
  drain,
  throttle_feed,  ///< Limits an edge's feed to Fault::feed_kbit_per_s.
  restart,        ///< SIGTERM, so an edge drains and a leader steps down; a new process starts once it has exited.
  limit_cpu,      ///< Gives an edge a CPU quota of Fault::cpu_percent of the time that it used just before.
};
inline constexpr std::array<std::string_view, 9> fault_action_names{
    "kill",  "pause",         "isolate", "restart_empty_disk", "restart_old_disk",
    "drain", "throttle_feed", "restart", "limit_cpu"};

enum class FaultTarget : std::uint8_t {
  edge_site,  ///< edge:SITE_ID
  handover_source,
  handover_destination,
  logic_leader,
  logic_follower,
  logic_all,
  logic_node,  ///< logic:N, counted from 1
};
/// The targets that name a role, which is resolved to nodes when the fault starts.
inline constexpr auto fault_role_names = std::to_array<std::pair<std::string_view, FaultTarget>>({
    {"edge:handover_source", FaultTarget::handover_source},
    {"edge:handover_destination", FaultTarget::handover_destination},
    {"logic:leader", FaultTarget::logic_leader},
    {"logic:follower", FaultTarget::logic_follower},
    {"logic:all", FaultTarget::logic_all},
});

struct Fault {
  double at_s = 0;
  FaultAction action{};
  FaultTarget target{};
  std::size_t target_index = 0;  ///< Of the site or the logic node, from 0.
  std::optional<double> duration_s;
  double feed_kbit_per_s = 0;
  double cpu_percent = 0;
};

/// The record of such a fault ends when its nodes have caught up. Any other ends when the fault is removed.
[[nodiscard]] constexpr bool is_data_loss(FaultAction action) {
  return action == FaultAction::restart_empty_disk || action == FaultAction::restart_old_disk;
}

/// Returns nothing if fault lasts for the rest of the run.
[[nodiscard]] inline std::optional<double> get_fault_duration_s(const Fault& fault) {
  const bool is_restart = fault.action == FaultAction::restart || is_data_loss(fault.action);
  return is_restart ? fault.duration_s.value_or(0) : fault.duration_s;
}

/// A node pauses for duration_s at start_s and then once per period_s, until end_s. It is no fault, so it excuses no
/// gap.
struct NodeStall {
  FaultTarget target{};  ///< edge_site or logic_node.
  std::size_t target_index = 0;
  double start_s = 0;
  double end_s = 0;
  double period_s = 0;
  double duration_s = 0;
};

/// The nodes of one host lose stolen_percent of the time from start_s to end_s, all in the same random slices. Like a
/// NodeStall, it excuses no gap.
struct HostSlowdown {
  std::vector<std::size_t> site_indexes;
  std::vector<std::size_t> logic_indexes;
  double start_s = 0;
  double end_s = 0;
  double stolen_percent = 0;
  double slice_min_ms = 1;
  double slice_max_ms = 10;
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 0;
  double duration_s = 0;
  double warmup_s = 0;
  std::size_t logic_voters = 3;
  std::size_t logic_learners = 0;
  std::vector<ScenarioSite> sites;  ///< Not empty.
  std::vector<ScenarioPlayer> players;
  LinkParameters link;
  std::vector<LinkEvent> link_events;
  std::vector<Fault> faults;
  /// The traces and directions of the [link] table. They last for the whole run, and link_events override them.
  std::vector<LinkEvent> link_defaults;
  /// The keys of link that are 0 while a round-trip trace applies, unless an event sets them.
  std::vector<double LinkParameters::*> trace_replaced_keys;
  std::vector<BlackoutZone> blackout_zones;
  std::vector<NodeStall> node_stalls;
  std::vector<HostSlowdown> host_slowdowns;
  /// Null for the synthetic head.
  std::shared_ptr<const HeadTrace> head_trace;

  /// The optional [client] table.
  ClientTuning client;
  /// Set if the devices reproject, as an application with a compositor does.
  std::optional<ViewProjection> reprojection;
  double stereo_percent = 0;  ///< See is_stereo_player().
  /// The optional [edge] table. See EdgeSettings.
  std::string codec_name;
  std::uint32_t bitrate_kbit_per_s = EncoderControl{}.bitrate_kbit_per_s;
  std::uint32_t frame_scale = 1;
  bool is_admission_enabled = true;
  Duration edge_poll_interval = default_edge_poll_interval;

  /// Returns about how many times more work a frame takes than the reference profile's, for default thread counts.
  [[nodiscard]] std::size_t estimate_frame_cost_factor() const {
    return std::size_t{frame_scale} * frame_scale * (codec_name == "h264" ? 6 : frame_scale > 1 ? 2 : 1);
  }
  /// Spreads stereo_percent of the players evenly over their indexes, starting with the first.
  [[nodiscard]] bool is_stereo_player(std::size_t player_index) const;
  [[nodiscard]] Projection get_projection() const { return Projection(sites.front().position); }
};

/// Reads the TOML file and the tables that it names. Throws InputError with the file, line and cause.
[[nodiscard]] Scenario load_scenario(const std::filesystem::path& path);

}  // namespace twinrender
