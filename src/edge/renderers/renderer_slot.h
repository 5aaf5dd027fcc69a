#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "edge/renderers/rendered_frame.h"
#include "protocol/aligned_bytes.h"
#include "world/record_set.h"

namespace twinrender {

enum class SlotState : std::uint8_t { loading, ready, resetting, destroying, destroyed };

struct SlotStatus {
  SlotState state = SlotState::loading;
  bool has_failed = false;
  bool is_used = false;  ///< The renderer has had a scene since its load or reset.
  RendererUsage usage;
  std::uint64_t frame_count = 0;  ///< The completed frames of all its sessions.
};

/// A copy of a scene that waits for the renderer's thread.
struct QueuedScene {
  Scene scene;  ///< Its avatar and entities are not set.
  Entity avatar;
  std::vector<Entity> entities;
  bool is_frame = false;
  RecordSetPointer records;  ///< Owns scene.records.
};

/// What one pooled renderer's thread, its worker and the RendererPool share: the state, the queue of scenes and the
/// frame buffers. It is thread-safe, and no function waits for the game.
class RendererSlot final : public RendererListener {
 public:
  using Callback = std::function<void()>;

  explicit RendererSlot(const FrameFormat& format) : format_(format) {}

  [[nodiscard]] SlotStatus get_status() const;
  [[nodiscard]] std::string get_failure_message() const;

  // For the pool. The worker must have detached.

  /// Drops the queued scenes. The reset follows the frames in flight.
  void request_reset();
  void request_destruction();

  // For the worker.

  /// wake_worker runs on any thread after each completion or failure, until detach_worker() returns.
  void attach_worker(Callback wake_worker);
  void detach_worker() { attach_worker(nullptr); }
  [[nodiscard]] bool can_queue_scene() const;
  /// records owns scene.records, and may be null without any.
  void queue_advance(const Scene& scene, RecordSetPointer records = nullptr);
  /// Requires fewer than frames_in_flight_max frames that take_completed_frame() has yet to return.
  void queue_frame(TimePoint now, const Scene& scene, const FrameHeader& header, FrameNeeds needs,
                   RecordSetPointer records = nullptr);
  /// The image is valid until the next queue_frame(). Throws std::runtime_error if the renderer has failed.
  [[nodiscard]] std::optional<CompletedFrame> take_completed_frame();

  // For the RendererDriver.

  /// wake_driver runs on any thread when the driver may have a new step. Set it before any other call.
  void attach_driver(Callback wake_driver) { wake_driver_ = std::move(wake_driver); }
  /// Returns whether the next scene is a frame, or nothing if none waits.
  [[nodiscard]] std::optional<bool> is_next_scene_frame() const;
  /// Removes the next scene. For a frame, it also sets the buffers of request.
  [[nodiscard]] std::optional<QueuedScene> take_scene(RenderRequest& request);
  [[nodiscard]] bool has_frames_in_flight() const;
  /// Ends a load or a reset, with blank frame buffers.
  void mark_ready();
  void mark_destroyed();

  void complete_frame(const RenderResult& result) override;
  void report_failure(std::string_view message) override;
  void report_usage(const RendererUsage& usage) override;

 private:
  struct FrameBuffer {
    FrameHeader header;
    FrameNeeds needs;
    TimePoint submission_time;
    RenderResult result;
    AlignedBytes pixels;
    Bytes cosmetic_mask;
  };

  void queue_scene(const Scene& scene, bool is_frame, RecordSetPointer records);
  void change_state(SlotState state);
  /// Requires the lock.
  void record_failure(std::string_view message);

  FrameFormat format_;
  Callback wake_driver_;
  mutable std::mutex mutex_;  ///< Guards the members below, except the contents of the pixels and the masks.
  Callback wake_worker_;
  SlotStatus status_;
  std::string failure_message_;
  std::deque<QueuedScene> scenes_;
  std::array<FrameBuffer, frames_in_flight_max> buffers_;
  /// The frames that have reached each stage. A frame's number, modulo their count, selects its buffer.
  std::size_t queued_count_ = 0;
  std::size_t submitted_count_ = 0;
  std::size_t completed_count_ = 0;
  std::size_t taken_count_ = 0;
};

}  // namespace twinrender
