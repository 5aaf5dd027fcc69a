// journal/site-selection.md gives the measurements behind the constants.
#include "client/sites/site_selector.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "client/sites/lateness_penalty.h"
#include "client/sites/server_order.h"

namespace twinrender {
namespace {

/// A destination must be closer than the serving site by a margin, which grows with the position noise: 30 m at 5 m
/// of noise and 40 m at 25 m. At 50 m a handover starts to become overdue.
constexpr double margin_base_m = 28;
constexpr double margin_noise_ratio = 0.5;
constexpr Duration switch_lead = 1200ms;

/// A player does not go back to a site sooner than this after leaving it.
constexpr Duration return_delay = 10s;

/// No player this far from every site can play, so such a position is taken for a receiver's placeholder.
constexpr double site_distance_max_m = 1'000'000;
/// The projection's scale errs by up to 0.5% at this distance from its origin, at a latitude of 60 degrees.
constexpr double origin_distance_max_m = 20'000;

/// Returns what a destination's lateness adds to its distance.
double get_lateness_cost_m(Departure departure, int lateness_ms, int source_lateness_ms) {
  if (departure == Departure::evacuation) {
    const double source_penalty_m = get_lateness_penalty_m(source_lateness_ms, lateness_ms);
    return source_penalty_m > 0 ? -source_penalty_m : std::numeric_limits<double>::infinity();
  }
  // A source that the player must leave is no alternative.
  return get_lateness_penalty_m(lateness_ms, departure == Departure::forced ? 0 : source_lateness_ms);
}

}  // namespace

SiteSelector::SiteSelector(SelectionPolicy policy, std::shared_ptr<const SiteList> sites, std::uint64_t random_seed)
    : policy_(policy), sites_(std::move(sites)), history_(random_seed) {}

void SiteSelector::set_sites(std::shared_ptr<const SiteList> sites) {
  sites_ = std::move(sites);
  if (projection_) {
    update_site_positions();
  }
}

void SiteSelector::add_position(TimePoint now, GeoPosition position) {
  if (!is_valid_position(position)) {
    return;
  }
  if (is_near_any_site(position)) {
    if (!std::exchange(has_position_near_site_, true)) {
      deferred_position_.reset();
      projection_.reset();
      filter_ = {};
    }
    filter_position(now, position);
  } else if (!projection_) {
    // It waits as long as a jump would. That outlasts one interval at 1 Hz, and must leave time to join within 2 s.
    deferred_position_ = {deferred_position_ ? deferred_position_->first : now + jump_sample_count * fix_interval_min,
                          position};
  } else if (!has_position_near_site_) {
    filter_position(now, position);
  }
}

void SiteSelector::handle_timeout(TimePoint now) {
  if (deferred_position_ && now >= deferred_position_->first) {
    filter_position(now, deferred_position_->second);
    deferred_position_.reset();
  }
}

bool SiteSelector::is_near_any_site(GeoPosition position) const {
  const auto is_near = [projection = Projection(position)](const SiteDescriptor& site) {
    return get_distance_m(projection.project(site.position), {}) < site_distance_max_m;
  };
  return std::ranges::any_of(*sites_, is_near);
}

void SiteSelector::filter_position(TimePoint now, GeoPosition position) {
  const bool is_first = !projection_;
  if (is_first) {
    projection_.emplace(position);
  }
  filter_.add_sample(now, projection_->project(position));
  if (is_first) {
    update_site_positions();
  } else if (get_distance_m(filter_.get_position(), {}) > origin_distance_max_m) {
    move_projection(projection_->unproject(filter_.get_position()));
  }
  dwell_timer_.record_position(now, filter_);
  nearby_sites_.move_center(*sites_, *projection_, get_position());
}

void SiteSelector::move_projection(GeoPosition origin) {
  const Projection previous = std::exchange(*projection_, Projection(origin));
  filter_.convert_positions([&](PlanePosition position) { return projection_->project(previous.unproject(position)); });
  dwell_timer_ = {};
  update_site_positions();
}

void SiteSelector::record_switch(TimePoint now, const std::string& server_id, bool has_source_failed) {
  const std::optional<std::string> source_id = std::exchange(serving_server_id_, server_id);
  const std::optional<PlanePosition> source_position = serving_site_position_;
  update_serving_position();
  if (source_id && *source_id != server_id) {
    limiter_.record_attempt(now);
  }
  if (source_id && source_position != serving_site_position_) {
    dwell_timer_.start(now, filter_);
    // The player has not chosen to leave a failed source, so only its penalty delays the return.
    if (ServerRecord* record = has_source_failed ? nullptr : touch_record(*source_id)) {
      record->departure_time = now;
    }
  }
  if (ServerRecord* record = touch_record(server_id)) {
    record->penalty_end_time = record->refusal_end_time = record->lateness_end_time = distant_past;
  }
}

void SiteSelector::record_refusal(TimePoint now, const std::string& server_id, Duration retry_delay) {
  if (ServerRecord* record = touch_unavailable_record(now, server_id)) {
    record->refusal_end_time = now + history_.add_jitter(retry_delay);
  }
}

void SiteSelector::record_lateness(TimePoint now, const std::string& server_id, std::uint16_t lateness_ms) {
  if (ServerRecord* record = touch_record(server_id)) {
    record->lateness_ms = lateness_ms;
    record->lateness_end_time = now + history_.add_jitter(failure_penalty);
  }
}

void SiteSelector::record_stalling(TimePoint now, const std::string& server_id) {
  if (ServerRecord* record = touch_record(server_id)) {
    record->stalling_end_time = now + history_.add_jitter(failure_penalty);
  }
}

void SiteSelector::add_penalty(TimePoint now, const std::string& server_id, Duration penalty_min) {
  if (ServerRecord* record = touch_unavailable_record(now, server_id)) {
    record->penalty_end_time = now + history_.add_jitter(record->penalty.add_failure(now, penalty_min));
  }
}

void SiteSelector::record_failure(TimePoint now, const std::string& server_id, Duration penalty_min) {
  add_penalty(now, server_id, penalty_min);
  limiter_.record_attempt(now);
  limiter_.record_failure(now);
}

void SiteSelector::end_backoff(TimePoint now) {
  history_.end_penalties(now);
  limiter_ = {};
}

TimePoint SiteSelector::get_penalty_end_time(const std::string& server_id) const {
  const ServerRecord* record = history_.find_record(server_id);
  return record != nullptr ? record->penalty_end_time : distant_past;
}

std::optional<SiteDescriptor> SiteSelector::propose_handover(TimePoint now, Departure departure,
                                                             std::uint16_t source_lateness_ms) const {
  departure = serving_site_position_ ? departure : Departure::forced;
  if (!projection_ || !serving_server_id_ || !limiter_.is_attempt_allowed(now, departure != Departure::none)) {
    return std::nullopt;
  }
  const bool is_forced = departure == Departure::forced;
  const Trajectory trajectory = predict_trajectory(now);
  const double margin_m =
      policy_ == SelectionPolicy::undamped ? 0 : margin_base_m + margin_noise_ratio * filter_.get_noise_m();
  const auto get_cost_max_m = [&](PlanePosition position) {
    return is_forced ? std::numeric_limits<double>::infinity()
                     : get_distance_m(position, *serving_site_position_) - margin_m;
  };
  const double switch_cost_max_m = get_cost_max_m(trajectory.at_switch);
  const double horizon_cost_max_m = get_cost_max_m(trajectory.at_horizon);

  const SiteDescriptor* best_site = nullptr;
  std::pair best_rank(never, std::numeric_limits<double>::infinity());
  // A player whom a failed or full district has displaced looks beyond that district's sites too.
  const bool is_wide =
      is_forced || std::ranges::count(nearby_sites_.get_sites(), serving_site_position_, &NearbySite::position) == 0;
  const std::vector<NearbySite> wide_sites =
      is_wide ? find_nearest_sites(*sites_, *projection_, get_position(), scope_size_max) : std::vector<NearbySite>{};
  for (const NearbySite& nearby_site : is_wide ? wide_sites : nearby_sites_.get_sites()) {
    const double horizon_distance_m = get_distance_m(nearby_site.position, trajectory.at_horizon);
    const double gain_m = std::min(horizon_cost_max_m - horizon_distance_m,
                                   switch_cost_max_m - get_distance_m(nearby_site.position, trajectory.at_switch));
    if (gain_m <= get_lateness_cost_m(departure, 0, source_lateness_ms)) {
      continue;
    }
    const SiteDescriptor& site = (*sites_)[nearby_site.index];
    const SiteSummary summary = history_.summarize_site(now, site.position);
    const double lateness_cost_m = get_lateness_cost_m(departure, summary.lateness_ms, source_lateness_ms);
    if (summary.unavailable_server_count >= get_sample_size(nearby_site.position, nearby_site.server_count) ||
        gain_m <= lateness_cost_m || (departure == Departure::none && is_damped(now, summary)) ||
        (departure == Departure::evacuation && now < summary.stalling_end_time)) {
      continue;
    }
    // Refusals expire before every site was asked, so the nearest would otherwise take all attempts.
    const std::pair rank(is_wide && was_retry_unsuccessful_ ? std::max(summary.retry_time, now - penalty_max) : now,
                         horizon_distance_m + lateness_cost_m);
    if (rank < best_rank) {
      best_rank = rank;
      best_site = &site;
    }
  }
  return best_site ? std::optional(*best_site) : std::nullopt;
}

std::optional<GeoPosition> SiteSelector::propose_sibling_handover(TimePoint now) const {
  const SiteDescriptor* source = serving_server_id_ ? find_server(*serving_server_id_) : nullptr;
  const auto is_available_sibling = [&](const SiteDescriptor& server) {
    return server.position == source->position && can_be_destination(now, server.id);
  };
  const bool has_destination =
      source != nullptr && limiter_.is_attempt_allowed(now, true) && std::ranges::any_of(*sites_, is_available_sibling);
  return has_destination ? std::optional(source->position) : std::nullopt;
}

SiteList SiteSelector::rank_servers(TimePoint now, GeoPosition site_position, SessionId session_id) const {
  std::vector<std::tuple<bool, double, const SiteDescriptor*>> ranking;
  for (const SiteDescriptor& server : *sites_) {
    if (server.position == site_position) {
      const ServerRecord* record = history_.find_record(server.id);
      ranking.emplace_back(record != nullptr && now < record->get_retry_time(),
                           compute_server_rank(session_id, server.id), &server);
    }
  }
  std::ranges::sort(ranking);
  SiteList servers;
  servers.reserve(ranking.size());
  for (const auto& [is_impaired, rank, server] : ranking) {
    servers.push_back(*server);
  }
  return servers;
}

bool SiteSelector::can_be_destination(TimePoint now, const std::string& server_id) const {
  const ServerRecord* record = history_.find_record(server_id);
  return server_id != serving_server_id_ && (record == nullptr || now >= record->get_retry_time());
}

std::size_t SiteSelector::get_sample_size(PlanePosition site_position, std::size_t server_count) const {
  return std::min(server_sample_size, server_count - (site_position == serving_site_position_ ? 1 : 0));
}

double SiteSelector::get_site_distance_m(GeoPosition site_position) const {
  return get_distance_m(get_position(), projection_->project(site_position));
}

SiteList SiteSelector::rank_sites(std::size_t count_max) const {
  if (!projection_) {
    return {};
  }
  const PlanePosition position = get_position();
  std::vector<std::pair<double, std::size_t>> ranking;
  const auto add_sites = [&](std::span<const NearbySite> sites) {
    for (const NearbySite& site : sites) {
      ranking.emplace_back(get_distance_m(position, site.position), site.index);
    }
  };
  if (count_max <= NearbySiteCache::site_count_max) {
    add_sites(nearby_sites_.get_sites());
  } else {
    add_sites(find_nearest_sites(*sites_, *projection_, position, count_max));
  }
  std::ranges::sort(ranking);
  ranking.resize(std::min(ranking.size(), count_max));
  SiteList ranked_sites;
  ranked_sites.reserve(ranking.size());
  for (const auto& [cost_m, index] : ranking) {
    ranked_sites.push_back((*sites_)[index]);
  }
  return ranked_sites;
}

bool SiteSelector::is_leaving_cell(TimePoint now) const {
  const PlanePosition position = predict_trajectory(now).at_horizon;
  return serving_site_position_ && std::ranges::any_of(nearby_sites_.get_sites(), [&](const NearbySite& site) {
           return get_squared_length(site.position - position) < get_squared_length(*serving_site_position_ - position);
         });
}

bool SiteSelector::is_near_boundary(TimePoint now) const {
  const PlanePosition position = filter_.predict_position(now);
  double nearest_m = std::numeric_limits<double>::infinity();
  double second_m = nearest_m;
  for (const NearbySite& site : nearby_sites_.get_sites()) {
    const double distance_m = get_distance_m(position, site.position);
    second_m = std::min(second_m, std::max(nearest_m, distance_m));
    nearest_m = std::min(nearest_m, distance_m);
  }
  return second_m < nearest_m + margin_base_m;
}

SiteSelector::Trajectory SiteSelector::predict_trajectory(TimePoint now) const {
  if (policy_ == SelectionPolicy::predictive) {
    const TimePoint time = filter_.limit_to_evidence(now);
    return {filter_.predict_position(time + switch_lead), filter_.predict_position(time + prediction_horizon)};
  }
  return {get_position(), get_position()};
}

PlanePosition SiteSelector::get_position() const {
  return policy_ == SelectionPolicy::undamped ? filter_.get_raw_position() : filter_.get_position();
}

const SiteDescriptor* SiteSelector::find_server(const std::string& server_id) const {
  const auto server = std::ranges::find(*sites_, server_id, &SiteDescriptor::id);
  return server != sites_->end() ? &*server : nullptr;
}

bool SiteSelector::are_siblings(const std::string& server_id, const std::string& other_server_id) const {
  const SiteDescriptor* server = find_server(server_id);
  const SiteDescriptor* other_server = find_server(other_server_id);
  return server != nullptr && other_server != nullptr && server->position == other_server->position;
}

ServerRecord* SiteSelector::touch_record(const std::string& server_id) {
  const SiteDescriptor* server = find_server(server_id);
  return server != nullptr ? &history_.touch_record(*server) : nullptr;
}

ServerRecord* SiteSelector::touch_unavailable_record(TimePoint now, const std::string& server_id) {
  ServerRecord* record = touch_record(server_id);
  was_retry_unsuccessful_ = record != nullptr && record->get_retry_time() > now - penalty_max;
  return record;
}

bool SiteSelector::is_damped(TimePoint now, const SiteSummary& site) const {
  if (policy_ == SelectionPolicy::undamped) {
    return false;
  }
  if (!filter_.is_settled() || now - site.departure_time < return_delay) {
    return true;
  }
  // A player who took the next best site after a refusal or a failure does not dwell there.
  const bool was_unavailable = site.retry_time > dwell_timer_.get_start_time() - return_delay;
  return !was_unavailable && dwell_timer_.is_holding(now, filter_);
}

void SiteSelector::update_site_positions() {
  nearby_sites_.clear();
  nearby_sites_.move_center(*sites_, *projection_, get_position());
  update_serving_position();
}

void SiteSelector::update_serving_position() {
  const SiteDescriptor* server = projection_ && serving_server_id_ ? find_server(*serving_server_id_) : nullptr;
  serving_site_position_ = server != nullptr ? std::optional(projection_->project(server->position)) : std::nullopt;
}

}  // namespace twinrender
