// The functions that an application calls on a handle of any host.
#include "protocol/overloaded.h"
#include "sdk/handle.h"
#include "twinrender/client_decoder.h"
#include "twinrender/cue.h"

using namespace twinrender;

namespace {

static_assert(TWINRENDER_PAYLOAD_SIZE_MAX == input_payload_size_max && TWINRENDER_SITE_ID_SIZE_MAX == site_id_size_max);

constexpr double refresh_rate_min_hz = 10;
constexpr double refresh_rate_max_hz = 1000;
constexpr double view_margin_max_degrees_per_s = 1000;

void copy_text(std::string_view text, std::span<char> destination) {
  destination[text.copy(destination.data(), destination.size() - 1)] = '\0';
}

twinrender_frame convert_frame(const PresentedFrame& presented) {
  twinrender_frame frame{.tick = presented.tick,
                         .state_tick = presented.state_tick,
                         .input_sequence = presented.input_sequence,
                         .epoch = presented.epoch,
                         .pose = convert_pose<twinrender_pose>(presented.pose),
                         .pose_time_ns = presented.pose_time.time_since_epoch().count(),
                         .receive_time_ns = presented.receive_time.time_since_epoch().count()};
  copy_text(presented.site_id, frame.site_id);
  return frame;
}

twinrender_event convert_event(const ClientEvent& client_event) {
  twinrender_event event{.type = TWINRENDER_EVENT_INPUT_ACKNOWLEDGED};
  std::visit(Overloaded{[&](const InputAcknowledged& input) {
                          event.input_sequence = input.sequence;
                          event.tick = input.tick;
                        },
                        [&](const AttemptFinished& attempt) {
                          const AttemptSummary& summary = attempt.summary;
                          event.type = summary.kind == AttemptKind::join       ? TWINRENDER_EVENT_JOIN_FINISHED
                                       : summary.kind == AttemptKind::handover ? TWINRENDER_EVENT_HANDOVER_FINISHED
                                                                               : TWINRENDER_EVENT_RECOVERY_FINISHED;
                          event.freeze_ns = summary.freeze.count();
                          copy_text(get_name(summary.outcome), event.outcome);
                          copy_text(get_name(summary.reason), event.reason);
                          copy_text(summary.destination_site_id, event.site_id);
                        },
                        [&](const JoinRefused& refusal) {
                          event.type = TWINRENDER_EVENT_JOIN_REFUSED;
                          copy_text(get_name(refusal.reason), event.reason);
                        },
                        [&](const SessionExpired& expiry) {
                          event.type = TWINRENDER_EVENT_SESSION_EXPIRED;
                          copy_text(get_name(expiry.reason), event.reason);
                        },
                        [&](const FramesStopped& stop) {
                          event.type = TWINRENDER_EVENT_FRAMES_STOPPED;
                          event.freeze_ns = stop.ready_delay.count();
                          copy_text(get_name(stop.reason), event.reason);
                        },
                        [&](const FramesResumed& resumption) {
                          event.type = TWINRENDER_EVENT_FRAMES_RESUMED;
                          event.freeze_ns = resumption.gap.count();
                        },
                        [&](const SessionStarted& start) {
                          event.type = TWINRENDER_EVENT_SESSION_STARTED;
                          copy_text(start.is_resumed ? "session_resumed" : "session_opened", event.reason);
                        },
                        [&](const StateCorrected& correction) {
                          event.type = TWINRENDER_EVENT_STATE_CORRECTED;
                          event.tick = correction.state_tick;
                        },
                        [&](const SitesChanged&) { event.type = TWINRENDER_EVENT_SITES_CHANGED; }},
             client_event);
  return event;
}

/// Writes either pixels or surface. frame may be null.
twinrender_result present_frame(twinrender_client& client, std::int64_t display_time_ns, MutableByteView pixels,
                                twinrender_surface* surface, twinrender_frame* frame) {
  return call_client(&client, true, [&](Client& core, TimePoint now) {
    const TimePoint display_time{Duration(display_time_ns)};
    if (display_time > now + time_offset_max) {
      return TWINRENDER_ERROR_INVALID_ARGUMENT;
    }
    // The application was suspended after it had predicted display_time.
    if (display_time < now - time_offset_max) {
      return TWINRENDER_EMPTY;
    }
    while (client.should_decode_in_get_frame && core.has_video_work()) {
      core.run_video_work(now, run_in_place);
    }
    const std::optional<PresentedFrame> presented = core.get_frame(now, display_time, pixels);
    if (!presented) {
      return TWINRENDER_EMPTY;
    }
    if (surface != nullptr) {
      const auto& [decoder_id, value, correction, right_eye_correction] = presented->surface.value();
      *surface = {decoder_id,
                  value,
                  correction.gain,
                  correction.offset,
                  right_eye_correction.gain,
                  right_eye_correction.offset};
    }
    if (frame != nullptr) {
      *frame = convert_frame(*presented);
    }
    return TWINRENDER_OK;
  });
}

}  // namespace

