#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "logic/replica.h"
#include "support/marker_game.h"
#include "support/released_formats.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

constexpr CoarsePosition hotspot_center{-378'123, 1'449'876};

TEST(FormatMigration, version_4_entry_keeps_its_input_and_limits) {
  // Tick 3 with the second tap of session 1, a size limit of 2 MiB and a deferred share of 7.
  constexpr std::string_view entry =
      "04030000000000000001000000000000000e0001000000000000000002010101000020000700"
      "0100000000";
  const MarkerGame game;
  Replica replica(game);
  replica.restore_snapshot(parse_hex(version_2_snapshot));
  ASSERT_NE(replica.apply_entry(parse_hex(entry)), nullptr);
  EXPECT_EQ(replica.get_state().get_sessions().find(1)->inputs.input_sequence, 2U);
  EXPECT_EQ(replica.get_limits().value().deferred_share, 7);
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

TEST(FormatMigration, snapshot_with_a_repeated_session_or_without_its_avatar_is_refused) {
  const MarkerGame game;
  Bytes snapshot = parse_hex(version_2_snapshot);
  // The start of the record of session 2.
  const auto session = std::ranges::search(snapshot, parse_hex("02000000000000000100000000000000010000000101"));
  ASSERT_FALSE(session.empty());
  for (const std::uint8_t session_id : {1, 7}) {
    session.front() = session_id;
    EXPECT_THAT([&] { Replica(game).restore_snapshot(snapshot); },
                testing::ThrowsMessage<InvariantError>(testing::HasSubstr("is repeated or has no avatar")));
  }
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
