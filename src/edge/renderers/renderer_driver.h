#pragma once

#include "edge/renderers/renderer_slot.h"
#include "twinrender/game.h"

namespace twinrender {

enum class RendererStep : std::uint8_t {
  none,  ///< Until the callback of RendererSlot::attach_driver() runs.
  load,
  poll_load,  ///< Asks Renderer::is_ready() again. It is due load_poll_interval after the previous step.
  advance,
  frame,
  reset,
  destroy,
  exit,  ///< No step follows.
};

inline constexpr Duration load_poll_interval = 10ms;

/// Makes all calls of one pooled renderer, in steps that may block. One thread runs them all.
class RendererDriver {
 public:
  /// game outlives this object.
  RendererDriver(const Game& game, RendererSettings settings, std::shared_ptr<RendererSlot> slot)
      : game_(game), settings_(std::move(settings)), slot_(std::move(slot)) {}

  [[nodiscard]] RendererSlot& get_slot() const { return *slot_; }
  [[nodiscard]] RendererStep get_next_step() const;
  /// step is the latest result of get_next_step(). An exception of the game becomes the slot's failure.
  void run_step(RendererStep step);
  /// True if the renderer has loaded or been reset, and the slot does not show that yet.
  [[nodiscard]] bool is_awaiting_publication() const { return is_prepared_; }
  /// Offers such a renderer to the pool. The host calls it after each step, once it has measured the renderer.
  void publish_renderer();

 private:
  void load_renderer();
  void poll_load();
  void pass_scene();
  void reset_renderer();

  const Game& game_;
  RendererSettings settings_;
  std::shared_ptr<RendererSlot> slot_;
  /// At most one of these two is set.
  std::unique_ptr<AsyncRenderer> async_renderer_;
  std::unique_ptr<Renderer> renderer_;
  bool is_polling_ = false;
  bool is_prepared_ = false;
  std::vector<const Entity*> entities_;
};

/// The resources of a pooled renderer that its host measures.
struct MeasuredUsage {
  /// The processes that the renderer's thread has started, and their descendants.
  Duration child_cpu_time{};
  std::uint64_t child_memory_bytes = 0;
};

/// The host's means of running one RendererDriver, such as a thread. Its destructor does not wait for the driver.
class RendererExecutor {
 public:
  virtual ~RendererExecutor() = default;

  /// As of the driver's latest step.
  [[nodiscard]] virtual MeasuredUsage get_usage() const { return {}; }
  /// Returns the total of the driver's steps, including one in progress.
  [[nodiscard]] virtual Duration read_cpu_time() const { return {}; }
  /// If the driver is within a scene, leaves it only the CPU time that nothing else uses.
  virtual void deprioritize_stuck_call() {}
};

}  // namespace twinrender
