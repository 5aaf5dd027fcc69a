#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "client/sites/attempt_limiter.h"
#include "client/sites/dwell_timer.h"
#include "client/sites/nearby_sites.h"
#include "client/sites/position_filter.h"
#include "client/sites/site_history.h"

namespace twinrender {

enum class SelectionPolicy : std::uint8_t {
  /// Compares sites along the player's extrapolated trajectory.
  predictive,
  /// Compares sites at the filtered position alone. It makes about 2% fewer handovers, and half as many are overdue
  /// after abrupt reversals. It is off because riders switch 1.2 s later and stay on farther sites. Turn it on where
  /// players often reverse at speed. See journal/site-selection.md.
  hysteresis,
  /// Takes the site nearest to the latest sample. It reacts soonest, but ping-pongs on every boundary, so it is for
  /// comparisons only. See journal/site-selection.md.
  undamped,
};
inline constexpr std::array<std::string_view, 3> selection_policy_names{"predictive", "hysteresis", "undamped"};

/// Why a player should leave its server, besides a closer site.
enum class Departure : std::uint8_t {
  none,
  /// The server is slow, so a healthy sibling or a close neighbour is better.
  evacuation,
  /// The server drains or has a slow feed, so any other is better.
  forced,
};

/// How often a client looks for another site.
inline constexpr Duration selection_interval = 100ms;

/// Decides when a player should change site, and to which, from noisy positions and the results of earlier attempts.
/// It identifies servers by id and sites by position, and returns copies, so the list may change between calls.
class SiteSelector {
 public:
  SiteSelector(SelectionPolicy policy, std::shared_ptr<const SiteList> sites, std::uint64_t random_seed);

  void set_sites(std::shared_ptr<const SiteList> sites);
  /// Positions arrive about twice a second, with noise, outliers, repetitions and gaps. An invalid one is ignored. One
  /// that is far from all sites, such as (0, 0), is used only for lack of any other.
  void add_position(TimePoint now, GeoPosition position);
  /// Uses a first position that is far from all sites once no better one has followed it. Call it once per tick.
  void handle_timeout(TimePoint now);

  [[nodiscard]] std::size_t get_server_count() const { return sites_->size(); }
  [[nodiscard]] bool has_position() const { return projection_.has_value(); }
  /// These three require has_position(). Plane positions are those of get_projection().
  [[nodiscard]] const Projection& get_projection() const { return *projection_; }
  [[nodiscard]] const PositionFilter& get_filter() const { return filter_; }
  [[nodiscard]] std::span<const NearbySite> get_nearby_sites() const { return nearby_sites_.get_sites(); }

  /// Records a completed join, handover or recovery.
  void record_switch(TimePoint now, const std::string& server_id, bool has_source_failed = false);
  /// The server is not proposed again before retry_delay, plus jitter, has passed.
  void record_refusal(TimePoint now, const std::string& server_id, Duration retry_delay);
  /// The server is the best of its site, which counts as this late for failure_penalty, plus jitter.
  void record_lateness(TimePoint now, const std::string& server_id, std::uint16_t lateness_ms);
  /// The server is the best of its site, and hardly better than the source. For failure_penalty, plus jitter, no
  /// evacuation goes to that site.
  void record_stalling(TimePoint now, const std::string& server_id);
  /// Records a failed handover, which penalizes the server and counts toward the limit on attempts.
  void record_failure(TimePoint now, const std::string& server_id, Duration penalty_min = failure_penalty);
  /// See SitePenalty. The server is not proposed before its penalty, plus jitter, has passed.
  void add_penalty(TimePoint now, const std::string& server_id, Duration penalty_min);
  /// Ends all penalties, and resets the limit on attempts. A further failure still doubles a server's last penalty.
  void end_backoff(TimePoint now);
  [[nodiscard]] TimePoint get_penalty_end_time(const std::string& server_id) const;
  [[nodiscard]] AttemptLimiter& get_limiter() { return limiter_; }

