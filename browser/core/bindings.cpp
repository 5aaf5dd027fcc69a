// Exposes the C API to JavaScript, with times in the milliseconds of performance.now() and angles in degrees.
#include <emscripten.h>
#include <emscripten/bind.h>
#include <unistd.h>

#include "protocol/datagram.h"
#include "protocol/errors.h"
#include "protocol/ice_credentials.h"
#include "runtime/address_text.h"
#include "sdk/settings_conversion.h"
#include "twinrender/client_host.h"
#include "twinrender/client_stereo.h"

namespace twinrender {
namespace {

using emscripten::typed_memory_view;
using emscripten::val;

constexpr double angle_per_degree = 65536.0 / 360;
/// A hardware decoder has few output buffers.
constexpr std::uint32_t decoder_frame_count_max = 10;

std::int64_t to_nanoseconds(double milliseconds) {
  return from_seconds(milliseconds / 1e3).count();
}

double to_milliseconds(std::int64_t nanoseconds) {
  return static_cast<double>(nanoseconds) / 1e6;
}

val create_object(std::initializer_list<std::pair<const char*, val>> properties) {
  val object = val::object();
  for (const auto& [name, value] : properties) {
    object.set(name, value);
  }
  return object;
}

val convert_text(const char* text) {
  return val(std::string(text));
}

twinrender_pose read_pose(const val& pose) {
  const auto read_field = [&](const char* name, double scale) {
    return static_cast<std::uint16_t>(std::llround(std::fmod(pose[name].as<double>() * scale, 65536)));
  };
  const auto read_signed_field = [&](const char* name, double scale) {
    return static_cast<std::int16_t>(read_field(name, scale));
  };
  return {read_field("yaw", angle_per_degree),
          read_signed_field("pitch", angle_per_degree),
          read_signed_field("roll", angle_per_degree),
          read_field("fieldOfView", angle_per_degree),
          read_signed_field("east", 1000),
          read_signed_field("north", 1000),
          read_signed_field("up", 1000)};
}

val convert_pose(const twinrender_pose& pose) {
  return create_object({{"yaw", val(pose.yaw / angle_per_degree)},
                        {"pitch", val(pose.pitch / angle_per_degree)},
                        {"roll", val(pose.roll / angle_per_degree)},
                        {"fieldOfView", val(pose.field_of_view / angle_per_degree)},
                        {"east", val(pose.east_mm / 1000.0)},
                        {"north", val(pose.north_mm / 1000.0)},
                        {"up", val(pose.up_mm / 1000.0)}});
}

twinrender_eye read_eye(const val& eye) {
  // A value beyond the range must stay invalid.
  const auto read_field = [](const val& object, const char* name, double scale) {
    const double value = std::round(object[name].as<double>() * scale);
    return std::abs(value) <= INT16_MAX ? static_cast<std::int16_t>(value) : std::int16_t{INT16_MAX};
  };
  const val borders = eye["fieldOfView"];
  return {read_field(eye, "right", 1000),
          read_field(eye, "up", 1000),
          read_field(eye, "forward", 1000),
          read_field(eye, "yaw", angle_per_degree),
          read_field(eye, "pitch", angle_per_degree),
          read_field(eye, "roll", angle_per_degree),
          {read_field(borders, "left", angle_per_degree), read_field(borders, "right", angle_per_degree),
           read_field(borders, "up", angle_per_degree), read_field(borders, "down", angle_per_degree)}};
}

val convert_eye_view(const twinrender_eye_view& view) {
  const auto [left, right, up, down] = view.field_of_view;
  return create_object({{"pose", convert_pose(view.pose)},
                        {"fieldOfView", create_object({{"left", val(left / angle_per_degree)},
                                                       {"right", val(right / angle_per_degree)},
                                                       {"up", val(up / angle_per_degree)},
                                                       {"down", val(down / angle_per_degree)}})}});
}

struct BrowserRandom final : RandomSource {
  void fill(MutableByteView output) override {
    check_invariant(getentropy(output.data(), output.size()) == 0, "getentropy failed for size={}", output.size());
  }
};

class Core {
 public:
  explicit Core(val host) : host_(std::move(host)) {}
  Core(const Core&) = delete;
  Core& operator=(const Core&) = delete;
  ~Core() { twinrender_client_destroy(client_); }

