// Each view of a frame has its own signature, so that the gate's limits apply to each eye as they do to a mono frame.
#pragma once

#include "imaging/frame_views.h"
#include "video/frame_signature.h"

namespace twinrender {

/// Bounds every result of compute_view_signatures().
[[nodiscard]] std::size_t get_signature_size_max(const FrameViews& views);
/// mask_pixels is as for CosmeticMask::create_from_pixels(). Without should_describe_pixels, the signatures hold only
/// the masks. The result is empty if they all are. See compute_signature() for tick.
[[nodiscard]] Bytes compute_view_signatures(const FrameViews& views, ByteView frame, ByteView mask_pixels,
                                            bool should_describe_pixels, std::optional<api::Tick> tick = std::nullopt);
/// Returns no bytes if signatures is empty or malformed.
[[nodiscard]] ByteView get_view_signature(const FrameViews& views, ByteView signatures, std::size_t view_index);
/// Returns read_mask() of each view.
[[nodiscard]] std::vector<CosmeticMask> read_view_masks(const FrameViews& views, ByteView signatures);

}  // namespace twinrender
