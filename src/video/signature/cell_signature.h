// The signature of a frame with a mask. It keeps every cell apart, since an edge does not know the other edge's mask.
#pragma once

#include "video/frame_signature.h"

namespace twinrender {

/// Returns the size of the cells before compression.
[[nodiscard]] std::size_t get_cell_signature_size(const FrameFormat& format);
/// Appends each cell's difference from its neighbors, which compresses well.
void append_cell_signature(const FrameFormat& format, ByteView frame, Bytes& signature);
/// source and twin have get_cell_signature_size() bytes. Only the cells outside mask, which is supplied, count.
[[nodiscard]] SignatureScores compare_cell_signatures(const FrameFormat& format, ByteView source, ByteView twin,
                                                      const CosmeticMask& mask);

}  // namespace twinrender
