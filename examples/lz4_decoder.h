// A twinrender_async_decoder for the codec "lz4" that stands for a hardware decoder: each has a thread, takes 60 ms to
// create, and holds a picture until two later frames have arrived. A surface is the address of a picture.
#ifndef LZ4_DECODER_H
#define LZ4_DECODER_H

#include <lz4.h>
#include <pthread.h>
#include <twinrender/client_decoder.h>

#include "client_support.h"

enum { creation_time_ms = 60, held_frame_count = 2, frame_count_max = 8, decoder_count_max = 2 };

struct Picture {
  uint64_t tick;
  char* pixels;  ///< Null if the frame is malformed.
};

struct Decoder {
  struct DecoderSet* set;  ///< Null while this element is unused.
  uint32_t id;
  pthread_t thread;
  /// Guards the members below.
  pthread_mutex_t mutex;
  pthread_cond_t condition;
  struct Picture pictures[frame_count_max];  ///< By their number, modulo the size.
  uint64_t submitted_count;
  uint64_t reported_count;
  bool should_stop;
};

struct DecoderSet {
  twinrender_client* client;  ///< Set it before the first position.
  size_t frame_size;
  bool has_surfaces;
  struct Decoder decoders[decoder_count_max];
};

static inline void free_surface(uint64_t surface) {
  free((void*)(uintptr_t)surface);  // NOLINT(performance-no-int-to-ptr): the surface is this pointer.
}

static inline void report_picture(const struct Decoder* decoder, struct Picture picture) {
  const struct DecoderSet* set = decoder->set;
  if (picture.pixels == NULL) {
    twinrender_client_report_decoder_failure(set->client, decoder->id);
  } else if (!set->has_surfaces) {
    twinrender_client_report_pixels(set->client, decoder->id, picture.tick, (uint8_t*)picture.pixels, set->frame_size);
    free(picture.pixels);
  } else if (twinrender_client_report_surface(set->client, decoder->id, picture.tick, (uintptr_t)picture.pixels) !=
             TWINRENDER_OK) {
    free(picture.pixels);
  }
}

static inline void* run_decoder(void* argument) {
  struct Decoder* decoder = argument;
  nanosleep(&(struct timespec){.tv_nsec = creation_time_ms * 1000000L}, NULL);
  twinrender_client_report_decoder_ready(decoder->set->client, decoder->id);
  pthread_mutex_lock(&decoder->mutex);
  while (!decoder->should_stop) {
    if (decoder->submitted_count - decoder->reported_count <= held_frame_count) {
      pthread_cond_wait(&decoder->condition, &decoder->mutex);
      continue;
    }
    const struct Picture picture = decoder->pictures[decoder->reported_count++ % frame_count_max];
    pthread_mutex_unlock(&decoder->mutex);
    report_picture(decoder, picture);
    pthread_mutex_lock(&decoder->mutex);
  }
  pthread_mutex_unlock(&decoder->mutex);
  return NULL;
}

static inline struct Decoder* find_decoder(struct DecoderSet* set, uint32_t decoder_id) {
  return &set->decoders[set->decoders[0].id == decoder_id ? 0 : 1];
}

static inline void create_decoder(void* user_data, uint32_t decoder_id) {
  struct DecoderSet* set = user_data;
  struct Decoder* decoder = &set->decoders[set->decoders[0].set == NULL ? 0 : 1];
  exit_unless(decoder->set == NULL, "the client has asked for a third decoder");
  *decoder = (struct Decoder){
      .set = set, .id = decoder_id, .mutex = PTHREAD_MUTEX_INITIALIZER, .condition = PTHREAD_COND_INITIALIZER};
  exit_unless(pthread_create(&decoder->thread, NULL, run_decoder, decoder) == 0, "cannot start a decoder's thread");
}

static inline void submit_frame(void* user_data, uint32_t decoder_id, const twinrender_encoded_frame* frame) {
  struct Decoder* decoder = find_decoder(user_data, decoder_id);
  const int size = (int)decoder->set->frame_size;
  char* pixels = malloc(size);
  if (pixels != NULL && LZ4_decompress_safe((const char*)frame->data, pixels, (int)frame->size, size) != size) {
    free(pixels);
    pixels = NULL;
  }
  pthread_mutex_lock(&decoder->mutex);
  decoder->pictures[decoder->submitted_count++ % frame_count_max] = (struct Picture){frame->tick, pixels};
  pthread_cond_signal(&decoder->condition);
  pthread_mutex_unlock(&decoder->mutex);
}

static inline void destroy_decoder(void* user_data, uint32_t decoder_id) {
  struct Decoder* decoder = find_decoder(user_data, decoder_id);
  pthread_mutex_lock(&decoder->mutex);
  decoder->should_stop = true;
  pthread_cond_signal(&decoder->condition);
  pthread_mutex_unlock(&decoder->mutex);
  pthread_join(decoder->thread, NULL);
  while (decoder->reported_count < decoder->submitted_count) {
    free(decoder->pictures[decoder->reported_count++ % frame_count_max].pixels);
  }
  decoder->set = NULL;
}

static inline void release_surface(void* user_data, uint32_t decoder_id, uint64_t surface) {
  (void)user_data;
  (void)decoder_id;
  free_surface(surface);
}

/// Sets set->client.
static inline void connect_with_lz4_decoder(const twinrender_settings* settings, struct DecoderSet* set) {
  exit_unless(strcmp(settings->codec, "lz4") == 0, "the sites' codec must be lz4");
  set->frame_size = twinrender_get_frame_size(settings->frame_format);
  const twinrender_async_decoder decoder = {.create = create_decoder,
                                            .submit = submit_frame,
                                            .destroy = destroy_decoder,
                                            .release_surface = set->has_surfaces ? release_surface : NULL,
                                            .frame_count_max = frame_count_max,
                                            .is_lossless = true,
                                            .user_data = set};
  check_result(twinrender_client_connect_with_async_decoder(settings, &decoder, &set->client));
}

#endif
