// What an edge and its engine process share. Messages on a SOCK_SEQPACKET socket order every access to the shared
// memory, from which the edge reads only pixels and masks. See journal/engine-processes.md.
#pragma once

#include <string_view>

#include "twinrender/engine.h"
#include "twinrender/renderer.h"

namespace twinrender {

/// Above those that a shell script can name.
inline constexpr int engine_socket_descriptor = 20;
inline constexpr int engine_memory_descriptor = 21;
/// "TWINENG" and a version, which changes with anything in this file.
inline constexpr std::uint64_t engine_protocol_id = 0x5457'494E'454E'4702;
/// Bounds the incomplete requests.
inline constexpr std::size_t engine_scene_slot_count = 8;
/// The request type of a liveness check, which the library completes itself. No other request is incomplete then.
inline constexpr std::uint8_t engine_ping_type = 255;
/// The oom_score_adj that makes the kernel choose an engine before the edge when memory runs out.
inline constexpr std::string_view engine_oom_score_adjustment = "1000";

/// Starts the shared memory. The scene slots, their records and the frame buffers follow it.
struct EngineMemoryHeader {
  std::uint64_t protocol_id = engine_protocol_id;
  FrameFormat format;
  std::uint32_t entity_count_max = 0;
  std::uint64_t view_count_max = 1;    ///< Each frame buffer has room for this many images of format.
  std::uint64_t memory_bytes_max = 0;  ///< See EngineProcessSettings.

  [[nodiscard]] static constexpr std::size_t align_offset(std::size_t offset) { return (offset + 63) / 64 * 64; }
  /// A slot holds the avatar, then the entities.
  [[nodiscard]] constexpr std::size_t get_scene_offset(std::size_t slot_index) const {
    return align_offset(sizeof *this) + slot_index * (entity_count_max + std::size_t{1}) * sizeof(twinrender_entity);
  }
  [[nodiscard]] constexpr std::size_t get_records_offset(std::size_t slot_index) const {
    return get_scene_offset(engine_scene_slot_count) +
           slot_index * account_record_count_max * sizeof(twinrender_record);
  }
  [[nodiscard]] constexpr std::size_t get_frame_offset(std::size_t buffer_index) const {
    return align_offset(get_records_offset(engine_scene_slot_count)) +
           buffer_index * align_offset(view_count_max * (format.get_frame_size() + format.get_luma_size()));
  }
  [[nodiscard]] constexpr std::size_t get_mask_offset(std::size_t buffer_index) const {
    return get_frame_offset(buffer_index) + view_count_max * format.get_frame_size();
  }
  [[nodiscard]] constexpr std::size_t get_memory_size() const { return get_frame_offset(frames_in_flight_max); }
};

/// From the edge. It has no padding, which would pass the edge's stack to the engine.
struct EngineRequest {
  std::uint64_t tick = 0;
  std::uint64_t state_tick = 0;
  std::uint64_t account_id = 0;
  std::uint64_t records_hash = 0;
  std::uint64_t record_count = 0;
  std::uint32_t entity_count = 0;
  twinrender_pose pose{};
  std::uint8_t type = 0;  ///< A twinrender_request_type.
  std::uint8_t slot_index = 0;
  std::uint16_t buffer_index = 0;
  std::uint16_t has_mask = 0;
  std::uint64_t content_version = 0;
  std::uint32_t eye_count = 0;
  std::array<twinrender_eye_view, TWINRENDER_EYE_COUNT> eyes{};
};
static_assert(std::has_unique_object_representations_v<EngineRequest>);

enum class EngineReplyType : std::uint32_t { ready = 1, completed = 2 };

/// From the engine. Every value of its bytes is defined.
struct EngineReply {
  EngineReplyType type{};
  std::uint32_t flags = 0;
  std::int64_t device_time_ns = 0;
};

/// Follows the EngineReply of a frame that has cues, in the same message.
struct EngineCues {
  std::uint32_t count = 0;
  std::uint32_t data_size = 0;
  std::array<std::uint64_t, cue_count_max> ids{};
  std::array<std::uint16_t, cue_count_max> sizes{};
  std::array<std::uint8_t, cue_data_size_max> data{};  ///< Of all cues, end to end.
};

struct EngineReplyWithCues {
  EngineReply reply;
  EngineCues cues;
};
static_assert(std::has_unique_object_representations_v<EngineReplyWithCues>);

}  // namespace twinrender
