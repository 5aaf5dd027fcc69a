// The rules of the example game: a tap lights a lantern, which nearby players see for 5 s. The backend in
// backend/raids.py spawns raids, which a tap catches once per account, and bans accounts.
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
inline constexpr std::uint32_t raid_kind = 2;
inline constexpr Tick raid_lifetime = 600 * ticks_per_second;

/// An account's records: the ids of the latest raids that it has caught, and an empty one if it is banned.
inline constexpr RecordKey catches_key = 1;
inline constexpr RecordKey ban_key = 2;

struct RaidCommand {
  std::uint64_t raid_id = 0;
  WorldPosition position;
};

struct BanCommand {
  AccountId account_id = 0;
};

struct CatchEvent {
  AccountId account_id = 0;
  std::uint64_t raid_id = 0;
};

ByteView view_bytes(const auto& value) {
  return {reinterpret_cast<const std::uint8_t*>(&value), sizeof value};
}

/// Returns false if payload has another size than value.
bool decode_value(ByteView payload, auto& value) {
  if (payload.size() == sizeof value) {
    std::memcpy(static_cast<void*>(&value), payload.data(), sizeof value);
  }
  return payload.size() == sizeof value;
}

/// A payload is a position or, at any other size, a tap. Positions are clamped, since players send them.
inline bool decode_position(ByteView payload, WorldPosition& position) {
  std::array<std::int32_t, 2> values{};
  if (!decode_value(payload, values)) {
    return false;
  }
  constexpr std::int32_t limit_cm = 1'000'000'000;
  position = {std::clamp(values[0], -limit_cm, limit_cm), std::clamp(values[1], -limit_cm, limit_cm)};
  return true;
}

/// Catches the nearest raid in view, unless the account has caught it already.
inline void catch_raid(World& world, AccountId account_id, WorldPosition position) {
  const std::vector<const Entity*> entities = world.find_nearest(position, view_range_cm, 64);
  const auto raid = std::ranges::find(entities, raid_kind, &Entity::kind);
  if (raid == entities.end()) {
    return;
  }
  const ByteView record = world.find_record(account_id, catches_key).value_or(ByteView());
  const CatchEvent event{account_id, (*raid)->id & ~game_entity_bit};
  const ByteView raid_id = view_bytes(event.raid_id);
  for (std::size_t offset = 0; offset < record.size(); offset += raid_id.size()) {
    if (std::ranges::equal(record.subspan(offset, raid_id.size()), raid_id)) {
      return;
    }
  }
  Bytes catches(raid_id.begin(), raid_id.end());
  catches.insert(catches.end(), record.begin(), record.end());
  catches.resize(std::min(catches.size(), record_size_max));
  // While the outbox is full, a tap catches nothing, so the world and the backend stay in agreement.
  if (world.emit_event(view_bytes(event))) {
    world.put_record(account_id, catches_key, catches);
  }
}

class LanternLogic final : public GameLogic {
 public:
  Entity open_session(World& world, SessionId session_id, ByteView join_payload) const override {
    // A login ends the account's earlier sessions.
    const AccountId account_id = world.get_account(session_id);
    for (const SessionId id : world.list_sessions(account_id)) {
      if (id != session_id || world.find_record(account_id, ban_key)) {
        world.close_session(id);
      }
    }
    Entity avatar;
    decode_position(join_payload, avatar.position);
    return avatar;
  }

  void apply_input(World& world, SessionId session_id, ByteView payload) const override {
    Entity entity = *world.find_entity(session_id);
    if (!decode_position(payload, entity.position)) {
      if (const AccountId account_id = world.get_account(session_id); account_id != 0) {
        catch_raid(world, account_id, entity.position);
      }
      entity.id |= game_entity_bit;
      entity.kind = lantern_kind;
      world.set_timer(entity.id, world.get_tick() + lantern_lifetime);
    }
    world.put_entity(entity);
  }

  void apply_backend_command(World& world, std::string_view /*producer*/, ByteView payload) const override {
    if (RaidCommand raid; decode_value(payload, raid)) {
      // The backend's raid ids must differ from the session ids, which are random.
      const EntityId id = game_entity_bit | raid.raid_id;
      world.put_entity({.id = id, .position = raid.position, .kind = raid_kind});
      world.set_timer(id, world.get_tick() + raid_lifetime);
    } else if (BanCommand ban; decode_value(payload, ban)) {
      world.put_record(ban.account_id, ban_key, {});
      for (const SessionId session_id : world.list_sessions(ban.account_id)) {
        world.close_session(session_id);
      }
    }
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
