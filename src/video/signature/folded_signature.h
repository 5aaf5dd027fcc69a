// The signature of a frame without a mask. Each value sums many cells, which keeps it small.
#pragma once

#include "video/frame_signature.h"

namespace twinrender {

[[nodiscard]] std::size_t get_folded_signature_size(const FrameFormat& format);
/// seed selects the cells that share each value. Without one, they are those of release 0.6.0.
void append_folded_signature(const FrameFormat& format, ByteView frame, std::optional<std::uint8_t> seed,
                             Bytes& signature);
/// source and twin have get_folded_signature_size() bytes, and the same seed.
[[nodiscard]] SignatureScores compare_folded_signatures(const FrameFormat& format, ByteView source, ByteView twin,
                                                        std::optional<std::uint8_t> seed, const DecodedPair& pictures);

}  // namespace twinrender