  /// settings is the output of `client-settings`.
  void connect(const val& settings, const std::string& credentials, const val& join_payload, bool has_surfaces) {
    const std::vector<val> site_values = emscripten::vecFromJSArray<val>(settings["sites"]);
    std::vector<std::array<std::string, 2>> site_texts;
    site_texts.reserve(site_values.size());
    std::vector<twinrender_site> sites;
    for (const val& site : site_values) {
      site_texts.push_back({site["id"].as<std::string>(), site["address"].as<std::string>()});
      const auto& [id, address] = site_texts.back();
      sites.push_back({id.c_str(), site["latitude"].as<double>(), site["longitude"].as<double>(), address.c_str()});
    }
    const val format = settings["frame_format"];
    const auto codec = settings["codec"].as<std::string>();
    const Bytes payload = emscripten::convertJSArrayToNumberVector<std::uint8_t>(join_payload);
    const twinrender_settings converted{
        .credentials = credentials.c_str(),
        .sites = sites.data(),
        .site_count = sites.size(),
        .compatibility_id = val::global("BigInt")(settings["compatibility_id"]).as<std::uint64_t>(),
        .frame_format = {format["width"].as<std::uint32_t>(), format["height"].as<std::uint32_t>(),
                         format["has_alpha"].as<bool>()},
        .codec = codec.c_str(),
        .get_time_ns = [](void*) { return to_nanoseconds(emscripten_get_now()); },
        .join_payload = payload.data(),
        .join_payload_size = payload.size()};
    const twinrender_host host{send_datagram, fill_random, this};
    const twinrender_async_decoder decoder = describe_decoder();
    if (check_result(
            twinrender_client_connect_with_host(&converted, &host, has_surfaces ? &decoder : nullptr, &client_))) {
      credentials_ = parse_credentials(credentials.c_str());
      pixels_.resize(has_surfaces ? 0 : twinrender_get_frame_size(converted.frame_format));
      for (const auto& [id, address] : site_texts) {
        if (const auto message = describe_blocked_port(id, split_address(address).port)) {
          val::global("console").call<void>("warn", "twinrender: " + *message);
        }
      }
    }
  }

  void set_credentials(const std::string& credentials) {
    if (check_result(twinrender_client_set_credentials(client_, credentials.c_str()))) {
      credentials_ = parse_credentials(credentials.c_str());
    }
  }

  [[nodiscard]] std::uint32_t get_key_id() const { return credentials_.token.key_id; }

  [[nodiscard]] val create_ice_parameters(const std::string& ip, std::uint16_t port) const {
    BrowserRandom random;
    const IceCredentials ice = create_ice_credentials(credentials_, find_numeric_address({ip, port}), random);
    return create_object({{"usernameFragment", val(ice.username_fragment)}, {"password", val(ice.password)}});
  }

  void receive_datagram(const val& data) {
    const Bytes datagram = emscripten::convertJSArrayToNumberVector<std::uint8_t>(data);
    // A reply brings a new ticket, so that the username fragments of later connections cannot be linked.
    if (const std::optional<OpenedHandshake> reply = open_handshake(credentials_, datagram)) {
      credentials_ = reply->credentials;
    }
    check_result(twinrender_client_receive_datagram(client_, datagram.data(), datagram.size()));
  }

  double process() {
    std::int64_t deadline_ns = 0;
    check_result(twinrender_client_process(client_, &deadline_ns));
    return to_milliseconds(deadline_ns);
  }

  std::uint64_t send_input(const val& data) {
    const Bytes payload = emscripten::convertJSArrayToNumberVector<std::uint8_t>(data);
    std::uint64_t sequence = 0;
    check_result(twinrender_client_send_input(client_, payload.data(), payload.size(), &sequence));
    return sequence;
  }

  void set_pose(const val& pose, double sample_time_ms) {
    const twinrender_pose converted = read_pose(pose);
    check_result(twinrender_client_set_pose_sample(client_, &converted, to_nanoseconds(sample_time_ms)));
  }
  void set_position(double latitude, double longitude) {
    check_result(twinrender_client_set_position(client_, latitude, longitude));
  }
  void set_refresh_rate(double rate_hz) { check_result(twinrender_client_set_refresh_rate(client_, rate_hz)); }
  void set_latency_budget(double budget_ms) {
    check_result(twinrender_client_set_latency_budget(client_, to_nanoseconds(budget_ms)));
  }
  void release_session() { check_result(twinrender_client_release_session(client_)); }
  void set_eyes(const val& left, const val& right) {
    eyes_ = {read_eye(left), read_eye(right)};
    check_result(twinrender_client_set_eyes(client_, eyes_->data()));
  }
  void set_decoder_count_max(std::uint32_t count) {
    check_result(twinrender_client_set_decoder_count_max(client_, count));
  }

