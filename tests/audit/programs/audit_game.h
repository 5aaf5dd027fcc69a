// A game that reports every change as an event, and uses only the public interfaces. layouts.py repeats the layouts.
#pragma once

#include <zlib.h>

#include <cstdlib>
#include <tuple>

#include "audit_renderer.h"
#include "twinrender/codecs.h"
#include "twinrender/engine_process.h"

namespace twinrender {

class AuditRules final : public GameLogic {
 public:
  /// With previous_rules, these are version 2, which differs only in its events.
  explicit AuditRules(const AuditRules* previous_rules = nullptr) : previous_rules_(previous_rules) {}

  [[nodiscard]] std::uint32_t get_rules_version() const override { return previous_rules_ != nullptr ? 2 : 1; }
  [[nodiscard]] const GameLogic* get_previous_rules() const override { return previous_rules_; }

  void migrate_state(World& world, std::span<const EntityId> /*entity_ids*/) const override {
    const std::uint8_t count = load_migration_count(world) + 1;
    world.put_record(0, migration_record_key, view_bytes(count));
  }

  Entity open_session(World& world, api::SessionId session_id, ByteView join_payload) const override {
    Entity avatar{.position = load_value<WorldPosition>(join_payload)};
    if (join_payload.size() > sizeof(WorldPosition)) {
      avatar.kind = audited_kind;
      stamp_avatar(avatar, emit_session_event(world, EventKind::open, session_id, {}));
    }
    return avatar;
  }

  /// The load generator's moves are only a position, and its taps are shorter.
  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    // This takes about 100 µs, so the nodes apply inputs in parallel. The audited ones conflict through record 0.
    static const Bytes zeros(256U << 10U);
    std::ignore = compute_crc(zeros);
    if (payload.size() < sizeof(WorldPosition)) {
      return;
    }
    Entity avatar = *world.find_entity(session_id);
    avatar.position = load_value<WorldPosition>(payload);
    if (avatar.kind == audited_kind) {
      const AuditEventId id = emit_session_event(world, EventKind::input, session_id, payload);
      stamp_avatar(avatar, id);
      world.put_record(world.get_account(session_id), input_record_key, view_bytes(id));
    }
    world.put_entity(avatar);
  }

  void apply_backend_command(World& world, std::string_view /*producer*/, ByteView payload) const override {
    const auto account_id = load_value<api::AccountId>(payload);
    const AuditEventId id = emit_event(world, {.kind = EventKind::command, .account_id = account_id}, payload);
    Bytes record(payload.begin(), payload.end());
    std::ranges::copy(view_bytes(id), record.begin());
    world.put_record(account_id, command_record_key, record);
  }

  [[nodiscard]] bool is_thread_safe() const override { return true; }
  void handle_timer(World& /*world*/, EntityId /*id*/) const override {}

  void close_session(World& world, api::SessionId session_id) const override {
    if (world.find_entity(session_id)->kind == audited_kind) {
      emit_session_event(world, EventKind::close, session_id, {});
    }
  }

 private:
  static constexpr RecordKey migration_record_key = 1;

  enum class EventKind : std::uint8_t { open = 1, input, close, command };

  /// An input or a command is 8 bytes, its Origin, and padding.
  struct Origin {
    std::uint32_t source_id = 0;  ///< The handle or the producer.
    std::uint32_t sequence = 0;
  };

  struct Event {
    AuditEventId previous_id = 0;
    api::Tick tick = 0;
    EventKind kind{};
    bool has_new_rules = false;
    std::uint8_t migration_count = 0;
    std::uint8_t padding = 0;
    std::uint32_t payload_crc = 0;
    api::SessionId session_id = 0;
    api::AccountId account_id = 0;
    Origin origin;
  };

  static std::uint32_t compute_crc(ByteView bytes) {
    return static_cast<std::uint32_t>(crc32_z(0, bytes.data(), bytes.size()));
  }

