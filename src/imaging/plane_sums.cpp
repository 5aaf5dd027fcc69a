// Highway compiles this file once per instruction set and selects one at run time.
#include "imaging/plane_sums.h"

#include <algorithm>
#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "imaging/plane_sums.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinrender::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
constexpr hn::CappedTag<std::int32_t, 16> integers;

template <typename Tag>
HWY_INLINE hn::Vec<Tag> load_samples(Tag tag, const std::uint8_t* samples) {
  return hn::PromoteTo(tag, hn::LoadU(hn::Rebind<std::uint8_t, Tag>(), samples));
}

/// Calls visit(tag, column) for consecutive vectors of 32-bit lanes. width is a multiple of 4.
template <typename Visit>
HWY_INLINE void visit_columns(std::size_t width, const Visit& visit) {
  std::size_t column = 0;
  for (; column + hn::Lanes(integers) <= width; column += hn::Lanes(integers)) {
    visit(integers, column);
  }
  for (; column < width; column += 4) {
    visit(hn::Full128<std::int32_t>(), column);
  }
}

std::vector<std::uint32_t> sum_weighted_blocks(ByteView luma, ByteView alpha, std::size_t width) {
  constexpr std::size_t block_size = 8;
  std::vector<std::uint32_t> block_sums(luma.size() / (block_size * block_size));
  std::vector<std::int32_t> column_sums(width);
  auto block_sum = block_sums.begin();
  for (std::size_t start = 0; start < luma.size(); start += block_size * width) {
    visit_columns(width, [&](auto tag, std::size_t column) HWY_ATTR {
      auto sums = hn::Zero(tag);
      for (std::size_t index = start + column; index < start + block_size * width; index += width) {
        const auto samples = load_samples(tag, &luma[index]);
        sums = hn::Add(sums, alpha.empty() ? samples : hn::Mul(samples, load_samples(tag, &alpha[index])));
      }
      hn::StoreU(hn::Mul(sums, hn::Set(tag, alpha.empty() ? opaque : 1)), tag, &column_sums[column]);
    });
    for (auto block = column_sums.begin(); block != column_sums.end(); block += block_size) {
      *block_sum++ = std::reduce(block, block + block_size);
    }
  }
  return block_sums;
}

Moments sum_moments(ByteView source, ByteView twin, ByteView alpha) {
  // No sum of this many terms, over all lanes, exceeds 31 bits.
  const std::size_t chunk_size = alpha.empty() ? 32768 : 128;
  const std::int64_t common_weight = alpha.empty() ? opaque : 1;
  Moments moments;
  for (std::size_t start = 0; start < source.size(); start += chunk_size) {
    auto weights = hn::Zero(integers);
    auto twins = weights;
    auto residuals = weights;
    auto squares = weights;
    auto products = weights;
    const std::size_t end = std::min(start + chunk_size, source.size());
    for (std::size_t index = start; index < end; index += hn::Lanes(integers)) {
      const auto sample = load_samples(integers, &twin[index]);
      const auto residual = hn::Sub(load_samples(integers, &source[index]), sample);
      const auto weight = alpha.empty() ? hn::Set(integers, 1) : load_samples(integers, &alpha[index]);
      const auto weighted_sample = hn::Mul(weight, sample);
      weights = hn::Add(weights, weight);
      twins = hn::Add(twins, weighted_sample);
      residuals = hn::Add(residuals, hn::Mul(weight, residual));
      squares = hn::Add(squares, hn::Mul(weighted_sample, sample));
      products = hn::Add(products, hn::Mul(weighted_sample, residual));
    }
    moments.weight_sum += common_weight * hn::GetLane(hn::SumOfLanes(integers, weights));
    moments.twin_sum += common_weight * hn::GetLane(hn::SumOfLanes(integers, twins));
    moments.residual_sum += common_weight * hn::GetLane(hn::SumOfLanes(integers, residuals));
    moments.square_sum += common_weight * hn::GetLane(hn::SumOfLanes(integers, squares));
    moments.product_sum += common_weight * hn::GetLane(hn::SumOfLanes(integers, products));
  }
  return moments;
}

void scale_samples(const std::int32_t* scales, const std::int32_t* biases, const std::array<std::int32_t, 4>& dither,
                   MutableByteView row) {
  visit_columns(row.size(), [=](auto tag, std::size_t column) HWY_ATTR {
    const hn::Rebind<std::uint8_t, decltype(tag)> byte_tag;
    const auto products = hn::Mul(load_samples(tag, &row[column]), hn::LoadU(tag, scales + column));
    const auto offsets = hn::Add(hn::LoadU(tag, biases + column), hn::LoadDup128(tag, dither.data()));
    const auto scaled = hn::ShiftRight<scale_fraction_bit_count>(hn::Add(products, offsets));
    hn::StoreU(hn::DemoteTo(byte_tag, scaled), byte_tag, &row[column]);
  });
}

void sum_columns(ByteView rows, std::span<std::int32_t> column_sums) {
  visit_columns(column_sums.size(), [=](auto tag, std::size_t column) HWY_ATTR {
    auto sums = hn::Zero(tag);
    for (std::size_t index = column; index < rows.size(); index += column_sums.size()) {
      sums = hn::Add(sums, load_samples(tag, &rows[index]));
    }
    hn::StoreU(sums, tag, &column_sums[column]);
  });
}

void sum_column_gradients(ByteView rows, int difference_max, std::span<std::int32_t> column_sums) {
  const std::size_t width = column_sums.size();
  visit_columns(width, [=](auto tag, std::size_t column) HWY_ATTR {
    auto sums = hn::Zero(tag);
    for (std::size_t index = column; index < rows.size(); index += 2 * width) {
      const std::uint8_t* samples = &rows[index];
      const auto center = load_samples(tag, samples);
      for (const std::size_t offset : {std::size_t{1}, width}) {
        const auto difference =
            hn::Min(hn::Abs(hn::Sub(load_samples(tag, samples + offset), center)), hn::Set(tag, difference_max));
        sums = hn::Add(sums, hn::Mul(difference, difference));
      }
    }
    hn::StoreU(sums, tag, &column_sums[column]);
  });
}

}  // namespace
}  // namespace twinrender::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinrender {

HWY_EXPORT(sum_weighted_blocks);
HWY_EXPORT(sum_moments);
HWY_EXPORT(scale_samples);
HWY_EXPORT(sum_columns);
HWY_EXPORT(sum_column_gradients);

std::vector<std::uint32_t> sum_weighted_blocks(ByteView luma, ByteView alpha, std::size_t width) {
  return HWY_DYNAMIC_DISPATCH(sum_weighted_blocks)(luma, alpha, width);
}

Moments sum_moments(ByteView source, ByteView twin, ByteView alpha) {
  return HWY_DYNAMIC_DISPATCH(sum_moments)(source, twin, alpha);
}

void scale_samples(const std::int32_t* scales, const std::int32_t* biases, const std::array<std::int32_t, 4>& dither,
                   MutableByteView row) {
  HWY_DYNAMIC_DISPATCH(scale_samples)(scales, biases, dither, row);
}

void sum_columns(ByteView rows, std::span<std::int32_t> column_sums) {
  HWY_DYNAMIC_DISPATCH(sum_columns)(rows, column_sums);
}

void sum_column_gradients(ByteView rows, int difference_max, std::span<std::int32_t> column_sums) {
  HWY_DYNAMIC_DISPATCH(sum_column_gradients)(rows, difference_max, column_sums);
}

}  // namespace twinrender
#endif
