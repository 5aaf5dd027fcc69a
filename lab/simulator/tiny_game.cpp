#include "simulator/tiny_game.h"

#include <algorithm>
#include <stdexcept>

#include "protocol/wire.h"

namespace twinrender {
namespace {

constexpr FrameFormat frame_format{16, 8};
constexpr std::int32_t tap_range_cm = 10'000;
constexpr Tick marker_lifetime_tick_count = 45;
/// Indexes of Entity::data.
constexpr std::size_t tap_count_index = 0;
constexpr std::size_t hit_count_index = 1;

struct Move {
  WorldPosition position;

  static void visit_fields(auto& self, auto& visit) { visit(self.position.east_cm, self.position.north_cm); }
};

/// Every payload that is not a Move is a tap. A tap changes the nearby entities and leaves a marker that expires.
class TinyLogic final : public GameLogic {
 public:
  Entity open_session(World& /*world*/, SessionId /*session_id*/, ByteView join_payload) const override {
    return {.position = decode_message<Move>(join_payload).value_or(Move{}).position};
  }

  void apply_input(World& world, SessionId session_id, ByteView payload) const override {
    Entity avatar = *world.find_entity(session_id);
    if (const std::optional<Move> move = decode_message<Move>(payload)) {
      avatar.position = move->position;
      world.put_entity(avatar);
      return;
    }
    ++avatar.data[tap_count_index];
    world.put_entity(avatar);
    Entity target = *world.find_nearest(avatar.position, tap_range_cm, 3).back();
    ++target.data[hit_count_index];
    world.put_entity(target);
    const EntityId marker_id = game_entity_bit | session_id;
    world.put_entity({.id = marker_id, .position = avatar.position});
    world.set_timer(marker_id, world.get_tick() + marker_lifetime_tick_count);
  }

  void handle_timer(World& world, EntityId id) const override { world.remove_entity(id); }
  void close_session(World& /*world*/, SessionId /*session_id*/) const override {}
};

/// Draws a gradient whose brightness follows the pose with a lag, and one pixel for the visible state.
class TinyRenderer final : public Renderer {
 public:
  void advance(const Scene& scene) override {
    const int target = exposure_unit * std::abs(static_cast<std::int16_t>(scene.pose.yaw)) / 2048;
    exposure_ += (target - exposure_) / 8;
  }

  void render(const Scene& scene, MutableByteView frame) override {
    advance(scene);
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
  GameProfile profile_{.name = "tiny", .compatibility_id = 1, .frame_format = frame_format, .warmup_tick_count = 6};
  TinyLogic logic_;
};

}  // namespace

const Game& get_tiny_game() {
  static const TinyGame game;
  return game;
}

}  // namespace twinrender
