#pragma once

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
    void operator()(std::uint32_t* count) const { *count -= view_count; }

    std::uint32_t view_count;
  };

  Reservation(std::size_t worker_index, std::uint32_t& worker_reservation_count, std::uint32_t view_count)
      : worker_index_(worker_index), worker_reservation_count_(&worker_reservation_count, {view_count}) {
    worker_reservation_count += view_count;
  }

  std::size_t worker_index_;
  std::unique_ptr<std::uint32_t, Decrement> worker_reservation_count_;
};

/// Counts the reservations of each worker, that of a stereo instance twice. It must outlive them.
class ReservationPool {
 public:
  explicit ReservationPool(std::size_t worker_count) : reservation_counts_(worker_count), capacities_(worker_count) {}

  [[nodiscard]] std::size_t get_reservation_count() const {
    return std::reduce(reservation_counts_.begin(), reservation_counts_.end());
  }

  [[nodiscard]] std::size_t get_reservation_count(std::size_t worker_index) const {
    return reservation_counts_[worker_index];
  }
  /// Returns the view count of the largest reservation so far, and at least 1.
  [[nodiscard]] std::uint32_t get_peak_view_count() const { return peak_view_count_; }
  /// capacity is a finite instance count.
  void set_worker_capacity(std::size_t worker_index, double capacity) { capacities_[worker_index] = capacity; }
  /// True if a frame costs some worker less than a wake-up.
  [[nodiscard]] bool has_cheap_frames() const;

  /// Uses the first worker that is below its packing limit, because the polls of another would cost more than a few
  /// cheap frames. Otherwise it uses the worker with the most spare capacity, since an instance cannot move when its
  /// cost rises. See journal/worker-balance.md.
  [[nodiscard]] Reservation reserve_instance(std::uint32_t view_count = 1);

 private:
  std::vector<std::uint32_t> reservation_counts_;
  std::vector<double> capacities_;
  std::uint32_t peak_view_count_ = 1;
};

}  // namespace twinrender
