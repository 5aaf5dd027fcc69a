// The C API of libtwinrender_client: one player's connection. See docs/integration.md.
//
// No function resolves a name or throws, and only twinrender_client_destroy() waits for the network. A handle shares
// nothing with other handles. Unless it comes from client_host.h, it has a network thread and a video thread, and any
// thread may call any function, except during or after twinrender_client_destroy().
#ifndef TWINRENDER_CLIENT_H
#define TWINRENDER_CLIENT_H

// NOLINTBEGIN(modernize-use-using, readability-identifier-naming): this is C, with C's naming conventions.
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define TWINRENDER_PAYLOAD_SIZE_MAX 128
#define TWINRENDER_SITE_ID_SIZE_MAX 128
#define TWINRENDER_CUE_DATA_SIZE_MAX 1024

typedef struct twinrender_client twinrender_client;

/// Errors are negative.
typedef enum twinrender_result {
  TWINRENDER_OK = 0,
  TWINRENDER_EMPTY = 1,  ///< There is no new frame or event.
  TWINRENDER_ERROR_INVALID_ARGUMENT = -1,
  TWINRENDER_ERROR_INVALID_CREDENTIALS = -2,
  TWINRENDER_ERROR_INVALID_SITE = -3,
  TWINRENDER_ERROR_INVALID_FRAME_FORMAT = -4,
  TWINRENDER_ERROR_INVALID_CODEC = -5,
  TWINRENDER_ERROR_PAYLOAD_TOO_LARGE = -6,
  TWINRENDER_ERROR_QUEUE_FULL = -7,
  TWINRENDER_ERROR_SESSION_CLOSED = -8,
  TWINRENDER_ERROR_SYSTEM = -9,
  TWINRENDER_ERROR_INTERNAL = -10,
  TWINRENDER_ERROR_INVALID_EYES = -11,
} twinrender_result;

typedef struct twinrender_site {
  const char* id;
  double latitude;
  double longitude;
  const char* address;  ///< Numeric: "192.0.2.1:7101" or "[2001:db8::1]:7101".
} twinrender_site;

/// Planar I420, followed by a full-resolution alpha plane if has_alpha. Rows have no padding.
/// Samples have full range (0 to 255) and encode sRGB with the BT.601 matrix, as in JPEG.
typedef struct twinrender_frame_format {
  uint32_t width;  ///< Both are multiples of 8, from 8 to 4096.
  uint32_t height;
  bool has_alpha;
} twinrender_frame_format;

/// twinrender_client_connect() copies everything but user_data. `twinrender client-settings` prints the values of
/// sites, compatibility_id, frame_format and codec. Callbacks run under the handle's lock, and must not call this API.
typedef struct twinrender_settings {
  const char* credentials;  ///< As `twinrender token issue` prints them. They name one session.
  const twinrender_site* sites;
  size_t site_count;  ///< At least 1. The serving site sends changes to the list.
  uint64_t compatibility_id;
  twinrender_frame_format frame_format;
  const char* codec;  ///< "inter", "h264", "tile" or "lz4". Set either this or decode_frame.
  /// Decodes one frame, or returns false if encoded is malformed. Only twinrender_client_get_frame() calls it.
  bool (*decode_frame)(void* user_data, const uint8_t* encoded, size_t encoded_size, uint8_t* pixels, size_t size);
  /// The clock of every time in this API; null for CLOCK_MONOTONIC. It advances in real time and is from 0 to 2^61.
  /// The network thread calls it too.
  int64_t (*get_time_ns)(void* user_data);
  void* user_data;
  const uint8_t* join_payload;  ///< For GameLogic::open_session.
  size_t join_payload_size;
} twinrender_settings;

