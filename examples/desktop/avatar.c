#include "avatar.h"

#include <math.h>

/// A payload is its type, followed by little-endian fields.
enum { move_type = 1, tap_type = 2 };

static const double radians_per_turn = 6.283185307179586;
static const double meters_per_degree = 111195;
static const double riding_speed_m_per_s = 20;
static const double walking_speed_m_per_s = 5;
/// The game's backdrop ends 45 degrees above and below the horizon.
static const double pitch_max = angle_per_turn / 8.0;

static double get_meters_per_longitude_degree(const struct Avatar* avatar) {
  return meters_per_degree * cos(avatar->sites[0].latitude / 360 * radians_per_turn);
}

struct Vector get_site_position(const struct Avatar* avatar, size_t site_index) {
  const twinrender_site* site = &avatar->sites[site_index];
  return (struct Vector){
      remainder(site->longitude - avatar->sites[0].longitude, 360) * get_meters_per_longitude_degree(avatar),
      (site->latitude - avatar->sites[0].latitude) * meters_per_degree};
}

twinrender_pose get_pose(const struct Avatar* avatar) {
  return (twinrender_pose){.yaw = (uint16_t)lround(avatar->yaw),
                           .pitch = (int16_t)lround(avatar->pitch),
                           .field_of_view = angle_per_turn / 4};
}

void turn_avatar(struct Avatar* avatar, double yaw_change, double pitch_change) {
  avatar->yaw = remainder(avatar->yaw + yaw_change, angle_per_turn);
  avatar->pitch = fmax(-pitch_max, fmin(avatar->pitch + pitch_change, pitch_max));
}

void ride_to_next_site(struct Avatar* avatar) {
  avatar->destination_index = (avatar->destination_index + 1) % avatar->site_count;
  avatar->is_riding = true;
}

void move_avatar(struct Avatar* avatar, double interval_s, int walking_direction) {
  const struct Vector destination = get_site_position(avatar, avatar->destination_index);
  const double east_m = destination.east_m - avatar->position.east_m;
  const double north_m = destination.north_m - avatar->position.north_m;
  avatar->is_riding =
      avatar->is_riding && walking_direction == 0 && hypot(east_m, north_m) > riding_speed_m_per_s * interval_s;
  const double heading = avatar->is_riding ? atan2(east_m, north_m) : avatar->yaw / angle_per_turn * radians_per_turn;
  const double speed = avatar->is_riding ? riding_speed_m_per_s : walking_direction * walking_speed_m_per_s;
  avatar->velocity = (struct Vector){speed * sin(heading), speed * cos(heading)};
  avatar->position.east_m += avatar->velocity.east_m * interval_s;
  avatar->position.north_m += avatar->velocity.north_m * interval_s;
}

twinrender_result report_position(const struct Avatar* avatar, twinrender_client* client) {
  const twinrender_site* origin = &avatar->sites[0];
  return twinrender_client_set_position(
      client, origin->latitude + avatar->position.north_m / meters_per_degree,
      remainder(origin->longitude + avatar->position.east_m / get_meters_per_longitude_degree(avatar), 360));
}

/// Returns the end of the field.
static uint8_t* write_field(uint8_t* output, double value, int size) {
  const uint64_t bits = (uint64_t)llround(value);
  for (int index = 0; index < size; ++index) {
    *output++ = (uint8_t)(bits >> (8 * index));
  }
  return output;
}

void encode_move(const struct Avatar* avatar, uint8_t payload[move_payload_size]) {
  uint8_t* output = write_field(payload, move_type, 1);
  output = write_field(output, 100 * avatar->position.east_m, 4);
  output = write_field(output, 100 * avatar->position.north_m, 4);
  output = write_field(output, 100 * avatar->velocity.east_m, 2);
  write_field(output, 100 * avatar->velocity.north_m, 2);
}

void encode_tap(double yaw, uint8_t payload[tap_payload_size]) {
  write_field(write_field(payload, tap_type, 1), yaw, 2);
}