  static std::uint8_t load_migration_count(const World& world) {
    return load_value<std::uint8_t>(world.find_record(0, migration_record_key).value_or(ByteView()));
  }

  static void stamp_avatar(Entity& avatar, AuditEventId id) { std::ranges::copy(view_bytes(id), avatar.data.begin()); }

  AuditEventId emit_session_event(World& world, EventKind kind, api::SessionId session_id, ByteView payload) const {
    return emit_event(world, {.kind = kind, .session_id = session_id, .account_id = world.get_account(session_id)},
                      payload);
  }

  /// The unowned record 0 holds the last id. An event that the outbox refuses leaves a gap, which the checker reports.
  AuditEventId emit_event(World& world, Event event, ByteView payload) const {
    event.previous_id = load_value<AuditEventId>(world.find_record(0, 0).value_or(ByteView()));
    event.tick = world.get_tick();
    event.has_new_rules = previous_rules_ != nullptr;
    event.migration_count = load_migration_count(world);
    event.payload_crc = compute_crc(payload);
    event.origin = load_value<Origin>(payload.subspan(std::min<std::size_t>(payload.size(), 8)));
    const AuditEventId id = ((event.previous_id >> 32U) + 1) << 32U | compute_crc(view_bytes(event));
    std::ignore = world.emit_event(view_bytes(event));
    world.put_record(0, 0, view_bytes(id));
    return id;
  }

  const AuditRules* previous_rules_;
};

/// The variable AUDIT_RENDERER is "inline", "pooled" (the default) or the path of audit_engine. If AUDIT_RULES_VERSION
/// is 2, the game has the new rules.
class AuditGame final : public Game {
 public:
  explicit AuditGame(std::uint32_t content_version_max) {
    if (const char* value = std::getenv("AUDIT_RENDERER")) {  // NOLINT(concurrency-mt-unsafe): no thread exists yet.
      renderer_name_ = value;
    }
    if (const char* value = std::getenv("AUDIT_RULES_VERSION")) {  // NOLINT(concurrency-mt-unsafe): the same.
      has_new_rules_ = value == std::string_view("2");
    }
    profile_.has_inline_renderers = renderer_name_ == "inline";
    profile_.content_version_max = content_version_max;
  }

  [[nodiscard]] const GameProfile& get_profile() const override { return profile_; }
  [[nodiscard]] const GameLogic& get_logic() const override { return has_new_rules_ ? new_rules_ : rules_; }

  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& /*settings*/) const override {
    return std::make_unique<AuditRenderer>();
  }

  [[nodiscard]] std::unique_ptr<AsyncRenderer> create_async_renderer(const RendererSettings& /*settings*/,
                                                                     RendererListener& listener) const override {
    return renderer_name_.starts_with('/') ? create_engine_renderer({.command = {renderer_name_}}, profile_, listener)
                                           : nullptr;
  }

  [[nodiscard]] std::unique_ptr<FrameCodec> create_codec(const std::string& name) const override {
    return create_frame_codec(name, audit_frame_format);
  }

  [[nodiscard]] std::unique_ptr<StreamCodec> create_stream_codec(const std::string& name) const override {
    return twinrender::create_stream_codec(name.empty() ? profile_.default_codec_name : name, audit_frame_format);
  }

  [[nodiscard]] Bytes encode_move(WorldPosition position, WorldVelocity /*velocity*/) const override {
    const ByteView bytes = view_bytes(position);
    return {bytes.begin(), bytes.end()};
  }

  [[nodiscard]] Bytes encode_tap(const ViewPose& /*pose*/) const override { return {1}; }

 private:
  GameProfile profile_{
      .name = "audit", .compatibility_id = 1, .frame_format = audit_frame_format, .default_codec_name = "inter"};
  AuditRules rules_;
  AuditRules new_rules_{&rules_};
  bool has_new_rules_ = false;
  std::string renderer_name_ = "pooled";
};

}  // namespace twinrender
