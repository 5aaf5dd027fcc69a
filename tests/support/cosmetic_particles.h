// Particles that differ between twins, and the gate's verdict on frames that show them.
#pragma once

#include <random>

#include "client/gate/similarity_gate.h"

namespace twinrender {

/// What a client compares.
enum class GateInput : std::uint8_t { pixels, signatures_and_pixels, signatures };

/// White squares of 1/32 of the frame's width that fall from random positions.
class CosmeticParticles {
 public:
  CosmeticParticles(const FrameFormat& format, std::uint32_t seed, std::size_t count)
      : format_(format), seed_(seed), count_(count) {}

  /// Draws the particles of tick into frame, and returns their mask, with one byte per pixel.
  Bytes draw_particles(api::Tick tick, MutableByteView frame) const {
    Bytes mask(format_.get_luma_size());
    std::mt19937 random(seed_);
    const std::size_t size = format_.width / 32;
    for (std::size_t index = 0; index < count_; ++index) {
      const std::size_t left = random() % (format_.width - size + 1);
      const std::size_t top = (random() + tick * size / 4) % (format_.height - size + 1);
      for (std::size_t row = top; row < top + size; ++row) {
        for (std::size_t column = left; column < left + size; ++column) {
          frame[row * format_.width + column] = 255;
          frame[format_.get_luma_size() + row / 2 * format_.width / 2 + column / 2] = 90;
          mask[row * format_.width + column] = 1;
        }
      }
    }
    return mask;
  }

 private:
  FrameFormat format_;
  std::uint32_t seed_;
  std::size_t count_;
};

/// Returns pixels as a client receives them from a lossless codec. An empty mask stands for none.
inline DecodedFrame create_compared_frame(const FrameFormat& format, ByteView pixels, ByteView pixel_mask,
                                          GateInput input) {
  const CosmeticMask mask = CosmeticMask::create_from_pixels(format, pixel_mask);
  DecodedFrame frame{.signature = input == GateInput::pixels ? encode_mask_signature(mask)
                                                             : compute_signature(format, pixels, mask)};
  if (input != GateInput::signatures) {
    frame.pixels.assign(pixels.begin(), pixels.end());
  }
  return frame;
}

inline ComparisonSettings create_comparison_settings(const FrameFormat& format, GateInput input) {
  return input == GateInput::pixels ? ComparisonSettings{format, SimilarityThresholds{}}
                                    : ComparisonSettings{format, SignatureThresholds{}};
}

/// Adds particle_count masked particles to each frame, at positions that depend on seed and differ between the streams.
/// Returns the index of the pair that opens the gate.
inline std::optional<std::size_t> run_masked_gate(const FrameFormat& format, std::span<const Bytes> source_frames,
                                                  std::span<const Bytes> twin_frames, GateInput input,
                                                  std::uint32_t seed, std::size_t particle_count) {
  SimilarityGate gate;
  for (std::size_t index = 0; index < twin_frames.size(); ++index) {
    const Tick tick = index + 1;
    const auto add_particles = [&](Bytes pixels, std::uint32_t particle_seed) {
      const Bytes mask = CosmeticParticles(format, particle_seed, particle_count).draw_particles(index, pixels);
      return create_compared_frame(format, pixels, mask, input);
    };
    gate.add_pair(tick,
                  compare_pair(create_comparison_settings(format, input), add_particles(source_frames[index], 2 * seed),
                               add_particles(twin_frames[index], 2 * seed + 1), gate.needs_transition()));
    if (gate.is_open(tick)) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace twinrender
