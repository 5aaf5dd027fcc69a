// Highway compiles this file once per instruction set and selects one at run time.
#include "video/inter/residual_coder.h"

#include <algorithm>
#include <cstring>

#include "protocol/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "video/inter/residual_coder.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "imaging/tile_vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinrender::HWY_NAMESPACE {
namespace {

// A nibble is a residual from -8 to 7 in two's complement, or 0 for an escape. Byte i holds the nibble of value i in
// its low bits and that of value i + (count + 1) / 2 in its high bits.

/// Replaces each of values with its nibble. size is a multiple of vector_size_max.
void split_values(std::uint8_t* values, std::size_t size, std::uint8_t* escapes) {
  for (std::size_t index = 0; index < size; index += hn::Lanes(bytes)) {
    const auto value = hn::Load(bytes, values + index);
    const auto is_small = hn::Lt(hn::Add(value, hn::Set(bytes, 8)), hn::Set(bytes, 16));
    hn::Store(hn::IfThenZeroElse(is_small, value), bytes, escapes + index);
    hn::Store(hn::IfThenElseZero(is_small, hn::And(value, hn::Set(bytes, 15))), bytes, values + index);
  }
}

void join_nibbles(const std::uint8_t* nibbles, std::size_t pair_count, std::uint8_t* pairs) {
  for (std::size_t index = 0; index < pair_count; index += hn::Lanes(bytes)) {
    const auto high = hn::ShiftLeft<4>(hn::LoadU(bytes, nibbles + pair_count + index));
    hn::StoreU(hn::Or(hn::LoadU(bytes, nibbles + index), high), bytes, pairs + index);
  }
}

/// Restores count values from pairs and the escapes after them. Returns the number of bytes consumed.
std::size_t restore_values(const std::uint8_t* pairs, std::size_t count, std::uint8_t* escape_masks,
                           std::uint8_t* escapes, std::uint8_t* values) {
  const std::size_t pair_count = (count + 1) / 2;
  const std::size_t size = hwy::RoundUpTo(count, vector_size_max);
  for (std::size_t index = 0; index < pair_count; index += hn::Lanes(bytes)) {
    hn::StoreU(hn::And(hn::LoadU(bytes, pairs + index), hn::Set(bytes, 15)), bytes, values + index);
  }
  for (std::size_t index = 0; index < pair_count; index += hn::Lanes(bytes)) {
    hn::StoreU(hn::ShiftRight<4>(hn::LoadU(bytes, pairs + index)), bytes, values + pair_count + index);
  }
  std::memset(values + count, 1, vector_size_max);
  for (std::size_t index = 0; index < size; index += hn::Lanes(bytes)) {
    hn::StoreMaskBits(bytes, hn::Eq(hn::Load(bytes, values + index), hn::Zero(bytes)), escape_masks + index / 8);
  }
  const std::size_t escape_count = twinrender::unpack_nonzero(escape_masks, pairs + pair_count, {escapes, size});
  for (std::size_t index = 0; index < size; index += hn::Lanes(bytes)) {
    const auto small = hn::Sub(hn::Xor(hn::Load(bytes, values + index), hn::Set(bytes, 8)), hn::Set(bytes, 8));
    hn::Store(hn::Or(small, hn::Load(bytes, escapes + index)), bytes, values + index);
  }
  return pair_count + escape_count;
}

std::size_t count_set_bits(ByteView masks) {
  const hn::Repartition<std::uint64_t, decltype(bytes)> words;
  auto counts = hn::Zero(words);
  for (std::size_t index = 0; index < masks.size(); index += hn::Lanes(bytes)) {
    counts = hn::Add(counts, hn::PopulationCount(hn::BitCast(words, hn::Load(bytes, &masks[index]))));
  }
  return hn::GetLane(hn::SumOfLanes(words, counts));
}

}  // namespace
}  // namespace twinrender::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinrender {

HWY_EXPORT(split_values);
HWY_EXPORT(join_nibbles);
HWY_EXPORT(restore_values);
HWY_EXPORT(count_set_bits);

ResidualCoder::ResidualCoder(std::size_t residual_count, std::size_t side_size)
    : mask_size_(hwy::RoundUpTo(residual_count, 8 * vector_size_max) / 8),
      root_size_(mask_size_ + side_size + 8),
      values_(8 * mask_size_ + 2 * vector_size_max),
      escapes_(values_.size()),
      escape_masks_(values_.size() / 8) {
  levels_.emplace_back(hwy::RoundUpTo(root_size_, vector_size_max));
  while (root_size_ > 8) {
    root_size_ = hwy::DivCeil(root_size_, 8);
    levels_.emplace_back(hwy::RoundUpTo(root_size_, vector_size_max));
  }
  packed_.resize(get_encoded_size_max());
}

std::size_t ResidualCoder::get_encoded_size_max() const {
  std::size_t size = 8 * mask_size_ * 3 / 2 + vector_size_max;
  for (const AlignedBytes& level : levels_) {
    size += level.size();
  }
  return size;
}

std::size_t ResidualCoder::write_level(std::size_t index, std::uint8_t* scratch, MutableByteView encoded) {
  if (index + 1 == levels_.size()) {
    std::copy_n(levels_[index].begin(), root_size_, encoded.begin());
    return root_size_;
  }
  AlignedBytes& masks = levels_[index + 1];
  std::fill(masks.begin() + levels_[index].size() / 8, masks.end(), 0);
  const std::size_t count = pack_nonzero(levels_[index], masks.data(), scratch);
  const std::size_t size = write_level(index + 1, scratch + count, encoded);
  std::copy_n(scratch, count, &encoded[size]);
  return size + count;
}

void ResidualCoder::clear() {
  std::memset(levels_[0].data(), 0, levels_[0].size());
}

std::size_t ResidualCoder::write(std::size_t value_count, MutableByteView encoded) {
  std::size_t size = write_level(0, packed_.data(), encoded);

  const std::size_t padded_count = hwy::RoundUpTo(value_count, vector_size_max);
  const std::size_t pair_count = (value_count + 1) / 2;
  std::memset(&values_[value_count], 0, vector_size_max);
  HWY_DYNAMIC_DISPATCH(split_values)(values_.data(), padded_count, escapes_.data());
  HWY_DYNAMIC_DISPATCH(join_nibbles)(values_.data(), pair_count, &encoded[size]);
  size += pair_count;
  size += pack_nonzero({escapes_.data(), padded_count}, escape_masks_.data(), &encoded[size]);
  return size;
}

bool ResidualCoder::read(ByteView encoded, ByteView& prefetched) {
  if (encoded.size() > packed_.size()) {
    return false;
  }
  prefetch_front(prefetched);
  // Whatever the masks say, they consume fewer bytes than packed_ has.
  std::copy_n(encoded.data(), encoded.size(), packed_.data());
  std::copy_n(packed_.begin(), root_size_, levels_.back().begin());
  std::size_t size = root_size_;
  for (std::size_t index = levels_.size() - 1; index > 0; --index) {
    prefetch_front(prefetched);
    size += unpack_nonzero(levels_[index].data(), &packed_[size], levels_[index - 1]);
  }
  prefetch_front(prefetched);
  const std::size_t value_count = HWY_DYNAMIC_DISPATCH(count_set_bits)({levels_[0].data(), mask_size_});
  size += HWY_DYNAMIC_DISPATCH(restore_values)(&packed_[size], value_count, escape_masks_.data(), escapes_.data(),
                                               values_.data());
  return size == encoded.size();
}

}  // namespace twinrender
#endif
