#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "logic/replica.h"
#include "support/marker_game.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

// Written by release 0.1.0. The snapshot has sessions 1 and 2 on edge 10, one tap of session 1, and site "a".
constexpr std::string_view version_2_snapshot =
    "020000000100000000000000000000000000000001000000000000000100000000000000010161000000000000f03f000000000000004000"
    "0000000000000000000000000000000000000000000000000000020000000000000001000000000000000100000000000000010000000101"
    "0000000a0000000000000001000000000000002b1e352e010100000000000000010000000200000000000000010000000000000001000000"
    "01010000000a000000000000000000000000000000000000000001000000000000000300000000000000010000000000000064000000c800"
    "0000000000000100000000000000000000000000000000000000000000000000000000000000000000000000000000000000010000000100"
    "00000000008064000000c8000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000"
    "0000000000000200000002000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000"
    "000000000000000000000000000000000000010000000000000001000000000000801500000000000000";
// Tick 3, with every kind of command: session 1 taps and moves to edge 20, 2 closes, 3 joins, and the sites change.
constexpr std::string_view version_2_entry =
    "0203000000000000000100000000000000ca0100010000000000000002010101010100000000000000020000000100000014000000000000"
    "0000010000000000000002010000000000000001000000030100000000000000040200000000000000010000000103000000000000000100"
    "0000000000001400000000000000010805000000060000000000000000000000050162000000000000084000000000000010400000000000"
    "0000000000000000000000000006016105016100000000000014400000000000001840000000000000000000000000000000000000000020"
    "000000";
// Written by release 7415513. The snapshot has session 1, boundary gaps of 26 ms and a hotspot at hotspot_center.
constexpr std::string_view hotspot_snapshot =
    "03000000e101000000000000e0010000000000000100000000000000000000000000000000e1010000000000000001000000000000000000"
    "00000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000e1010000"
    "00000000e1f33401000000000100000300030001975a170000000000000009000000000067e8020000000000e1f334010000000000010700"
    "000000000000a501000000000000a50100000000000001f53afaff941f16001e283200000000000000000001000000000000000100000000"
    "000000e1010000000000000100000001010000000a00000000000000000000000000000000000000000500000000000000e1010000e10100"
    "0000000000010000000000000001000000000000000000000000000000000000000000000000000000000000000000000000000000000000"
    "00000000000000000000000000000000000000000000000000";
// Its next entry reports that hotspot again, has a tap of session 1, and registers site "a".
constexpr std::string_view hotspot_entry =
    "03e201000000000000010000000000000072090700000000000000e2010000000000000b0000000c0000002800031a1a1a28000001f53afa"
    "ff941f16001e2832000100000000000000e10301010101050161000000000000144000000000000018400000000000000000000000000000"
    "000000000a00000000000000e0010000000000000000200000000100000000";
constexpr CoarsePosition hotspot_center{-378'123, 1'449'876};

Bytes parse_hex(std::string_view text) {
  const std::string bytes = absl::HexStringToBytes({text.data(), text.size()});
  return {bytes.begin(), bytes.end()};
}

TEST(FormatMigration, released_snapshot_and_entry_give_the_released_state) {
  const MarkerGame game;
  Replica replica(game);
  replica.restore_snapshot(parse_hex(version_2_snapshot));
  ASSERT_NE(replica.apply_entry(parse_hex(version_2_entry)), nullptr);

  LogicState state(game.get_profile(), game);
  state.restore_snapshot(replica.get_state().save_snapshot());
  EXPECT_EQ(state.get_hash(), replica.get_state().get_hash());
  EXPECT_EQ(state.get_tick(), 3U);
  EXPECT_EQ(state.get_rules_version(), 1U);
  const Session& session = *state.get_sessions().find(1);
  EXPECT_EQ(session.inputs.input_sequence, 2U);
  EXPECT_EQ(session.inputs.input_digest, 4144673278U);
  EXPECT_THAT(session.instances, ElementsAre(Instance{2, 20}));
  EXPECT_EQ(state.get_entities().find_entity(1)->kind, 2U);
  EXPECT_FALSE(state.get_sessions().can_open(2, 3));
  EXPECT_EQ(state.get_entities().find_entity(3)->position, (WorldPosition{5, 6}));
  EXPECT_THAT(state.get_sites(), ElementsAre(SiteDescriptor{"a", {5, 6}}, SiteDescriptor{"b", {3, 4}}));
}

bool has_hotspot_center(ByteView encoding) {
  return !std::ranges::search(encoding, encode_message(hotspot_center)).empty();
}

TEST(FormatMigration, version_3_opens_whole_except_for_the_hotspots) {
  const MarkerGame game;
  Replica replica(game);
  replica.restore_snapshot(parse_hex(hotspot_snapshot));
  ASSERT_NE(replica.apply_entry(parse_hex(hotspot_entry)), nullptr);

  const LogicState& state = replica.get_state();
  EXPECT_EQ(state.get_hash(), 15794423045317189660U);
  EXPECT_EQ(state.get_sessions().find(1)->inputs.input_sequence, 1U);
  EXPECT_THAT(state.get_sites(), ElementsAre(SiteDescriptor{"a", {5, 6}}));
  EXPECT_EQ(state.get_stalls().get_digest().boundary_gaps.get_gap(), 26ms);
  EXPECT_TRUE(has_hotspot_center(parse_hex(hotspot_snapshot)) && has_hotspot_center(parse_hex(hotspot_entry)));
  EXPECT_FALSE(has_hotspot_center(state.save_snapshot()));
}

TEST(FormatMigration, released_entry_needs_the_first_rules) {
  const RevisedMarkerGame game(false);
  Replica replica(game);
  replica.restore_snapshot(parse_hex(version_2_snapshot));
  EXPECT_EQ(replica.apply_entry(parse_hex(version_2_entry)), nullptr);
  EXPECT_EQ(replica.get_halt()->cause, HaltCause::missing_rules);
  EXPECT_EQ(replica.get_state().get_tick(), 1U);
}

}  // namespace
}  // namespace twinrender
