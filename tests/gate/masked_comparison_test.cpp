#include <gmock/gmock.h>

#include "imaging/test_frames.h"
#include "support/cosmetic_particles.h"
#include "video/lossy_twin.h"

namespace twinrender {
namespace {

/// plane_index is 0 for luma, 1 for U, 2 for V and 3 for alpha.
Bytes add_patch(const FrameFormat& format, Bytes frame, const FrameRegion& region, int change,
                std::size_t plane_index = 0) {
  const std::size_t divisor = plane_index == 1 || plane_index == 2 ? 2 : 1;
  const std::size_t offset = std::array<std::size_t, 4>{0, 4, 5, 6}.at(plane_index) * format.get_luma_size() / 4;
  for (std::size_t row = region.top / divisor; row < (region.top + region.height) / divisor; ++row) {
    for (std::size_t column = region.left / divisor; column < (region.left + region.width) / divisor; ++column) {
      frame.at(offset + row * format.width / divisor + column) += change;
    }
  }
  return frame;
}

Bytes create_mask(const FrameFormat& format, const FrameRegion& region = {}) {
  return add_patch(format, Bytes(format.get_luma_size()), region, 1);
}

bool do_regions_overlap(const FrameRegion& first, const FrameRegion& second) {
  return first.left < second.left + second.width && second.left < first.left + first.width &&
         first.top < second.top + second.height && second.top < first.top + first.height;
}

class MaskedComparisonTest : public testing::TestWithParam<std::tuple<GateInput, FrameFormat>> {
 protected:
  ComparisonResult compare_masked_frames(const Bytes& source, const Bytes& source_mask, const Bytes& twin,
                                         const Bytes& twin_mask) const {
    return compare_pair(create_comparison_settings(format, input),
                        create_compared_frame(format, source, source_mask, input),
                        create_compared_frame(format, twin, twin_mask, input), true);
  }