  val get_frame(double display_time_ms) {
    const std::int64_t time_ns = to_nanoseconds(display_time_ms);
    twinrender_frame frame{};
    twinrender_surface surface{.luma_gain = 1, .right_eye_luma_gain = 1};
    if (!check_result(pixels_.empty()
                          ? twinrender_client_get_surface(client_, time_ns, &surface, &frame)
                          : twinrender_client_get_frame(client_, time_ns, pixels_.data(), pixels_.size(), &frame))) {
      return val::null();
    }
    val result = create_object({{"lumaGain", val(surface.luma_gain)},
                                {"lumaOffset", val(surface.luma_offset)},
                                {"rightEyeLumaGain", val(surface.right_eye_luma_gain)},
                                {"rightEyeLumaOffset", val(surface.right_eye_luma_offset)},
                                {"tick", val(frame.tick)},
                                {"stateTick", val(frame.state_tick)},
                                {"inputSequence", val(frame.input_sequence)},
                                {"epoch", val(frame.epoch)},
                                {"pose", convert_pose(frame.pose)},
                                {"eyeViews", get_eye_views(frame.pose)},
                                {"poseTimeMs", val(to_milliseconds(frame.pose_time_ns))},
                                {"receiveTimeMs", val(to_milliseconds(frame.receive_time_ns))},
                                {"siteId", convert_text(frame.site_id)},
                                {"cues", take_cues()}});
    // The view comes last, since an allocation may grow the module's memory, which detaches every view.
    result.set("image", pixels_.empty() ? val(static_cast<double>(surface.surface))
                                        : val(typed_memory_view(pixels_.size(), pixels_.data())));
    return result;
  }

  void enable_reprojection(int projection) {
    check_result(twinrender_client_enable_reprojection(client_, static_cast<twinrender_projection>(projection)));
  }

  val get_reprojection(double display_time_ms, std::uint32_t view_index) {
    twinrender_reprojection reprojection;
    if (!check_result(
            twinrender_client_get_reprojection(client_, to_nanoseconds(display_time_ms), view_index, &reprojection))) {
      return val::null();
    }
    return create_object({{"matrix", val::array(std::begin(reprojection.matrix), std::end(reprojection.matrix))},
                          {"pose", convert_pose(reprojection.pose)},
                          {"isCovered", val(reprojection.is_covered)}});
  }

  val poll_event() {
    twinrender_event event;
    if (!check_result(twinrender_client_poll_event(client_, &event))) {
      return val::null();
    }
    return create_object({{"type", val(static_cast<int>(event.type))},
                          {"inputSequence", val(event.input_sequence)},
                          {"tick", val(event.tick)},
                          {"freezeMs", val(to_milliseconds(event.freeze_ns))},
                          {"outcome", convert_text(event.outcome)},
                          {"reason", convert_text(event.reason)},
                          {"siteId", convert_text(event.site_id)}});
  }

  val get_status() {
    twinrender_status status{};
    check_result(twinrender_client_get_status(client_, &status));
    return create_object({{"servingSiteId", convert_text(status.serving_site_id)},
                          {"destinationSiteId", convert_text(status.destination_site_id)},
                          {"pendingInputCount", val(status.pending_input_count)},
                          {"rejectedDatagramCount", val(static_cast<double>(status.rejected_datagram_count))}});
  }

  // These three may run inside another call, or during the destructor, so they record no error.
  void report_decoder_ready(std::uint32_t decoder_id) { twinrender_client_report_decoder_ready(client_, decoder_id); }
  void report_decoder_failure(std::uint32_t decoder_id) {
    twinrender_client_report_decoder_failure(client_, decoder_id);
  }
  bool report_surface(std::uint32_t decoder_id, std::uint64_t tick, double surface) {
    return twinrender_client_report_surface(client_, decoder_id, tick, static_cast<std::uint64_t>(surface)) ==
           TWINRENDER_OK;
  }

