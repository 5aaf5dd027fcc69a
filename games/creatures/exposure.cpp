#include "creatures/exposure.h"

#include "creatures/integer_math.h"

namespace twinrender::creatures {
namespace {

constexpr int time_constant_tick_count = 30;
constexpr int target_mean_luma = 128;
constexpr int probe_column_count = 16;
constexpr int probe_row_count = 4;
constexpr int gamma_error_max = 50;

int derive_gamma_error(std::string_view site_id) {
  std::uint32_t hash = 0;
  for (const unsigned char character : site_id) {
    hash = hash_integer(std::uint64_t{hash} << 8U | character);
  }
  return static_cast<int>(hash % (2 * gamma_error_max + 1)) - gamma_error_max;
}

int sum_probe(const Camera& camera) {
  constexpr int row_step = frame_height / probe_row_count;
  constexpr int column_step = frame_width / probe_column_count;
  const Panorama& panorama = get_panorama();
  int sum = 0;
  for (int row = row_step / 4; row < frame_height; row += row_step) {
    if (camera.top + row >= horizon_row) {
      sum += probe_column_count * panorama.tile_lumas[camera.top + row][0];
      continue;
    }
    for (int column = column_step / 2; column < frame_width; column += column_step) {
      sum += panorama.luma[camera.top + row][camera.left + column];
    }
  }
  return sum;
}

}  // namespace

Exposure::Exposure(std::string_view site_id) : gamma_error_(derive_gamma_error(site_id)) {}

void Exposure::advance(const Camera& camera) {
  const int metered_gain = gain_unit / sum_probe(camera) * (target_mean_luma * probe_column_count * probe_row_count);
  gain_ += (std::min(metered_gain, 7 * gain_unit / 4) - gain_) / time_constant_tick_count;
}

ToneCurve Exposure::get_tone_curve() const {
  // For a small error e, x^(1 + e) is x - e * x * ln(1 / x). The parabola x - 1.47 * e * x * (1 - x) has the same peak.
  const int gain = gain_ / (gain_unit / tone_unit);
  const int slope_loss = gain * gamma_error_ * 147 / 1'000'000;
  return {static_cast<std::uint16_t>(gain - slope_loss), static_cast<std::int16_t>(-slope_loss * gain / tone_unit)};
}

}  // namespace twinrender::creatures
