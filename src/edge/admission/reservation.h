#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <numeric>
#include <vector>

namespace twinrender {

/// The capacity of one instance on one worker. It is move-only, and its destructor returns the capacity.
class Reservation {
 public:
  [[nodiscard]] std::size_t get_worker_index() const { return worker_index_; }

 private:
  friend class ReservationPool;
  struct Decrement {
    void operator()(std::uint32_t* count) const { --*count; }
  };

  Reservation(std::size_t worker_index, std::uint32_t& worker_reservation_count)
      : worker_index_(worker_index), worker_reservation_count_(&worker_reservation_count) {
    ++worker_reservation_count;
  }

  std::size_t worker_index_;
  std::unique_ptr<std::uint32_t, Decrement> worker_reservation_count_;
};

/// Counts the reservations of each worker. It must outlive them.
class ReservationPool {
 public:
  explicit ReservationPool(std::size_t worker_count) : reservation_counts_(worker_count) {}

  [[nodiscard]] std::size_t get_reservation_count() const {
    return std::reduce(reservation_counts_.begin(), reservation_counts_.end());
  }

  /// Uses the first worker that stays within packed_count reservations, or else the one with the fewest.
  [[nodiscard]] Reservation reserve_instance(double packed_count) {
    auto worker =
        std::ranges::find_if(reservation_counts_, [&](std::uint32_t count) { return count + 1 <= packed_count; });
    if (worker == reservation_counts_.end()) {
      worker = std::ranges::min_element(reservation_counts_);
    }
    return {static_cast<std::size_t>(worker - reservation_counts_.begin()), *worker};
  }

 private:
  std::vector<std::uint32_t> reservation_counts_;
};

}  // namespace twinrender