/// An application's decoder for a codec with state, such as a hardware decoder for "h264". The handle's video thread
/// calls create and decode, without the handle's lock. No callback may call this API.
typedef struct twinrender_decoder {
  /// Returns the state of one stream, or null on a failure that ends the handle. Two streams overlap in a handover.
  void* (*create)(void* user_data);
  /// Writes the picture to pixels, or returns false if encoded is malformed; the next frame is then a keyframe. Ticks
  /// increase, and frames may be omitted, but never the reference: the frame of reference_tick, which is 0 for a
  /// keyframe. The frame replaces the one in slot_index, from 0 to 4. For "h264", encoded is one Annex B access unit.
  bool (*decode)(void* stream, uint64_t tick, uint64_t reference_tick, uint8_t slot_index, const uint8_t* encoded,
                 size_t encoded_size, uint8_t* pixels, size_t size);
  /// Runs on any thread, possibly during decode for another stream. twinrender_client_destroy() waits for it.
  void (*destroy)(void* stream);
  bool is_lossless;  ///< As the edge's codec.
  void* user_data;
} twinrender_decoder;

/// The limits of the similarity gate. See docs/gate.md.
typedef struct twinrender_gate_thresholds {
  float mean_luma_difference_max;
  float block_luma_difference_max;  ///< These three apply to a lossless codec.
  float block_chroma_difference_max;
  float window_ssim_min;
  float cell_luma_difference_max;  ///< These three apply to a lossy codec.
  float cell_chroma_difference_max;
  float detail_ratio_max;
} twinrender_gate_thresholds;

/// Why the similarity gate has cancelled a handover. See docs/gate.md.
typedef struct twinrender_gate_failure {
  /// A member of twinrender_gate_thresholds, "flicker_max" or "masked_ratio_max".
  char limit[32];
  float threshold;
  float value;    ///< Of the last pair of frames that missed a limit.
  uint32_t left;  ///< The region that has this value, in pixels from the top left corner.
  uint32_t top;
  uint32_t width;
  uint32_t height;
} twinrender_gate_failure;

/// Angles are in units of 1/65536 turn.
typedef struct twinrender_pose {
  uint16_t yaw;   ///< Clockwise from north.
  int16_t pitch;  ///< Positive upwards.
  int16_t roll;
  uint16_t field_of_view;  ///< Horizontal.
  int16_t east_mm;         ///< Head offset from the avatar.
  int16_t north_mm;
  int16_t up_mm;
} twinrender_pose;

typedef struct twinrender_frame {
  uint64_t tick;            ///< Strictly increasing.
  uint64_t state_tick;      ///< The last committed tick in the frame. The frame is predicted if it is below tick.
  uint64_t input_sequence;  ///< The last input that the frame includes.
  uint32_t epoch;           ///< Rises with each change of the render instance.
  twinrender_pose pose;     ///< The rendered pose, for reprojection.
  int64_t pose_time_ns;     ///< Of the latest sample from which that pose was predicted.
  int64_t receive_time_ns;
  char site_id[TWINRENDER_SITE_ID_SIZE_MAX + 1];
} twinrender_frame;

/// Side data from the renderer, such as a sound or a vibration. See docs/cues.md.
typedef struct twinrender_cue {
  uint64_t id;
  uint64_t tick;  ///< Of the frame for which the renderer emitted it. That frame itself may have been missed.
  uint32_t size;
  uint8_t data[TWINRENDER_CUE_DATA_SIZE_MAX];
} twinrender_cue;

