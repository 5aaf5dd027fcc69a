// A desktop client for the bundled game. See docs/integration.md.
#include "../client_support.h"
#include "sound.h"
#include "view.h"

enum { refresh_rate_hz = 60, drawing_time_ms = 4, move_interval_ms = 500, click_distance_max = 4 };

struct Session {
  twinrender_client* client;
  struct Avatar avatar;
  struct View view;
  SDL_AudioDeviceID sound_device;
  uint64_t tap_sequence;  ///< Of the latest tap, until a frame shows it.
  int64_t tap_time_ns;
  int drag_distance;  ///< In pixels, since the mouse button went down.
  bool should_save_screenshot;
  bool should_quit;
};

/// Returns the input's sequence number, or 0 if the client cannot queue it.
static uint64_t send_input(struct Session* session, const uint8_t* payload, size_t size) {
  uint64_t sequence = 0;
  const twinrender_result result = twinrender_client_send_input(session->client, payload, size, &sequence);
  if (result != TWINRENDER_ERROR_QUEUE_FULL && result != TWINRENDER_ERROR_SESSION_CLOSED) {
    check_result(result);
  }
  return sequence;
}

static void send_tap(struct Session* session, int column) {
  uint8_t payload[tap_payload_size];
  encode_tap(session->avatar.yaw + (column - view_width / 2.0) * angle_per_view_pixel, payload);
  session->tap_sequence = send_input(session, payload, sizeof payload);
  session->tap_time_ns = get_time_ns();
  if (session->tap_sequence == 0) {
    add_message(&session->view, "tap not sent: the session has ended or its input queue is full");
  }
}

static void send_move(struct Session* session) {
  uint8_t payload[move_payload_size];
  encode_move(&session->avatar, payload);
  send_input(session, payload, sizeof payload);
  check_result(report_position(&session->avatar, session->client));
}

static void handle_key(struct Session* session, SDL_Keycode key) {
  session->should_quit |= key == SDLK_ESCAPE;
  session->should_save_screenshot |= key == SDLK_p;
  if (key == SDLK_r) {
    ride_to_next_site(&session->avatar);
    add_message(&session->view, "riding to %s", session->avatar.sites[session->avatar.destination_index].id);
  }
}

static void handle_window_events(struct Session* session) {
  for (SDL_Event event; SDL_PollEvent(&event);) {
    if (event.type == SDL_QUIT) {
      session->should_quit = true;
    } else if (event.type == SDL_KEYDOWN && !event.key.repeat) {
      handle_key(session, event.key.keysym.sym);
    } else if (event.type == SDL_MOUSEBUTTONDOWN) {
      session->drag_distance = 0;
    } else if (event.type == SDL_MOUSEMOTION && event.motion.state != 0) {
      session->drag_distance += abs(event.motion.xrel) + abs(event.motion.yrel);
      turn_avatar(&session->avatar, -event.motion.xrel * angle_per_view_pixel,
                  event.motion.yrel * angle_per_view_pixel);
    } else if (event.type == SDL_MOUSEBUTTONUP && session->drag_distance <= click_distance_max) {
      send_tap(session, event.button.x);
    }
  }
}

static void handle_client_events(struct Session* session) {
  struct View* view = &session->view;
  for (twinrender_event event; check_result(twinrender_client_poll_event(session->client, &event));) {
    const int freeze_ms = (int)(event.freeze_ns / 1000000);
    switch (event.type) {
      case TWINRENDER_EVENT_JOIN_FINISHED:
        add_message(view, "join at %s %s: %s", event.site_id, event.outcome, event.reason);
        break;
      case TWINRENDER_EVENT_HANDOVER_FINISHED:
      case TWINRENDER_EVENT_RECOVERY_FINISHED:
        add_message(view, "%s to %s %s: %s, freeze %d ms",
                    event.type == TWINRENDER_EVENT_HANDOVER_FINISHED ? "handover" : "recovery", event.site_id,
                    event.outcome, event.reason, freeze_ms);
        break;
      case TWINRENDER_EVENT_FRAMES_STOPPED:
        add_message(view, "no frames: %s", event.reason);
        break;
      case TWINRENDER_EVENT_FRAMES_RESUMED:
        add_message(view, "frames resumed after %d ms", freeze_ms);
        break;
      case TWINRENDER_EVENT_SESSION_STARTED:
        add_message(view, "the session has started: %s", event.reason);
        break;
      case TWINRENDER_EVENT_STATE_CORRECTED:
        add_message(view, "the state up to tick %llu has been corrected", (unsigned long long)event.tick);
        break;
      case TWINRENDER_EVENT_SESSION_EXPIRED:
        add_message(view, "the session has ended: %s", event.reason);
        break;
      default:
        break;
    }
  }
}

