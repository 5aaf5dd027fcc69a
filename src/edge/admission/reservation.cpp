#include "edge/admission/reservation.h"

#include <algorithm>
#include <ranges>

namespace twinrender {
namespace {

/// A worker has at most this ratio of its capacity while another is empty.
constexpr double packed_ratio_max = 1.0 / 8;
/// At this capacity, a frame costs about as much as a wake-up.
constexpr double cheap_frame_capacity = 256;

/// The ratio falls with the cost of a frame. It has no threshold, because the frames of a worker's first instances
/// include its wake-ups, and become cheap only if more instances follow.
double compute_packing_limit(double capacity) {
  return capacity * std::clamp(capacity / cheap_frame_capacity / 3, 0.0, packed_ratio_max);
}

}  // namespace

bool ReservationPool::has_cheap_frames() const {
  return std::ranges::max(capacities_) >= cheap_frame_capacity;
}

Reservation ReservationPool::reserve_instance(std::uint32_t view_count) {
  const auto indexes = std::views::iota(std::size_t{0}, capacities_.size());
  const auto packed_index = std::ranges::find_if(indexes, [&](std::size_t index) {
    return reservation_counts_[index] + view_count <= compute_packing_limit(capacities_[index]);
  });
  const std::size_t worker_index =
      packed_index != indexes.end() ? *packed_index : std::ranges::max(indexes, {}, [&](std::size_t index) {
        return capacities_[index] - reservation_counts_[index];
      });
  return {worker_index, reservation_counts_[worker_index], view_count};
}

}  // namespace twinrender
