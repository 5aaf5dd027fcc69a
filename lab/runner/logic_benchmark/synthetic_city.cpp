#include "runner/logic_benchmark/synthetic_city.h"

#include <utility>

#include "protocol/stream_messages.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

constexpr std::int32_t site_spacing_cm = 35'000;
constexpr std::int32_t crowd_radius_cm = 15'000;
constexpr std::size_t tram_player_count = 40;
constexpr std::int32_t moves_per_second = 2;
constexpr TickCount move_interval = ticks_per_second / moves_per_second;
/// Along each axis.
constexpr std::int32_t tram_speed_max_cm_per_s = 800;
constexpr std::int32_t walking_speed_max_cm_per_s = 150;
constexpr std::int32_t crowd_speed_max_cm_per_s = 20;
constexpr std::uint64_t crowd_taps_per_second = 8;
/// As in an edge's InputForwarder.
constexpr TickCount retry_tick_count = 5;
constexpr int retry_count_max = 3;

}  // namespace

SyntheticCity::SyntheticCity(const Game& game, const CitySize& size, bool is_lossless)
    : game_(game),
      is_lossless_(is_lossless),
      sites_per_row_(static_cast<std::int32_t>(std::ceil(std::sqrt(size.site_count)))),
      extent_cm_(sites_per_row_ * site_spacing_cm / 2),
      progress_(size.player_count) {
  SeededRandom random(1);
  const auto draw_offset = [&](std::int32_t range) {
    return static_cast<std::int32_t>(random.draw_uniform(-range, range));
  };
  std::vector<Player> players;
  Player player;
  for (std::size_t index = 0; index < size.player_count; ++index) {
    const bool is_on_tram = index < size.player_count / 5;
    if (!is_on_tram || index % tram_player_count == 0) {
      player.is_in_crowd = index >= size.player_count - size.crowd_player_count;
      player.move_phase = random() % move_interval;
      const std::int32_t pedestrian_speed = player.is_in_crowd ? crowd_speed_max_cm_per_s : walking_speed_max_cm_per_s;
      const std::int32_t speed = is_on_tram ? tram_speed_max_cm_per_s : pedestrian_speed;
      player.velocity = {static_cast<std::int16_t>(draw_offset(speed)), static_cast<std::int16_t>(draw_offset(speed))};
      const std::int32_t range_cm = player.is_in_crowd ? crowd_radius_cm : extent_cm_;
      do {
        player.position = {draw_offset(range_cm), draw_offset(range_cm)};
      } while (player.is_in_crowd && std::hypot(player.position.east_cm, player.position.north_cm) > range_cm);
      player.site_index = find_site(player.position);
    }
    player.session_id = random() & ~game_entity_bit;
    player.progress_index = progress_indexes_[player.session_id] = index;
    players.push_back(player);
  }
  const std::size_t site_count = sites_per_row_ * sites_per_row_;
  for (std::size_t site_index = 0; site_index < site_count; ++site_index) {
    const double player_count = std::ranges::count(players, site_index, &Player::site_index);
    first_edge_indexes_.push_back(size.players_per_server == 0
                                      ? (site_index + 1) * size.edge_count / site_count
                                      : first_edge_indexes_.back() +
                                            std::max(1L, std::lround(player_count / size.players_per_server)));
  }
  players_by_edge_.resize(first_edge_indexes_.back());
  for (const Player& other : players) {
    players_by_edge_[get_edge(other)].push_back(other);
  }
}

/// Four sites meet at the origin.
std::uint32_t SyntheticCity::find_site(WorldPosition position) const {
  const auto find_index = [&](std::int32_t coordinate_cm) {
    return std::clamp((coordinate_cm + sites_per_row_ / 2 * site_spacing_cm) / site_spacing_cm, 0, sites_per_row_ - 1);
  };
  return find_index(position.north_cm) * sites_per_row_ + find_index(position.east_cm);
}

BootId SyntheticCity::get_edge(const Player& player) const {
  const std::size_t first_index = first_edge_indexes_[player.site_index];
  return first_index + player.session_id.get_value() %
                           std::max<std::size_t>(1, first_edge_indexes_[player.site_index + 1] - first_index);
}