static void play_cues(struct Session* session) {
  for (twinrender_cue cue; check_result(twinrender_client_poll_cue(session->client, &cue));) {
    if (cue.size == 2 && cue.data[0] == catch_cue_type) {
      add_message(&session->view, "catch with tap %llu", (unsigned long long)cue.id + 1);
      play_catch_sound(session->sound_device, cue.data[1] / 256.0 - session->avatar.yaw / angle_per_turn);
    }
  }
}

static void take_frame(struct Session* session, int64_t display_time_ns, uint8_t* pixels, size_t size) {
  twinrender_frame frame;
  if (!check_result(twinrender_client_get_frame(session->client, display_time_ns, pixels, size, &frame))) {
    return;
  }
  upload_frame(&session->view, &frame, pixels);
  play_cues(session);
  if (session->tap_sequence != 0 && frame.input_sequence >= session->tap_sequence) {
    add_message(&session->view, "tap displayed after %d ms", (int)((display_time_ns - session->tap_time_ns) / 1000000));
    session->tap_sequence = 0;
  }
}

static void play(struct Session* session) {
  const size_t frame_size = twinrender_get_frame_size(session->view.format);
  uint8_t* pixels = malloc(frame_size);
  exit_unless(pixels != NULL, "cannot allocate the frame");
  const Uint8* keys = SDL_GetKeyboardState(NULL);
  int64_t previous_time_ns = get_time_ns();
  int64_t move_time_ns = 0;
  while (!session->should_quit) {
    const int64_t display_time_ns = wait_for_refresh(refresh_rate_hz, drawing_time_ms * ns_per_s / 1000);
    handle_window_events(session);
    const twinrender_pose pose = get_pose(&session->avatar);
    check_result(twinrender_client_set_pose(session->client, &pose));
    take_frame(session, display_time_ns, pixels, frame_size);
    handle_client_events(session);

    const struct Vector velocity = session->avatar.velocity;
    move_avatar(&session->avatar, (double)(display_time_ns - previous_time_ns) / (double)ns_per_s,
                keys[SDL_SCANCODE_W] - keys[SDL_SCANCODE_S]);
    previous_time_ns = display_time_ns;
    // The game extrapolates the avatar between moves, so a start or a stop is sent at once.
    if (display_time_ns >= move_time_ns || is_zero(velocity) != is_zero(session->avatar.velocity)) {
      move_time_ns = display_time_ns + move_interval_ms * ns_per_s / 1000;
      send_move(session);
    }

    twinrender_status status;
    check_result(twinrender_client_get_status(session->client, &status));
    draw_view(&session->view, &session->avatar, &status);
    if (session->should_save_screenshot) {
      session->should_save_screenshot = false;
      save_screenshot(&session->view);
    }
    SDL_RenderPresent(session->view.renderer);
  }
  free(pixels);
}

int main(int argc, char** argv) {
  twinrender_site* sites = NULL;
  twinrender_settings settings = parse_settings(argc, argv, &sites);
  exit_unless(twinrender_get_frame_size(settings.frame_format) != 0,
              twinrender_describe_result(TWINRENDER_ERROR_INVALID_FRAME_FORMAT));
  struct Session session = {.avatar = {.sites = sites, .site_count = settings.site_count}};
  open_view(&session.view, settings.frame_format);
  session.sound_device = open_sound_device();

  uint8_t join_payload[move_payload_size];
  encode_move(&session.avatar, join_payload);
  settings.join_payload = join_payload;
  settings.join_payload_size = sizeof join_payload;
  check_result(twinrender_client_connect(&settings, &session.client));
  check_result(twinrender_client_set_refresh_rate(session.client, refresh_rate_hz));
  play(&session);

  twinrender_client_destroy(session.client);
  close_view(&session.view);
  free(sites);
  return EXIT_SUCCESS;
}
