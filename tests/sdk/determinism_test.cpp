#include <gmock/gmock.h>

#include <fstream>

#include "creatures/creatures_game.h"
#include "determinism/determinism_check.h"
#include "determinism/input_stream.h"
#include "protocol/errors.h"
#include "sdk/modified_game.h"
#include "support/marker_game.h"
#include "support/temporary_directory.h"
#include "twinrender/command_line.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

DeterminismResult check_game(const Game& game, std::uint64_t seed = 1) {
  return check_determinism(game, create_plaza_scenario(seed, 8, 5), 2);
}

void set_avatar_data(World& world, SessionId session_id, std::uint32_t value) {
  Entity avatar = *world.find_entity(session_id);
  std::memcpy(&avatar.data[avatar.data.size() - sizeof value], &value, sizeof value);
  world.put_entity(avatar);
}

TEST(Determinism, the_stand_in_game_is_deterministic_and_its_checksums_change) {
  const DeterminismResult result = check_game(*create_creatures_game());
  EXPECT_EQ(result.divergence, std::nullopt);
  ASSERT_EQ(result.checksums.size(), 300);
  EXPECT_NE(result.checksums[100].state, result.checksums[200].state);
  EXPECT_NE(result.checksums[100].frames, result.checksums[200].frames);
}

TEST(Determinism, finds_rules_that_diverge_only_for_accounts_or_only_for_guests) {
  for (const bool requires_account : {true, false}) {
    ModifiedGame game;
    std::uint32_t call_count = 0;
    game.input_hook = [&](World& world, SessionId session_id) {
      if ((world.get_account(session_id) != 0) == requires_account) {
        world.put_record(0, 1, encode_message(++call_count));
      }
    };
    EXPECT_NE(check_game(game).divergence, std::nullopt) << "requires_account=" << requires_account;
  }
}

TEST(Determinism, finds_frames_that_diverge_only_with_records) {
  ModifiedGame game;
  game.input_hook = [](World& world, SessionId session_id) {
    world.put_record(world.get_account(session_id), 1, Bytes{1});
  };
  std::uint8_t counter = 0;
  game.frame_hook = [&](const Scene& scene, ByteView, MutableByteView frame) {
    frame.back() = scene.records.empty() ? 0 : ++counter;
  };
  EXPECT_EQ(check_game(game).divergence.value_or(Divergence{}).part, "frames");
}

/// A later version of MarkerGame's rules. The function with the name divergent_function writes a global counter.
struct CountingRules final : MarkerGame {
  [[nodiscard]] std::uint32_t get_rules_version() const override { return version; }
  [[nodiscard]] const GameLogic* get_previous_rules() const override {
    return has_previous_rules ? previous_rules : nullptr;
  }
  void handle_timer(World& world, EntityId) const override { count_call(world, "handle_timer"); }
  void close_session(World& world, api::SessionId) const override { count_call(world, "close_session"); }
  void migrate_state(World& world, std::span<const EntityId>) const override { count_call(world, "migrate_state"); }
  void apply_backend_command(World& world, std::string_view, ByteView) const override {
    count_call(world, "apply_backend_command");
  }
  void count_call(World& world, std::string_view name) const {
    if (name == divergent_function) {
      world.put_record(0, 1, encode_message(++call_count));
    }
  }

  std::uint32_t version = 2;
  MarkerGame previous;
  const GameLogic* previous_rules = &previous;
  bool has_previous_rules = true;
  std::string_view divergent_function;
  mutable std::uint32_t call_count = 0;
};

TEST(Determinism, calls_every_function_of_the_newest_rules) {
  CountingRules game;
  const Scenario scenario = create_plaza_scenario(1, 8, 5);
  const DeterminismResult result = check_determinism(game, scenario, 0);
  EXPECT_EQ(result.divergence, std::nullopt);
  EXPECT_TRUE(result.uncalled_function_names.empty());
  for (const char* name : {"handle_timer", "close_session", "migrate_state", "apply_backend_command"}) {
    game.divergent_function = name;
    EXPECT_NE(check_determinism(game, scenario, 0).divergence, std::nullopt) << name;
  }
}

TEST(Determinism, calls_every_function_of_the_oldest_and_middle_rules) {
  std::array<CountingRules, 3> chain;
  chain[0].has_previous_rules = false;
  for (std::uint32_t index = 1; index < chain.size(); ++index) {
    chain[index].version = 2 + 2 * index;
    chain[index].previous_rules = &chain[index - 1];
  }
  const Scenario scenario = create_plaza_scenario(1, 8, 5);
  EXPECT_EQ(check_determinism(chain.back(), scenario, 0).divergence, std::nullopt);
  for (CountingRules& rules : std::span(chain).first(2)) {
    for (const char* name : {"handle_timer", "close_session", "apply_backend_command"}) {
      rules.divergent_function = name;
      EXPECT_NE(check_determinism(chain.back(), scenario, 0).divergence, std::nullopt) << rules.version << name;
    }
    rules.divergent_function = {};
  }
}

