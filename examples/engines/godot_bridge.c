// Usage: godot_bridge GODOT_PROGRAM ARGUMENT...
// Runs Godot 3 as an engine process. Debian has no headers for its native modules, and its scripts can use neither
// shared memory nor an inherited socket, so this program relays the requests to godot/main.gd over loopback TCP.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier): glibc names it.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <spawn.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <unistd.h>

#include "engine_support.h"

enum { rgba_pixel_size = 4 };

/// godot/main.gd reads these fields in order, and then the avatar and the entities.
struct SceneMessage {
  uint32_t type;
  uint32_t has_mask;
  uint32_t entity_count;
  int32_t yaw;
  int32_t pitch;
  int32_t roll;
  int32_t field_of_view;
};

static void exit_with_godot(int signal_number) {
  (void)signal_number;
  _Exit(EXIT_FAILURE);
}

static void send_bytes(int connection, const void* data, size_t size, int flags) {
  exit_unless(send(connection, data, size, flags) == (ssize_t)size, "cannot send to Godot\n");
}

static void receive_bytes(int connection, void* data, size_t size) {
  exit_unless(recv(connection, data, size, MSG_WAITALL) == (ssize_t)size, "cannot receive from Godot\n");
}

/// Returns the connection to a new Godot process, which has loaded its scene.
static int start_godot(char** command, twinrender_frame_format format) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t address_size = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  exit_unless(listener >= 0 && bind(listener, (struct sockaddr*)&address, address_size) == 0 &&
                  listen(listener, 1) == 0 && getsockname(listener, (struct sockaddr*)&address, &address_size) == 0,
              "cannot listen on loopback\n");

  // Any local user can connect to the port, so Godot proves itself with a token from its environment.
  long long token = 0;
  char* settings = NULL;
  exit_unless(getrandom(&token, sizeof token, 0) == sizeof token &&
                  asprintf(&settings, "%d %lld %u %u", ntohs(address.sin_port), token, format.width, format.height) > 0,
              "cannot create Godot's settings\n");
  setenv("GODOT_BRIDGE", settings, 1);  // NOLINT(concurrency-mt-unsafe): the program has one thread.
  free(settings);
  sigaction(SIGCHLD, &(struct sigaction){.sa_handler = exit_with_godot, .sa_flags = SA_NOCLDSTOP}, NULL);
  pid_t process_id = 0;
  exit_unless(posix_spawnp(&process_id, command[0], NULL, NULL, command, environ) == 0, "cannot start Godot\n");

  const int connection = accept(listener, NULL, NULL);
  exit_unless(connection >= 0, "cannot accept Godot's connection\n");
  close(listener);
  long long received_token = 0;
  receive_bytes(connection, &received_token, sizeof received_token);
  exit_unless(received_token == token, "another process has connected in place of Godot\n");
  setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  return connection;
}

/// image has room for one RGBA image.
static void relay_request(int connection, twinrender_frame_format format, const twinrender_request* request,
                          uint8_t* image) {
  const twinrender_pose pose = request->pose;
  const struct SceneMessage message = {
      request->type,     request->cosmetic_mask != NULL, request->entity_count, pose.yaw, pose.pitch, pose.roll,
      pose.field_of_view};
  if (request->type == TWINRENDER_REQUEST_RESET) {
    send_bytes(connection, &message, sizeof message, 0);
    receive_bytes(connection, image, 1);
    return;
  }
  send_bytes(connection, &message, sizeof message, MSG_MORE);
  send_bytes(connection, request->avatar, sizeof *request->avatar, request->entity_count > 0 ? MSG_MORE : 0);
  send_bytes(connection, request->entities, request->entity_count * sizeof *request->entities, 0);

  // Linux delays the acknowledgements on a connection that has just sent. A frame with a mask would now and then wait
  // about 40 ms for one.
  setsockopt(connection, IPPROTO_TCP, TCP_QUICKACK, &(int){1}, sizeof(int));
  const size_t pixel_count = (size_t)format.width * format.height;
  receive_bytes(connection, image, pixel_count * rgba_pixel_size);
  twinrender_convert_rgba(format, image, (ptrdiff_t)format.width * rgba_pixel_size, request->frame);
  if (request->cosmetic_mask != NULL) {
    // The second image shows only the particles, on a transparent background.
    receive_bytes(connection, image, pixel_count * rgba_pixel_size);
    for (size_t index = 0; index < pixel_count; ++index) {
      request->cosmetic_mask[index] = image[index * rgba_pixel_size + 3];
    }
  }
}

int main(int argc, char** argv) {
  exit_unless(argc > 1, "usage: godot_bridge GODOT_PROGRAM ARGUMENT...\n");
  twinrender_engine* engine = connect_engine();
  const twinrender_frame_format format = twinrender_engine_get_frame_format(engine);
  uint8_t* image = malloc((size_t)format.width * format.height * rgba_pixel_size);
  exit_unless(image != NULL, "cannot allocate an image\n");
  const int connection = start_godot(&argv[1], format);
  twinrender_engine_report_ready(engine, TWINRENDER_ENGINE_WRITES_MASKS | TWINRENDER_ENGINE_CAN_RESET);
  for (twinrender_request request; wait_for_request(engine, &request);) {
    // The scene's only temporal state is its particles, which need not converge.
    if (request.type != TWINRENDER_REQUEST_ADVANCE) {
      relay_request(connection, format, &request, image);
    }
    twinrender_engine_complete_request(engine, 0);
  }
  free(image);
  twinrender_engine_destroy(engine);
  return EXIT_SUCCESS;
}
