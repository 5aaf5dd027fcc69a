// The interfaces that a game implements. The service knows no game rules: it replicates entities, and passes inputs
// and frames as opaque bytes.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "twinrender/stream_codec.h"
#include "twinrender/types.h"

namespace twinrender {

/// An avatar has the id of its session. Every other entity has game_entity_bit set.
using EntityId = std::uint64_t;
inline constexpr EntityId game_entity_bit = EntityId{1} << 63U;

struct WorldPosition {
  std::int32_t east_cm = 0;
  std::int32_t north_cm = 0;

  bool operator==(const WorldPosition&) const = default;
};

struct WorldVelocity {
  std::int16_t east_cm_per_s = 0;
  std::int16_t north_cm_per_s = 0;

  bool operator==(const WorldVelocity&) const = default;
};

/// The unit of logical state. The service reads only id and position.
struct Entity {
  EntityId id = 0;
  WorldPosition position;
  WorldVelocity velocity;
  std::uint32_t kind = 0;
  api::Tick position_tick = 0;  ///< When the entity was at position. A renderer extrapolates from it with velocity.
  std::array<std::uint8_t, 32> data{};

  bool operator==(const Entity&) const = default;
};

/// All logical state of the game. The service snapshots, hashes and replicates it.
/// A returned pointer is valid until the next change. Two pointers to one entity may differ, so compare ids.
class World {
 public:
  virtual ~World() = default;

  [[nodiscard]] virtual api::Tick get_tick() const = 0;
  [[nodiscard]] virtual const Entity* find_entity(EntityId id) const = 0;
  /// Returns up to count_max entities within range_cm of center, ordered by distance, then by id.
  [[nodiscard]] virtual std::vector<const Entity*> find_nearest(WorldPosition center, std::int32_t range_cm,
                                                                std::size_t count_max) const = 0;
  /// Creates or replaces the entity with entity.id.
  virtual void put_entity(const Entity& entity) = 0;
  /// Has no effect on an avatar, which lasts as long as its session.
  virtual void remove_entity(EntityId id) = 0;
  /// Replaces the entity's timer. GameLogic::handle_timer runs once, in the first later log entry at or after tick.
  /// A restore that makes the tick jump postpones the timers of the world that it replaces by that jump.
  virtual void set_timer(EntityId id, api::Tick tick) = 0;
};

/// The game rules. Every logic node runs them, so they are deterministic and keep no state outside World. Payloads
/// come from players and may be malformed. If a call throws, its changes are undone: the input is acknowledged without
/// an effect, the timer is dropped, the session closes, or the join or restore is refused. If migrate_state() throws in
/// the leader's trial on a copy of the world, its rules do not activate.
class GameLogic {
 public:
  virtual ~GameLogic() = default;

  /// Returns the new session's avatar. The service sets its id and adds it to the world.
  virtual Entity open_session(World& world, api::SessionId session_id, ByteView join_payload) const = 0;
  virtual void apply_input(World& world, api::SessionId session_id, ByteView payload) const = 0;
  /// Optional. Returns the entity other than the avatar that apply_input() will probably read, or 0, so that the
  /// service can prefetch it. It is called a few inputs ahead. A wrong answer only costs time.
  [[nodiscard]] virtual EntityId predict_input_target(const Entity& /*avatar*/, api::Tick /*tick*/,
                                                      ByteView /*payload*/) const {
    return 0;
  }
  virtual void handle_timer(World& world, EntityId id) const = 0;
  /// The service removes the avatar afterwards.
  virtual void close_session(World& world, api::SessionId session_id) const = 0;

  /// At least 1. Raise it with every change that can alter a result, and keep the earlier rules in
  /// get_previous_rules(). The log records the version under which each entry is applied.
  [[nodiscard]] virtual std::uint32_t get_rules_version() const { return 1; }
  /// Returns the rules with the next lower version that this build still contains, or null.
  [[nodiscard]] virtual const GameLogic* get_previous_rules() const { return nullptr; }
  /// Converts the state of get_previous_rules(), at the start of the tick in which these rules activate and when an
  /// older backup is restored. entity_ids holds every entity, in ascending order.
  virtual void migrate_state(World& /*world*/, std::span<const EntityId> /*entity_ids*/) const {}
};

/// The input of one frame. It depends only on logical state and pose, so it is equal on both twins.
struct Scene {
  api::Tick tick = 0;
  api::Tick state_tick = 0;  ///< Last committed tick applied. The frame is predicted if it is below tick.
  ViewPose pose;
  const Entity* avatar = nullptr;
  /// The nearest entities in view range, without the avatar, in unspecified order.
  std::span<const Entity* const> entities;
};

/// One session's renderer. It may keep temporal state, such as exposure, that converges when two renderers get the
/// same scenes. Calls come from one thread. Ticks rise, and may be skipped.
class Renderer {
 public:
  virtual ~Renderer() = default;

