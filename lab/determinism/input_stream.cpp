#include "determinism/input_stream.h"

#include "loadgen/move_payload.h"
#include "loadgen/tap_process.h"
#include "logic/tick_entry.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr TickCount move_interval_tick_count = count_ticks(move_interval);
constexpr double plaza_radius_m = 40;
constexpr double waypoint_interval_s = 10;
constexpr std::size_t players_per_guest = 4;
/// No account has the id of a session.
constexpr std::uint64_t first_account_id = std::uint64_t{1} << 32U;

}  // namespace

Scenario create_plaza_scenario(std::uint64_t seed, std::size_t player_count, double duration_s) {
  Scenario scenario{.seed = seed, .duration_s = duration_s};
  SeededRandom random(seed);
  for (std::size_t index = 0; index < player_count; ++index) {
    ScenarioPlayer& player = scenario.players.emplace_back(ScenarioPlayer{.taps = {{0, duration_s, 2}}});
    const auto add_waypoint = [&](double time_s) {
      player.waypoints.push_back(
          {time_s, PlanePosition{random.draw_uniform(-1), random.draw_uniform(-1)} * plaza_radius_m});
    };
    // Every second player stays for the whole duration.
    const double margin_s = index % 2 == 0 ? 0 : random.draw_uniform(0, duration_s / 2);
    add_waypoint(margin_s);
    while (player.waypoints.back().time_s < duration_s - margin_s) {
      add_waypoint(std::min(player.waypoints.back().time_s + waypoint_interval_s, duration_s - margin_s));
    }
  }
  return scenario;
}

InputStream::InputStream(const Scenario& scenario, const Game& game, std::size_t pose_count)
    : scenario_(scenario), game_(game), pose_count_(std::min(pose_count, scenario.players.size())) {
  for (std::size_t index = 0; index < scenario.players.size(); ++index) {
    players_.push_back(
        {HeadMotion({}, SeededRandom(scenario.seed, 2 * index + 1)), SeededRandom(scenario.seed, 2 * index + 2)});
  }
}

std::optional<TickInput> InputStream::generate_tick() {
  TickInput input{.tick = ++tick_};
  if (get_time_s() > scenario_.duration_s) {
    return std::nullopt;
  }
  for (std::size_t index = 0; index < players_.size(); ++index) {
    append_commands(index, input.commands);
    if (index < pose_count_) {
      input.poses.push_back(get_pose(players_[index]));
    }
  }
  if (tick_ % ticks_per_second == ticks_per_second / 2) {
    input.backend_batch = {"determinism",
                           2 * (tick_.get_value() / ticks_per_second) + 1,
                           {game_.encode_move({}, {}), game_.encode_tap({})}};
  }
  return input;
}

void InputStream::append_commands(std::size_t player_index, Bytes& commands) {
  const ScenarioPlayer& script = scenario_.players[player_index];
  Player& player = players_[player_index];
  const SessionId session_id = player_index + 1;
  const auto append_command = [&](const Command& command) {
    if (!is_valid_command(command)) {
      throw InputError(fmt::format("a payload of the game in tick={} exceeds {} bytes", tick_, input_payload_size_max));
    }
    WireWriter{commands}(command);
  };
  const auto append_input = [&](Bytes payload) {
    const InputSequence confirmed_sequence = player.sequence++;
    append_command(InputCommand{session_id, player.sequence, confirmed_sequence, std::move(payload)});
  };

  const double time_s = get_time_s();
  const auto encode_position = [&] { return encode_move(game_, script, time_s, script.get_position(time_s)); };
  if (player.has_left || time_s < script.waypoints.front().time_s) {
    return;
  }
  if (!std::exchange(player.has_joined, true)) {
    AttachCommand command{session_id, 1, 0, 1, encode_position(), tick_ - 1};
    command.account_id = (player_index + 1) % players_per_guest != 0 ? first_account_id + player_index : 0;
    // The state ignores the account of a command without a token.
    command.token_expiry_unix_s = 1;
    append_command(command);
    player.tap_time_s = draw_next_tap_s(script.taps, time_s, player.random);
  } else if ((tick_ + player_index) % move_interval_tick_count == 0) {
    append_input(encode_position());
  }
  while (player.tap_time_s <= time_s) {
    append_input(game_.encode_tap(get_pose(player)));
    player.tap_time_s = draw_next_tap_s(script.taps, player.tap_time_s, player.random);
  }
  if (time_s > script.waypoints.back().time_s) {
    append_command(CloseCommand{session_id, 1});
    player.has_left = true;
  }
}

ViewPose InputStream::get_pose(Player& player) const {
  return player.head.get_pose(TimePoint(get_tick_duration(static_cast<std::int64_t>(tick_))));
}

}  // namespace twinrender
