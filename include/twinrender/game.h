// The interfaces that a game implements. The service knows no game rules: it replicates entities, and passes inputs
// and frames as opaque bytes.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "twinrender/entity.h"
#include "twinrender/renderer.h"
#include "twinrender/stream_codec.h"
#include "twinrender/types.h"

namespace twinrender {

/// An entity as it was at the start of the tick. World::find_entity() returns its current state, if it still exists.
struct NearbyEntity {
  EntityId id = 0;
  WorldPosition position;
  std::uint32_t kind = 0;

  bool operator==(const NearbyEntity&) const = default;
};

inline constexpr std::size_t event_size_max = 4096;
/// It has room for a whole record.
inline constexpr std::size_t backend_command_size_max = 8192;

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
  /// As find_nearest(), for the world before this tick's timers and inputs. The result does not depend on other
  /// players' inputs of this tick, so thread-safe rules that use it run in parallel even in a crowd. The default is for
  /// a game's own test doubles, and reads the current state.
  [[nodiscard]] virtual std::vector<NearbyEntity> find_nearest_at_tick_start(WorldPosition center,
                                                                             std::int32_t range_cm,
                                                                             std::size_t count_max) const {
    std::vector<NearbyEntity> entities;
    for (const Entity* entity : find_nearest(center, range_cm, count_max)) {
      entities.push_back({entity->id, entity->position, entity->kind});
    }
    return entities;
  }
  /// Creates or replaces an entity. Throws std::invalid_argument for an id with neither game_entity_bit nor a session.
  virtual void put_entity(const Entity& entity) = 0;
  /// Also cancels the timer of id. Has no effect on an avatar, which lasts as long as its session.
  virtual void remove_entity(EntityId id) = 0;
  /// Replaces id's timer. handle_timer() runs once, even without an entity, in the first later entry at or after tick.
  /// A restore postpones the replaced world's timers by a jump of the tick, and in format 9 the backup's by its age.
  virtual void set_timer(EntityId id, api::Tick tick) = 0;

  // See docs/backend.md for the rest. The defaults serve only a World of a game's own tests.

  /// Returns the account of the session's token, also during GameLogic::open_session(), or 0.
  [[nodiscard]] virtual api::AccountId get_account(api::SessionId /*session_id*/) const { return 0; }
  /// Returns the account's sessions in ascending order, including one that is opening.
  [[nodiscard]] virtual std::vector<api::SessionId> list_sessions(api::AccountId /*account_id*/) const { return {}; }
  /// No input of a later tick is applied, and GameLogic::close_session() follows within a few ticks.
  virtual void close_session(api::SessionId /*session_id*/) {}
  /// An account's records are in the scenes of its sessions. Those of the owner 0 never leave the logic tier.
  [[nodiscard]] virtual std::optional<ByteView> find_record(api::AccountId /*owner_id*/, RecordKey /*key*/) const {
    return std::nullopt;
  }
  /// Creates or replaces a record. Throws std::length_error beyond record_size_max or account_record_count_max.
  virtual void put_record(api::AccountId /*owner_id*/, RecordKey /*key*/, ByteView /*data*/) {}
  virtual void remove_record(api::AccountId /*owner_id*/, RecordKey /*key*/) {}
  /// Appends an event for the backend. Returns false, without an effect, if the outbox is full. Throws
  /// std::length_error beyond event_size_max.
  [[nodiscard]] virtual bool emit_event(ByteView /*payload*/) { return false; }
};