const char* twinrender_describe_result(int result) {
  switch (result) {
    case TWINRENDER_OK:
      return "success";
    case TWINRENDER_EMPTY:
      return "there is no new frame or event";
    case TWINRENDER_ERROR_INVALID_ARGUMENT:
      return "a required pointer is null, a size, position, rate or time is out of range, or the call does not apply "
             "to this kind of handle";
    case TWINRENDER_ERROR_INVALID_CREDENTIALS:
      return "credentials must be the 232 or 264 hexadecimal digits of `twinrender token issue`, for the handle's "
             "session and account";
    case TWINRENDER_ERROR_INVALID_SITE:
      return "sites must not be empty, and each needs a unique id of 1 to 128 bytes, a position in degrees and a "
             "numeric address with a port";
    case TWINRENDER_ERROR_INVALID_FRAME_FORMAT:
      return "width and height must be multiples of 8 from 8 to 4096, and with eyes the format must come from "
             "twinrender_get_stereo_format()";
    case TWINRENDER_ERROR_INVALID_CODEC:
      return "either codec must be \"inter\", \"h264\", \"tile\" or \"lz4\", or decode_frame must be set, or neither "
             "and every callback of a twinrender_decoder; a twinrender_async_decoder needs create, submit and destroy; "
             "\"h264\" needs a library with OpenH264";
    case TWINRENDER_ERROR_PAYLOAD_TOO_LARGE:
      return "the payload exceeds TWINRENDER_PAYLOAD_SIZE_MAX";
    case TWINRENDER_ERROR_QUEUE_FULL:
      return "too many inputs are unacknowledged; send this one again later";
    case TWINRENDER_ERROR_SESSION_CLOSED:
      return "the handle has ended for the reason in TWINRENDER_EVENT_SESSION_EXPIRED; connect a new one";
    case TWINRENDER_ERROR_SYSTEM:
      return "the system refused memory, a socket, a thread or random bytes; destroy the handle";
    case TWINRENDER_ERROR_INTERNAL:
      return "an invariant failed or a callback threw; read twinrender_status.failure and destroy the handle";
    case TWINRENDER_ERROR_INVALID_EYES:
      return "each eye needs offsets within 500 mm, a rotation within 45 degrees, and borders within 80 degrees with "
             "right at least 1 degree above left and up at least 1 degree above down; the first eye's right_mm must "
             "not exceed the second's";
    default:
      return "unknown result";
  }
}

size_t twinrender_get_frame_size(twinrender_frame_format format) {
  return convert_frame_format(format).value_or(FrameFormat{}).get_frame_size();
}

void twinrender_client_destroy(twinrender_client* client) {
  delete client;
}

twinrender_result twinrender_client_release_session(twinrender_client* client) {
  return call_client(client, true, [&](Client& core, TimePoint now) {
    core.release_session(now);
    return TWINRENDER_OK;
  });
}

twinrender_result twinrender_client_send_input(twinrender_client* client, const uint8_t* payload, size_t size,
                                               uint64_t* sequence) {
  return call_client(client, payload != nullptr || size == 0, [&](Client& core, TimePoint now) {
    const InputResult result = core.send_input(now, {payload, size});
    if (sequence != nullptr) {
      *sequence = result.sequence;
    }
    switch (result.status) {
      case InputStatus::queued:
        return TWINRENDER_OK;
      case InputStatus::queue_full:
        return TWINRENDER_ERROR_QUEUE_FULL;
      case InputStatus::payload_too_large:
        return TWINRENDER_ERROR_PAYLOAD_TOO_LARGE;
      case InputStatus::session_closed:
        return TWINRENDER_ERROR_SESSION_CLOSED;
    }
    return TWINRENDER_ERROR_INTERNAL;
  });
}