TEST(Determinism, compare_reports_a_divergence_between_the_replicas_of_the_references_versions) {
  const TemporaryDirectory directory;
  ModifiedGame game;
  const auto run_command = [&](const char* option) {
    std::vector<std::string> arguments{"game",
                                       "determinism",
                                       "--duration=2",
                                       option,
                                       directory.get_path() / "checksums",
                                       "--picture",
                                       directory.get_path() / "difference.png"};
    std::vector<char*> pointers;
    pointers.reserve(arguments.size());
    for (std::string& argument : arguments) {
      pointers.push_back(argument.data());
    }
    return run_command_line(pointers.size(), pointers.data(), game);
  };
  ASSERT_EQ(run_command("--output"), 0);
  game.profile.content_version_max = 2;
  ASSERT_EQ(run_command("--compare"), 0);
  // Only the twin's buffers are not zeroed, so the checksums still match.
  game.frame_hook = [](const Scene& scene, ByteView previous, MutableByteView frame) {
    frame.back() ^= scene.content_version == 1 ? previous.back() : 0;
  };
  EXPECT_EQ(run_command("--compare"), 1);
}

TEST(Determinism, compares_retained_rules_with_the_checksums_of_the_previous_build) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "checksums";
  const Scenario scenario = create_plaza_scenario(1, 8, 5);
  const DeterminismResult previous = check_determinism(MarkerGame(), scenario, 0);
  write_checksums(previous.checksums, path, previous.versions);
  CountingRules game;
  EXPECT_EQ(check_determinism(game, scenario, 0, read_game_versions(path)).checksums, previous.checksums);
  game.previous.points_per_tap = 2;
  EXPECT_NE(check_determinism(game, scenario, 0, read_game_versions(path)).checksums, previous.checksums);

  write_checksums({}, path, check_determinism(game, scenario, 0).versions);
  EXPECT_EQ(read_game_versions(path), (GameVersions{1, 2, 1}));
  EXPECT_THROW(std::ignore = check_determinism(MarkerGame(), scenario, 0, read_game_versions(path)), InputError);
}

TEST(Determinism, names_the_functions_that_a_scenario_has_not_called) {
  CountingRules game;
  game.has_previous_rules = false;
  Scenario scenario = create_plaza_scenario(1, 1, 5);
  scenario.players[0].taps.clear();
  EXPECT_EQ(check_determinism(game, scenario, 0).uncalled_function_names,
            (std::vector<std::string_view>{"close_session", "handle_timer"}));
}

TEST(Determinism, finds_a_difference_in_the_right_eye_alone) {
  Scenario scenario = create_plaza_scenario(1, 8, 2);
  scenario.stereo_percent = 50;
  EXPECT_EQ(check_determinism(*create_creatures_game(), scenario, 2).divergence, std::nullopt);
  ModifiedGame game;
  EXPECT_THROW(std::ignore = check_determinism(game, scenario, 2), InputError);
  game.profile.has_stereo = true;
  std::uint8_t counter = 0;
  game.frame_hook = [&](const Scene& scene, ByteView, MutableByteView frame) {
    if (scene.eyes && scene.tick >= 70) {
      frame.back() = ++counter;
    }
  };
  EXPECT_EQ(check_determinism(game, scenario, 2).divergence, (Divergence{70, "frames"}));
}

TEST(Determinism, finds_the_first_tick_at_which_logic_reads_a_global_counter) {
  ModifiedGame game;
  std::uint32_t counter = 0;
  api::Tick first_tick = 0;
  game.input_hook = [&](World& world, SessionId session_id) {
    if (world.get_tick() >= 130) {
      first_tick = counter == 0 ? world.get_tick() : first_tick;
      set_avatar_data(world, session_id, ++counter);
    }
  };
  const DeterminismResult result = check_game(game);
  EXPECT_EQ(result.divergence, (Divergence{first_tick, "state"}));
}

TEST(Determinism, finds_state_outside_the_world_that_replicas_in_lockstep_would_share) {
  ModifiedGame game;
  std::array<api::Tick, 2> recent_input_ticks{};
  game.input_hook = [&](World& world, SessionId session_id) {
    if (recent_input_ticks[1] != world.get_tick()) {
      recent_input_ticks = {recent_input_ticks[1], world.get_tick()};
    }
    set_avatar_data(world, session_id, recent_input_ticks[0]);
  };
  EXPECT_EQ(check_game(game).divergence.value_or(Divergence{}).part, "state");
}

