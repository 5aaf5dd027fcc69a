#include "view.h"

#include <SDL_test_font.h>
#include <math.h>
#include <unistd.h>

#include "../client_support.h"

enum { padding = 8, line_height = 12, map_size = 160, map_radius_m = 600 };

static const SDL_Color panel_color = {0, 0, 0, 170};
static const SDL_Color text_color = {255, 255, 255, 255};
static const SDL_Color site_color = {150, 150, 150, 255};
static const SDL_Color serving_color = {60, 220, 90, 255};
static const SDL_Color destination_color = {255, 200, 40, 255};

static void check_sdl(bool has_succeeded) {
  exit_unless(has_succeeded, SDL_GetError());
}

void open_view(struct View* view, twinrender_frame_format format) {
  *view = (struct View){.format = format};
  check_sdl(SDL_Init(SDL_INIT_VIDEO) == 0);
  view->window =
      SDL_CreateWindow("twinrender", SDL_WINDOWPOS_CENTERED, SDL_WINDOWPOS_CENTERED, view_width, view_height, 0);
  check_sdl(view->window != NULL);
  view->renderer = SDL_CreateRenderer(view->window, -1, 0);
  check_sdl(view->renderer != NULL);
  view->texture = SDL_CreateTexture(view->renderer, SDL_PIXELFORMAT_IYUV, SDL_TEXTUREACCESS_STREAMING,
                                    (int)format.width, (int)format.height);
  view->scaled_texture =
      SDL_CreateTexture(view->renderer, SDL_PIXELFORMAT_RGB888, SDL_TEXTUREACCESS_TARGET, view_width, view_height);
  check_sdl(view->texture != NULL && view->scaled_texture != NULL);
  SDL_SetYUVConversionMode(SDL_YUV_CONVERSION_JPEG);  // BT.601 with full range.
  SDL_SetRenderDrawBlendMode(view->renderer, SDL_BLENDMODE_BLEND);
}

void close_view(struct View* view) {
  SDLTest_CleanupTextDrawing();
  SDL_DestroyRenderer(view->renderer);
  SDL_DestroyWindow(view->window);
  SDL_Quit();
}

void upload_frame(struct View* view, const twinrender_frame* frame, const uint8_t* pixels) {
  check_sdl(SDL_UpdateTexture(view->texture, NULL, pixels, (int)view->format.width) == 0);
  check_sdl(SDL_SetRenderTarget(view->renderer, view->scaled_texture) == 0);
  SDL_RenderCopy(view->renderer, view->texture, NULL, NULL);
  SDL_SetRenderTarget(view->renderer, NULL);
  view->frame = *frame;
}

void add_message(struct View* view, const char* format, ...) {
  char* message = view->messages[view->total_message_count++ % message_count];
  va_list arguments;
  va_start(arguments, format);
  SDL_vsnprintf(message, message_size, format, arguments);
  va_end(arguments);
  puts(message);
  fflush(stdout);
}

static void set_color(const struct View* view, SDL_Color color) {
  SDL_SetRenderDrawColor(view->renderer, color.r, color.g, color.b, color.a);
}

static void fill_rectangle(const struct View* view, SDL_Rect rectangle, SDL_Color color) {
  set_color(view, color);
  SDL_RenderFillRect(view->renderer, &rectangle);
}

static void draw_line_of_text(const struct View* view, int top, const char* text) {
  const int width = FONT_CHARACTER_SIZE * (int)strlen(text);
  fill_rectangle(view, (SDL_Rect){padding, top, width + 4, line_height}, panel_color);
  set_color(view, text_color);
  SDLTest_DrawString(view->renderer, padding + 2, top + 2, text);
}

