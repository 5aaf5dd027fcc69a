// The window: the reprojected frame, a map of the sites, and text.
#ifndef VIEW_H
#define VIEW_H

#include <SDL.h>

#include "avatar.h"

enum { view_width = 1152, view_height = 648, message_count = 6, message_size = 256 };

/// The game's field of view is always a quarter turn.
static const double angle_per_view_pixel = angle_per_turn / 4.0 / view_width;

struct View {
  SDL_Window* window;
  SDL_Renderer* renderer;
  SDL_Texture* texture;
  /// At the view's size. A copy that both scales and clips would make the picture wobble as it shifts.
  SDL_Texture* scaled_texture;
  twinrender_frame_format format;
  twinrender_frame frame;  ///< In texture. Its tick is 0 before the first.
  char messages[message_count][message_size];
  size_t total_message_count;
};

/// Exits if SDL fails.
void open_view(struct View* view, twinrender_frame_format format);
void close_view(struct View* view);

void upload_frame(struct View* view, const twinrender_frame* frame, const uint8_t* pixels);
/// Shows a line in the window, and prints it.
void add_message(struct View* view, const char* format, ...) SDL_PRINTF_VARARG_FUNC(2);
/// Draws the latest frame as it appears from the avatar's present pose.
void draw_view(const struct View* view, const struct Avatar* avatar, const twinrender_status* status);
/// Writes screenshot-N.bmp, with the lowest unused N. Call it between draw_view() and SDL_RenderPresent().
void save_screenshot(struct View* view);

#endif