/// The game rules. Every logic node runs them, so they are deterministic and keep no state outside World. Payloads
/// come from players and may be malformed. If a call throws, its changes are undone: the input is acknowledged without
/// an effect, the timer is dropped, the session closes, or the join or restore is refused. If migrate_state() throws in
/// a member's trial before the activation, its rules do not activate.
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

  /// Return true if apply_input() and predict_input_target() change nothing but their World, not even a cache or a
  /// counter. A node then runs expensive inputs on several threads, with exactly the result of running them in log
  /// order. It may call apply_input() more than once for an input, and keeps the changes of at most one call. See
  /// docs/rules.md.
  [[nodiscard]] virtual bool is_thread_safe() const { return false; }

  /// At least 1. Raise it with every change that can alter a result, and keep the earlier rules in
  /// get_previous_rules(). The log records the version under which each entry is applied.
  [[nodiscard]] virtual std::uint32_t get_rules_version() const { return 1; }
  /// Returns the rules with the next lower version that this build still contains, or null.
  [[nodiscard]] virtual const GameLogic* get_previous_rules() const { return nullptr; }
  /// Converts the state of get_previous_rules(), when these rules activate or an older backup is restored. entity_ids
  /// holds every entity, in ascending order. Its tick precedes the result's first by its pause: docs/integration.md.
  virtual void migrate_state(World& /*world*/, std::span<const EntityId> /*entity_ids*/) const {}

  /// Applies a command from the game's backend, once and in its producer's order. If it throws, the command counts as
  /// applied.
  virtual void apply_backend_command(World& /*world*/, std::string_view /*producer*/, ByteView /*payload*/) const {}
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
  /// Names what a client must match, such as the payloads and the meaning of frames. An edge refuses a client with
  /// another value before any overlap, unless compatibility_id_min permits it.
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
  /// true makes the workers create and call each Renderer themselves, without a pool or its own thread. That saves two
  /// thread switches per frame, but a slow call delays all sessions of a worker, so it is off by default. Set it if
  /// every call takes microseconds and never blocks. See journal/renderer-pool.md.
  bool has_inline_renderers = false;
  /// As expected_frame_cost_us, for RendererUsage::device_time.
  std::uint32_t expected_device_cost_us = 0;
  /// If it is not 0, an edge accepts clients from this id to compatibility_id.
  std::uint64_t compatibility_id_min = 0;
  /// The looks that this build can render, from 1. Raise the maximum with every change that alters a frame, and keep
  /// rendering the earlier look while Scene::content_version asks for it. See docs/updates.md.
  std::uint32_t content_version_min = 1;
  std::uint32_t content_version_max = 1;
  /// The renderers honor Scene::is_second_rendering, which keeps poses fresh on a bad link. It is off by default, since
  /// their ticks then no longer only rise. See docs/renderers.md and journal/second-rendering.md.
  bool has_second_rendering = false;
  /// The renderers honor Scene::eyes. Without it, an edge refuses stereo sessions. See docs/stereo.md.
  bool has_stereo = false;
};

/// Everything that the service needs from a game. All functions are thread-safe.
class Game {
 public:
  virtual ~Game() = default;

  [[nodiscard]] virtual const GameProfile& get_profile() const = 0;
  [[nodiscard]] virtual const GameLogic& get_logic() const = 0;
  /// A game overrides this function or create_async_renderer(). It may block, and may run before any session needs the
  /// renderer. Throws std::invalid_argument if settings.defect is unknown.
  [[nodiscard]] virtual std::unique_ptr<Renderer> create_renderer(const RendererSettings& /*settings*/) const {
    return nullptr;
  }
  /// The same for an AsyncRenderer. It blocks until the renderer has loaded. If it returns null, create_renderer()
  /// applies.
  [[nodiscard]] virtual std::unique_ptr<AsyncRenderer> create_async_renderer(const RendererSettings& /*settings*/,
                                                                             RendererListener& /*listener*/) const {
    return nullptr;
  }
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
  /// Optional. Returns a codec for frames of get_stereo_format(), or null if the codec of codecs.h with that name
  /// applies. An empty name stands for GameProfile::default_codec_name.
  [[nodiscard]] virtual std::unique_ptr<StreamCodec> create_stereo_codec(const std::string& /*name*/) const {
    return nullptr;
  }
};

}  // namespace twinrender