  /// False while assets load. No other function is called until it is true.
  [[nodiscard]] virtual bool is_ready() const { return true; }
  /// Advances temporal state by one tick without rasterizing. A twin warms up through it: first with the client's
  /// recent poses, no entities and the present avatar, whose position_tick is lowered to the scene's state_tick, then
  /// with GameProfile::warmup_tick_count live scenes. It also gets up to 5 skipped ticks before each frame, so it must
  /// cost much less than render(). A skipped tick whose state the edge no longer has is like a recent pose.
  virtual void advance(const Scene& scene) = 0;
  /// A hint that render() may follow soon, after at most one frame of another session. It can load memory
  /// into the cache, and must not change any result.
  virtual void prefetch() const {}
  /// Advances temporal state by one tick and writes FrameFormat::get_frame_size() bytes to frame.
  virtual void render(const Scene& scene, MutableByteView frame) = 0;
};

/// Compresses frames, each independently of the others. One object serves all sessions of one thread.
class FrameCodec {
 public:
  virtual ~FrameCodec() = default;

  [[nodiscard]] virtual std::size_t get_encoded_size_max() const = 0;
  /// Returns the number of bytes written to encoded, which has get_encoded_size_max() bytes.
  virtual std::size_t encode(ByteView frame, MutableByteView encoded) = 0;
  /// Returns false if encoded is malformed.
  [[nodiscard]] virtual bool decode(ByteView encoded, MutableByteView frame) = 0;
};

struct GameProfile {
  std::string name;
  /// Equal on builds whose frames match. An edge refuses a client with another value before any overlap.
  std::uint64_t compatibility_id = 0;
  FrameFormat frame_format;
  std::int32_t view_range_cm = 15'000;
  std::uint32_t visible_entity_count_max = 64;
  /// Live ticks that a twin passes to Renderer::advance before it rasterizes.
  std::uint32_t warmup_tick_count = 0;
  /// Admission assumes this CPU time per frame until the edge has measured it.
  std::uint32_t expected_frame_cost_us = 20;
  /// The name of the codec that an empty name selects, which `client-settings` tells clients.
  std::string default_codec_name;
};

struct RendererSettings {
  std::string site_id;
  /// Units of additional rendering work per frame, for load tests. One unit takes 1 to 2 µs.
  std::uint32_t extra_cost = 0;
  /// Name of a defect to render, for tests of the similarity gate. Empty for none.
  std::string defect;
  /// As extra_cost, but latency-bound, so that its duration hardly depends on another thread of the physical core.
  std::uint32_t serial_cost = 0;
};

/// Everything that the service needs from a game. All functions are thread-safe.
class Game {
 public:
  virtual ~Game() = default;

  [[nodiscard]] virtual const GameProfile& get_profile() const = 0;
  [[nodiscard]] virtual const GameLogic& get_logic() const = 0;
  /// Throws std::invalid_argument if settings.defect is unknown. It may block: the thread that creates a renderer also
  /// calls and destroys it, and an edge gives each renderer its own thread if creations take over 4 ms.
  [[nodiscard]] virtual std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const = 0;
  /// An empty name selects the game's default. Throws std::invalid_argument if name is unknown.
  [[nodiscard]] virtual std::unique_ptr<FrameCodec> create_codec(const std::string& name) const = 0;

  /// The payloads that simulated players send. A move payload is also their join payload.
  [[nodiscard]] virtual Bytes encode_move(WorldPosition position, WorldVelocity velocity) const = 0;
  [[nodiscard]] virtual Bytes encode_tap(const ViewPose& pose) const = 0;

  /// Optional. Returns a codec with state, or null if create_codec(name) applies. Names are as for create_codec.
  [[nodiscard]] virtual std::unique_ptr<StreamCodec> create_stream_codec(const std::string& /*name*/) const {
    return nullptr;
  }
  /// Optional. Returns this game with frames of frame_scale times its default width and height, or null if they have
  /// one size. Throws std::invalid_argument if frame_scale is out of range.
  [[nodiscard]] virtual std::unique_ptr<Game> create_scaled_game(std::uint32_t /*frame_scale*/) const {
    return nullptr;
  }
};

}  // namespace twinrender
