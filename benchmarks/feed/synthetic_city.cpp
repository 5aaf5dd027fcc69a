#include "synthetic_city.h"

#include <algorithm>

#include "protocol/wire.h"

namespace twinrender {
namespace {

constexpr std::int32_t site_spacing_cm = 35'000;
constexpr std::int32_t crowd_radius_cm = 15'000;
constexpr std::size_t tram_player_count = 40;
constexpr Tick move_interval = ticks_per_second / 2;

}  // namespace

SyntheticCity::SyntheticCity(const Game& game, std::size_t player_count, std::size_t site_count,
                             std::size_t crowd_player_count)
    : game_(game), sites_per_row_(std::lround(std::sqrt(site_count))) {
  const auto draw_offset = [&](std::int32_t range) { return std::uniform_int_distribution(-range, range)(random_); };
  const std::int32_t extent_cm = sites_per_row_ * site_spacing_cm / 2;
  for (std::size_t index = 0; index < player_count; ++index) {
    Player player{.is_in_crowd = index >= player_count - crowd_player_count,
                  .phase = static_cast<std::uint32_t>(random_() % move_interval)};
    const bool is_on_tram = index < player_count / 5;
    const std::int32_t speed = is_on_tram ? 1000 : (player.is_in_crowd ? 20 : 150);
    player.velocity = {static_cast<std::int16_t>(draw_offset(speed)), static_cast<std::int16_t>(draw_offset(speed))};
    const std::int32_t range_cm = player.is_in_crowd ? crowd_radius_cm : extent_cm;
    do {
      player.position = {draw_offset(range_cm), draw_offset(range_cm)};
    } while (player.is_in_crowd && std::hypot(player.position.east_cm, player.position.north_cm) > range_cm);
    players_.push_back(is_on_tram && index % tram_player_count != 0 ? players_.back() : player);
  }
  std::ranges::shuffle(players_, random_);
}

/// Four sites meet at the origin.
BootId SyntheticCity::find_site(WorldPosition position) const {
  const auto find_index = [&](std::int32_t coordinate_cm) {
    return std::clamp((coordinate_cm + sites_per_row_ / 2 * site_spacing_cm) / site_spacing_cm, 0, sites_per_row_ - 1);
  };
  return find_index(position.north_cm) * sites_per_row_ + find_index(position.east_cm);
}

Bytes SyntheticCity::generate_commands() {
  Bytes records;
  for (std::size_t index = 0; index < players_.size(); ++index) {
    // The multiplier scatters the ids, as tokens would.
    add_commands((index + 1) * 0x9E3779B97F4A7C15U >> 1U, players_[index], records);
  }
  ++tick_;
  return records;
}

void SyntheticCity::add_commands(SessionId session_id, Player& player, Bytes& records) {
  WireWriter writer(records);
  const auto add_input = [&](Bytes payload) {
    const InputSequence confirmed_sequence = player.sequence++;
    writer(Command(InputCommand{session_id, player.sequence, confirmed_sequence, std::move(payload)}));
  };
  if (tick_ == 0 || (tick_ + player.phase) % move_interval == 0) {
    player.position.east_cm += player.velocity.east_cm_per_s / 2;
    player.position.north_cm += player.velocity.north_cm_per_s / 2;
    const Bytes move = game_.encode_move(player.position, player.velocity);
    if (const BootId site = find_site(player.position); tick_ == 0 || site != player.site) {
      player.site = site;
      writer(Command(AttachCommand{session_id, ++player.epoch, 0, site, move}));
    }
    add_input(move);
  }
  if (random_() % ticks_per_second < (player.is_in_crowd ? 8 : 1)) {
    add_input(game_.encode_tap({.yaw = static_cast<std::uint16_t>(random_())}));
  }
}

}  // namespace twinrender
