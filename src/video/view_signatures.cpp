#include "video/view_signatures.h"

#include <cstring>

namespace twinrender {
namespace {

/// Precedes each signature but the last, little-endian.
using SignatureSize = std::uint32_t;

}  // namespace

std::size_t get_signature_size_max(const FrameViews& views) {
  return views.count * get_signature_size_max(views.get_view_format()) + (views.count - 1) * sizeof(SignatureSize);
}

Bytes compute_view_signatures(const FrameViews& views, ByteView frame, ByteView mask_pixels,
                              bool should_describe_pixels, std::optional<api::Tick> tick) {
  const FrameFormat format = views.get_view_format();
  Bytes signatures;
  Bytes storage;
  for (std::size_t index = 0; index < views.count; ++index) {
    const CosmeticMask mask = CosmeticMask::create_from_pixels(format, views.get_rows(mask_pixels, index));
    const Bytes signature = should_describe_pixels
                                ? compute_signature(format, views.extract_view(frame, index, storage), mask, tick)
                                : encode_mask_signature(mask);
    if (index + 1 < views.count && !signature.empty()) {
      const auto size = static_cast<SignatureSize>(signature.size());
      signatures.resize(signatures.size() + sizeof size);
      std::memcpy(&signatures[signatures.size() - sizeof size], &size, sizeof size);
    }
    signatures.insert(signatures.end(), signature.begin(), signature.end());
  }
  return signatures;
}

ByteView get_view_signature(const FrameViews& views, ByteView signatures, std::size_t view_index) {
  for (std::size_t index = 0; index + 1 < views.count; ++index) {
    SignatureSize size = 0;
    if (signatures.size() < sizeof size) {
      return {};
    }
    std::memcpy(&size, signatures.data(), sizeof size);
    signatures = signatures.subspan(sizeof size);
    if (size > signatures.size()) {
      return {};
    }
    if (index == view_index) {
      return signatures.first(size);
    }
    signatures = signatures.subspan(size);
  }
  return signatures;
}

std::vector<CosmeticMask> read_view_masks(const FrameViews& views, ByteView signatures) {
  std::vector<CosmeticMask> masks;
  masks.reserve(views.count);
  for (std::size_t index = 0; index < views.count; ++index) {
    masks.push_back(read_mask(views.get_view_format(), get_view_signature(views, signatures, index)));
  }
  return masks;
}

}  // namespace twinrender
