#include "history/histogram.h"

#include <algorithm>
#include <cmath>

namespace twinrender {

void Histogram::add_beyond_dense_counts(std::int64_t value, std::uint64_t count) {
  if (value >= 0 && value < dense_value_count) {
    dense_counts_.resize(value + 1);
    dense_counts_.back() = count;
    return;
  }
  auto bin = std::ranges::lower_bound(sparse_bins_, value, {}, &Bin::value);
  if (bin == sparse_bins_.end() || bin->value != value) {
    bin = sparse_bins_.insert(bin, {value, 0});
  }
  bin->count += count;
}

void Histogram::merge(const Histogram& other) {
  for (const Bin& bin : other.get_bins()) {
    add(bin.value, bin.count);
  }
}

std::vector<Histogram::Bin> Histogram::get_bins() const {
  std::vector<Bin> bins = sparse_bins_;
  for (std::int64_t value = 0; value < std::ssize(dense_counts_); ++value) {
    bins.push_back({value, dense_counts_[value]});
  }
  std::erase_if(bins, [](const Bin& bin) { return bin.count == 0; });
  std::ranges::sort(bins, {}, &Bin::value);
  return bins;
}

std::uint64_t Histogram::get_total_count() const {
  std::uint64_t total_count = 0;
  for (const Bin& bin : get_bins()) {
    total_count += bin.count;
  }
  return total_count;
}

std::optional<double> Histogram::get_percentile(double percent) const {
  const double rank = std::ceil(static_cast<double>(get_total_count()) * percent / 100);
  std::uint64_t cumulative_count = 0;
  for (const Bin& bin : get_bins()) {
    cumulative_count += bin.count;
    if (static_cast<double>(cumulative_count) >= rank) {
      return static_cast<double>(bin.value);
    }
  }
  return std::nullopt;
}

}  // namespace twinrender
