#pragma once

#include <fmt/format.h>

#include <array>

#include "imaging/frame_region.h"
#include "protocol/enum_names.h"

namespace twinrender {

/// The limits of docs/gate.md.
enum class GateLimit : std::uint8_t {
  mean_luma_difference_max,
  block_luma_difference_max,
  block_chroma_difference_max,
  window_ssim_min,
  cell_luma_difference_max,
  cell_chroma_difference_max,
  detail_ratio_max,
  flicker_max,
  masked_ratio_max,
};
inline constexpr auto gate_limit_names = std::to_array<std::string_view>(
    {"mean_luma_difference_max", "block_luma_difference_max", "block_chroma_difference_max", "window_ssim_min",
     "cell_luma_difference_max", "cell_chroma_difference_max", "detail_ratio_max", "flicker_max", "masked_ratio_max"});

constexpr std::string_view get_name(GateLimit value) {
  return get_enum_name(gate_limit_names, value);
}

/// Why a pair of frames did not open the similarity gate.
struct GateFailure {
  GateLimit limit{};
  float threshold = 0;
  float value = 0;
  FrameRegion region;  ///< Where value was measured.

  static void visit_fields(auto& self, auto& visit) { visit(self.limit, self.threshold, self.value, self.region); }
};

/// Returns WIDTHxHEIGHT+LEFT+TOP, as in an X11 geometry.
inline std::string format_region(const FrameRegion& region) {
  return fmt::format("{}x{}+{}+{}", region.width, region.height, region.left, region.top);
}

inline std::string describe_gate_failure(const GateFailure& failure) {
  return fmt::format("{} is {:.3g}, but region {} has {:.3g}", get_name(failure.limit), failure.threshold,
                     format_region(failure.region), failure.value);
}

}  // namespace twinrender
