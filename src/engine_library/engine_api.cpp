#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <tuple>
#include <utility>

#include "engine_library/engine_protocol.h"

using namespace twinrender;

// NOLINTNEXTLINE(readability-identifier-naming): the C API names it.
struct twinrender_engine {
  EngineMemoryHeader header;
  std::uint8_t* memory;
  EngineReplyWithCues completion;  ///< The next one.
};

namespace {

twinrender_result convert_socket_error() {
  return errno == EPIPE || errno == ECONNRESET ? TWINRENDER_ERROR_SESSION_CLOSED : TWINRENDER_ERROR_SYSTEM;
}

twinrender_result send_reply(const twinrender_engine* engine, const auto& reply) {
  if (engine == nullptr) {
    return TWINRENDER_ERROR_INVALID_ARGUMENT;
  }
  return TEMP_FAILURE_RETRY(send(engine_socket_descriptor, &reply, sizeof reply, MSG_NOSIGNAL)) < 0
             ? convert_socket_error()
             : TWINRENDER_OK;
}

/// The edge confines the process that it starts, but a launcher may have forked this one before that. A failure leaves
/// a stricter limit, or the default score.
void confine_process(const EngineMemoryHeader& header) {
  if (header.memory_bytes_max > 0) {
    const rlimit limit{header.memory_bytes_max, header.memory_bytes_max};
    setrlimit(RLIMIT_DATA, &limit);
  }
  if (const int descriptor = open("/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC); descriptor >= 0) {
    std::ignore = write(descriptor, engine_oom_score_adjustment.data(), engine_oom_score_adjustment.size());
    close(descriptor);
  }
}

twinrender_request convert_request(const twinrender_engine& engine, const EngineRequest& message) {
  if (message.type == TWINRENDER_REQUEST_RESET) {
    return {.type = TWINRENDER_REQUEST_RESET};
  }
  const EngineMemoryHeader& header = engine.header;
  const auto* avatar =
      reinterpret_cast<const twinrender_entity*>(engine.memory + header.get_scene_offset(message.slot_index));
  return {
      .type = static_cast<twinrender_request_type>(message.type),
      .tick = message.tick,
      .state_tick = message.state_tick,
      .pose = message.pose,
      .avatar = avatar,
      .entities = avatar + 1,
      .entity_count = message.entity_count,
      .frame = message.type == TWINRENDER_REQUEST_RENDER || message.type == TWINRENDER_REQUEST_RENDER_AGAIN
                   ? engine.memory + header.get_frame_offset(message.buffer_index)
                   : nullptr,
      .cosmetic_mask = message.has_mask != 0 ? engine.memory + header.get_mask_offset(message.buffer_index) : nullptr,
      .content_version = static_cast<std::uint32_t>(message.content_version),
      .account_id = message.account_id,
      .records =
          reinterpret_cast<const twinrender_record*>(engine.memory + header.get_records_offset(message.slot_index)),
      .record_count = message.record_count,
      .records_hash = message.records_hash,
      .eye_count = message.eye_count,
      .eyes = {message.eyes[0], message.eyes[1]}};
}

}  // namespace

twinrender_result twinrender_engine_connect(twinrender_engine** engine) {
  if (engine == nullptr) {
    return TWINRENDER_ERROR_INVALID_ARGUMENT;
  }
  *engine = nullptr;
  EngineMemoryHeader header;
  if (pread(engine_memory_descriptor, &header, sizeof header, 0) != sizeof header ||
      header.protocol_id != engine_protocol_id || fcntl(engine_socket_descriptor, F_SETFD, FD_CLOEXEC) != 0) {
    return TWINRENDER_ERROR_SYSTEM;
  }
  void* memory =
      mmap(nullptr, header.get_memory_size(), PROT_READ | PROT_WRITE, MAP_SHARED, engine_memory_descriptor, 0);
  if (memory == MAP_FAILED) {
    return TWINRENDER_ERROR_SYSTEM;
  }
  // The library links no C++ runtime, since an engine may have its own.
  *engine = static_cast<twinrender_engine*>(std::malloc(sizeof **engine));
  if (*engine == nullptr) {
    munmap(memory, header.get_memory_size());
    return TWINRENDER_ERROR_SYSTEM;
  }
  close(engine_memory_descriptor);
  confine_process(header);
  **engine = {header, static_cast<std::uint8_t*>(memory)};
  return TWINRENDER_OK;
}

void twinrender_engine_destroy(twinrender_engine* engine) {
  if (engine != nullptr) {
    munmap(engine->memory, engine->header.get_memory_size());
    close(engine_socket_descriptor);
    std::free(engine);
  }
}

twinrender_frame_format twinrender_engine_get_frame_format(const twinrender_engine* engine) {
  const FrameFormat format = engine != nullptr ? engine->header.format : FrameFormat{};
  return {format.width, format.height, format.has_alpha};
}

twinrender_result twinrender_engine_report_ready(twinrender_engine* engine, uint32_t flags) {
  return send_reply(engine, EngineReply{.type = EngineReplyType::ready, .flags = flags});
}

twinrender_result twinrender_engine_receive_request(twinrender_engine* engine, int timeout_ms,
                                                    twinrender_request* request) {
  if (engine == nullptr || request == nullptr) {
    return TWINRENDER_ERROR_INVALID_ARGUMENT;
  }
  EngineRequest message{.type = engine_ping_type};
  for (bool is_first = true; message.type == engine_ping_type; is_first = false) {
    // After a liveness check, a bounded wait ends early rather than late.
    pollfd descriptor{engine_socket_descriptor, POLLIN};
    if (const int count = poll(&descriptor, 1, is_first ? timeout_ms : std::min(timeout_ms, 0)); count <= 0) {
      return count == 0 || errno == EINTR ? TWINRENDER_EMPTY : TWINRENDER_ERROR_SYSTEM;
    }
    const ssize_t size = recv(engine_socket_descriptor, &message, sizeof message, MSG_DONTWAIT);
    if (size != sizeof message) {
      return size < 0 ? convert_socket_error() : TWINRENDER_ERROR_SESSION_CLOSED;
    }
    const twinrender_result result =
        message.type == engine_ping_type ? twinrender_engine_complete_request(engine, 0) : TWINRENDER_OK;
    if (result != TWINRENDER_OK) {
      return result;
    }
  }
  *request = convert_request(*engine, message);
  return TWINRENDER_OK;
}

twinrender_result twinrender_engine_add_cue(twinrender_engine* engine, uint64_t id, const uint8_t* data, size_t size) {
  if (engine == nullptr || (data == nullptr && size > 0)) {
    return TWINRENDER_ERROR_INVALID_ARGUMENT;
  }
  EngineCues& cues = engine->completion.cues;
  if (cues.count == cue_count_max || size > cue_data_size_max - cues.data_size) {
    return TWINRENDER_ERROR_PAYLOAD_TOO_LARGE;
  }
  std::copy_n(data, size, cues.data.begin() + cues.data_size);
  cues.data_size += size;
  cues.ids[cues.count] = id;
  cues.sizes[cues.count++] = size;
  return TWINRENDER_OK;
}

twinrender_result twinrender_engine_complete_request(twinrender_engine* engine, int64_t device_time_ns) {
  const EngineReply reply{.type = EngineReplyType::completed, .device_time_ns = device_time_ns};
  if (engine == nullptr || engine->completion.cues.count == 0) {
    return send_reply(engine, reply);
  }
  engine->completion.reply = reply;
  return send_reply(engine, std::exchange(engine->completion, {}));
}
