#pragma once

#include "protocol/aligned_bytes.h"
#include "twinrender/game.h"

namespace twinrender {

/// Predicts each sample from its neighbors and drops the residuals that are zero. docs/codecs.md defines the bytes.
class TileCodec final : public FrameCodec {
 public:
  explicit TileCodec(const FrameFormat& format);

  [[nodiscard]] std::size_t get_encoded_size_max() const override;
  std::size_t encode(ByteView frame, MutableByteView encoded) override;
  [[nodiscard]] bool decode(ByteView encoded, MutableByteView frame) override;

 private:
  struct Plane {
    std::size_t offset;
    std::size_t size;
    std::size_t width;
  };

  std::vector<Plane> planes_;
  AlignedBytes residuals_;  ///< One per sample, padded to whole vectors of residual_masks_.
  Bytes residual_masks_;    ///< One bit per residual.
  Bytes packed_;            ///< Longer than any encoded frame by one vector.
};

}  // namespace twinrender
