#pragma once

#include "protocol/wire.h"
#include "twinrender/game.h"

namespace twinrender {

/// A game with rules only. A move sets the avatar's position. Any other input counts in the avatar's kind, and leaves a
/// marker entity at the avatar for marker_tick_count ticks.
class MarkerGame : public Game, public GameLogic {
 public:
  static constexpr TickCount marker_tick_count = 20;

  explicit MarkerGame(std::int32_t view_range_cm = 15'000) : profile_{.view_range_cm = view_range_cm} {}

  static Bytes encode_position(WorldPosition position) {
    return encode_message(std::array{position.east_cm, position.north_cm});
  }

  [[nodiscard]] const GameProfile& get_profile() const override { return profile_; }
  [[nodiscard]] const GameLogic& get_logic() const override { return *this; }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings&) const override { return nullptr; }
  [[nodiscard]] std::unique_ptr<FrameCodec> create_codec(const std::string&) const override { return nullptr; }
  [[nodiscard]] Bytes encode_move(WorldPosition position, WorldVelocity) const override {
    return encode_position(position);
  }
  [[nodiscard]] Bytes encode_tap(const ViewPose&) const override { return {1}; }

  Entity open_session(World&, api::SessionId, ByteView join_payload) const override {
    return {.position = decode_position(join_payload).value_or(WorldPosition{})};
  }

  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    Entity avatar = *world.find_entity(session_id);
    if (const std::optional<WorldPosition> position = decode_position(payload)) {
      avatar.position = *position;
    } else {
      avatar.kind += points_per_tap;
      world.put_entity({.id = game_entity_bit | session_id, .position = avatar.position});
      world.set_timer(game_entity_bit | session_id, world.get_tick() + marker_tick_count);
    }
    world.put_entity(avatar);
  }

  void handle_timer(World& world, EntityId id) const override { world.remove_entity(id); }
  void close_session(World&, api::SessionId) const override {}

  /// Changing it is an undeclared change of the rules.
  std::uint32_t points_per_tap = 1;

 private:
  static std::optional<WorldPosition> decode_position(ByteView payload) {
    const auto coordinates = decode_message<std::array<std::int32_t, 2>>(payload);
    return coordinates ? std::optional(WorldPosition{coordinates->front(), coordinates->back()}) : std::nullopt;
  }

  GameProfile profile_;
};

/// The second version of MarkerGame's rules. A tap counts 10, and the migration multiplies the earlier ones by 10.
class RevisedMarkerGame final : public MarkerGame {
 public:
  explicit RevisedMarkerGame(bool has_previous_rules = true) : has_previous_rules_(has_previous_rules) {
    points_per_tap = 10;
  }

  [[nodiscard]] std::uint32_t get_rules_version() const override { return 2; }
  [[nodiscard]] const GameLogic* get_previous_rules() const override {
    return has_previous_rules_ ? &previous_ : nullptr;
  }
  void migrate_state(World& world, std::span<const EntityId> entity_ids) const override {
    for (const EntityId id : entity_ids) {
      Entity entity = *world.find_entity(id);
      entity.kind *= points_per_tap;
      world.put_entity(entity);
    }
  }

 private:
  bool has_previous_rules_;
  MarkerGame previous_;
};

}  // namespace twinrender
