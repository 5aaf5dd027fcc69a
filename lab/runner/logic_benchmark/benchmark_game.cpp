#include "runner/logic_benchmark/benchmark_game.h"

#include <cmath>
#include <ctime>

#include "world/state_hash.h"

namespace twinrender {
namespace {

constexpr std::size_t queried_entity_count = 8;
/// Added entity n has this id plus n. The timer of the first entity of each tick's batch creates the next batch.
constexpr EntityId first_added_id = game_entity_bit | game_entity_bit >> 1U;

void spend_cpu_time(std::uint64_t value, std::uint64_t round_count) {
  for (std::uint64_t round = 0; round < round_count; ++round) {
    value = extend_hash(value, round);
  }
  [[maybe_unused]] const volatile std::uint64_t result = value;
}

/// The fastest trial counts, so a disturbed one cannot make the rules cheaper.
std::uint64_t calibrate_round_count(double cost_us) {
  constexpr std::uint64_t trial_round_count = 200'000;
  const auto read_time_us = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return 1e6 * static_cast<double>(time.tv_sec) + 1e-3 * static_cast<double>(time.tv_nsec);
  };
  double trial_us = std::numeric_limits<double>::infinity();
  for (std::uint64_t trial = 0; cost_us > 0 && trial < 20; ++trial) {
    const double start_us = read_time_us();
    spend_cpu_time(trial, trial_round_count);
    trial_us = std::min(trial_us, read_time_us() - start_us);
  }
  return std::llround(cost_us / trial_us * trial_round_count);
}

void create_entity_batch(World& world, const RulesLoad& load, std::uint64_t first_index) {
  const auto draw_coordinate = [&](std::uint64_t index, std::uint64_t axis) {
    const std::uint64_t offset_cm =
        extend_hash(extend_hash(0, index), axis) % (2 * std::uint64_t{1} * load.extent_cm + 1);
    return static_cast<std::int32_t>(static_cast<std::int64_t>(offset_cm) - load.extent_cm);
  };
  const std::uint64_t end_index = std::min(first_index + BenchmarkGame::created_entities_per_tick, load.entity_count);
  for (std::uint64_t index = first_index; index < end_index; ++index) {
    world.put_entity(
        {.id = first_added_id + index, .position = {draw_coordinate(index, 0), draw_coordinate(index, 1)}});
  }
  if (end_index < load.entity_count) {
    world.set_timer(first_added_id + first_index, world.get_tick() + 1);
  }
}

}  // namespace

BenchmarkGame::BenchmarkGame(const Game& game, const RulesLoad& load)
    : ForwardingGame(game), rules_(game.get_logic()), load_(load), round_count_(calibrate_round_count(load.cost_us)) {}

Entity BenchmarkGame::open_session(World& world, api::SessionId session_id, ByteView join_payload) const {
  if (load_.entity_count > 0 && world.find_entity(first_added_id) == nullptr) {
    create_entity_batch(world, load_, 0);
  }
  return rules_.open_session(world, session_id, join_payload);
}

void BenchmarkGame::apply_input(World& world, api::SessionId session_id, ByteView payload) const {
  rules_.apply_input(world, session_id, payload);
  std::uint64_t value = session_id;
  if (load_.query_kind == NearestQueryKind::current) {
    const WorldPosition center = world.find_entity(session_id)->position;
    for (const Entity* entity : world.find_nearest(center, load_.query_range_cm, queried_entity_count)) {
      value += entity->kind;
    }
  } else if (load_.query_kind == NearestQueryKind::tick_start) {
    const WorldPosition center = world.find_entity(session_id)->position;
    for (const NearbyEntity& entity :
         world.find_nearest_at_tick_start(center, load_.query_range_cm, queried_entity_count)) {
      value += entity.kind;
    }
  }
  spend_cpu_time(value, round_count_);
}

void BenchmarkGame::handle_timer(World& world, EntityId id) const {
  if (id >= first_added_id && id - first_added_id < load_.entity_count) {
    create_entity_batch(world, load_, id - first_added_id + created_entities_per_tick);
  } else {
    rules_.handle_timer(world, id);
  }
}

}  // namespace twinrender