 private:
  static val& get_host(void* core) { return static_cast<Core*>(core)->host_; }

  static void send_datagram(void* core, const twinrender_datagram* datagram) {
    const Address address{std::to_array(datagram->ip), datagram->port};
    get_host(core).call<void>("sendDatagram", format_host(address), address.port,
                              typed_memory_view(datagram->size, datagram->data));
  }

  static bool fill_random(void* /*core*/, std::uint8_t* bytes, std::size_t size) {
    BrowserRandom().fill({bytes, size});
    return true;
  }

  val get_eye_views(const twinrender_pose& pose) {
    std::array<twinrender_eye_view, TWINRENDER_EYE_COUNT> views{};
    if (!eyes_ || !check_result(twinrender_get_eye_views(eyes_->data(), &pose, views.data()))) {
      return val::null();
    }
    return val::array(std::vector{convert_eye_view(views[0]), convert_eye_view(views[1])});
  }

  val take_cues() {
    val cues = val::array();
    for (twinrender_cue cue; check_result(twinrender_client_poll_cue(client_, &cue));) {
      const val data = val::global("Uint8Array").new_(typed_memory_view(cue.size, cue.data));
      cues.call<void>("push", create_object({{"id", val(cue.id)}, {"tick", val(cue.tick)}, {"data", data}}));
    }
    return cues;
  }

  twinrender_async_decoder describe_decoder() {
    return {.create = [](void* core, std::uint32_t id) { get_host(core).call<void>("createDecoder", id); },
            .submit =
                [](void* core, std::uint32_t id, const twinrender_encoded_frame* frame) {
                  get_host(core).call<void>("decodeFrame", id, frame->tick, frame->reference_tick == 0,
                                            typed_memory_view(frame->size, frame->data));
                },
            .destroy = [](void* core, std::uint32_t id) { get_host(core).call<void>("destroyDecoder", id); },
            .release_surface =
                [](void* core, std::uint32_t, std::uint64_t surface) {
                  get_host(core).call<void>("releaseSurface", static_cast<double>(surface));
                },
            .frame_count_max = decoder_frame_count_max,
            .user_data = this};
  }

  /// Returns true for TWINRENDER_OK. An exception from here would not restore the module's stack pointer, so the host
  /// throws an error after the call.
  bool check_result(twinrender_result result) {
    if (result < 0) {
      twinrender_status status{};
      twinrender_client_get_status(client_, &status);
      host_.call<void>("recordError", static_cast<int>(result),
                       convert_text(status.failure[0] != '\0' ? status.failure : twinrender_describe_result(result)));
    }
    return result == TWINRENDER_OK;
  }

  val host_;
  twinrender_client* client_ = nullptr;
  SessionCredentials credentials_;
  std::optional<std::array<twinrender_eye, TWINRENDER_EYE_COUNT>> eyes_;
  Bytes pixels_;  ///< Empty with surfaces.
};

EMSCRIPTEN_BINDINGS(twinrender) {
  emscripten::class_<Core>("Core")
      .constructor<val>()
      .function("connect", &Core::connect)
      .function("setCredentials", &Core::set_credentials)
      .function("getKeyId", &Core::get_key_id)
      .function("createIceParameters", &Core::create_ice_parameters)
      .function("receiveDatagram", &Core::receive_datagram)
      .function("process", &Core::process)
      .function("sendInput", &Core::send_input)
      .function("setPose", &Core::set_pose)
      .function("setPosition", &Core::set_position)
      .function("setRefreshRate", &Core::set_refresh_rate)
      .function("setLatencyBudget", &Core::set_latency_budget)
      .function("releaseSession", &Core::release_session)
      .function("setEyes", &Core::set_eyes)
      .function("setDecoderCountMax", &Core::set_decoder_count_max)
      .function("getFrame", &Core::get_frame)
      .function("enableReprojection", &Core::enable_reprojection)
      .function("getReprojection", &Core::get_reprojection)
      .function("pollEvent", &Core::poll_event)
      .function("getStatus", &Core::get_status)
      .function("reportDecoderReady", &Core::report_decoder_ready)
      .function("reportDecoderFailure", &Core::report_decoder_failure)
      .function("reportSurface", &Core::report_surface);
}

}  // namespace
}  // namespace twinrender
