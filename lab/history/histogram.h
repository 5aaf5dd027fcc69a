#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace twinrender {

/// Exact counts of integer values. Values from 0 to dense_value_count - 1 are counted in constant time.
class Histogram {
 public:
  struct Bin {
    std::int64_t value = 0;
    std::uint64_t count = 0;

    static void visit_fields(auto& self, auto& visit) { visit(self.value, self.count); }
  };

  void add(std::int64_t value, std::uint64_t count = 1) {
    if (static_cast<std::uint64_t>(value) < dense_counts_.size()) {
      dense_counts_[value] += count;
    } else {
      add_beyond_dense_counts(value, count);
    }
  }
  void merge(const Histogram& other);

  /// Returns the bins that are not empty, in ascending order.
  [[nodiscard]] std::vector<Bin> get_bins() const;
  [[nodiscard]] std::uint64_t get_total_count() const;
  /// Returns the nearest-rank percentile, or nothing if the histogram is empty.
  [[nodiscard]] std::optional<double> get_percentile(double percent) const;

  static void visit_fields(auto& self, auto& visit) { visit(self.dense_counts_, self.sparse_bins_); }

 private:
  static constexpr std::int64_t dense_value_count = 4096;

  void add_beyond_dense_counts(std::int64_t value, std::uint64_t count);

  std::vector<std::uint64_t> dense_counts_;
  std::vector<Bin> sparse_bins_;  ///< In ascending order.
};

}  // namespace twinrender