twinrender_result twinrender_client_set_pose(twinrender_client* client, const twinrender_pose* pose) {
  return call_client(client, pose != nullptr, [&](Client& core, TimePoint now) {
    core.set_pose(now, convert_pose<ViewPose>(*pose));
    return TWINRENDER_OK;
  });
}

twinrender_result twinrender_client_set_pose_sample(twinrender_client* client, const twinrender_pose* pose,
                                                    int64_t sample_time_ns) {
  return call_client(client, pose != nullptr, [&](Client& core, TimePoint now) {
    const TimePoint sample_time{Duration(sample_time_ns)};
    if (sample_time < now - time_offset_max || sample_time > now + time_offset_max) {
      return TWINRENDER_ERROR_INVALID_ARGUMENT;
    }
    core.set_pose(std::min(sample_time, now), convert_pose<ViewPose>(*pose));
    return TWINRENDER_OK;
  });
}

twinrender_result twinrender_client_set_pose_prediction(twinrender_client* client, bool is_enabled) {
  return call_client(client, true, [&](Client& core, TimePoint /*now*/) {
    core.set_pose_prediction(is_enabled);
    return TWINRENDER_OK;
  });
}

twinrender_result twinrender_client_get_pose_lead(twinrender_client* client, int64_t* lead_ns) {
  return call_client(client, lead_ns != nullptr, [&](Client& core, TimePoint /*now*/) {
    *lead_ns = core.get_pose_lead().count();
    return TWINRENDER_OK;
  });
}

twinrender_result twinrender_client_set_view_margin(twinrender_client* client, double degrees_per_s) {
  const bool is_valid = degrees_per_s >= 0 && degrees_per_s <= view_margin_max_degrees_per_s;
  return call_client(client, is_valid, [&](Client& core, TimePoint /*now*/) {
    core.set_view_margin(degrees_per_s);
    return TWINRENDER_OK;
  });
}

twinrender_result twinrender_client_set_position(twinrender_client* client, double latitude, double longitude) {
  return call_client(client, is_valid_position({latitude, longitude}), [&](Client& core, TimePoint now) {
    core.set_position(now, {latitude, longitude});
    return TWINRENDER_OK;
  });
}

twinrender_result twinrender_client_set_refresh_rate(twinrender_client* client, double refresh_rate_hz) {
  const bool is_valid = refresh_rate_hz >= refresh_rate_min_hz && refresh_rate_hz <= refresh_rate_max_hz;
  return call_client(client, is_valid, [&](Client& core, TimePoint /*now*/) {
    core.set_refresh_interval(std::chrono::round<Duration>(1.0s / refresh_rate_hz));
    return TWINRENDER_OK;
  });
}

twinrender_gate_thresholds twinrender_get_default_gate_thresholds() {
  constexpr SimilarityThresholds lossless;
  constexpr SignatureThresholds lossy;
  static_assert(lossless.mean_luma_difference_max == lossy.mean_luma_difference_max);
  return {lossless.mean_luma_difference_max,
          lossless.block_luma_difference_max,
          lossless.block_chroma_difference_max,
          lossless.window_ssim_min,
          lossy.cell_luma_difference_max,
          lossy.cell_chroma_difference_max,
          lossy.detail_ratio_max};
}

twinrender_result twinrender_client_set_gate_thresholds(twinrender_client* client,
                                                        const twinrender_gate_thresholds* thresholds) {
  return call_client(
      client, thresholds != nullptr && are_valid_thresholds(*thresholds), [&](Client& core, TimePoint /*now*/) {
        core.set_gate_thresholds({thresholds->mean_luma_difference_max, thresholds->block_luma_difference_max,
                                  thresholds->block_chroma_difference_max, thresholds->window_ssim_min},
                                 {thresholds->mean_luma_difference_max, thresholds->cell_luma_difference_max,
                                  thresholds->cell_chroma_difference_max, thresholds->detail_ratio_max});
        return TWINRENDER_OK;
      });
}

twinrender_result twinrender_client_set_latency_budget(twinrender_client* client, int64_t latency_budget_ns) {
  const Duration budget(latency_budget_ns);
  return call_client(client, budget >= Duration{} && budget <= latency_budget_max,
                     [&](Client& core, TimePoint /*now*/) {
                       core.set_latency_budget(budget);
                       return TWINRENDER_OK;
                     });
}

