#pragma once

#include "twinrender/game.h"

namespace twinrender::creatures {

[[nodiscard]] Bytes encode_move(WorldPosition position, WorldVelocity velocity);
[[nodiscard]] Bytes encode_tap(std::uint16_t yaw);

/// Each cell of a square lattice holds at most one creature, whose id encodes the cell. An input therefore costs two
/// lookups by id, however dense the crowd is. A move spawns a creature in one empty cell near the player. A tap
/// captures the creature of the cell ahead of the player if it is in view. A malformed payload has no effect.
class Rules final : public GameLogic {
 public:
  Entity open_session(World& world, api::SessionId session_id, ByteView join_payload) const override;
  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override;
  [[nodiscard]] EntityId predict_input_target(const Entity& avatar, api::Tick tick, ByteView payload) const override;
  void handle_timer(World& world, EntityId id) const override { world.remove_entity(id); }
  void close_session(World& /*world*/, api::SessionId /*session_id*/) const override {}
  [[nodiscard]] bool is_thread_safe() const override { return true; }
};

}  // namespace twinrender::creatures
