// Draws the replicated state into the frame, so that a client can record it. layouts.py repeats the layouts.
#pragma once

#include <algorithm>
#include <utility>

#include "twinrender/renderer.h"

namespace twinrender {

inline constexpr FrameFormat audit_frame_format{128, 72};
/// The kind of an avatar whose inputs are audited.
inline constexpr std::uint32_t audited_kind = 1;
/// The last input of the account, and the last backend command for it.
inline constexpr RecordKey input_record_key = 1;
inline constexpr RecordKey command_record_key = 2;

/// An event's number in the upper half and its CRC-32 in the lower. Each event contains its predecessor's, so an event
/// id identifies a whole history. Every avatar and record starts with the id of the event that last changed it.
using AuditEventId = std::uint64_t;

/// Returns the value at the start of bytes, padded with zeros.
template <typename Value>
Value load_value(ByteView bytes) {
  Value value{};
  std::copy_n(bytes.begin(), std::min(bytes.size(), sizeof value), reinterpret_cast<std::uint8_t*>(&value));
  return value;
}

ByteView view_bytes(const auto& value) {
  return {reinterpret_cast<const std::uint8_t*>(&value), sizeof value};
}

/// The first bytes of the luma plane.
struct AuditFrame {
  std::uint64_t tick = 0;
  std::uint64_t state_tick = 0;
  std::uint64_t content_version = 0;
  std::uint64_t session_id = 0;
  std::uint64_t account_id = 0;
  AuditEventId avatar_event_id = 0;
  AuditEventId input_event_id = 0;
  AuditEventId command_event_id = 0;
  std::uint64_t neighbor_session_id = 0;
  AuditEventId neighbor_event_id = 0;
};

class AuditRenderer final : public Renderer {
 public:
  void advance(const Scene& /*scene*/) override {}

  void render(const Scene& scene, MutableByteView frame) override {
    std::ranges::fill(frame, 128);
    const MutableByteView luma = frame.first(audit_frame_format.get_luma_size());
    std::ranges::fill(luma, scene.content_version == 1 ? 60 : 160);
    for (const Entity* entity : scene.entities) {
      const auto offset = static_cast<std::uint32_t>(entity->position.north_cm / 100 * 128 +  //
                                                     entity->position.east_cm / 100);
      luma[offset % luma.size()] = 255;
    }
    const AuditFrame values = describe_scene(scene);
    std::ranges::copy(view_bytes(values), luma.begin());
    previous_tick_ = std::exchange(cue_.id, scene.tick);
  }

  [[nodiscard]] bool reset_for_reuse() override {
    cue_.id = 0;
    return true;
  }

  /// Each frame has one cue. Its id is the tick, and its data the previous frame's tick, which reveals a lost cue.
  [[nodiscard]] std::span<const Cue> get_cues() override { return {&cue_, 1}; }

 private:
  static AuditFrame describe_scene(const Scene& scene) {
    AuditFrame values{.tick = scene.tick,
                      .state_tick = scene.state_tick,
                      .content_version = scene.content_version,
                      .session_id = scene.avatar->id,
                      .account_id = scene.account_id,
                      .avatar_event_id = load_value<AuditEventId>(scene.avatar->data)};
    for (const SceneRecord& record : scene.records) {
      (record.key == input_record_key ? values.input_event_id : values.command_event_id) =
          load_value<AuditEventId>(record.data);
    }
    // The choice varies with the tick, and does not depend on the order of the entities.
    const auto get_rank = [&](EntityId id) { return (id ^ scene.state_tick) * 0x9E3779B97F4A7C15U; };
    for (const Entity* entity : scene.entities) {
      if (entity->kind == audited_kind &&
          (values.neighbor_session_id == 0 || get_rank(entity->id) < get_rank(values.neighbor_session_id))) {
        values.neighbor_session_id = entity->id;
        values.neighbor_event_id = load_value<AuditEventId>(entity->data);
      }
    }
    return values;
  }

  api::Tick previous_tick_ = 0;
  Cue cue_{0, view_bytes(previous_tick_)};
};

}  // namespace twinrender