  const GateInput input = std::get<0>(GetParam());
  const FrameFormat format = std::get<1>(GetParam());
  const Bytes background = create_noise_frame(format, 1, 100, 110);
  const FrameRegion source_particle{0, 21, 4, 4};
  const FrameRegion twin_particle{90, 42, 4, 4};
  const Bytes source_frame = add_patch(format, background, source_particle, 120);
  const Bytes twin_frame = add_patch(format, background, twin_particle, 120);
};

TEST_P(MaskedComparisonTest, a_particle_passes_only_if_its_own_frame_masks_it) {
  const Bytes source_mask = create_mask(format, source_particle);
  const Bytes twin_mask = create_mask(format, twin_particle);
  const ComparisonResult result = compare_masked_frames(source_frame, source_mask, twin_frame, twin_mask);
  EXPECT_TRUE(result.is_match && result.transition && !result.failure);
  EXPECT_FALSE(compare_masked_frames(source_frame, {}, twin_frame, {}).is_match);
  EXPECT_FALSE(compare_masked_frames(source_frame, source_mask, twin_frame, create_mask(format)).is_match);
  EXPECT_FALSE(compare_masked_frames(source_frame, create_mask(format), twin_frame, twin_mask).is_match);
}

TEST_P(MaskedComparisonTest, a_patch_beside_the_mask_is_rejected_and_located_in_every_plane) {
  const FrameRegion masked{32, 24, 32, 24};
  const bool has_pixel_limits = input == GateInput::pixels;
  for (std::size_t plane_index = 0; plane_index < (format.has_alpha ? 4 : 3); ++plane_index) {
    const GateLimit expected_limit =
        plane_index == 1 || plane_index == 2
            ? (has_pixel_limits ? GateLimit::block_chroma_difference_max : GateLimit::cell_chroma_difference_max)
            : (has_pixel_limits ? GateLimit::block_luma_difference_max : GateLimit::cell_luma_difference_max);
    for (const FrameRegion& patch : {FrameRegion{24, 26, 8, 8}, {64, 28, 8, 8}, {42, 16, 8, 8}, {44, 48, 8, 8}}) {
      const ComparisonResult result =
          compare_masked_frames(add_patch(format, background, masked, 90, plane_index), create_mask(format, masked),
                                add_patch(format, background, patch, 14, plane_index), create_mask(format));
      ASSERT_TRUE(!result.is_match && result.failure) << "plane_index=" << plane_index << " " << format_region(patch);
      EXPECT_EQ(result.failure->limit, expected_limit) << describe_gate_failure(*result.failure);
      EXPECT_TRUE(do_regions_overlap(result.failure->region, patch)) << describe_gate_failure(*result.failure);
      EXPECT_LE(result.failure->region.width, 16);
    }
  }
}

TEST_P(MaskedComparisonTest, a_failure_without_a_mask_names_a_region_that_has_the_difference) {
  const FrameRegion patch{80, 48, 8, 8};
  const GateFailure failure =
      compare_masked_frames(background, {}, add_patch(format, background, patch, 60), {}).failure.value();
  EXPECT_TRUE(do_regions_overlap(failure.region, patch)) << describe_gate_failure(failure);
  EXPECT_EQ(failure.region == get_frame_region(format), input == GateInput::signatures);
  EXPECT_GT(failure.value, failure.threshold);
}

TEST_P(MaskedComparisonTest, the_masked_area_does_not_dilute_the_mean) {
  const Bytes mask = create_mask(format, create_region(0, 0, format.width / 2, format.height));
  const GateFailure failure =
      compare_masked_frames(background, mask, adjust_luma(format, background, 1, 2), mask).failure.value();
  EXPECT_EQ(failure.limit, GateLimit::mean_luma_difference_max);
  EXPECT_NEAR(failure.value, 2, 0.01);
}

TEST_P(MaskedComparisonTest, both_masks_together_cover_at_most_half_of_the_frame) {
  const Bytes source_mask = create_mask(format, create_region(0, 0, format.width / 4, format.height));
  const auto compare_with_twin_mask = [&](std::size_t width) {
    return compare_masked_frames(background, source_mask, background,
                                 create_mask(format, create_region(format.width / 4, 0, width, format.height)));
  };
  EXPECT_TRUE(compare_with_twin_mask(format.width / 4).is_match);
  const ComparisonResult result = compare_with_twin_mask(format.width / 4 + 1);
  EXPECT_FALSE(result.is_match || result.transition);
  EXPECT_EQ(result.failure.value().limit, GateLimit::masked_ratio_max);
  EXPECT_EQ(result.failure.value().region,
            create_region(0, 0, format.width / 2 + get_mask_cell_size(format), format.height));
}

TEST_P(MaskedComparisonTest, a_mask_does_not_excuse_unequal_states) {
  const Bytes mask = create_mask(format, source_particle);
  for (const FrameHeader& twin_header : {FrameHeader{.state_hash = 1}, FrameHeader{.input_digest = 1}}) {
    SimilarityGate gate;
    gate.compare_state({}, twin_header);
    for (Tick tick = 1; tick <= required_match_count; ++tick) {
      gate.add_pair(tick, compare_masked_frames(background, mask, background, mask));
    }
    EXPECT_FALSE(gate.is_open(required_match_count));
  }
}

TEST_P(MaskedComparisonTest, a_damaged_signature_hides_nothing) {
  const DecodedFrame source = create_compared_frame(format, source_frame, create_mask(format, source_particle), input);
  const DecodedFrame twin = create_compared_frame(format, twin_frame, create_mask(format, twin_particle), input);
  for (const std::size_t size : {std::size_t{1}, twin.signature.size() / 2, twin.signature.size() - 3}) {
    DecodedFrame truncated = twin;
    truncated.signature.resize(size);
    EXPECT_FALSE(compare_pair(create_comparison_settings(format, input), source, truncated, true).is_match) << size;
  }
}

INSTANTIATE_TEST_SUITE_P(All, MaskedComparisonTest,
                         testing::Combine(testing::Values(GateInput::pixels, GateInput::signatures_and_pixels,
                                                          GateInput::signatures),
                                          testing::Values(opaque_format, FrameFormat{640, 360, true})));

TEST(MaskedSignature, of_incompressible_cells_stays_within_its_bound) {
  std::vector<FrameFormat> formats(test_formats.begin(), test_formats.end());
  formats.push_back({1920, 1080, true});
  for (const FrameFormat& format : formats) {
    const Bytes frame = create_noise_frame(format, 1);
    const CosmeticMask mask(format, ByteView(create_noise_frame(format, 2, 0, 1)).first(get_mask_cell_count(format)));
    const Bytes signature = compute_signature(format, frame, mask);
    EXPECT_LE(signature.size(), get_signature_size_max(format));
    EXPECT_TRUE(compare_signatures(format, signature, signature).meets_thresholds({})) << format.width;
    EXPECT_THAT(read_mask(format, encode_mask_signature(mask)).get_cells(),
                testing::ElementsAreArray(mask.get_cells()));
    EXPECT_FALSE(compare_signatures(format, signature, compute_signature(format, frame)).meets_thresholds({}));
  }
}

TEST(MaskedTransition, reports_the_flicker_of_the_whole_frame_too) {
  const Bytes background = create_noise_frame(opaque_format, 1, 100, 110);
  const FrameRegion particle{16, 16, 8, 8};
  const Bytes source = add_patch(opaque_format, adjust_luma(opaque_format, background, 1, 1), particle, 60);
  for (const float block_offset_max : {0.0F, lossy_block_offset_max}) {
    Transition transition(opaque_format, source, background, true, block_offset_max, {}, motion_radius_max,
                          CosmeticMask::create_from_pixels(opaque_format, create_mask(opaque_format, particle)));
    for (Tick ticks_after = 1; !transition.is_finished(); ++ticks_after) {
      Bytes frame = background;
      transition.apply(ticks_after, frame);
      // The source's particle leaves no trace.
      EXPECT_LE(frame[20 * opaque_format.width + 20] - background[20 * opaque_format.width + 20], 1);
    }
    EXPECT_NEAR(transition.get_flicker(), 3.0 / 17, 1.0 / 16);
    EXPECT_NEAR(transition.get_frame_flicker(), 20, 0.5);
  }
}

TEST(MaskedTransition, a_masked_white_effect_limits_no_offset_and_counts_only_in_the_whole_frame) {
  const Bytes background(opaque_format.get_frame_size(), 100);
  const FrameRegion coding_error{32, 16, 8, 8};
  const FrameRegion effect{16, 16, 8, 8};
  const auto create_cosmetic_mask = [](const FrameRegion& region) {
    return CosmeticMask::create_from_pixels(opaque_format, create_mask(opaque_format, region));
  };
  const Bytes twin = add_patch(opaque_format, background, effect, 155);
  const Bytes source = add_patch(opaque_format, twin, coding_error, 12);
  const Bytes next_frame = add_patch(opaque_format, background, coding_error, 155);
  const std::array later_frames{LaterFrame{next_frame, create_cosmetic_mask(coding_error)}};
  EXPECT_GT(Transition(opaque_format, source, twin, true, lossy_block_offset_max).predict_flicker(), 1);
  Transition transition(opaque_format, source, twin, true, lossy_block_offset_max, later_frames, motion_radius_max,
                        create_cosmetic_mask(effect));
  EXPECT_LE(transition.predict_flicker(), lossy_predicted_flicker_max);
  for (Tick ticks_after = 1; !transition.is_finished(); ++ticks_after) {
    Bytes frame = ticks_after == 1 ? next_frame : background;
    transition.apply(ticks_after, frame, ticks_after == 1 ? later_frames[0].mask : create_cosmetic_mask({}));
  }
  EXPECT_LE(transition.get_flicker(), 1);
  EXPECT_NEAR(transition.get_frame_flicker(), 4, 0.1);
}

TEST(SignaturesAlone, give_the_application_a_decaying_luma_offset) {
  const Bytes twin = create_noise_frame(opaque_format, 1, 100, 110);
  const Transition transition =
      compare_pair(
          create_comparison_settings(opaque_format, GateInput::signatures),
          create_compared_frame(opaque_format, adjust_luma(opaque_format, twin, 1, -1), {}, GateInput::signatures),
          create_compared_frame(opaque_format, twin, {}, GateInput::signatures), true)
          .transition.value()
          .get_view(0);
  EXPECT_NEAR(transition.get_luma_correction(1).offset, -16.0 / 17, 0.01);
  EXPECT_EQ(transition.get_luma_correction(1).gain, 1);
  EXPECT_EQ(transition.get_luma_correction(transition.get_final_tick()).offset, 0);
}

void expect_only_visible_defects_rejected(const auto& experiment, std::uint32_t seed, std::size_t particle_count) {
  const std::vector<Bytes> source_frames = experiment.get_source_window();
  const auto count_open_gates = [&](const char* defect) {
    const std::vector<Bytes> twin_frames = experiment.render_twin_window(defect);
    return std::ranges::count_if(
        std::array{GateInput::pixels, GateInput::signatures_and_pixels, GateInput::signatures}, [&](GateInput input) {
          return run_masked_gate(experiment.get_format(), source_frames, twin_frames, input, seed, particle_count)
              .has_value();
        });
  };
  for (const char* defect : gate_defects) {
    EXPECT_EQ(count_open_gates(defect), 0) << defect;
  }
  EXPECT_EQ(count_open_gates(""), 3);
  EXPECT_EQ(count_open_gates("pixel_noise"), 3);
}

TEST(MaskedGate, rejects_every_visible_defect_and_accepts_healthy_twins) {
  for (std::uint32_t seed = 0; const Surroundings& surroundings : all_surroundings) {
    SCOPED_TRACE(surroundings.name);
    expect_only_visible_defects_rejected(TwinExperiment(seed, surroundings), seed, 4);
    expect_only_visible_defects_rejected(LossyTwinExperiment(seed, surroundings, 4), seed, 16);
    ++seed;
  }
}

}  // namespace
}  // namespace twinrender