/// The game's projection is cylindrical, so reprojection is a shift. With a perspective projection it would be a
/// homography.
static void draw_frame(const struct View* view, const struct Avatar* avatar) {
  const double angle_per_frame_pixel = angle_per_turn / 4.0 / view->format.width;
  // The renderer snaps the pose to whole pixels.
  const double rendered_yaw = trunc(view->frame.pose.yaw / angle_per_frame_pixel) * angle_per_frame_pixel;
  const double rendered_pitch = trunc(view->frame.pose.pitch / angle_per_frame_pixel) * angle_per_frame_pixel;
  const int right_shift = (int)lround(remainder(rendered_yaw - avatar->yaw, angle_per_turn) / angle_per_view_pixel);
  const int down_shift = (int)lround((avatar->pitch - rendered_pitch) / angle_per_view_pixel);
  const SDL_Rect target = {right_shift, down_shift, view_width, view_height};
  // The unshifted frame fills the border that the shift uncovers.
  SDL_RenderCopy(view->renderer, view->scaled_texture, NULL, NULL);
  SDL_RenderCopy(view->renderer, view->scaled_texture, NULL, &target);
}

/// North is up, and the avatar is in the center.
static void draw_map(const struct View* view, const struct Avatar* avatar, const twinrender_status* status) {
  const SDL_Rect map = {view_width - map_size - padding, view_height - map_size - padding, map_size, map_size};
  const SDL_Point center = {map.x + map_size / 2, map.y + map_size / 2};
  const double scale = map_size / 2.0 / map_radius_m;
  fill_rectangle(view, map, panel_color);
  for (size_t index = 0; index < avatar->site_count; ++index) {
    const struct Vector position = get_site_position(avatar, index);
    const SDL_Point point = {center.x + (int)lround((position.east_m - avatar->position.east_m) * scale),
                             center.y - (int)lround((position.north_m - avatar->position.north_m) * scale)};
    const char* id = avatar->sites[index].id;
    if (SDL_PointInRect(&point, &map)) {
      fill_rectangle(view, (SDL_Rect){point.x - 3, point.y - 3, 7, 7},
                     strcmp(id, status->serving_site_id) == 0       ? serving_color
                     : strcmp(id, status->destination_site_id) == 0 ? destination_color
                                                                    : site_color);
    }
  }
  const double heading = avatar->yaw / angle_per_turn * 2 * M_PI;
  fill_rectangle(view, (SDL_Rect){center.x - 1, center.y - 1, 3, 3}, text_color);
  SDL_RenderDrawLine(view->renderer, center.x, center.y, center.x + (int)lround(12 * sin(heading)),
                     center.y - (int)lround(12 * cos(heading)));
}

void draw_view(const struct View* view, const struct Avatar* avatar, const twinrender_status* status) {
  set_color(view, (SDL_Color){0, 0, 0, 255});
  SDL_RenderClear(view->renderer);
  if (view->frame.tick != 0) {
    draw_frame(view, avatar);
  }
  draw_map(view, avatar, status);

  int top = view_height - padding - line_height;
  draw_line_of_text(view, top,
                    "drag: look   click: tap   W, S: walk   R: ride to the next site   P: screenshot   Esc: quit");
  char line[2 * message_size];
  SDL_snprintf(line, sizeof line, "site %s%s%s   tick %" SDL_PRIu64,
               *status->serving_site_id ? status->serving_site_id : "none", *status->destination_site_id ? " -> " : "",
               status->destination_site_id, view->frame.tick);
  draw_line_of_text(view, top -= line_height, line);
  top -= padding;
  for (size_t age = 1; age <= SDL_min(view->total_message_count, message_count); ++age) {
    draw_line_of_text(view, top -= line_height, view->messages[(view->total_message_count - age) % message_count]);
  }
}

void save_screenshot(struct View* view) {
  char path[32];
  int number = 0;
  do {
    SDL_snprintf(path, sizeof path, "screenshot-%d.bmp", ++number);
  } while (access(path, F_OK) == 0);
  SDL_Surface* surface = SDL_CreateRGBSurfaceWithFormat(0, view_width, view_height, 24, SDL_PIXELFORMAT_BGR24);
  if (surface != NULL &&
      SDL_RenderReadPixels(view->renderer, NULL, SDL_PIXELFORMAT_BGR24, surface->pixels, surface->pitch) == 0 &&
      SDL_SaveBMP(surface, path) == 0) {
    add_message(view, "saved %s", path);
  } else {
    add_message(view, "cannot save %s: %s", path, SDL_GetError());
  }
  SDL_FreeSurface(surface);
}
