// A complete engine process. It draws a map of the entities, and random sparks, which it masks.
#include <unistd.h>

#include "engine_support.h"

enum { spark_count = 8, square_size = 4, cm_per_pixel = 50 };

/// Raises the samples of a square to value. The maximum does not depend on the order of the entities.
static void draw_square(twinrender_frame_format format, uint8_t* plane, int64_t left, int64_t top, uint8_t value) {
  for (int64_t row = top < 0 ? 0 : top; row < top + square_size && row < format.height; ++row) {
    for (int64_t column = left < 0 ? 0 : left; column < left + square_size && column < format.width; ++column) {
      uint8_t* sample = &plane[row * format.width + column];
      *sample = *sample > value ? *sample : value;
    }
  }
}

static void draw_frame(twinrender_frame_format format, const twinrender_request* request, uint64_t* random_state) {
  const size_t luma_size = (size_t)format.width * format.height;
  for (size_t index = 0; index < luma_size * (format.has_alpha ? 5 : 3) / 2; ++index) {
    request->frame[index] = index < luma_size ? 40 : 128;
  }
  for (size_t index = 0; index < request->entity_count; ++index) {
    const twinrender_entity* entity = &request->entities[index];
    draw_square(format, request->frame,
                format.width / 2 + ((int64_t)entity->east_cm - request->avatar->east_cm) / cm_per_pixel,
                format.height / 2 - ((int64_t)entity->north_cm - request->avatar->north_cm) / cm_per_pixel,
                entity->kind != 0 ? 235 : 150);
  }
  draw_square(format, request->frame, (int64_t)request->pose.yaw * format.width / 65536, format.height - square_size,
              200);

  for (int index = 0; index < spark_count; ++index) {
    *random_state = *random_state * 6364136223846793005U + 1;
    const int64_t left = (uint16_t)(*random_state >> 48U) % format.width;
    const int64_t top = (uint16_t)(*random_state >> 32U) % format.height;
    draw_square(format, request->frame, left, top, 255);
    if (request->cosmetic_mask != NULL) {
      draw_square(format, request->cosmetic_mask, left, top, 1);
    }
  }
}

int main(void) {
  twinrender_engine* engine = connect_engine();
  const twinrender_frame_format format = twinrender_engine_get_frame_format(engine);
  uint64_t random_state = (uint64_t)getpid();
  // An engine loads its assets here. This one keeps nothing of a session, so a reset needs no work.
  twinrender_engine_report_ready(engine, TWINRENDER_ENGINE_WRITES_MASKS | TWINRENDER_ENGINE_CAN_RESET);
  for (twinrender_request request; wait_for_request(engine, &request);) {
    if (request.type == TWINRENDER_REQUEST_RENDER) {
      draw_frame(format, &request, &random_state);
    }
    twinrender_engine_complete_request(engine, 0);
  }
  twinrender_engine_destroy(engine);
  return EXIT_SUCCESS;
}