/// Each names the fields of twinrender_event that it sets. The others are zero or empty. Ignore unknown types.
typedef enum twinrender_event_type {
  TWINRENDER_EVENT_INPUT_ACKNOWLEDGED = 1,  ///< input_sequence, tick
  /// These three set outcome, reason, site_id and freeze_ns. A completed attempt is reported 1 s after its switch.
  TWINRENDER_EVENT_JOIN_FINISHED = 2,
  TWINRENDER_EVENT_HANDOVER_FINISHED = 3,
  TWINRENDER_EVENT_RECOVERY_FINISHED = 4,
  TWINRENDER_EVENT_JOIN_REFUSED = 5,  ///< reason. No site admits the player, and the client keeps trying.
  /// reason. The handle has ended. "session_closed": the avatar is gone, and a new handle should have new credentials,
  /// since the old ones open a new session at best. The rules or the backend may have closed it for a ban or a second
  /// login, so ask the player before a new login. "session_replaced": another handle has resumed the session.
  /// "session_rolled_back": a restore has lost applied inputs or this handle's join, or has set the ticks back behind
  /// its frames, in which case a loss is unknown. A new handle with the same credentials continues from the restored
  /// state. "join_rejected": GameLogic::open_session has thrown.
  TWINRENDER_EVENT_SESSION_EXPIRED = 6,
  TWINRENDER_EVENT_SITES_CHANGED = 7,
  /// reason, from the table in docs/integration.md. No new frame has come for 1 s, since the last one or since the
  /// connect. The client keeps trying, and repeats this event whenever the reason changes. With "loading", freeze_ns is
  /// the expected time until the next frame, or 0.
  TWINRENDER_EVENT_FRAMES_STOPPED = 8,
  TWINRENDER_EVENT_FRAMES_RESUMED = 9,  ///< freeze_ns. The first new frame after TWINRENDER_EVENT_FRAMES_STOPPED.
  /// reason, before the first frame. "session_resumed": the avatar is that of an earlier handle. "session_opened": it
  /// is new, also if an earlier session with these credentials has expired.
  TWINRENDER_EVENT_SESSION_STARTED = 10,
  /// tick. A logic node had diverged and has been outvoted. No frame has shown its state, but frames up to
  /// tick may have been predicted or missing for that reason. No input is lost.
  TWINRENDER_EVENT_STATE_CORRECTED = 11,
} twinrender_event_type;

typedef struct twinrender_event {
  twinrender_event_type type;
  uint64_t input_sequence;
  uint64_t tick;  ///< At which the input was applied.
  int64_t freeze_ns;
  char outcome[16];                               ///< "completed", "cancelled", "refused" or "abandoned".
  char reason[32];                                ///< Such as "closer_site", "no_capacity" or "incompatible".
  char site_id[TWINRENDER_SITE_ID_SIZE_MAX + 1];  ///< The destination.
} twinrender_event;

typedef struct twinrender_status {
  char serving_site_id[TWINRENDER_SITE_ID_SIZE_MAX + 1];      ///< Empty before the first frame.
  char destination_site_id[TWINRENDER_SITE_ID_SIZE_MAX + 1];  ///< Empty unless a site is being asked or warming up.
  size_t pending_input_count;
  uint64_t rejected_datagram_count;
  /// The cause once calls return TWINRENDER_ERROR_SYSTEM or TWINRENDER_ERROR_INTERNAL. It is then the only field set.
  char failure[256];
} twinrender_status;

/// Returns a static string for any value.
const char* twinrender_describe_result(int result);
/// Returns the bytes of one decoded frame, or 0 if format is invalid.
size_t twinrender_get_frame_size(twinrender_frame_format format);

/// Sets *client to a new handle, or to null on an error. It joins after the first twinrender_client_set_position().
/// If an older handle holds the session, such as one of a crashed process, this one resumes it and ends the other.
/// Two handles that connect within one round trip of each other may be ordered either way.
twinrender_result twinrender_client_connect(const twinrender_settings* settings, twinrender_client** client);
/// The same with the application's decoder, which it copies. settings has neither codec nor decode_frame.
twinrender_result twinrender_client_connect_with_decoder(const twinrender_settings* settings,
                                                         const twinrender_decoder* decoder, twinrender_client** client);
/// Sends the pending inputs, ends the session and joins the network thread. Unless the handle has a live instance and
/// no pending input, it first waits until an edge answers: usually for a round trip, at most for 2 s, and for 450 ms
/// without a network. A handle from client_host.h does not wait. The inputs are applied at most once; to be sure of
/// them, first wait for pending_input_count to reach 0. The session stays open if no edge has admitted the handle and
/// none with room answers meanwhile. It also does if the handle has failed, as after a crash, so that a new handle can
/// resume it. client may be null.
void twinrender_client_destroy(twinrender_client* client);
/// Ends the handle with "session_replaced" and frees its capacity on the edges, but leaves the session open until it
/// expires, so that a new handle can resume it. Pending inputs are applied at most once. Destroy the handle afterwards.
twinrender_result twinrender_client_release_session(twinrender_client* client);

/// Queues an input, which is applied exactly once and in order. If the handle ends before the acknowledgement, the
/// input is applied at most once. sequence, which may be null, receives its number.
twinrender_result twinrender_client_send_input(twinrender_client* client, const uint8_t* payload, size_t size,
                                               uint64_t* sequence);
