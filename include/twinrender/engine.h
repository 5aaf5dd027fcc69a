// The C API of libtwinrender_engine, for a renderer that runs in a process of its own. See docs/engines.md.
//
// An edge starts the process, and kills it when it is no longer needed. It serves one session at a time. One thread may
// receive requests while another completes them.
#ifndef TWINRENDER_ENGINE_H
#define TWINRENDER_ENGINE_H

// NOLINTBEGIN(modernize-use-using, readability-identifier-naming): this is C, with C's naming conventions.
#include "twinrender/client_stereo.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct twinrender_engine twinrender_engine;

/// See Entity in entity.h.
typedef struct twinrender_entity {
  uint64_t id;
  int32_t east_cm;
  int32_t north_cm;
  int16_t east_cm_per_s;
  int16_t north_cm_per_s;
  uint32_t kind;
  uint64_t position_tick;
  uint8_t data[32];
} twinrender_entity;

/// See SceneRecord in entity.h.
typedef struct twinrender_record {
  uint64_t key;
  uint64_t size;
  uint8_t data[4096];
} twinrender_record;

typedef enum twinrender_request_type {
  TWINRENDER_REQUEST_RENDER = 1,   ///< Advance temporal state by one tick, and write the frame.
  TWINRENDER_REQUEST_ADVANCE = 2,  ///< The same without a frame. It must cost much less.
  /// Discard all state of the last session. Ticks may then start lower. Only type is set.
  TWINRENDER_REQUEST_RESET = 3,
  /// Only if the game has GameProfile::has_second_rendering. Write the frame of an earlier tick with a new pose, and
  /// leave temporal state unchanged.
  TWINRENDER_REQUEST_RENDER_AGAIN = 4,
} twinrender_request_type;

/// Its pointers are into shared memory, and valid until it is completed. See Scene and RenderRequest in renderer.h.
typedef struct twinrender_request {
  twinrender_request_type type;
  uint64_t tick;
  uint64_t state_tick;
  twinrender_pose pose;
  const twinrender_entity* avatar;
  const twinrender_entity* entities;  ///< In unspecified order.
  size_t entity_count;
  /// Null unless the request renders. Write all of it, in the layout of twinrender_frame_format.
  uint8_t* frame;
  /// Null unless the similarity gate compares the frame. It has one zero byte per pixel. Set those of cosmetic effects.
  uint8_t* cosmetic_mask;
  uint32_t content_version;
  uint64_t account_id;
  const twinrender_record* records;  ///< The account's, in ascending key order.
  size_t record_count;
  uint64_t records_hash;  ///< Changes with the records.
  /// 0, or TWINRENDER_EYE_COUNT in a stereo session. pose is then the head's, and frame and cosmetic_mask have twice
  /// the height, with the left eye's image above the right eye's.
  size_t eye_count;
  twinrender_eye_view eyes[TWINRENDER_EYE_COUNT];
} twinrender_request;

/// The flags of twinrender_engine_report_ready().
enum {
  TWINRENDER_ENGINE_WRITES_MASKS = 1,  ///< Without it, twinrender_request::cosmetic_mask is always null.
  TWINRENDER_ENGINE_CAN_RESET = 2,     ///< Without it, each session gets a new process.
  /// The engine honors twinrender_request::eyes. Without it, its load fails if the game has GameProfile::has_stereo.
  TWINRENDER_ENGINE_RENDERS_STEREO = 4,
};

/// Sets *engine to the connection that this process has inherited as descriptors 20 and 21, which its own children then
/// do not inherit. Returns TWINRENDER_ERROR_SYSTEM unless an edge with this library's protocol has started it.
twinrender_result twinrender_engine_connect(twinrender_engine** engine);
/// engine may be null.
void twinrender_engine_destroy(twinrender_engine* engine);
/// Returns the format of a mono frame, which is also that of one eye.
twinrender_frame_format twinrender_engine_get_frame_format(const twinrender_engine* engine);

// The next three return TWINRENDER_ERROR_SESSION_CLOSED once the edge has ended the connection. The engine then exits.

/// Call it once, when the first frame will take no longer than later ones.
twinrender_result twinrender_engine_report_ready(twinrender_engine* engine, uint32_t flags);
/// Waits up to timeout_ms for the next request, or without limit if that is negative. Returns TWINRENDER_EMPTY after a
/// signal or a timeout, which may end early. It also answers the edge's liveness checks, so an idle engine must keep
/// calling it. Up to 8 requests may be incomplete, of which 3 render.
twinrender_result twinrender_engine_receive_request(twinrender_engine* engine, int timeout_ms,
                                                    twinrender_request* request);
/// Adds a Cue of cue.h to the oldest incomplete request, which must render. Only the thread that completes requests may
/// call it. Returns TWINRENDER_ERROR_PAYLOAD_TOO_LARGE beyond 32 cues or 1024 bytes of data for that frame.
twinrender_result twinrender_engine_add_cue(twinrender_engine* engine, uint64_t id, const uint8_t* data, size_t size);
/// Completes the oldest incomplete request. device_time_ns is how long it has occupied a shared GPU, or 0.
twinrender_result twinrender_engine_complete_request(twinrender_engine* engine, int64_t device_time_ns);

/// Writes an sRGB image with 4 bytes per pixel, in the order red, green, blue and straight alpha, to frame. Each row
/// starts row_stride bytes after the one above it, which is negative for a bottom-up image.
void twinrender_convert_rgba(twinrender_frame_format format, const uint8_t* top_row, ptrdiff_t row_stride,
                             uint8_t* frame);

#ifdef __cplusplus
}
#endif
// NOLINTEND(modernize-use-using, readability-identifier-naming)

#endif
