#pragma once

#include "protocol/aligned_bytes.h"
#include "twinrender/types.h"

namespace twinrender {

/// Serializes residuals and side information, both of which are mostly zero.
///
/// The output is a tree of zero masks, root first, then the nonzero bytes of the residuals' masks and of the side
/// information, then the nonzero residuals: as 4 bits each, and after those as a byte each if they do not fit.
class ResidualCoder {
 public:
  ResidualCoder(std::size_t residual_count, std::size_t side_size);

  [[nodiscard]] std::size_t get_encoded_size_max() const;
  /// The residuals, as pack_nonzero() writes them.
  [[nodiscard]] std::uint8_t* get_masks() { return levels_[0].data(); }
  [[nodiscard]] std::uint8_t* get_values() { return values_.data(); }
  [[nodiscard]] std::uint8_t* get_side_information() { return levels_[0].data() + mask_size_; }

  /// Sets the masks and the side information to zero.
  void clear();
  std::size_t write(std::size_t value_count, MutableByteView encoded);
  /// Returns false unless encoded describes exactly the residuals and the side information. Meanwhile it consumes
  /// prefetched with prefetch_front().
  [[nodiscard]] bool read(ByteView encoded, ByteView& prefetched);

 private:
  /// Writes the levels from the root down to index, and returns their size.
  std::size_t write_level(std::size_t index, std::uint8_t* scratch, MutableByteView encoded);

  std::size_t mask_size_;
  std::size_t root_size_;
  /// Level 0 is the residuals' masks and the side information. Each further level is the mask of the one before.
  std::vector<AlignedBytes> levels_;
  AlignedBytes values_;   ///< The nonzero residuals.
  AlignedBytes escapes_;  ///< Those of values_ that do not fit 4 bits, and 0 for the others.
  Bytes escape_masks_;
  Bytes packed_;  ///< Longer than any encoding by one vector.
};

}  // namespace twinrender