/// Adds a pose that was sampled just now. Each frame is rendered with the pose predicted for its display time. Call it
/// at least once per refresh; after 120 ms without a call, frames show the last pose.
twinrender_result twinrender_client_set_pose(twinrender_client* client, const twinrender_pose* pose);
/// The same for a pose with the tracker's timestamp, which is at most 1 s from now. One out of order is ignored.
twinrender_result twinrender_client_set_pose_sample(twinrender_client* client, const twinrender_pose* pose,
                                                    int64_t sample_time_ns);
/// The default is true. An application that predicts by itself passes false, and frames show its poses unchanged.
twinrender_result twinrender_client_set_pose_prediction(twinrender_client* client, bool is_enabled);
/// Sets *lead_ns to the time from the choice of a frame's pose to its display, or to 0 before the first request.
twinrender_result twinrender_client_get_pose_lead(twinrender_client* client, int64_t* lead_ns);
/// Widens each side of the field of view by degrees_per_s, from 0 to 1000, for each second of that lead, up to a total
/// of 150 degrees. The default is 0, unless the application has enabled reprojection. See client_reprojection.h.
twinrender_result twinrender_client_set_view_margin(twinrender_client* client, double degrees_per_s);
/// Adds a position fix in degrees, which selects the site. Call it once or twice per second.
twinrender_result twinrender_client_set_position(twinrender_client* client, double latitude, double longitude);
/// refresh_rate_hz is from 10 to 1000. The default is 60.
twinrender_result twinrender_client_set_refresh_rate(twinrender_client* client, double refresh_rate_hz);
twinrender_gate_thresholds twinrender_get_default_gate_thresholds(void);
/// Differences are from 0 to 255, window_ssim_min is from -1 to 1, and detail_ratio_max is from 1 to 1000.
twinrender_result twinrender_client_set_gate_thresholds(twinrender_client* client,
                                                        const twinrender_gate_thresholds* thresholds);
/// The most latency that the client adds in order to bridge stalls and loss, from 0 to 200 ms. The default is 110 ms.
twinrender_result twinrender_client_set_latency_budget(twinrender_client* client, int64_t latency_budget_ns);
/// How many decoders may exist at once, at least 2. Call it before twinrender_client_set_position(). With 4, frames
/// keep fresh poses at any added latency, through second renderings. The default is 4 for the library's codecs and
/// decode_frame, and 2 for an application's decoder, since a device may have no more. See docs/radio-links.md.
twinrender_result twinrender_client_set_decoder_count_max(twinrender_client* client, uint32_t count);
/// Replaces credentials that are about to expire by others for the same session.
twinrender_result twinrender_client_set_credentials(twinrender_client* client, const char* credentials);

/// Call it once per refresh, as late as possible; display_time_ns is at most 1 s ahead. Copies the frame for that
/// refresh into pixels, whose size is at least twinrender_get_frame_size(), and fills frame, which may be null.
/// TWINRENDER_EMPTY means that the previous image stays; pixels is then unchanged.
twinrender_result twinrender_client_get_frame(twinrender_client* client, int64_t display_time_ns, uint8_t* pixels,
                                              size_t size, twinrender_frame* frame);
/// Takes the oldest cue of the frames that have been displayed. After each new frame, call it until it returns
/// TWINRENDER_EMPTY. The handle keeps the newest 4096.
twinrender_result twinrender_client_poll_cue(twinrender_client* client, twinrender_cue* cue);
/// Takes the oldest event. The handle keeps the newest 4096.
twinrender_result twinrender_client_poll_event(twinrender_client* client, twinrender_event* event);
/// Explains the last TWINRENDER_EVENT_HANDOVER_FINISHED that twinrender_client_poll_event() has returned, if its reason
/// was "similarity_below_threshold". Returns TWINRENDER_EMPTY if no limit caused that event.
twinrender_result twinrender_client_get_gate_failure(twinrender_client* client, twinrender_gate_failure* failure);
twinrender_result twinrender_client_get_status(twinrender_client* client, twinrender_status* status);

#ifdef __cplusplus
}
#endif
// NOLINTEND(modernize-use-using, readability-identifier-naming)

#endif
