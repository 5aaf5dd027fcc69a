#include "imaging/test_frames.h"
#include "lossy_twin.h"
#include "support/simd_targets.h"

namespace twinrender {
namespace {

bool is_match(const FrameFormat& format, const Bytes& source, const Bytes& twin) {
  return compare_signatures(format, compute_signature(format, source), compute_signature(format, twin))
      .meets_thresholds({});
}

TEST(FrameSignature, has_its_size_and_the_same_bytes_on_every_target) {
  for (const FrameFormat& format : test_formats) {
    const Bytes frame = create_noise_frame(format, 1);
    const Bytes expected = compute_signature(format, frame);
    EXPECT_EQ(expected.size(), get_signature_size(format));
    run_on_each_simd_target([&] { EXPECT_EQ(compute_signature(format, frame), expected); });
    EXPECT_FALSE(compare_signatures(format, expected, ByteView(expected).subspan(1)).meets_thresholds({}));
  }
}

TEST(FrameSignature, detects_local_and_uniform_changes_of_each_plane) {
  constexpr FrameFormat format{640, 360, true};
  const Bytes source = create_noise_frame(format, 1, 100, 140);
  const std::size_t luma_size = format.get_luma_size();
  EXPECT_TRUE(is_match(format, source, adjust_luma(format, source, 1.005, 0)));
  // The offset, the divisor of the resolution and the local change. The area of 8x8 px straddles four cells.
  for (const auto& [offset, divisor, change] : {std::array<std::size_t, 3>{0, 1, 48},
                                                {luma_size, 2, 24},
                                                {luma_size * 5 / 4, 2, 24},
                                                {luma_size * 3 / 2, 1, 48}}) {
    Bytes local = source;
    for (std::size_t row = 196 / divisor; row < 204 / divisor; ++row) {
      for (std::size_t column = 316 / divisor; column < 324 / divisor; ++column) {
        local[offset + row * format.width / divisor + column] += change;
      }
    }
    EXPECT_FALSE(is_match(format, source, local)) << offset;
    Bytes uniform = source;
    std::ranges::for_each(std::span(uniform).subspan(offset, luma_size / divisor / divisor),
                          [](std::uint8_t& sample) { sample += 8; });
    EXPECT_FALSE(is_match(format, source, uniform)) << offset;
  }
}

TEST(FrameSignature, rejects_a_small_patch_at_every_alignment_and_frame_size) {
  for (const FrameFormat& format : {FrameFormat{640, 360}, {856, 480}, {1280, 720}, {1920, 1080}}) {
    const Bytes source = create_noise_frame(format, 1, 100, 140);
    EXPECT_TRUE(is_match(format, source, adjust_luma(format, source, 1, 1))) << format.width;
    // The plane's offset, the divisor of its resolution and the change of 8x8 px.
    for (const auto& [offset, divisor, change] :
         {std::array<std::size_t, 3>{0, 1, 13}, {format.get_luma_size(), 2, 7}}) {
      for (std::size_t corner = 232; corner < 240; corner += 2) {
        Bytes twin = source;
        for (std::size_t row = corner / divisor; row < (corner + 8) / divisor; ++row) {
          for (std::uint8_t& sample :
               std::span(twin).subspan(offset + (row * format.width + corner) / divisor, 8 / divisor)) {
            sample += change;
          }
        }
        EXPECT_FALSE(is_match(format, source, twin))
            << "width=" << format.width << " offset=" << offset << " corner=" << corner;
      }
    }
  }
}

TEST(FrameSignature, rejects_every_displacement_of_a_cell_within_six_frames) {
  constexpr FrameFormat format{512, 288};
  const Bytes background(format.get_frame_size(), 120);
  const auto draw_object = [&](std::size_t cell_index) {
    Bytes frame = background;
    for (std::size_t row = 0; row < 8; ++row) {
      std::fill_n(&frame[(cell_index / 64 * 8 + row) * format.width + cell_index % 64 * 8], 8, 160);
    }
    return frame;
  };
  const Bytes source = draw_object(0);
  const auto is_hidden = [&](const Bytes& twin, std::optional<api::Tick> tick) {
    return compare_signatures(format, compute_signature(format, source, {}, tick),
                              compute_signature(format, twin, {}, tick))
               .cell_luma_difference_max <= SignatureThresholds{}.cell_luma_difference_max;
  };
  int hidden_count = 0;
  for (std::size_t cell_index = 1; cell_index < 64 * 36; ++cell_index) {
    const Bytes twin = draw_object(cell_index);
    hidden_count += is_hidden(twin, std::nullopt) ? 1 : 0;
    const api::Tick step = 1 + cell_index % 3;
    EXPECT_FALSE(std::ranges::all_of(std::array{0, 1, 2, 3, 4, 5}, [&](api::Tick index) {
      return is_hidden(twin, cell_index + index * step);
    })) << cell_index;
  }
  EXPECT_GT(hidden_count, 0) << "the fixed folding no longer shows the fault";
  EXPECT_TRUE(is_hidden(source, 7));
  EXPECT_TRUE(have_different_foldings(compute_signature(format, source, {}, 7), compute_signature(format, source)));
}

TEST(FrameSignature, rejects_a_wrong_exposure_of_a_dark_frame) {
  constexpr FrameFormat format{640, 360};
  const Bytes source = create_noise_frame(format, 1, 40, 80);
  const Bytes twin = adjust_luma(format, source, 1.0225, 0);
  EXPECT_FALSE(is_match(format, source, twin));
  EXPECT_FALSE(compare_frames(format, source, twin).meets_thresholds({}));
  EXPECT_TRUE(is_match(format, source, adjust_luma(format, source, 1.005, 0)));
}

TEST(FrameSignature, rejects_a_panel_at_every_difference_above_the_limit) {
  constexpr FrameFormat format{256, 144, true};
  const std::size_t luma_size = format.get_luma_size();
  const Bytes source(format.get_frame_size());
  // The offset of each plane and the divisor of its resolution. The panel covers 2x2 cells.
  for (const auto& [offset, divisor] :
       {std::array<std::size_t, 2>{0, 1}, {luma_size, 2}, {luma_size * 5 / 4, 2}, {luma_size * 3 / 2, 1}}) {
    for (int difference = 7; difference <= 255; ++difference) {
      Bytes twin = source;
      for (std::size_t row = 0; row < 8 / divisor; ++row) {
        std::fill_n(&twin[offset + row * format.width / divisor], 8 / divisor, difference);
      }
      EXPECT_FALSE(is_match(format, source, twin)) << "offset=" << offset << " difference=" << difference;
    }
  }
}

TEST(FrameSignature, differences_in_bands_of_rows_do_not_cancel) {
  constexpr FrameFormat format{128, 72, true};
  const Bytes source(format.get_frame_size(), 128);
  for (const std::array<int, 4>& differences : {std::array{10, 10, 0, 0}, {99, 99, -99, -99}, {99, -99, -99, 99}}) {
    Bytes twin = source;
    const std::span alpha = std::span(twin).last(format.get_luma_size());
    for (std::size_t index = 0; index < alpha.size(); ++index) {
      alpha[index] += differences.at(index * differences.size() / alpha.size());
    }
    EXPECT_FALSE(is_match(format, source, twin)) << testing::PrintToString(differences);
  }
}

TEST(FrameSignature, transparent_pixels_do_not_dilute_the_mean) {
  EXPECT_FALSE(is_match(alpha_format, create_overlay_frame(100), create_overlay_frame(103)));
}

TEST(LossyGate, rejects_every_visible_defect_and_accepts_healthy_twins) {
  std::uint32_t seed = 0;
  for (const Surroundings& surroundings : all_surroundings) {
    const LossyTwinExperiment experiment(seed++, surroundings, 3);
    for (const char* defect : gate_defects) {
      EXPECT_FALSE(LossyTwinExperiment::has_consecutive_matches(experiment.score_twin(defect))) << defect;
    }
    for (const auto& [defect, bitrate_kbit_per_s] : {std::pair{"", 600}, {"pixel_noise", 1500}}) {
      const LossyHandover handover = experiment.run_handover(defect, bitrate_kbit_per_s);
      EXPECT_TRUE(handover.frame_count) << surroundings << " " << defect;
      EXPECT_LE(handover.flicker, 1) << surroundings << " " << defect;
    }
  }
}

TEST(LossyGate, stays_closed_while_the_decoded_pictures_differ) {
  const VideoClip clip = render_clip(1, crowd, 30, 3);
  VideoStream source("h264", clip.format);
  VideoStream starved_twin("h264", clip.format);
  for (Tick tick = 1; tick <= 30; ++tick) {
    source.transmit_frame(clip.get_input(tick, {3000}));
    starved_twin.transmit_frame(clip.get_input(tick, {20}));
  }
  EXPECT_GT(
      Transition(clip.format, source.picture, starved_twin.picture, true, lossy_block_offset_max).predict_flicker(), 1);
}

}  // namespace
}  // namespace twinrender