void SyntheticCity::append_joins(std::uint64_t edge_index, Tick tick, Bytes& records) const {
  for (const Player& player : players_by_edge_[edge_index]) {
    if ((tick + player.session_id.get_value()) % join_tick_count == 0) {
      WireWriter{records}(Command(AttachCommand{player.session_id, player.epoch, 0, get_edge(player),
                                                game_.encode_move(player.position, player.velocity)}));
    }
  }
}

CommandCounts SyntheticCity::append_commands(std::uint64_t edge_index, Tick tick, Bytes& records,
                                             DeferredShare deferred_share) {
  SeededRandom random(tick, edge_index);
  CommandCounts counts;
  for (Player& player : players_by_edge_[edge_index]) {
    const auto add_input = [&](bool is_move) {
      if (player.sequence - player.committed_sequence < pending_input_count_max) {
        player.move_flags[++player.sequence % pending_input_count_max] = is_move;
      }
      ++counts.input_count;
    };
    if (tick % move_interval == player.move_phase) {
      counts.handover_count += advance_player(player, records) ? 1 : 0;
      add_input(true);
    }
    if (random() % ticks_per_second < (player.is_in_crowd ? crowd_taps_per_second : 1)) {
      add_input(false);
    }
    if (player.sequence > player.committed_sequence && !is_session_deferred(player.session_id, tick, deferred_share)) {
      forward_inputs(player, tick, random, records);
    }
  }
  return counts;
}

void SyntheticCity::forward_inputs(Player& player, Tick tick, SeededRandom& random, Bytes& records) const {
  const InputSequence committed_sequence =
      std::max(player.committed_sequence, progress_[player.progress_index].sequence.load());
  if (committed_sequence != player.committed_sequence || player.forwarded_sequence <= committed_sequence) {
    player.committed_sequence = committed_sequence;
    player.forwarded_sequence = std::max(player.forwarded_sequence, committed_sequence);
    player.progress_tick = tick;
    player.retry_count = 0;
  } else if (tick - player.progress_tick >= retry_tick_count * (player.retry_count + 1)) {
    player.forwarded_sequence = committed_sequence;
    player.progress_tick = tick;
    player.retry_count = std::min(player.retry_count + 1, retry_count_max);
  }
  while (player.forwarded_sequence < std::min(player.sequence, committed_sequence + inputs_per_update_max)) {
    const InputSequence sequence = ++player.forwarded_sequence;
    const auto add_noise = [&](std::int32_t cm) { return cm + static_cast<std::int32_t>(random.draw_normal(500)); };
    Bytes payload = player.move_flags[sequence % pending_input_count_max]
                        ? game_.encode_move({add_noise(player.position.east_cm), add_noise(player.position.north_cm)},
                                            player.velocity)
                        : game_.encode_tap({.yaw = static_cast<std::uint16_t>(random())});
    WireWriter{records}(Command(InputCommand{player.session_id, sequence, committed_sequence, std::move(payload)}));
  }
  player.committed_sequence = is_lossless_ ? player.forwarded_sequence : committed_sequence;
}

/// A handover's source instance lasts until the first move after the attach has committed.
bool SyntheticCity::advance_player(Player& player, Bytes& records) const {
  const auto advance_coordinate = [&](std::int32_t& coordinate_cm, std::int16_t& velocity) {
    if (std::abs(coordinate_cm + velocity / moves_per_second) > extent_cm_) {
      velocity = static_cast<std::int16_t>(-velocity);
    }
    coordinate_cm += velocity / moves_per_second;
  };
  advance_coordinate(player.position.east_cm, player.velocity.east_cm_per_s);
  advance_coordinate(player.position.north_cm, player.velocity.north_cm_per_s);
  const auto append_attach = [&] {
    WireWriter{records}(Command(AttachCommand{player.session_id, player.epoch, player.epoch - 1, get_edge(player)}));
  };
  if (player.has_source_instance) {
    if (!is_lossless_ && progress_[player.progress_index].epoch < player.epoch) {
      append_attach();
      return false;
    }
    WireWriter{records}(Command(DetachCommand{player.session_id, player.epoch - 1}));
  }
  const std::uint32_t site_index = find_site(player.position);
  player.has_source_instance = std::exchange(player.site_index, site_index) != site_index;
  if (player.has_source_instance) {
    ++player.epoch;
    append_attach();
  }
  return player.has_source_instance;
}

}  // namespace twinrender
