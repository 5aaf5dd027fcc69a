// The desktop example displays full-range frames without clipping shadows or highlights.
#include "view.h"

int main(void) {
  enum { side = 16, luma_size = side * side };
  struct View view = {0};
  open_view(&view, (twinrender_frame_format){side, side, false});
  int failure_count = 0;
  for (int luma = 5; luma < 256; luma += 49) {
    uint8_t gray_frame[luma_size * 3 / 2];
    for (size_t index = 0; index < sizeof gray_frame; ++index) {
      gray_frame[index] = index < luma_size ? luma : 128;
    }
    upload_frame(&view, &(twinrender_frame){.tick = 1}, gray_frame);
    SDL_Color color = {0};
    SDL_SetRenderTarget(view.renderer, view.scaled_texture);
    SDL_RenderReadPixels(view.renderer, &(SDL_Rect){0, 0, 1, 1}, SDL_PIXELFORMAT_RGBA32, &color, sizeof color);
    if (SDL_abs(color.g - luma) > 2) {
      SDL_Log("luma=%d is displayed as %d", luma, color.g);
      ++failure_count;
    }
  }
  close_view(&view);
  return failure_count;
}
