#pragma once

#include <limits>

#include "edge/admission/capacity_estimator.h"
#include "edge/admission/reservation.h"
#include "protocol/handover.h"

namespace twinrender {

/// The StreamStatus::pressure of a site that drains or sheds sessions, and therefore admits no handover in return.
inline constexpr std::uint8_t shedding_pressure = std::numeric_limits<std::uint8_t>::max();

/// In ascending order.
enum class AdmissionPriority : std::uint8_t {
  ordinary,       ///< A join or a handover.
  departure,      ///< A handover from a site that drains or sheds sessions.
  exchange,       ///< A handover from a site with at least this site's pressure. It frees an instance there.
  overflow_join,  ///< A join while an OverflowClaim of a join is active, or with its own.
  recovery,
};

/// Grants reservations by priority. Each counts as a full session at once, so a burst of requests between two
/// measurements cannot overload the site. See journal/admission.md.
class AdmissionPolicy {
 public:
  /// pool outlives this object. view_count_max is that of the largest instance that the settings and the game allow.
  AdmissionPolicy(ReservationPool& pool, const CapacityEstimate& capacity, std::uint32_t view_count_max = 1)
      : pool_(pool), capacity_(capacity), view_count_max_(view_count_max) {}

  void set_capacity(const CapacityEstimate& capacity) { capacity_ = capacity; }
  /// See OverflowClaim. While a claim is active, requests of a lower priority count as ordinary.
  void claim_headroom(TimePoint now, AttemptKind kind);
  [[nodiscard]] std::optional<Reservation> try_reserve(TimePoint now, AttemptKind kind, std::uint8_t source_pressure,
                                                       bool is_overflow_join = false, std::uint32_t view_count = 1);

  /// Returns the reservation count at which requests of priority are refused.
  [[nodiscard]] std::uint32_t get_limit(AdmissionPriority priority) const;
  /// Returns how many more mono requests of kind would get a reservation.
  [[nodiscard]] std::uint32_t get_spare_count(TimePoint now, AttemptKind kind, std::uint8_t source_pressure = 0,
                                              bool is_overflow_join = false) const;
  [[nodiscard]] std::uint32_t get_view_count_max() const { return view_count_max_; }
  [[nodiscard]] bool is_headroom_claimed(TimePoint now) const {
    return now < std::max(recovery_claim_end_time_, join_claim_end_time_);
  }
  [[nodiscard]] bool is_limited_by_placement() const {
    return capacity_.placeable_instance_count_max < capacity_.instance_count_max;
  }
  /// See StreamStatus::pressure.
  [[nodiscard]] std::uint8_t get_pressure() const;
  /// Returns how many instances should leave, because their cost has risen since their admission.
  [[nodiscard]] std::size_t get_excess_count() const;

 private:
  [[nodiscard]] AdmissionPriority get_priority(TimePoint now, AttemptKind kind, std::uint8_t source_pressure,
                                               bool is_overflow_join) const;
  /// Returns the instance count that both the site's resources and its single workers carry.
  [[nodiscard]] std::uint32_t get_usable_capacity() const;
  /// Returns the instance count that ordinary requests leave to higher priorities.
  [[nodiscard]] std::uint32_t get_headroom() const;

  ReservationPool& pool_;
  CapacityEstimate capacity_;
  std::uint32_t view_count_max_;
  TimePoint recovery_claim_end_time_ = distant_past;
  TimePoint join_claim_end_time_ = distant_past;
};

}  // namespace twinrender
