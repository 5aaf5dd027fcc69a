// Asynchronous decoders for a handle of client.h, such as MediaCodec, VideoToolbox or WebCodecs. A decoder takes an
// encoded frame now, and reports its pixels or an opaque surface later. See docs/decoders.md.
#ifndef TWINRENDER_CLIENT_DECODER_H
#define TWINRENDER_CLIENT_DECODER_H

// NOLINTBEGIN(modernize-use-using, readability-identifier-naming): this is C, with C's naming conventions.
#include "twinrender/client.h"

#ifdef __cplusplus
extern "C" {
#endif

/// The fields are those of twinrender_decoder.decode. It is valid during the callback.
typedef struct twinrender_encoded_frame {
  uint64_t tick;
  uint64_t reference_tick;  ///< 0 for a keyframe.
  uint8_t slot_index;
  const uint8_t* data;
  size_t size;
} twinrender_encoded_frame;

/// Each decoder has a new id, and at most two exist unless twinrender_client_set_decoder_count_max() allows more. The
/// callbacks run one at a time: on the handle's video thread or in twinrender_client_process(), and in
/// twinrender_client_destroy(). They may report to the handle, and should not wait, since that delays the other
/// decoders. None precedes twinrender_client_set_position().
typedef struct twinrender_async_decoder {
  /// Starts to create a decoder, which gets no frame before twinrender_client_report_decoder_ready().
  void (*create)(void* user_data, uint32_t decoder_id);
  /// Ticks increase, and the first frame is a keyframe.
  void (*submit)(void* user_data, uint32_t decoder_id, const twinrender_encoded_frame* frame);
  /// Follows every create, also one that is not ready or has failed, and the release of the decoder's surfaces. Its
  /// pending frames are no longer needed. Do not report for it after this returns.
  void (*destroy)(void* user_data, uint32_t decoder_id);
  /// Returns a surface that will not be displayed. Null for a decoder that reports pixels.
  void (*release_surface)(void* user_data, uint32_t decoder_id, uint64_t surface);
  /// Bounds one decoder's pending frames plus its surfaces that the handle owns. It is from 2 to 32, or 0 for 16, and
  /// should be at least the decoder's latency in frames plus 2.
  uint32_t frame_count_max;
  bool is_lossless;  ///< As the edge's codec.
  void* user_data;
} twinrender_async_decoder;

/// The image of one refresh.
typedef struct twinrender_surface {
  uint32_t decoder_id;
  uint64_t surface;
  /// Display each luma sample Y, from 0 to 255, as luma_gain * Y + luma_offset. They are 1 and 0 except during the
  /// blend after a handover.
  float luma_gain;
  float luma_offset;
  /// Replace those in the lower half of a stereo frame.
  float right_eye_luma_gain;
  float right_eye_luma_offset;
} twinrender_surface;

/// As twinrender_client_connect(), with decoder, which it copies. settings has no decode_frame. Its codec may be null,
/// or any name that the sites must have.
twinrender_result twinrender_client_connect_with_async_decoder(const twinrender_settings* settings,
                                                               const twinrender_async_decoder* decoder,
                                                               twinrender_client** client);

// The reports of a decoder. They return TWINRENDER_EMPTY if the handle no longer needs the decoder or the frame. Unlike
// other functions, they may also be called during twinrender_client_destroy(), and then return an error.
twinrender_result twinrender_client_report_decoder_ready(twinrender_client* client, uint32_t decoder_id);
/// For a failed creation, a malformed frame or a lost device. The handle destroys the decoder, and creates another for
/// the next keyframe. It does the same to one that falls about 80 frames behind.
twinrender_result twinrender_client_report_decoder_failure(twinrender_client* client, uint32_t decoder_id);
/// Copies the picture of tick, whose size is twinrender_get_frame_size(). Earlier frames without a report are dropped.
twinrender_result twinrender_client_report_pixels(twinrender_client* client, uint32_t decoder_id, uint64_t tick,
                                                  const uint8_t* pixels, size_t size);
/// The same for a surface, which is any value. Only with TWINRENDER_OK does the handle own it. It then returns it
/// exactly once, through twinrender_client_get_surface() or release_surface.
twinrender_result twinrender_client_report_surface(twinrender_client* client, uint32_t decoder_id, uint64_t tick,
                                                   uint64_t surface);

/// Replaces twinrender_client_get_frame() for a decoder with surfaces. With TWINRENDER_OK, the application owns the
/// surface and displays it until the next one, also if its decoder is destroyed meanwhile.
twinrender_result twinrender_client_get_surface(twinrender_client* client, int64_t display_time_ns,
                                                twinrender_surface* surface, twinrender_frame* frame);

#ifdef __cplusplus
}
#endif
// NOLINTEND(modernize-use-using, readability-identifier-naming)

#endif
