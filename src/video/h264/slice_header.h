// OpenH264's encoder does not report which reference it used or marked, so its output is read back.
#pragma once

#include <optional>

#include "twinrender/types.h"

namespace twinrender {

struct LongTermMarking {
  std::uint32_t index = 0;
  std::uint32_t frame_number = 0;  ///< Of the marked picture, which is the slice's own or an earlier one.
};

struct SliceHeader {
  std::optional<std::uint32_t> idr_picture_id;
  /// Empty if the slice references the previous picture, or none.
  std::optional<std::uint32_t> reference_long_term_index;
  std::optional<LongTermMarking> marking;
  /// The next picture's frame_num wraps around to 0, unless it is an IDR picture.
  bool has_last_frame_number = false;
};

/// Reads the syntax that OpenH264's Baseline encoder writes (H.264, sections 7.3.2.1 and 7.3.3). It never sees input
/// from the network.
class SliceHeaderReader {
 public:
  /// nal_unit starts with its start code. Returns nothing unless it is a slice.
  [[nodiscard]] std::optional<SliceHeader> read_nal_unit(ByteView nal_unit);

 private:
  unsigned frame_number_bit_count_ = 0;
  unsigned picture_order_bit_count_ = 0;
};

}  // namespace twinrender
