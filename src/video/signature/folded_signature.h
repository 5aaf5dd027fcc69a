// The signature of a frame without a mask. Each value sums many cells, which keeps it small.
#pragma once

#include "video/frame_signature.h"

namespace twinrender {

[[nodiscard]] std::size_t get_folded_signature_size(const FrameFormat& format);
void append_folded_signature(const FrameFormat& format, ByteView frame, Bytes& signature);
/// source and twin have get_folded_signature_size() bytes.
[[nodiscard]] SignatureScores compare_folded_signatures(const FrameFormat& format, ByteView source, ByteView twin,
                                                        const DecodedPair& pictures);

}  // namespace twinrender
