// The two renderer interfaces, of which a game implements one. See docs/renderers.md.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "twinrender/cue.h"
#include "twinrender/entity.h"
#include "twinrender/stereo.h"
#include "twinrender/stream_codec.h"

namespace twinrender {

struct RendererSettings {
  std::string site_id;
  /// Units of additional rendering work per frame, for load tests. One unit takes 1 to 2 µs.
  std::uint32_t extra_cost = 0;
  /// Name of a defect to render, for tests of the similarity gate. Empty for none.
  std::string defect;
  /// As extra_cost, but latency-bound, so that its duration hardly depends on another thread of the physical core.
  std::uint32_t serial_cost = 0;
};

/// The input of one frame. It depends only on logical state and pose, so it is equal on both twins.
struct Scene {
  api::Tick tick = 0;
  api::Tick state_tick = 0;  ///< Last committed tick applied. The frame is predicted if it is below tick.
  ViewPose pose;
  const Entity* avatar = nullptr;
  /// The nearest entities in view range, without the avatar, in unspecified order.
  std::span<const Entity* const> entities;
  /// The look to render, within the range of the GameProfile. It may change between any two scenes.
  std::uint32_t content_version = 1;
  api::AccountId account_id = 0;
  /// The account's records, in ascending key order.
  std::span<const SceneRecord> records{};
  /// Changes with records, so that a renderer need not parse them for each frame. It is 0 without any.
  std::uint64_t records_hash = 0;
  /// Only with GameProfile::has_second_rendering: an earlier frame has had this tick and state, with an older pose, and
  /// frames of later ticks may have followed. Render it without changing anything that those frames depend on.
  bool is_second_rendering = false;
  /// Only with GameProfile::has_stereo: the cameras of a stereo session, in each of its scenes. pose is then the
  /// head's, and the frame and the cosmetic mask have get_stereo_format().
  std::optional<EyeViews> eyes{};

  /// Returns the format of this scene's frame. view_format is GameProfile::frame_format.
  [[nodiscard]] constexpr FrameFormat get_frame_format(const FrameFormat& view_format) const {
    return eyes ? get_stereo_format(view_format) : view_format;
  }
};

/// One session's renderer. It may keep temporal state, such as exposure, that converges when two renderers get the
/// same scenes. One thread creates, calls and destroys it. Ticks rise, and may be skipped.
class Renderer {
 public:
  virtual ~Renderer() = default;

  /// False while assets load. No other function is called until it is true.
  [[nodiscard]] virtual bool is_ready() const { return true; }
  /// Advances temporal state by one tick without rasterizing. A twin warms up through it: first with the client's
  /// recent poses, no entities, account or records, and the present avatar, whose position_tick is lowered to the
  /// scene's state_tick, then with GameProfile::warmup_tick_count live scenes. It also gets up to 5 skipped ticks
  /// before each frame, so it must cost much less than render(). A skipped tick whose state the edge no longer has is
  /// like a recent pose.
  virtual void advance(const Scene& scene) = 0;
  /// A hint that render() may follow soon, after at most one frame of another session. It can load memory
  /// into the cache, and must not change any result.
  virtual void prefetch() const {}
  /// Advances temporal state by one tick and writes FrameFormat::get_frame_size() bytes to frame.
  virtual void render(const Scene& scene, MutableByteView frame) = 0;
  /// Optional. It follows the render() of a compared frame. See RenderRequest::cosmetic_mask and RenderResult.
  [[nodiscard]] virtual bool write_cosmetic_mask(MutableByteView /*mask*/) { return false; }
  /// Optional. See AsyncRenderer::reset_for_reuse(). is_ready() is polled again afterwards.
  [[nodiscard]] virtual bool reset_for_reuse() { return false; }
  /// Optional. It follows each render(), and returns that frame's cues, which stay valid until the next call.
  [[nodiscard]] virtual std::span<const Cue> get_cues() { return {}; }
};

/// An AsyncRenderer has at most this many frames that it has not completed.
inline constexpr std::size_t frames_in_flight_max = 3;

/// Its buffers stay valid until the frame is completed, or until the renderer's destructor returns.
struct RenderRequest {
  /// Its entities and records are valid only during AsyncRenderer::submit_frame().
  Scene scene;
  /// Below frames_in_flight_max, and distinct among the frames in flight or in the encoder.
  std::size_t buffer_index = 0;
  /// Has FrameFormat::get_frame_size() bytes. It is empty only if the encoder accepts surfaces and nothing else reads
  /// this frame's pixels. The result must then have a surface.
  MutableByteView frame;
  /// Empty unless the similarity gate compares this frame. Otherwise it has one zero byte per pixel, and the renderer
  /// may set those of cosmetic effects, which differ between twins, to any other value.
  MutableByteView cosmetic_mask;
};

struct RenderResult {
  /// Passed to the encoder as EncoderInput::surface. It must stay unchanged until the next request with the same
  /// buffer_index, or until the renderer is reset or destroyed.
  const FrameSurface* surface = nullptr;
  /// The renderer supplies masks. It is equal in all compared frames, also in those without any effect.
  bool has_cosmetic_mask = false;
  /// RendererListener::complete_frame() copies them.
  std::span<const Cue> cues;
};

/// The resources of one renderer that the edge cannot measure itself. The times are totals since its creation.
struct RendererUsage {
  /// Outside the edge's process, on the edge's cores.
  std::chrono::nanoseconds cpu_time{};
  /// For which it has occupied the device that the edge's renderers share, such as a GPU. Waiting does not count.
  std::chrono::nanoseconds device_time{};
  /// Its present size in main memory.
  std::uint64_t memory_bytes = 0;
};

/// The service's side of one AsyncRenderer, which it outlives. Any thread may call it at any time, also from within a
/// call of the renderer. No function blocks or throws.
class RendererListener {
 public:
  virtual ~RendererListener() = default;

  /// Completes the oldest frame in flight.
  virtual void complete_frame(const RenderResult& result) = 0;
  /// Ends the renderer's stream, if it has one. The renderer is then destroyed. An exception has the same effect.
  virtual void report_failure(std::string_view message) = 0;
  /// Call it at the end of the load and about once per frame. Admission counts these resources.
  virtual void report_usage(const RendererUsage& usage) = 0;
};

/// A renderer that completes its frames later, as a GPU or another process does. It serves one session at a time, and
/// gets the same scenes as a Renderer. It has its own thread, which creates, calls and destroys it, so a call that
/// blocks delays no other session.
class AsyncRenderer {
 public:
  virtual ~AsyncRenderer() = default;

  /// See Renderer::advance(). It may come while frames are in flight, and takes effect after them.
  virtual void advance(const Scene& scene) = 0;
  /// Starts a frame, which also advances temporal state by one tick. RendererListener::complete_frame() ends it.
  virtual void submit_frame(const RenderRequest& request) = 0;
  /// Optional. Discards all state of the last session, so that later frames equal those of a new renderer. Ticks may
  /// then start lower. No frame is in flight. If it returns false, the renderer is destroyed.
  [[nodiscard]] virtual bool reset_for_reuse() { return false; }
};

}  // namespace twinrender