twinrender_result twinrender_client_set_decoder_count_max(twinrender_client* client, uint32_t count) {
  return call_client(client, count >= decoder_count_min, [&](Client& core, TimePoint /*now*/) {
    return core.set_decoder_count_max(static_cast<int>(std::min<std::uint32_t>(count, second_rendering_decoder_count)))
               ? TWINRENDER_OK
               : TWINRENDER_ERROR_INVALID_ARGUMENT;
  });
}

twinrender_result twinrender_client_set_credentials(twinrender_client* client, const char* credentials) {
  return catch_errors([&] {
    const SessionCredentials parsed = parse_credentials(credentials);
    return call_client(client, true, [&](Client& core, TimePoint /*now*/) {
      return core.set_credentials(parsed) ? TWINRENDER_OK : TWINRENDER_ERROR_INVALID_CREDENTIALS;
    });
  });
}

twinrender_result twinrender_client_get_frame(twinrender_client* client, int64_t display_time_ns, uint8_t* pixels,
                                              size_t size, twinrender_frame* frame) {
  if (client == nullptr || client->has_surfaces || pixels == nullptr || size < client->frame_size) {
    return TWINRENDER_ERROR_INVALID_ARGUMENT;
  }
  return present_frame(*client, display_time_ns, {pixels, client->frame_size}, nullptr, frame);
}

twinrender_result twinrender_client_get_surface(twinrender_client* client, int64_t display_time_ns,
                                                twinrender_surface* surface, twinrender_frame* frame) {
  if (client == nullptr || !client->has_surfaces || surface == nullptr) {
    return TWINRENDER_ERROR_INVALID_ARGUMENT;
  }
  return present_frame(*client, display_time_ns, {}, surface, frame);
}

twinrender_result twinrender_client_poll_cue(twinrender_client* client, twinrender_cue* cue) {
  static_assert(sizeof cue->data == cue_data_size_max);
  return call_client(client, cue != nullptr, [&](Client& core, TimePoint /*now*/) {
    const std::optional<FrameCue> frame_cue = core.poll_cue();
    if (frame_cue) {
      *cue = {frame_cue->id, frame_cue->tick.get_value(), static_cast<std::uint32_t>(frame_cue->data.size()), {}};
      std::ranges::copy(frame_cue->data, cue->data);
    }
    return frame_cue ? TWINRENDER_OK : TWINRENDER_EMPTY;
  });
}

twinrender_result twinrender_client_poll_event(twinrender_client* client, twinrender_event* event) {
  return call_client(client, event != nullptr, [&](Client& core, TimePoint /*now*/) {
    const std::optional<ClientEvent> client_event = core.poll_event();
    if (client_event) {
      *event = convert_event(*client_event);
      if (event->type == TWINRENDER_EVENT_HANDOVER_FINISHED) {
        client->gate_failure = std::get<AttemptFinished>(*client_event).summary.gate_failure;
      }
    }
    return client_event ? TWINRENDER_OK : TWINRENDER_EMPTY;
  });
}

twinrender_result twinrender_client_get_gate_failure(twinrender_client* client, twinrender_gate_failure* failure) {
  return call_client(client, failure != nullptr, [&](Client& /*core*/, TimePoint /*now*/) {
    if (!client->gate_failure) {
      return TWINRENDER_EMPTY;
    }
    const auto& [limit, threshold, value, region] = *client->gate_failure;
    *failure = {{}, threshold, value, region.left, region.top, region.width, region.height};
    copy_text(get_name(limit), failure->limit);
    return TWINRENDER_OK;
  });
}

twinrender_result twinrender_client_get_status(twinrender_client* client, twinrender_status* status) {
  if (client == nullptr || status == nullptr) {
    return TWINRENDER_ERROR_INVALID_ARGUMENT;
  }
  *status = {};
  return catch_errors([&] {
    try {
      return run_client_operation(*client, [&](Client& core, TimePoint /*now*/) {
        const ClientStatus client_status = core.get_status();
        status->pending_input_count = client_status.pending_input_count;
        status->rejected_datagram_count = client_status.rejected_datagram_count;
        copy_text(client_status.serving_site_id, status->serving_site_id);
        copy_text(client_status.destination_site_id, status->destination_site_id);
        return TWINRENDER_OK;
      });
    } catch (const std::exception& error) {
      copy_text(error.what(), status->failure);
      throw;
    }
  });
}
