// The rules of the example game: a tap lights a lantern, which nearby players see for 5 s.
#pragma once

#include <twinrender/codecs.h>
#include <twinrender/game.h>

#include <algorithm>
#include <cstring>

namespace lanterns {

using namespace twinrender;

inline constexpr std::int32_t view_range_cm = 4800;
inline constexpr Tick lantern_lifetime = 5 * ticks_per_second;
inline constexpr std::uint32_t lantern_kind = 1;

/// A payload is a position or, at any other size, a tap. Positions are clamped, since players send them.
inline bool decode_position(ByteView payload, WorldPosition& position) {
  std::array<std::int32_t, 2> values{};
  if (payload.size() != sizeof values) {
    return false;
  }
  std::memcpy(values.data(), payload.data(), sizeof values);
  constexpr std::int32_t limit_cm = 1'000'000'000;
  position = {std::clamp(values[0], -limit_cm, limit_cm), std::clamp(values[1], -limit_cm, limit_cm)};
  return true;
}

class LanternLogic final : public GameLogic {
 public:
  Entity open_session(World& /*world*/, SessionId /*session_id*/, ByteView join_payload) const override {
    Entity avatar;
    decode_position(join_payload, avatar.position);
    return avatar;
  }

  void apply_input(World& world, SessionId session_id, ByteView payload) const override {
    Entity entity = *world.find_entity(session_id);
    if (!decode_position(payload, entity.position)) {
      entity.id |= game_entity_bit;
      entity.kind = lantern_kind;
      world.set_timer(entity.id, world.get_tick() + lantern_lifetime);
    }
    world.put_entity(entity);
  }

  void handle_timer(World& world, EntityId id) const override { world.remove_entity(id); }
  void close_session(World& /*world*/, SessionId /*session_id*/) const override {}
};

/// The whole game except its renderer.
class LanternRules : public Game {
 public:
  explicit LanternRules(GameProfile profile) : profile_(std::move(profile)) {}

  [[nodiscard]] const GameProfile& get_profile() const override { return profile_; }
  [[nodiscard]] const GameLogic& get_logic() const override { return logic_; }

  [[nodiscard]] std::unique_ptr<FrameCodec> create_codec(const std::string& name) const override {
    return create_frame_codec(name.empty() ? profile_.default_codec_name : name, profile_.frame_format);
  }

  [[nodiscard]] Bytes encode_move(WorldPosition position, WorldVelocity /*velocity*/) const override {
    Bytes payload(sizeof position);
    std::memcpy(payload.data(), &position, sizeof position);
    return payload;
  }

  [[nodiscard]] Bytes encode_tap(const ViewPose& /*pose*/) const override { return {1}; }

 private:
  GameProfile profile_;
  LanternLogic logic_;
};

}  // namespace lanterns
