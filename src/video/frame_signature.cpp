#include "video/frame_signature.h"

#include <isa-l/igzip_lib.h>

#include <cmath>
#include <limits>
#include <memory>
#include <stdexcept>

#include "video/signature/cell_signature.h"
#include "video/signature/folded_signature.h"

namespace twinrender {
namespace {

/// The first byte of a signature. The content of the last two kinds is a raw DEFLATE stream.
enum class SignatureKind : std::uint8_t { folded, mask, mask_and_cells };
/// From this value on, the first byte is that of a folded signature, and also its seed.
constexpr std::uint8_t seed_min = 128;
/// It is prime, so that frames at any regular interval get different seeds.
constexpr std::uint8_t seed_count = 127;

std::optional<std::uint8_t> find_seed(ByteView signature) {
  return !signature.empty() && signature[0] >= seed_min ? std::optional(signature[0]) : std::nullopt;
}

bool has_kind(ByteView signature, SignatureKind kind) {
  return !signature.empty() && signature[0] == static_cast<std::uint8_t>(kind);
}

bool is_folded(ByteView signature) {
  return has_kind(signature, SignatureKind::folded) || find_seed(signature);
}

std::size_t get_content_size(const FrameFormat& format, SignatureKind kind) {
  return get_mask_cell_count(format) + (kind == SignatureKind::mask_and_cells ? get_cell_signature_size(format) : 0);
}

/// DEFLATE stores incompressible input with a header of 5 bytes per 65,535.
std::size_t get_compressed_size_max(std::size_t content_size) {
  return content_size + 5 * (content_size / 65'535 + 1);
}

Bytes compress_content(SignatureKind kind, Bytes content) {
  Bytes signature(1 + get_compressed_size_max(content.size()), static_cast<std::uint8_t>(kind));
  const auto stream = std::make_unique_for_overwrite<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->level = 1;
  stream->end_of_stream = 1;
  stream->next_in = content.data();
  stream->avail_in = content.size();
  stream->next_out = &signature[1];
  stream->avail_out = signature.size() - 1;
  if (const int result = isal_deflate_stateless(stream.get()); result != COMP_OK) {
    throw std::runtime_error("isal_deflate_stateless() returned " + std::to_string(result));
  }
  signature.resize(1 + stream->total_out);
  return signature;
}

/// Returns no bytes unless signature is a well-formed one of kind.
Bytes decompress_content(const FrameFormat& format, ByteView signature, SignatureKind kind) {
  if (!has_kind(signature, kind)) {
    return {};
  }
  Bytes compressed(signature.begin() + 1, signature.end());
  Bytes content(get_content_size(format, kind));
  const auto state = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(state.get());
  state->next_in = compressed.data();
  state->avail_in = compressed.size();
  state->next_out = content.data();
  state->avail_out = content.size();
  return isal_inflate_stateless(state.get()) == ISAL_DECOMP_OK && state->avail_out == 0 ? content : Bytes{};
}

CosmeticMask get_mask(const FrameFormat& format, ByteView content) {
  return content.empty() ? CosmeticMask{} : CosmeticMask(format, content.first(get_mask_cell_count(format)));
}

}  // namespace

bool SignatureScores::meets_thresholds(const SignatureThresholds& thresholds) const {
  return mean_luma_difference <= scale_luma_limit(thresholds.mean_luma_difference_max, mean_luma) &&
         cell_luma_difference_max <= thresholds.cell_luma_difference_max &&
         cell_chroma_difference_max <= thresholds.cell_chroma_difference_max &&
         detail_ratio_max <= thresholds.detail_ratio_max;
}

SignatureScores create_signature_scores(float luma_offset, float mean_luma, const LocatedScore& luma,
                                        const LocatedScore& chroma, const LocatedScore& detail_ratio) {
  return {std::abs(luma_offset),
          luma.value,
          chroma.value,
          detail_ratio.value,
          luma_offset,
          {luma.region, chroma.region, detail_ratio.region},
          mean_luma};
}

std::size_t get_signature_size(const FrameFormat& format) {
  return 1 + get_folded_signature_size(format);
}

std::size_t get_signature_size_max(const FrameFormat& format) {
  return std::max(get_signature_size(format),
                  1 + get_compressed_size_max(get_content_size(format, SignatureKind::mask_and_cells)));
}

Bytes compute_signature(const FrameFormat& format, ByteView frame, const CosmeticMask& mask,
                        std::optional<api::Tick> tick) {
  if (!mask.is_supplied()) {
    Bytes signature{tick ? static_cast<std::uint8_t>(seed_min + *tick % seed_count)
                         : static_cast<std::uint8_t>(SignatureKind::folded)};
    append_folded_signature(format, frame, find_seed(signature), signature);
    return signature;
  }
  Bytes content(mask.get_cells().begin(), mask.get_cells().end());
  append_cell_signature(format, frame, content);
  return compress_content(SignatureKind::mask_and_cells, std::move(content));
}

Bytes encode_mask_signature(const CosmeticMask& mask) {
  return mask.is_supplied() ? compress_content(SignatureKind::mask, {mask.get_cells().begin(), mask.get_cells().end()})
                            : Bytes{};
}

bool describes_pixels(ByteView signature) {
  return !signature.empty() && !has_kind(signature, SignatureKind::mask);
}

bool have_different_foldings(ByteView source, ByteView twin) {
  return is_folded(source) && is_folded(twin) && source[0] != twin[0];
}

CosmeticMask read_mask(const FrameFormat& format, ByteView signature) {
  const SignatureKind kind = describes_pixels(signature) ? SignatureKind::mask_and_cells : SignatureKind::mask;
  return get_mask(format, decompress_content(format, signature, kind));
}

SignatureScores compare_signatures(const FrameFormat& format, ByteView source, ByteView twin,
                                   const DecodedPair& pictures) {
  if (is_folded(source) && source.size() == get_signature_size(format) && twin.size() == source.size() &&
      twin[0] == source[0]) {
    return compare_folded_signatures(format, source.subspan(1), twin.subspan(1), find_seed(source), pictures);
  }
  const Bytes source_content = decompress_content(format, source, SignatureKind::mask_and_cells);
  const Bytes twin_content = decompress_content(format, twin, SignatureKind::mask_and_cells);
  if (source_content.empty() || twin_content.empty()) {
    const LocatedScore infinite{std::numeric_limits<float>::infinity(), get_frame_region(format)};
    return create_signature_scores(infinite.value, reference_luma, infinite, infinite, infinite);
  }
  CosmeticMask mask = get_mask(format, source_content);
  mask.add_mask(get_mask(format, twin_content));
  const std::size_t offset = get_mask_cell_count(format);
  return compare_cell_signatures(format, ByteView(source_content).subspan(offset),
                                 ByteView(twin_content).subspan(offset), mask);
}

}  // namespace twinrender
