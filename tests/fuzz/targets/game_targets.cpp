// Applies log entries with the bundled game's payloads, and renders a frame of the resulting world.
#include "fuzz/fuzz_target.h"
#include "support/creatures_fixture.h"
#include "support/logic_script.h"

namespace twinrender {
namespace {

struct GameStep {
  std::uint8_t skipped_tick_count = 0;
  ViewPose pose;
  Command command;

  static void visit_fields(auto& self, auto& visit) { visit(self.skipped_tick_count, self.pose, self.command); }
};

void render_first_session(const LogicState& state, const ViewPose& pose, Renderer& renderer) {
  const GameProfile& profile = get_creatures_game().get_profile();
  if (const Entity* avatar = state.get_entities().find_entity(1)) {
    std::vector<const Entity*> entities =
        state.get_entities().find_nearest(avatar->position, profile.view_range_cm, profile.visible_entity_count_max);
    std::erase(entities, avatar);
    Bytes pixels(profile.frame_format.get_frame_size());
    renderer.render({state.get_tick() + prediction_tick_count_max, state.get_tick(), pose, avatar, entities}, pixels);
  }
}

bool run_game_input(ByteView input) {
  const Game& game = get_creatures_game();
  LogicState state(game.get_profile(), game.get_logic());
  const std::unique_ptr<Renderer> renderer = game.create_renderer({});
  const bool is_valid = visit_records<GameStep>(input, [&](const GameStep& step, ByteView /*encoding*/) {
    if (is_valid_command(step.command)) {
      const Bytes commands = encode_message(step.command);
      state.apply_entry({.tick = state.get_tick() + 1 + step.skipped_tick_count, .commands = commands});
      render_first_session(state, step.pose, *renderer);
    }
  });
  const Bytes snapshot = state.save_snapshot();
  Bytes parts;
  while (!state.append_snapshot_part(parts)) {
    state.apply_entry({.tick = state.get_tick() + ticks_per_second});
  }
  state.restore_snapshot(parts);
  check_invariant(state.save_snapshot() == snapshot, "the snapshot of tick={} changes in a round trip",
                  state.get_tick());
  return is_valid;
}

std::vector<Bytes> create_game_seeds() {
  const Game& game = get_creatures_game();
  std::vector<Bytes> seeds;
  for (const std::int32_t east_cm : {0, std::numeric_limits<std::int32_t>::max()}) {
    const Bytes move = game.encode_move({east_cm, -100}, {150, 0});
    Bytes& seed = seeds.emplace_back();
    for (const Command& command : std::initializer_list<Command>{
             AttachCommand{1, 1, 0, 5, move}, AttachCommand{2, 1, 0, 5, game.encode_move({east_cm, 300}, {})},
             InputCommand{1, 1, 0, game.encode_tap({})}, InputCommand{1, 2, 1, move}, CloseCommand{2, 1}}) {
      WireWriter{seed}(GameStep{10, {}, command});
    }
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> list_game_targets() {
  return {{"game", run_game_input, create_game_seeds}};
}

}  // namespace twinrender
