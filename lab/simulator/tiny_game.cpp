#include "simulator/tiny_game.h"

#include <algorithm>
#include <stdexcept>

#include "protocol/errors.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

constexpr FrameFormat frame_format{16, 8};
constexpr std::int32_t tap_range_cm = 10'000;
constexpr TickCount marker_lifetime_tick_count = 45;
/// Indexes of Entity::data.
constexpr std::size_t tap_count_index = 0;
constexpr std::size_t hit_count_index = 1;

struct Move {
  WorldPosition position;

  static void visit_fields(auto& self, auto& visit) { visit(self.position.east_cm, self.position.north_cm); }
};

/// Every payload that is not a Move is a tap. A tap changes the nearby entities and leaves a marker that expires.
/// Each version counts a tap differently. Entity::kind holds the version that the entity is meant for.
class TinyLogic final : public GameLogic {
 public:
  explicit TinyLogic(std::uint32_t version)
      : version_(version), previous_rules_(version > 1 ? std::make_unique<TinyLogic>(version - 1) : nullptr) {}

  Entity open_session(World& /*world*/, api::SessionId /*session_id*/, ByteView join_payload) const override {
    return {.position = decode_message<Move>(join_payload).value_or(Move{}).position, .kind = version_};
  }

  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    Entity avatar = *world.find_entity(session_id);
    check_version(avatar, version_);
    if (const std::optional<Move> move = decode_message<Move>(payload)) {
      avatar.position = move->position;
      world.put_entity(avatar);
      return;
    }
    avatar.data[tap_count_index] += version_;
    world.put_entity(avatar);
    Entity target = *world.find_nearest(avatar.position, tap_range_cm, 3).back();
    ++target.data[hit_count_index];
    world.put_entity(target);
    const EntityId marker_id = game_entity_bit | session_id;
    world.put_entity({.id = marker_id, .position = avatar.position, .kind = version_});
    world.set_timer(marker_id, world.get_tick() + marker_lifetime_tick_count);
  }

  void handle_timer(World& world, EntityId id) const override { world.remove_entity(id); }
  void close_session(World& /*world*/, api::SessionId /*session_id*/) const override {}

  [[nodiscard]] std::uint32_t get_rules_version() const override { return version_; }
  [[nodiscard]] const GameLogic* get_previous_rules() const override { return previous_rules_.get(); }

  void migrate_state(World& world, std::span<const EntityId> entity_ids) const override {
    for (const EntityId id : entity_ids) {
      Entity entity = *world.find_entity(id);
      check_version(entity, version_ - 1);
      entity.kind = version_;
      world.put_entity(entity);
    }
  }

 private:
  /// Fails if the service skips or repeats a migration, or applies an entry under other rules.
  static void check_version(const Entity& entity, std::uint32_t expected_version) {
    check_invariant(entity.kind == expected_version, "entity id={} has rules_version={}, expected {}", entity.id,
                    entity.kind, expected_version);
  }

  std::uint32_t version_;
  std::unique_ptr<TinyLogic> previous_rules_;
};

/// Draws a gradient whose brightness follows the pose with a lag, and one pixel for the visible state.
class TinyRenderer final : public Renderer {
 public:
  void advance(const Scene& scene) override {
    const int target = exposure_unit * std::abs(static_cast<std::int16_t>(scene.pose.yaw)) / 2048;
    exposure_ += (target - exposure_) / 8;
  }

  void render(const Scene& scene, MutableByteView frame) override {
    if (!scene.is_second_rendering) {
      advance(scene);
    }
    std::ranges::fill(frame, 128);
    for (std::size_t index = 0; index < frame_format.get_luma_size(); ++index) {
      frame[index] = static_cast<std::uint8_t>(48 + index + exposure_ / exposure_unit);
    }
    unsigned state = scene.avatar->data[tap_count_index];
    for (const Entity* entity : scene.entities) {
      state += 1 + entity->data[hit_count_index];
    }
    frame[0] = static_cast<std::uint8_t>(state);
  }

 private:
  static constexpr int exposure_unit = 256;
  int exposure_ = 0;
};

class CopyCodec final : public FrameCodec {
 public:
  [[nodiscard]] std::size_t get_encoded_size_max() const override { return frame_format.get_frame_size(); }

  std::size_t encode(ByteView frame, MutableByteView encoded) override {
    std::ranges::copy(frame, encoded.begin());
    return frame.size();
  }

  bool decode(ByteView encoded, MutableByteView frame) override {
    if (encoded.size() != frame.size()) {
      return false;
    }
    std::ranges::copy(encoded, frame.begin());
    return true;
  }
};

class TinyGame final : public Game {
 public:
  explicit TinyGame(std::uint32_t rules_version) : logic_(rules_version) {}

  [[nodiscard]] const GameProfile& get_profile() const override { return profile_; }
  [[nodiscard]] const GameLogic& get_logic() const override { return logic_; }

  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    if (!settings.defect.empty()) {
      throw std::invalid_argument("the tiny game has no defect named " + settings.defect);
    }
    return std::make_unique<TinyRenderer>();
  }

  [[nodiscard]] std::unique_ptr<FrameCodec> create_codec(const std::string& name) const override {
    if (!name.empty()) {
      throw std::invalid_argument("the tiny game has no codec named " + name);
    }
    return std::make_unique<CopyCodec>();
  }

  [[nodiscard]] Bytes encode_move(WorldPosition position, WorldVelocity /*velocity*/) const override {
    return encode_message(Move{position});
  }
  [[nodiscard]] Bytes encode_tap(const ViewPose& pose) const override { return encode_message(pose.yaw); }

 private:
  GameProfile profile_{.name = "tiny",
                       .compatibility_id = 1,
                       .frame_format = frame_format,
                       .warmup_tick_count = 6,
                       .has_inline_renderers = true};
  TinyLogic logic_;
};

}  // namespace

const Game& get_tiny_game(std::uint32_t rules_version) {
  static const std::array<TinyGame, tiny_rules_version_max> games{TinyGame(1), TinyGame(2), TinyGame(3)};
  return games.at(rules_version - 1);
}

}  // namespace twinrender
