#include "runner/logic_benchmark/synthetic_city.h"

#include <fmt/core.h>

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
constexpr std::int32_t tram_speed_max_cm_per_s = 1400;
constexpr std::int32_t walking_speed_max_cm_per_s = 150;
constexpr std::int32_t crowd_speed_max_cm_per_s = 20;
constexpr std::uint64_t crowd_taps_per_second = 8;
constexpr double position_noise_cm = 500;
/// As in an edge's InputForwarder.
constexpr TickCount retry_tick_count = 5;
constexpr int retry_count_max = 3;
/// As in an edge's SiteRegistrar.
constexpr TickCount lease_renewal_tick_count = ticks_per_second / 2;

}  // namespace

SyntheticCity::SyntheticCity(const Game& game, const CitySize& size, bool is_lossless)
    : game_(game),
      is_lossless_(is_lossless),
      joins_per_second_(size.joins_per_second),
      sites_per_row_(static_cast<std::int32_t>(std::ceil(std::sqrt(size.site_count)))),
      extent_cm_(sites_per_row_ * site_spacing_cm / 2) {
  SeededRandom random(1);
  const auto draw_offset = [&](std::int32_t range) {
    return static_cast<std::int32_t>(random.draw_uniform(-range, range));
  };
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
    player.player_index = player_indexes_[player.session_id] = index;
    initial_players_.push_back(player);
  }
  const std::size_t site_count = sites_per_row_ * sites_per_row_;
  for (std::size_t site_index = 0; site_index < site_count; ++site_index) {
    const double player_count = std::ranges::count(initial_players_, site_index, &Player::site_index);
    first_edge_indexes_.push_back(size.players_per_server == 0
                                      ? (site_index + 1) * size.edge_count / site_count
                                      : first_edge_indexes_.back() +
                                            std::max(1L, std::lround(player_count / size.players_per_server)));
  }
  edges_.resize(first_edge_indexes_.back());
  for (const Player& other : initial_players_) {
    handle_session(edges_[get_edge(other)], {other.session_id, {1}});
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

GeoPosition SyntheticCity::get_site_position(std::uint64_t edge_index) const {
  const auto site_index = std::ranges::upper_bound(first_edge_indexes_, edge_index) - first_edge_indexes_.begin() - 1;
  const auto [row, column] = std::div(static_cast<std::int32_t>(site_index), sites_per_row_);
  return Projection({}).unproject({column * (site_spacing_cm / 100.0), row * (site_spacing_cm / 100.0)});
}

void SyntheticCity::append_lease_renewal(std::uint64_t edge_index, Tick tick, Bytes& records) const {
  // BootId 0 cannot hold a lease.
  if (edge_index != 0 && (tick + edge_index) % lease_renewal_tick_count == 0) {
    WireWriter{records}(
        Command(RegisterSiteCommand{{fmt::format("edge-{}", edge_index), get_site_position(edge_index)}, edge_index}));
  }
}

std::size_t SyntheticCity::append_short_sessions(std::uint64_t edge_index, Tick tick, Bytes& records) const {
  const std::vector<Player>& players = edges_[edge_index].players;
  const auto get_first_number = [&](Tick join_tick) {
    return join_tick.get_value() * joins_per_second_ / std::uint64_t{ticks_per_second};
  };
  // The joins are numbered, and the edges take them in turn. A player's random id is practically never that low.
  std::size_t join_count = 0;
  for (std::uint64_t number = get_first_number(tick) / edges_.size() * edges_.size() + edge_index;
       number < get_first_number(tick + 1); number += edges_.size()) {
    if (number < get_first_number(tick)) {
      continue;
    }
    if (number >= joins_per_second_) {
      WireWriter{records}(Command(CloseCommand{number - joins_per_second_ + 1, 1}));
    }
    const WorldPosition position = players.empty() ? WorldPosition{} : players[number % players.size()].position;
    WireWriter{records}(
        Command(AttachCommand{number + 1, 1, 0, edge_index, game_.encode_move(position, {}), tick_max}));
    ++join_count;
  }
  return join_count;
}

void SyntheticCity::append_joins(std::uint64_t edge_index, Tick tick, Bytes& records) const {
  for (const Player& player : edges_[edge_index].players) {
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
  std::vector<Player> leaving_players;
  for (Player& player : edges_[edge_index].players) {
    const auto add_input = [&](bool is_move) {
      // The last inputs from the previous edge may commit after the handover.
      player.sequence = std::max(player.sequence, player.fed_sequence);
      if (player.sequence - player.committed_sequence < pending_input_count_max) {
        player.move_flags[++player.sequence % pending_input_count_max] = is_move;
      }
      ++counts.input_count;
    };
    const bool is_move_due = tick % move_interval == player.move_phase;
    if (is_move_due && advance_player(player, edge_index, tick, records)) {
      leaving_players.push_back(player);
    }
    if (player.is_leaving) {
      continue;
    }
    if (is_move_due) {
      add_input(true);
    }
    if (random() % ticks_per_second < (player.is_in_crowd ? crowd_taps_per_second : 1)) {
      add_input(false);
    }
    if (player.sequence > player.committed_sequence && !is_session_deferred(player.session_id, tick, deferred_share)) {
      forward_inputs(player, tick, random, records);
    }
  }
  counts.handover_count = leaving_players.size();
  counts.join_count = append_short_sessions(edge_index, tick, records);
  for (const Player& player : is_lossless_ ? std::span(leaving_players) : std::span<Player>{}) {
    handle_session(edges_[edge_index], {player.session_id});
    handle_session(edges_[get_edge(player)], {player.session_id, {player.epoch}, {player.sequence}});
  }
  return counts;
}

void SyntheticCity::handle_update(std::uint64_t edge_index, const FeedUpdate& update) {
  Edge& edge = edges_[edge_index];
  std::ignore = visit_records<FeedInput>(update.inputs, [&](const FeedInput& input, ByteView) {
    if (const auto entry = edge.indexes.find(input.session_id); entry != edge.indexes.end()) {
      ++edge.players[entry->second].fed_sequence;
    }
  });
  // The edge has missed the departures that precede a snapshot.
  for (const Player& player : update.is_snapshot ? edge.players : std::vector<Player>{}) {
    if (player.is_leaving &&
        std::ranges::count(update.sessions, player.session_id, &SessionSnapshot::session_id) == 0) {
      handle_session(edge, {player.session_id});
    }
  }
  for (const SessionSnapshot& session : update.sessions) {
    if (player_indexes_.contains(session.session_id)) {
      handle_session(edge, session);
    }
  }
}

void SyntheticCity::handle_session(Edge& edge, const SessionSnapshot& session) const {
  const Player& initial_player = initial_players_[player_indexes_.at(session.session_id)];
  const auto [entry, is_new] = edge.indexes.try_emplace(session.session_id, edge.players.size());
  Player& player = is_new ? edge.players.emplace_back(initial_player) : edge.players[entry->second];
  if (session.epochs.empty()) {
    player = edge.players.back();
    edge.indexes.at(player.session_id) = entry->second;
    edge.players.pop_back();
    edge.indexes.erase(entry);
    return;
  }
  if (is_new || (player.is_leaving && session.epochs.back() >= player.epoch)) {
    player = initial_player;
    player.epoch = session.epochs.back();
    player.has_source_instance = player.epoch > 1;
    player.sequence = player.committed_sequence = session.inputs.input_sequence;
  }
  player.fed_sequence = session.inputs.input_sequence;
}

void SyntheticCity::forward_inputs(Player& player, Tick tick, SeededRandom& random, Bytes& records) const {
  const InputSequence committed_sequence = std::max(player.committed_sequence, player.fed_sequence);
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
    const auto add_noise = [&](std::int32_t cm) {
      return cm + static_cast<std::int32_t>(random.draw_normal(position_noise_cm));
    };
    Bytes payload = player.move_flags[sequence % pending_input_count_max]
                        ? game_.encode_move({add_noise(player.position.east_cm), add_noise(player.position.north_cm)},
                                            player.velocity)
                        : game_.encode_tap({.yaw = static_cast<std::uint16_t>(random())});
    WireWriter{records}(Command(InputCommand{player.session_id, sequence, committed_sequence, std::move(payload)}));
  }
  player.committed_sequence = is_lossless_ ? player.forwarded_sequence : committed_sequence;
}

/// A handover's source instance lasts until the first move after the attach has committed.
bool SyntheticCity::advance_player(Player& player, std::uint64_t edge_index, Tick tick, Bytes& records) const {
  // A player reverses at the city's bounds.
  const auto advance_coordinate = [&](std::int32_t& coordinate_cm, std::int16_t& velocity) {
    const std::int64_t period_cm = std::int64_t{4} * extent_cm_;
    const std::int64_t distance_cm = velocity * static_cast<std::int64_t>(tick) / std::int64_t{ticks_per_second};
    const std::int64_t phase_cm = ((coordinate_cm + extent_cm_ + distance_cm) % period_cm + period_cm) % period_cm;
    coordinate_cm = static_cast<std::int32_t>(std::min(phase_cm, period_cm - phase_cm) - extent_cm_);
    velocity = static_cast<std::int16_t>(2 * phase_cm < period_cm ? velocity : -velocity);
  };
  player.position = initial_players_[player.player_index].position;
  player.velocity = initial_players_[player.player_index].velocity;
  advance_coordinate(player.position.east_cm, player.velocity.east_cm_per_s);
  advance_coordinate(player.position.north_cm, player.velocity.north_cm_per_s);
  const bool was_leaving = player.is_leaving;
  const std::uint32_t site_index = find_site(player.position);
  if (std::exchange(player.has_source_instance, false)) {
    WireWriter{records}(Command(DetachCommand{player.session_id, player.epoch - 1}));
    player.site_index = site_index;
  } else if (!was_leaving &&
             (std::exchange(player.site_index, site_index) != site_index || get_edge(player) != edge_index)) {
    player.is_leaving = true;
    ++player.epoch;
  }
  if (player.is_leaving) {
    WireWriter{records}(Command(AttachCommand{player.session_id, player.epoch, player.epoch - 1, get_edge(player)}));
  }
  return player.is_leaving && !was_leaving;
}

}  // namespace twinrender
