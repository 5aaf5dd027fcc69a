// journal/site-selection.md gives the measurements behind the constants.
#include "client/sites/site_selector.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace twinrender {
namespace {

/// A destination must be closer than the serving site by a margin, which grows with the position noise: 30 m at 5 m
/// of noise and 40 m at 25 m. At 50 m a handover starts to become overdue.
constexpr double margin_base_m = 28;
constexpr double margin_noise_ratio = 0.5;
constexpr Duration switch_lead = 1200ms;
constexpr Duration prediction_horizon = 2500ms;

/// A player does not go back to a site sooner than this after leaving it.
constexpr Duration return_delay = 10s;

/// The round trip that distance explains.
constexpr Duration round_trip_per_m = 6us;
constexpr Duration excess_delay_tolerance = 5ms;
/// Keeps a slow site ahead of one that is far enough behind to make the next handover overdue.
constexpr double delay_penalty_max_m = 40;

/// No player this far from every site can play, so such a position is taken for a receiver's placeholder.
constexpr double site_distance_max_m = 1'000'000;
/// Outlasts the interval between two positions, and leaves time to join within 2 s.
constexpr Duration position_deferral = 1100ms;
/// The projection's scale errs by up to 0.5% at this distance from its origin, at a latitude of 60 degrees.
constexpr double origin_distance_max_m = 20'000;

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
    deferred_position_ = {deferred_position_ ? deferred_position_->first : now + position_deferral, position};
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
  dwell_timer_.update(now, filter_);
  nearby_sites_.update(*sites_, *projection_, get_position());
}

void SiteSelector::move_projection(GeoPosition origin) {
  const Projection previous = std::exchange(*projection_, Projection(origin));
  filter_.convert_positions([&](PlanePosition position) { return projection_->project(previous.unproject(position)); });
  dwell_timer_ = {};
  update_site_positions();
}

void SiteSelector::record_switch(TimePoint now, const std::string& site_id) {
  if (serving_site_id_ && *serving_site_id_ != site_id) {
    history_.record_departure(now, *serving_site_id_);
    limiter_.record_attempt(now);
    dwell_timer_.start(now, filter_);
  }
  history_.record_arrival(site_id);
  serving_site_id_ = site_id;
  serving_site_position_ = find_site_position(site_id);
}

void SiteSelector::record_round_trip(const std::string& site_id, Duration round_trip) {
  if (const std::optional<PlanePosition> site_position = find_site_position(site_id)) {
    history_.record_unexplained_delay(
        site_id, round_trip - round_trip_per_m * std::lround(get_distance_m(get_position(), *site_position)));
  }
}

void SiteSelector::record_refusal(TimePoint now, const std::string& site_id, Duration retry_delay) {
  history_.record_refusal(now, site_id, retry_delay);
}

void SiteSelector::record_failure(TimePoint now, const std::string& site_id, Duration penalty_min) {
  add_penalty(now, site_id, penalty_min);
  limiter_.record_attempt(now);
  limiter_.record_failure(now);
}

TimePoint SiteSelector::get_penalty_end_time(const std::string& site_id) const {
  const SiteRecord* record = history_.find_record(site_id);
  return record != nullptr ? record->penalty_end_time : distant_past;
}

std::optional<SiteDescriptor> SiteSelector::propose_handover(TimePoint now, bool must_leave) {
  must_leave = must_leave || !serving_site_position_;
  if (!projection_ || !serving_site_id_ || !limiter_.is_attempt_allowed(now, must_leave)) {
    return std::nullopt;
  }
  const Trajectory trajectory = predict_trajectory(now);
  const double margin_m =
      policy_ == SelectionPolicy::undamped ? 0 : margin_base_m + margin_noise_ratio * filter_.get_noise_m();
  const auto get_squared_distance_max = [&](PlanePosition position) {
    return must_leave ? std::numeric_limits<double>::infinity()
                      : std::pow(std::max(get_distance_m(position, *serving_site_position_) - margin_m, 0.0), 2);
  };
  const double squared_switch_distance_max = get_squared_distance_max(trajectory.at_switch);
  const double squared_horizon_distance_max = get_squared_distance_max(trajectory.at_horizon);

  const SiteDescriptor* best_site = nullptr;
  double best_cost_m = std::numeric_limits<double>::infinity();
  for (const NearbySite& nearby_site : nearby_sites_.get_sites()) {
    const double squared_horizon_distance = get_squared_length(nearby_site.position - trajectory.at_horizon);
    if (squared_horizon_distance >= squared_horizon_distance_max ||
        get_squared_length(nearby_site.position - trajectory.at_switch) >= squared_switch_distance_max) {
      continue;
    }
    const SiteDescriptor& site = (*sites_)[nearby_site.index];
    const SiteRecord* record = history_.find_record(site.id);
    if (site.id == *serving_site_id_ || (record && now < record->get_retry_time()) ||
        (!must_leave && is_damped(now, record))) {
      continue;
    }
    const double cost_m = std::sqrt(squared_horizon_distance) + get_delay_penalty_m(record);
    if (cost_m < best_cost_m) {
      best_cost_m = cost_m;
      best_site = &site;
    }
  }
  return best_site ? std::optional(*best_site) : std::nullopt;
}

SiteList SiteSelector::rank_sites(std::size_t count_max) const {
  if (!projection_) {
    return {};
  }
  const PlanePosition position = get_position();
  std::vector<std::pair<double, std::size_t>> ranking;
  const auto add_sites = [&](std::span<const NearbySite> sites) {
    for (const NearbySite& site : sites) {
      const double penalty_m = get_delay_penalty_m(history_.find_record((*sites_)[site.index].id));
      ranking.emplace_back(get_distance_m(position, site.position) + penalty_m, site.index);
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

std::optional<PlanePosition> SiteSelector::find_site_position(const std::string& site_id) const {
  for (const NearbySite& site : nearby_sites_.get_sites()) {
    if ((*sites_)[site.index].id == site_id) {
      return site.position;
    }
  }
  const auto site = std::ranges::find(*sites_, site_id, &SiteDescriptor::id);
  return projection_ && site != sites_->end() ? std::optional(projection_->project(site->position)) : std::nullopt;
}

bool SiteSelector::is_damped(TimePoint now, const SiteRecord* record) const {
  if (policy_ == SelectionPolicy::undamped) {
    return false;
  }
  if (!filter_.is_settled() || (record && now - record->departure_time < return_delay)) {
    return true;
  }
  // A player who took the next best site after a refusal or a failure does not dwell there.
  const bool was_unavailable = record && record->get_retry_time() > dwell_timer_.get_start_time() - return_delay;
  return !was_unavailable && dwell_timer_.is_holding(now, filter_);
}

double SiteSelector::get_delay_penalty_m(const SiteRecord* record) const {
  const Duration excess = record ? history_.get_excess_delay(*record) - excess_delay_tolerance : Duration{};
  return std::clamp(static_cast<double>(excess / round_trip_per_m), 0.0, delay_penalty_max_m);
}

void SiteSelector::update_site_positions() {
  nearby_sites_.clear();
  nearby_sites_.update(*sites_, *projection_, get_position());
  serving_site_position_ = serving_site_id_ ? find_site_position(*serving_site_id_) : std::nullopt;
}

}  // namespace twinrender
