// What an edge adds to a frame for the similarity gate. A signature summarizes the frame before it is encoded, so the
// comparison depends on neither the codec nor its bitrate. See journal/lossy-gate.md and journal/cosmetic-mask.md.
#pragma once

#include "imaging/cosmetic_mask.h"
#include "imaging/similarity.h"

namespace twinrender {

/// Differences are absolute, in 8-bit levels. A cell is 1/64 of the frame's width and 1/36 of its height, but at most
/// 8x8 px. With a mask, it is one of the mask's cells.
struct SignatureThresholds {
  float mean_luma_difference_max = 1.5F;
  float cell_luma_difference_max = 6;  ///< Of cell means. It also applies to alpha.
  float cell_chroma_difference_max = 3;
  float detail_ratio_max = 1.12F;  ///< Of the root mean square luma gradients in any of 16x9 areas.
};

struct SignatureScores {
  float mean_luma_difference = 0;
  float cell_luma_difference_max = 0;
  float cell_chroma_difference_max = 0;
  float detail_ratio_max = 1;
  float luma_offset = 0;  ///< The source's mean luma minus the twin's.
  ScoreRegions regions;
  float mean_luma = reference_luma;  ///< Of the source.

  [[nodiscard]] bool meets_thresholds(const SignatureThresholds& thresholds) const;
};

[[nodiscard]] SignatureScores create_signature_scores(float luma_offset, float mean_luma, const LocatedScore& luma,
                                                      const LocatedScore& chroma, const LocatedScore& detail_ratio);

/// Both are empty if the client has no pixels.
struct DecodedPair {
  ByteView source;
  ByteView twin;
};

/// Without a mask or alpha, 1,305 bytes for a small frame, 1,057 at 640x360 px and 3,753 at 1280x720 px.
[[nodiscard]] std::size_t get_signature_size(const FrameFormat& format);
/// Bounds every result of compute_signature() and encode_mask_signature().
[[nodiscard]] std::size_t get_signature_size_max(const FrameFormat& format);
/// Without a mask, each value sums cells that depend on tick, so that no two differences cancel in consecutive frames.
[[nodiscard]] Bytes compute_signature(const FrameFormat& format, ByteView frame, const CosmeticMask& mask = {},
                                      std::optional<api::Tick> tick = std::nullopt);
/// Returns a signature that holds only mask, for a frame whose pixels need none. It is empty unless mask is supplied.
[[nodiscard]] Bytes encode_mask_signature(const CosmeticMask& mask);
/// False for no signature, or one of encode_mask_signature().
[[nodiscard]] bool describes_pixels(ByteView signature);
/// True if both sum their cells, but not the same ones.
[[nodiscard]] bool have_different_foldings(ByteView source, ByteView twin);
/// A malformed signature masks nothing.
[[nodiscard]] CosmeticMask read_mask(const FrameFormat& format, ByteView signature);
/// Compares the frames outside both masks. Every score is infinite unless both signatures are well-formed results of
/// compute_signature(), either both with a mask or both without. In the second case, only pictures can locate a
/// difference of luma or chroma, whose region is otherwise the whole frame.
[[nodiscard]] SignatureScores compare_signatures(const FrameFormat& format, ByteView source, ByteView twin,
                                                 const DecodedPair& pictures = {});

}  // namespace twinrender
