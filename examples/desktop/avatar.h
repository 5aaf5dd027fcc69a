// The player's position and heading, and the inputs and cues of the bundled game.
#ifndef AVATAR_H
#define AVATAR_H

#include <twinrender/client.h>

enum { angle_per_turn = 65536, move_payload_size = 13, tap_payload_size = 3, catch_cue_type = 1 };

/// Relative to the first site, which is the origin of the game's world.
struct Vector {
  double east_m;
  double north_m;
};

static inline bool is_zero(struct Vector vector) {
  return vector.east_m == 0 && vector.north_m == 0;
}

struct Avatar {
  const twinrender_site* sites;
  size_t site_count;
  /// The site to which the avatar rides or last rode.
  size_t destination_index;
  bool is_riding;
  struct Vector position;
  struct Vector velocity;  ///< Per second.
  double yaw;              ///< In the units of twinrender_pose.
  double pitch;
};

struct Vector get_site_position(const struct Avatar* avatar, size_t site_index);
twinrender_pose get_pose(const struct Avatar* avatar);

void turn_avatar(struct Avatar* avatar, double yaw_change, double pitch_change);
void ride_to_next_site(struct Avatar* avatar);
/// walking_direction is 1 for forward, -1 for backward, or 0. Walking ends a ride.
void move_avatar(struct Avatar* avatar, double interval_s, int walking_direction);

/// Gives the client the position that selects the site.
twinrender_result report_position(const struct Avatar* avatar, twinrender_client* client);
void encode_move(const struct Avatar* avatar, uint8_t payload[move_payload_size]);
void encode_tap(double yaw, uint8_t payload[tap_payload_size]);

#endif