TEST(Determinism, finds_the_tick_of_an_unwritten_pixel) {
  ModifiedGame game;
  game.frame_hook = [](const Scene& scene, ByteView previous, MutableByteView frame) {
    frame[5] = scene.tick == 137 ? previous[5] : frame[5];
  };
  EXPECT_EQ(check_game(game).divergence, (Divergence{137, "frames"}));
}

TEST(Determinism, finds_the_tick_at_which_a_renderer_depends_on_entity_order) {
  ModifiedGame game;
  game.frame_hook = [](const Scene& scene, ByteView /*previous*/, MutableByteView frame) {
    frame[5] = scene.tick >= 200 ? hash_entity(*scene.entities.front()) : frame[5];
  };
  EXPECT_EQ(check_game(game).divergence, (Divergence{200, "frames"}));
}

TEST(Determinism, ignores_masked_effects_and_draws_a_difference_beside_them) {
  ModifiedGame game;
  std::uint8_t random_luma = 0;
  api::Tick defect_tick = 0;
  game.frame_hook = [&](const Scene& scene, ByteView previous, MutableByteView frame) {
    frame[0] = ++random_luma;
    frame[13] = scene.tick == defect_tick ? previous[13] : frame[13];
  };
  game.mask_hook = [](MutableByteView mask) {
    mask[0] = 1;
    return true;
  };
  const DeterminismResult first_run = check_game(game);
  EXPECT_EQ(first_run.divergence, std::nullopt);
  EXPECT_EQ(check_game(game).checksums, first_run.checksums);

  defect_tick = 137;
  const DeterminismResult result = check_game(game);
  EXPECT_EQ(result.divergence, (Divergence{137, "frames"}));
  const FrameDifference& difference = result.frame_difference.value();
  EXPECT_EQ(describe_gate_failure(difference.gate_failure.value()),
            "block_luma_difference_max is 4, but region 4x4+12+0 has 15.9");
  const RgbImage image = draw_frame_difference(difference);
  // The map is the third panel. Each has 16 pixels of 32x32, and a margin of 8.
  const auto get_map_pixel = [&](int column) { return image.get_pixel(3 * 8 + (2 * 16 + column) * 32 + 16, 8 + 16); };
  EXPECT_GT(get_map_pixel(0)[2], get_map_pixel(0)[0] + 64);
  EXPECT_GT(get_map_pixel(13)[0], get_map_pixel(13)[2] + 64);
}

TEST(Determinism, refuses_a_mask_that_covers_the_frame) {
  ModifiedGame game;
  game.mask_hook = [](MutableByteView mask) {
    std::ranges::fill(mask, 1);
    return true;
  };
  EXPECT_EQ(check_game(game).frame_difference.value().gate_failure.value().limit, GateLimit::masked_ratio_max);
}

TEST(Determinism, a_checksum_file_exposes_another_build) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "checksums";
  ModifiedGame game;
  write_checksums(check_game(game).checksums, path);
  const ChecksumList reference = read_checksums(path);
  EXPECT_EQ(check_game(game).checksums, reference);
  EXPECT_EQ(find_divergence(check_game(game, 2).checksums, reference), (Divergence{1, "inputs"}));

  game.frame_hook = [](const Scene& scene, ByteView, MutableByteView frame) { frame[5] += scene.tick >= 250 ? 1 : 0; };
  const DeterminismResult other_build = check_game(game);
  EXPECT_EQ(other_build.divergence, std::nullopt);
  EXPECT_EQ(find_divergence(other_build.checksums, reference), (Divergence{250, "frames"}));

  std::ofstream(path, std::ios::app) << "301 0 x 0\n";
  EXPECT_THAT([&] { return read_checksums(path); }, testing::ThrowsMessage<InputError>(testing::HasSubstr(":302:")));
  EXPECT_THROW(std::ignore = read_checksums(directory.get_path() / "absent"), InputError);
}

TEST(Determinism, passes_the_avatar_only_as_the_avatar) {
  ModifiedGame game;
  std::size_t entity_count = 0;
  std::size_t avatar_count = 0;
  game.frame_hook = [&](const Scene& scene, ByteView /*previous*/, MutableByteView /*frame*/) {
    entity_count += scene.entities.size();
    avatar_count += std::ranges::count(scene.entities, scene.avatar->id, &Entity::id);
  };
  std::ignore = check_game(game);
  EXPECT_GT(entity_count, 0U);
  EXPECT_EQ(avatar_count, 0U);
}

}  // namespace
}  // namespace twinrender
