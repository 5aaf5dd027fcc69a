#include "creatures/rules.h"

#include <cstring>
#include <optional>

#include "creatures/entities.h"
#include "creatures/integer_math.h"

namespace twinrender::creatures {
namespace {

constexpr std::uint32_t cell_size_cm = 3200;
/// Added to a coordinate to make it positive.
constexpr std::int32_t lattice_origin_cm = coordinate_max_cm + 100 * cell_size_cm;
constexpr int aim_distance_cm = cell_size_cm / 2;
constexpr Tick creature_lifetime_tick_count_min = 20 * ticks_per_second;
constexpr Tick respawn_delay_tick_count = 3 * ticks_per_second;

// A payload is the type byte followed by the fields.
struct Move {
  static constexpr std::uint8_t type = 1;
  WorldPosition position;
  WorldVelocity velocity;
};

struct Tap {
  static constexpr std::uint8_t type = 2;
  std::uint16_t yaw = 0;
};

template <typename Input>
Bytes encode_input(const Input& input) {
  Bytes payload(1 + sizeof(Input), Input::type);
  std::memcpy(&payload[1], &input, sizeof(Input));
  return payload;
}

template <typename Input>
std::optional<Input> decode_input(ByteView payload) {
  if (payload.size() != 1 + sizeof(Input) || payload[0] != Input::type) {
    return std::nullopt;
  }
  std::array<std::uint8_t, sizeof(Input)> fields{};
  std::ranges::copy(payload.subspan(1), fields.begin());
  return std::bit_cast<Input>(fields);
}

struct Cell {
  std::uint32_t column = 0;
  std::uint32_t row = 0;

  [[nodiscard]] EntityId get_creature_id() const { return game_entity_bit | EntityId{column} << 32U | row; }
};

Cell find_cell(WorldPosition position) {
  return {(position.east_cm + lattice_origin_cm) / cell_size_cm,
          (position.north_cm + lattice_origin_cm) / cell_size_cm};
}

void spawn_creature(World& world, Cell cell) {
  const EntityId id = cell.get_creature_id();
  if (world.find_entity(id) != nullptr) {
    return;
  }
  const Tick tick = world.get_tick();
  const std::uint32_t random = hash_integer(id + hash_integer(tick));
  const auto get_coordinate = [](std::uint32_t cell_index, std::uint32_t offset) {
    return static_cast<std::int32_t>(cell_index * cell_size_cm + offset % cell_size_cm) - lattice_origin_cm;
  };
  world.put_entity({.id = id,
                    .position = {get_coordinate(cell.column, random), get_coordinate(cell.row, random >> 16U)},
                    .kind = creature_kind,
                    .position_tick = tick});
  world.set_timer(id, tick + creature_lifetime_tick_count_min + random % creature_lifetime_tick_count_min);
}

/// Returns nothing unless payload is a move to a valid position.
std::optional<Move> decode_move(ByteView payload) {
  const std::optional<Move> move = decode_input<Move>(payload);
  const auto is_valid = [](std::int64_t coordinate) { return std::abs(coordinate) <= coordinate_max_cm; };
  return move && is_valid(move->position.east_cm) && is_valid(move->position.north_cm) ? move : std::nullopt;
}

Cell choose_spawn_cell(EntityId player_id, WorldPosition position, Tick tick) {
  const Cell center = find_cell(position);
  const std::uint32_t neighbor_index = hash_integer(player_id + tick) % 9;
  return {center.column + neighbor_index % 3 - 1, center.row + neighbor_index / 3 - 1};
}

Cell find_aimed_cell(WorldPosition origin, std::uint16_t yaw) {
  return find_cell({origin.east_cm + aim_distance_cm * compute_sine(yaw) / unit_length,
                    origin.north_cm + aim_distance_cm * compute_cosine(yaw) / unit_length});
}

/// Returns false, without any change, unless payload is a move to a valid position.
bool try_move(World& world, Entity& player, ByteView payload) {
  const std::optional<Move> move = decode_move(payload);
  if (!move) {
    return false;
  }
  player.position = move->position;
  player.velocity = move->velocity;
  player.position_tick = world.get_tick();
  spawn_creature(world, choose_spawn_cell(player.id, player.position, player.position_tick));
  return true;
}

bool try_capture(World& world, WorldPosition origin, std::uint16_t yaw) {
  const Entity* creature = world.find_entity(find_aimed_cell(origin, yaw).get_creature_id());
  if (creature == nullptr || creature->kind != creature_kind) {
    return false;
  }
  const int sine = compute_sine(yaw);
  const int cosine = compute_cosine(yaw);
  const int east = creature->position.east_cm - origin.east_cm;
  const int north = creature->position.north_cm - origin.north_cm;
  if (std::abs(east * cosine - north * sine) > east * sine + north * cosine) {
    return false;
  }
  Entity captured = *creature;
  captured.kind = captured_creature_kind;
  world.put_entity(captured);
  world.set_timer(captured.id, world.get_tick() + respawn_delay_tick_count);
  return true;
}

/// Returns false, without any change, unless payload is a tap.
bool try_tap(World& world, Entity& player, ByteView payload) {
  const std::optional<Tap> tap = decode_input<Tap>(payload);
  if (!tap) {
    return false;
  }
  const bool has_captured = try_capture(world, extrapolate_position(player, world.get_tick()), tap->yaw);
  PlayerData data = get_player_data(player);
  const std::size_t index = data.tap_count++ % recent_tap_count;
  data.tap_ticks[index] = world.get_tick();
  data.tap_yaws[index] = tap->yaw >> 8U;
  data.tap_capture_flags[index] = has_captured ? 1 : 0;
  data.score += has_captured ? 1 : 0;
  set_player_data(player, data);
  return true;
}

}  // namespace

Bytes encode_move(WorldPosition position, WorldVelocity velocity) {
  return encode_input(Move{position, velocity});
}

Bytes encode_tap(std::uint16_t yaw) {
  return encode_input(Tap{yaw});
}

Entity Rules::open_session(World& world, SessionId session_id, ByteView join_payload) const {
  Entity player{.id = session_id, .kind = player_kind, .position_tick = world.get_tick()};
  try_move(world, player, join_payload);
  return player;
}

void Rules::apply_input(World& world, SessionId session_id, ByteView payload) const {
  const Entity* avatar = world.find_entity(session_id);
  if (avatar == nullptr) {
    return;
  }
  Entity player = *avatar;
  if (try_move(world, player, payload) || try_tap(world, player, payload)) {
    world.put_entity(player);
  }
}

EntityId Rules::predict_input_target(const Entity& avatar, Tick tick, ByteView payload) const {
  if (const std::optional<Move> move = decode_move(payload)) {
    return choose_spawn_cell(avatar.id, move->position, tick).get_creature_id();
  }
  const std::optional<Tap> tap = decode_input<Tap>(payload);
  return tap ? find_aimed_cell(extrapolate_position(avatar, tick), tap->yaw).get_creature_id() : 0;
}

}  // namespace twinrender::creatures
