// Scripted play for tests and benchmarks of the renderer. It uses only integers, so every build gets the same scenes.
#pragma once

#include <cstdlib>
#include <ostream>
#include <random>

#include "creatures/integer_math.h"
#include "support/creatures_fixture.h"
#include "support/map_world.h"

namespace twinrender {

struct Surroundings {
  const char* name;
  int player_count;
  int spread_cm;              ///< Players start within this distance of the origin on each axis.
  int shared_speed_cm_per_s;  ///< Of all players, eastwards.
  int own_speed_cm_per_s;     ///< The largest speed of one player relative to the others, on each axis.
  int taps_per_s;

  friend std::ostream& operator<<(std::ostream& stream, const Surroundings& value) { return stream << value.name; }
};

inline constexpr Surroundings street{"street", 24, 6000, 0, 140, 1};
inline constexpr Surroundings tram{"tram", 40, 400, 1000, 0, 1};
inline constexpr Surroundings crowd{"crowd", 80, 1500, 0, 50, 8};
inline constexpr std::array all_surroundings{street, tram, crowd};

/// The scenes of one player, from tick 1. For every fourth seed the head is stationary. Otherwise it turns at up to
/// 90 degrees per second.
class SceneScript {
 public:
  /// The player taps at random, and at forced_tap_tick.
  SceneScript(std::uint32_t seed, const Surroundings& surroundings, api::Tick tick_count, api::Tick forced_tap_tick = 0)
      : random_(seed), steps_(tick_count + 1) {
    script_poses(seed % 4 == 0);
    const Game& game = get_creatures_game();
    const std::vector<Entity> players = create_players(surroundings);
    MapWorld world(game.get_logic());
    for (const Entity& player : players) {
      world.open_session(player.id, game.encode_move(player.position, player.velocity));
    }
    for (api::Tick tick = 1; tick <= tick_count; ++tick) {
      world.advance_to(tick);
      move_players(players, world);
      if (draw_integer(0, ticks_per_second - 1) < surroundings.taps_per_s || tick == forced_tap_tick) {
        world.apply_input(players.front().id, game.encode_tap(steps_[tick].pose));
      }
      record_step(world, players.front().id, steps_[tick]);
    }
  }

  [[nodiscard]] Scene get_scene(api::Tick tick) const {
    const Step& step = steps_.at(tick);
    return {tick, tick, step.pose, &step.entities.front(), std::span(step.pointers).subspan(1)};
  }

 private:
  struct Step {
    ViewPose pose;
    std::vector<Entity> entities;  ///< The avatar is first.
    std::vector<const Entity*> pointers;
  };

  int draw_integer(int minimum, int maximum) { return minimum + static_cast<int>(random_() % (maximum - minimum + 1)); }

  void script_poses(bool is_stationary) {
    constexpr int quarter_turn_per_s = 16384 / ticks_per_second;
    const int peak_speed = is_stationary ? 0 : draw_integer(quarter_turn_per_s / 10, quarter_turn_per_s);
    const int frequency = draw_integer(130, 420);
    int phase = draw_integer(0, 65535);
    ViewPose pose{.yaw = static_cast<std::uint16_t>(draw_integer(0, 65535))};
    for (Step& step : steps_) {
      phase += frequency;
      pose.yaw += peak_speed * creatures::compute_sine(phase) / creatures::unit_length;
      pose.pitch = 4 * peak_speed * creatures::compute_sine(phase * 2 / 3) / creatures::unit_length;
      step.pose = pose;
    }
  }

  std::vector<Entity> create_players(const Surroundings& surroundings) {
    const auto draw_offset = [this](int limit) { return draw_integer(-limit, limit); };
    std::vector<Entity> players(surroundings.player_count);
    EntityId id = random_();
    int spread_cm = 0;
    for (Entity& player : players) {
      player.id = ++id;
      player.position = {draw_offset(spread_cm), draw_offset(spread_cm)};
      player.velocity.east_cm_per_s = surroundings.shared_speed_cm_per_s + draw_offset(surroundings.own_speed_cm_per_s);
      player.velocity.north_cm_per_s = draw_offset(surroundings.own_speed_cm_per_s);
      spread_cm = surroundings.spread_cm;
    }
    return players;
  }

  static void move_players(const std::vector<Entity>& players, MapWorld& world) {
    const int tick = world.get_tick();
    for (const Entity& player : players) {
      if ((tick + player.id) % (ticks_per_second / 2) == 0) {
        WorldPosition position = player.position;
        position.east_cm += player.velocity.east_cm_per_s * tick / ticks_per_second;
        position.north_cm += player.velocity.north_cm_per_s * tick / ticks_per_second;
        world.apply_input(player.id, get_creatures_game().encode_move(position, player.velocity));
      }
    }
  }

  static void record_step(const World& world, api::SessionId session_id, Step& step) {
    const GameProfile& profile = get_creatures_game().get_profile();
    const Entity* avatar = world.find_entity(session_id);
    step.entities.push_back(*avatar);
    for (const Entity* entity :
         world.find_nearest(avatar->position, profile.view_range_cm, profile.visible_entity_count_max + 1)) {
      if (entity != avatar) {
        step.entities.push_back(*entity);
      }
    }
    for (const Entity& entity : step.entities) {
      step.pointers.push_back(&entity);
    }
  }

  std::mt19937 random_;
  std::vector<Step> steps_;
};

inline Bytes render_frame(Renderer& renderer, const Scene& scene) {
  Bytes frame(get_creatures_game().get_profile().frame_format.get_frame_size());
  renderer.render(scene, frame);
  return frame;
}

}  // namespace twinrender