  /// Returns any server of the destination site if a handover should start now. An evacuation goes only to a site that
  /// is far less late than source_lateness_ms. A forced departure, like a player beyond the nearby sites, alternates
  /// between retrying the nearest site and asking the one that has waited longest for its turn.
  [[nodiscard]] std::optional<SiteDescriptor> propose_handover(TimePoint now, Departure departure = Departure::none,
                                                               std::uint16_t source_lateness_ms = 0) const;
  /// Returns the serving site's position if another of its servers can be the destination of a handover.
  [[nodiscard]] std::optional<GeoPosition> propose_sibling_handover(TimePoint now) const;
  /// Returns one server for each of up to count_max sites, best first and regardless of penalties, for a join or a
  /// recovery. It is empty before the first position.
  [[nodiscard]] SiteList rank_sites(std::size_t count_max) const;
  /// Returns a site's servers in the order in which to probe them: by compute_server_rank(), but those last that are
  /// known to be unavailable.
  [[nodiscard]] SiteList rank_servers(TimePoint now, GeoPosition site_position, SessionId session_id) const;
  /// True if both servers are known and belong to one site.
  [[nodiscard]] bool are_siblings(const std::string& server_id, const std::string& other_server_id) const;
  /// False for the serving server, and for one that has refused or has a penalty.
  [[nodiscard]] bool can_be_destination(TimePoint now, const std::string& server_id) const;
  [[nodiscard]] bool has_unavailable_server(TimePoint now, GeoPosition site_position) const {
    return history_.summarize_site(now, site_position).unavailable_server_count > 0;
  }
  [[nodiscard]] bool was_recently_unavailable(TimePoint now, GeoPosition site_position) const {
    return history_.summarize_site(now, site_position).retry_time > now - penalty_max;
  }
  /// Returns when the player last chose to leave the site.
  [[nodiscard]] TimePoint get_departure_time(TimePoint now, GeoPosition site_position) const {
    return history_.summarize_site(now, site_position).departure_time;
  }
  /// Returns 0 unless record_lateness() has recently named one of the site's servers.
  [[nodiscard]] std::uint16_t get_site_lateness_ms(TimePoint now, GeoPosition site_position) const {
    return history_.summarize_site(now, site_position).lateness_ms;
  }
  /// Requires has_position().
  [[nodiscard]] double get_site_distance_m(GeoPosition site_position) const;
  /// True if the player is heading out of the serving site's cell, which precedes a proposal by a second or more.
  [[nodiscard]] bool is_leaving_cell(TimePoint now) const;
  /// True if the two nearest sites are about equally far away.
  [[nodiscard]] bool is_near_boundary(TimePoint now) const;

 private:
  /// Where the player is expected at the switch and some seconds later.
  struct Trajectory {
    PlanePosition at_switch;
    PlanePosition at_horizon;
  };

  [[nodiscard]] Trajectory predict_trajectory(TimePoint now) const;
  [[nodiscard]] PlanePosition get_position() const;
  /// Returns null for a server that is not in sites_.
  [[nodiscard]] const SiteDescriptor* find_server(const std::string& server_id) const;
  [[nodiscard]] ServerRecord* touch_record(const std::string& server_id);
  /// Also sets was_retry_unsuccessful_.
  [[nodiscard]] ServerRecord* touch_unavailable_record(TimePoint now, const std::string& server_id);
  /// Returns the number of servers that a handover to a site of server_count servers probes.
  [[nodiscard]] std::size_t get_sample_size(PlanePosition site_position, std::size_t server_count) const;
  [[nodiscard]] bool is_damped(TimePoint now, const SiteSummary& site) const;
  [[nodiscard]] bool is_near_any_site(GeoPosition position) const;
  void filter_position(TimePoint now, GeoPosition position);
  void move_projection(GeoPosition origin);
  void update_site_positions();
  void update_serving_position();

  SelectionPolicy policy_;
  std::shared_ptr<const SiteList> sites_;
  std::optional<Projection> projection_;  ///< Its origin follows the player in long steps.
  bool has_position_near_site_ = false;
  /// A first position that is far from all sites, and when to use it.
  std::optional<std::pair<TimePoint, GeoPosition>> deferred_position_;
  PositionFilter filter_;
  NearbySiteCache nearby_sites_;
  SiteHistory history_;
  AttemptLimiter limiter_;
  DwellTimer dwell_timer_;
  /// The latest refusal or failure has repeated an earlier one of its server.
  bool was_retry_unsuccessful_ = false;

  std::optional<std::string> serving_server_id_;
  std::optional<PlanePosition> serving_site_position_;  ///< Absent if the site is not in sites_.
};

}  // namespace twinrender
