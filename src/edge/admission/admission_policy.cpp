#include "edge/admission/admission_policy.h"

#include <cmath>

namespace twinrender {
namespace {

constexpr double headroom_share = 0.04;
/// Exceeds the longest probe interval of a waiting client.
constexpr Duration claim_lifetime = 600ms;

std::uint32_t compute_headroom(std::uint32_t capacity) {
  return std::max(1U, static_cast<std::uint32_t>(std::lround(capacity * headroom_share)));
}

}  // namespace

std::uint32_t AdmissionPolicy::get_usable_capacity() const {
  return std::min(capacity_.instance_count_max, capacity_.placeable_instance_count_max);
}

std::uint32_t AdmissionPolicy::get_headroom() const {
  const std::uint32_t capacity = get_usable_capacity();
  const std::uint32_t view_count = pool_.get_peak_view_count();
  // It holds the recovery of one instance of any size, unless that leaves no room for an ordinary one.
  return std::max(compute_headroom(capacity), capacity >= 2 * view_count ? view_count : 1);
}

std::uint32_t AdmissionPolicy::get_limit(AdmissionPriority priority) const {
  const std::uint32_t capacity = get_usable_capacity();
  const std::uint32_t peak_limit = capacity_.peak_cost_instance_count_max;
  const std::uint32_t headroom = get_headroom();
  const std::uint32_t ordinary_limit = capacity <= 1 ? capacity : std::min(capacity - headroom, peak_limit);
  const bool is_measured = capacity_.is_measured || is_limited_by_placement();
  // Indexed by priority. Each priority of handovers takes half of the remaining headroom. The headroom of a measured
  // capacity also absorbs measurement errors, so joins, which stay, do not use it.
  const std::array limits{
      ordinary_limit,                             // ordinary
      ordinary_limit + headroom - headroom / 2,   // departure
      ordinary_limit + headroom - headroom / 4,   // exchange
      is_measured ? ordinary_limit : peak_limit,  // overflow_join
      capacity,                                   // recovery
  };
  return std::min(capacity, limits[static_cast<std::size_t>(priority)]);
}

AdmissionPriority AdmissionPolicy::get_priority(TimePoint now, AttemptKind kind, std::uint8_t source_pressure,
                                                bool is_overflow_join) const {
  if (kind == AttemptKind::recovery) {
    return AdmissionPriority::recovery;
  }
  if (now < recovery_claim_end_time_) {
    return AdmissionPriority::ordinary;
  }
  if (now < join_claim_end_time_ || is_overflow_join) {
    return kind == AttemptKind::join ? AdmissionPriority::overflow_join : AdmissionPriority::ordinary;
  }
  if (kind == AttemptKind::join || source_pressure < std::max<std::uint8_t>(1, get_pressure())) {
    return AdmissionPriority::ordinary;
  }
  return source_pressure == shedding_pressure ? AdmissionPriority::departure : AdmissionPriority::exchange;
}

void AdmissionPolicy::claim_headroom(TimePoint now, AttemptKind kind) {
  if (kind == AttemptKind::recovery) {
    recovery_claim_end_time_ = now + claim_lifetime;
  } else if (kind == AttemptKind::join &&
             get_limit(AdmissionPriority::overflow_join) > get_limit(AdmissionPriority::ordinary)) {
    join_claim_end_time_ = now + claim_lifetime;
  }
}

std::uint32_t AdmissionPolicy::get_spare_count(TimePoint now, AttemptKind kind, std::uint8_t source_pressure,
                                               bool is_overflow_join) const {
  if (kind == AttemptKind::handover && source_pressure == 0 &&
      static_cast<double>(pool_.get_reservation_count()) >= capacity_.optional_instance_count_max) {
    return 0;
  }
  const AdmissionPriority priority = get_priority(now, kind, source_pressure, is_overflow_join);
  std::size_t limit = get_limit(priority);
  if (kind == AttemptKind::join) {
    limit = static_cast<std::size_t>(std::min(static_cast<double>(limit), capacity_.join_instance_count_max));
  }
  // Only frames correct an overestimated cost, so an empty site has room for an instance of either kind.
  if (limit > 0 && pool_.get_reservation_count() == 0) {
    limit = std::max<std::size_t>(limit, view_count_max_);
  }
  return static_cast<std::uint32_t>(limit - std::min(limit, pool_.get_reservation_count()));
}

std::optional<Reservation> AdmissionPolicy::try_reserve(TimePoint now, AttemptKind kind, std::uint8_t source_pressure,
                                                        bool is_overflow_join, std::uint32_t view_count) {
  if (get_spare_count(now, kind, source_pressure, is_overflow_join) < view_count) {
    return std::nullopt;
  }
  return pool_.reserve_instance(view_count);
}

std::uint8_t AdmissionPolicy::get_pressure() const {
  const std::size_t count = pool_.get_reservation_count();
  const std::size_t limit = get_limit(AdmissionPriority::ordinary);
  if (count < limit) {
    return 0;
  }
  const std::size_t used_headroom = count - limit;
  return static_cast<std::uint8_t>(used_headroom > get_headroom()
                                       ? shedding_pressure
                                       : 1 + used_headroom * (shedding_pressure - 2) / get_headroom());
}

std::size_t AdmissionPolicy::get_excess_count() const {
  const std::size_t count = pool_.get_reservation_count();
  const bool has_excess =
      count > capacity_.peak_cost_instance_count_max + compute_headroom(capacity_.instance_count_max) ||
      (count > capacity_.instance_count_max && capacity_.is_saturated);
  // Shedding down to the ordinary limit would admit the same sessions again after each peak.
  return has_excess ? count - std::min(capacity_.instance_count_max, capacity_.peak_cost_instance_count_max) : 0;
}

}  // namespace twinrender
