#include "client/gate/similarity_gate.h"

#include <gtest/gtest.h>

#include <numeric>

namespace twinrender {
namespace {

class SimilarityGateTest : public testing::Test {
 protected:
  SimilarityGateTest() { std::iota(pixels.begin(), pixels.end(), 0); }

  /// Compares the next count ticks. change_twin alters each twin frame.
  void compare_ticks(int count, const std::function<void(FrameHeader&, Bytes&)>& change_twin = {}) {
    for (int index = 0; index < count; ++index) {
      ++tick;
      FrameHeader source{.tick = tick, .state_tick = tick, .state_hash = tick.get_value() * 7};
      FrameHeader twin = source;
      source.edge_delay_ms = source_delay_ms;
      Bytes twin_pixels = pixels;
      if (change_twin) {
        change_twin(twin, twin_pixels);
      }
      gate.compare_state(source, twin);
      gate.add_pair(tick, compare_pair({format}, {.header = source, .pixels = {pixels.begin(), pixels.end()}},
                                       {.header = twin, .pixels = {twin_pixels.begin(), twin_pixels.end()}},
                                       gate.needs_transition()));
    }
  }

  static constexpr FrameFormat format{16, 8};
  SimilarityGate gate;
  Bytes pixels = Bytes(format.get_frame_size());
  Tick tick = 100;
  std::uint8_t source_delay_ms = 0;
};

TEST_F(SimilarityGateTest, opens_after_six_matches_and_only_for_the_last_pair) {
  compare_ticks(5);
  EXPECT_FALSE(gate.is_open(tick));
  compare_ticks(1);
  EXPECT_TRUE(gate.is_open(tick));
  EXPECT_FALSE(gate.is_open(tick + 1));
}

TEST_F(SimilarityGateTest, different_records_close_it_unless_an_edge_sends_no_hash_of_them) {
  const FrameHeader source{.tick = tick, .state_tick = tick, .records_hash = 1};
  FrameHeader twin = source;
  for (const std::uint64_t records_hash : {1, 0, 2}) {
    twin.records_hash = records_hash;
    gate.compare_state(source, twin);
    compare_ticks(6);
    EXPECT_EQ(gate.is_open(tick), records_hash != 2);
  }
}

TEST_F(SimilarityGateTest, a_missing_tick_restarts_the_count) {
  compare_ticks(5);
  ++tick;
  compare_ticks(5);
  EXPECT_FALSE(gate.is_open(tick));
}

TEST_F(SimilarityGateTest, a_lossy_pair_without_signatures_continues_a_run_but_does_not_count) {
  const auto compare_lossy_ticks = [&](int count, const Bytes& signature) {
    for (int index = 0; index < count; ++index) {
      const DecodedFrame frame{.signature = signature, .pixels = {pixels.begin(), pixels.end()}};
      gate.add_pair(++tick, compare_pair({format, SignatureThresholds{}}, frame, frame, gate.needs_transition()));
    }
  };
  for (std::uint32_t count = 0; count < required_match_count; ++count) {
    compare_lossy_ticks(10, {});
    EXPECT_FALSE(gate.is_open(tick));
    compare_lossy_ticks(1, compute_signature(format, pixels));
  }
  EXPECT_TRUE(gate.is_open(tick));
  compare_lossy_ticks(1, {});
  EXPECT_FALSE(gate.is_open(tick));
}

TEST_F(SimilarityGateTest, a_lossy_switch_waits_if_a_decoded_later_frame_would_clip_its_blend) {
  const auto create_frame = [&](int luma) {
    return std::make_shared<const DecodedFrame>(
        DecodedFrame{.signature = compute_signature(format, pixels), .pixels = AlignedBytes(pixels.size(), luma)});
  };
  const auto is_accepted = [&](int source_luma, int later_luma) {
    const std::array later_frames{create_frame(128), create_frame(later_luma), create_frame(128)};
    return compare_pair({format, SignatureThresholds{}}, *create_frame(source_luma), *create_frame(128), true,
                        later_frames)
        .transition.has_value();
  };
  EXPECT_FALSE(is_accepted(132, 255));
  EXPECT_TRUE(is_accepted(132, 0));
  EXPECT_FALSE(is_accepted(124, 0));
  EXPECT_TRUE(is_accepted(124, 255));
}

TEST_F(SimilarityGateTest, a_still_white_block_beside_a_large_offset_delays_a_lossy_switch_but_does_not_prevent_it) {
  constexpr FrameFormat wide_format{128, 8};
  pixels.resize(wide_format.get_frame_size());
  const auto create_frame = [&](std::uint8_t luma) {
    DecodedFrame frame{.signature = compute_signature(wide_format, pixels), .pixels = AlignedBytes(pixels.size(), 255)};
    for (std::size_t row = 0; row < 8; ++row) {
      std::fill_n(&frame.pixels[row * wide_format.width], 8, luma);
    }
    return frame;
  };
  const Tick first_tick = tick;
  while (!gate.is_open(tick) && tick < first_tick + 180) {
    gate.add_pair(++tick, compare_pair({wide_format, SignatureThresholds{}, gate.get_motion_radius()},
                                       create_frame(140), create_frame(128), gate.needs_transition()));
  }
  EXPECT_GT(tick, first_tick + 90);
  EXPECT_LT(tick, first_tick + 150);
}

TEST_F(SimilarityGateTest, a_source_frame_of_an_older_state_neither_counts_nor_opens_nor_restarts) {
  compare_ticks(6);
  compare_ticks(1, [](FrameHeader& header, Bytes&) { header.state_tick += 1; });
  EXPECT_FALSE(gate.is_open(tick));
  compare_ticks(1);
  EXPECT_TRUE(gate.is_open(tick));
  EXPECT_EQ(gate.get_match_count(), 7U);
}

TEST_F(SimilarityGateTest, a_source_frame_of_an_older_pose_neither_counts_nor_opens_nor_restarts) {
  compare_ticks(6);
  compare_ticks(1, [](FrameHeader& header, Bytes&) { header.pose = {{.yaw = 1}, tick_period}; });
  EXPECT_FALSE(gate.is_open(tick));
  compare_ticks(1);
  EXPECT_TRUE(gate.is_open(tick));
  EXPECT_EQ(gate.get_match_count(), 7U);
}

TEST_F(SimilarityGateTest, pairs_that_were_not_compared_never_open_it) {
  source_delay_ms = 50;
  compare_ticks(5);
  compare_ticks(20, [](FrameHeader& header, Bytes&) { header.pose = {{.yaw = 1}, tick_period}; });
  EXPECT_EQ(gate.get_match_count(), 5U);
  EXPECT_FALSE(gate.is_open(tick));
}

TEST_F(SimilarityGateTest, a_stall_of_the_source_does_not_excuse_an_older_state_or_pose_of_the_twin) {
  source_delay_ms = 50;
  const std::array<std::function<void(FrameHeader&, Bytes&)>, 3> changes{
      [](FrameHeader& header, Bytes&) { header.state_tick -= 1; },
      [](FrameHeader& header, Bytes&) { header.pose = {{.yaw = 1}, -tick_period}; },
      [](FrameHeader& header, Bytes&) {
        header.state_tick += 1;
        header.pose = {{.yaw = 1}, -tick_period};
      }};
  for (const auto& change : changes) {
    compare_ticks(5);
    compare_ticks(20, change);
    compare_ticks(1);
    EXPECT_EQ(gate.get_match_count(), 1U);
    EXPECT_FALSE(gate.is_open(tick));
  }
}

TEST_F(SimilarityGateTest, another_pose_state_tick_or_image_restarts_the_count) {
  const std::array<std::function<void(FrameHeader&, Bytes&)>, 3> changes{
      [](FrameHeader& header, Bytes&) { header.pose.pose.yaw = 1; },
      [](FrameHeader& header, Bytes&) { header.state_hash = header.state_tick -= 1; },
      [](FrameHeader&, Bytes& image) { std::ranges::fill(image, 0); }};
  for (const auto& change : changes) {
    compare_ticks(6);
    compare_ticks(1, change);
    EXPECT_EQ(gate.get_match_count(), 0U);
    EXPECT_FALSE(gate.is_open(tick));
  }
  EXPECT_EQ(gate.get_divergent_tick(), std::nullopt);
}

TEST_F(SimilarityGateTest, an_unequal_state_hash_closes_the_gate_for_good_despite_equal_pixels) {
  compare_ticks(6);
  compare_ticks(1, [](FrameHeader& header, Bytes&) { ++header.state_hash; });
  compare_ticks(20);
  EXPECT_EQ(gate.get_divergent_tick(), 107U);
  EXPECT_FALSE(gate.is_open(tick));
}

}  // namespace
}  // namespace twinrender
