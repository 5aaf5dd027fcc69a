// Usage: scripted_engine BEHAVIOR. An engine process that echoes its scenes, or misbehaves as BEHAVIOR names.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <filesystem>
#include <limits>

#include "engine_library/engine_protocol.h"

namespace {

using namespace twinrender;

/// The frame starts with the tick, the request count, the pose, the entities and the records. Its last byte stays
/// unwritten after a reset. The mask has the byte of index tick % 64. A second rendering has the request count 0.
void echo_scene(const twinrender_request& request, std::uint64_t request_count) {
  std::uint8_t* output = request.frame;
  const auto append = [&](const auto& value) {
    output = static_cast<std::uint8_t*>(mempcpy(output, &value, sizeof value));
  };
  append(request.tick);
  append(request_count);
  append(request.pose);
  append(*request.avatar);
  std::for_each_n(request.entities, request.entity_count, append);
  std::for_each_n(request.records, request.record_count, [&](const twinrender_record& record) {
    append(std::array{request.account_id, request.records_hash, record.key, record.size});
    append(record.data[record.size - 1]);
  });
  if (request.cosmetic_mask != nullptr) {
    request.cosmetic_mask[request.tick % 64] = 1;
  }
}

/// Returns the number of open descriptors beyond the standard three, without the one that lists them.
int count_descriptors() {
  return static_cast<int>(std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {})) - 4;
}

void handle_first_frame(std::string_view behavior, int memory_descriptor) {
  if (behavior == "crash") {
    std::fputs("lost the device", stderr);
    std::raise(SIGKILL);
  } else if (behavior == "hang") {
    std::raise(SIGSTOP);
  } else if (behavior == "send_short_message") {
    send(engine_socket_descriptor, "x", 1, 0);
  } else if (behavior == "truncate_memory") {
    const std::vector<std::uint8_t> garbage(lseek(memory_descriptor, 0, SEEK_END), 0xFF);
    std::ignore = pwrite(memory_descriptor, garbage.data(), garbage.size(), 0);
    std::ignore = ftruncate(memory_descriptor, 0);
  } else if (behavior == "allocate" &&
             mmap(nullptr, std::size_t{1} << 30U, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) {
    _exit(12);
  } else if (behavior == "print_16_mib") {
    std::printf("%16777216d", 0);
    std::fflush(stdout);
  } else if (behavior == "print") {
    std::printf("%200000d", 0);
    std::fflush(stdout);
  }
}

}  // namespace

int main(int /*argc*/, char** argv) {  // NOLINT(bugprone-exception-escape): an exception is one more failure.
  const std::string_view behavior = argv[1];
  if (behavior == "check_inheritance") {
    sigset_t blocked_signals;
    pthread_sigmask(SIG_BLOCK, nullptr, &blocked_signals);
    std::printf("descriptor_count=%d blocked=%d leader=%d", count_descriptors(), sigismember(&blocked_signals, SIGTERM),
                getpgrp() == getpid() ? 1 : 0);
    return 3;
  }
  if (behavior == "use_resources") {
    // 64 MiB of private memory, and 10 ms of CPU time in every 50 ms.
    std::ignore = mmap(nullptr, std::size_t{64} << 20U, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    while (usleep(40'000) == 0) {
      for (const std::clock_t end_time = std::clock() + CLOCKS_PER_SEC / 100; std::clock() < end_time;) {
      }
    }
  }
  if (behavior == "set_parent_death_signal") {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
  }
  const int memory_descriptor = dup(engine_memory_descriptor);
  twinrender_engine* engine = nullptr;
  if (twinrender_engine_connect(&engine) != TWINRENDER_OK) {
    return 1;
  }
  twinrender_engine_report_ready(
      engine, behavior == "plain"
                  ? 0
                  : TWINRENDER_ENGINE_WRITES_MASKS | TWINRENDER_ENGINE_CAN_RESET | TWINRENDER_ENGINE_RENDERS_STEREO);
  const std::size_t frame_size =
      twinrender_engine_get_frame_format(engine).width * twinrender_engine_get_frame_format(engine).height * 3 / 2;
  std::uint64_t request_count = 0;
  bool has_been_reset = false;
  std::size_t incomplete_count = 0;
  for (twinrender_request request; twinrender_engine_receive_request(engine, -1, &request) == TWINRENDER_OK;) {
    if (++request_count == 1) {
      handle_first_frame(behavior, memory_descriptor);
    }
    if (request.type == TWINRENDER_REQUEST_RENDER && request.eye_count == TWINRENDER_EYE_COUNT) {
      // The eyes end the frame, and the mask has its last byte.
      std::memcpy(request.frame + 2 * frame_size - sizeof request.eyes, &request.eyes, sizeof request.eyes);
      request.cosmetic_mask[frame_size * 4 / 3 - 1] = 1;
    } else if (request.type == TWINRENDER_REQUEST_RENDER) {
      echo_scene(request, request_count);
      request.frame[frame_size - 1] = has_been_reset ? request.frame[frame_size - 1] : 77;
    } else if (request.type == TWINRENDER_REQUEST_RENDER_AGAIN) {
      echo_scene(request, 0);
    } else if (request.type == TWINRENDER_REQUEST_RESET) {
      request_count = 0;
      has_been_reset = true;
    }
    if (behavior == "emit_cues" && request.tick % 2 == 1) {
      const std::vector<std::uint8_t> data(cue_data_size_max / 2, request.tick);
      // The third exceeds the limit.
      for (std::uint64_t id = 1; id <= 3; ++id) {
        twinrender_engine_add_cue(engine, id, data.data(), data.size());
      }
    }
    if (++incomplete_count < frames_in_flight_max && behavior == "pipeline") {
      continue;
    }
    for (incomplete_count += behavior == "complete_twice" ? 1 : 0; incomplete_count > 0; --incomplete_count) {
      twinrender_engine_complete_request(engine, std::numeric_limits<std::int64_t>::max());
    }
  }
  twinrender_engine_destroy(engine);
}
