#include "creatures/renderer.h"

#include <optional>
#include <utility>

#include "creatures/catch_cues.h"
#include "creatures/exposure.h"
#include "creatures/eye_renderer.h"
#include "creatures/overlay.h"
#include "creatures/particles.h"
#include "creatures/projection.h"
#include "creatures/raster.h"
#include "creatures/view_window.h"

namespace twinrender::creatures {
namespace {

/// One unit of RendererSettings::extra_cost draws the backdrop this many more times.
constexpr std::uint64_t backdrop_passes_per_cost_unit = 4;
/// One unit of RendererSettings::serial_cost is this many dependent multiply-adds, of 4 cycles each.
constexpr std::uint64_t serial_steps_per_cost_unit = 730;
constexpr std::size_t cache_line_size = 64;

/// Prefetches the first rows of each image. Most sprites have no others.
[[gnu::always_inline]] inline void prefetch_images(std::span<const Sprite> sprites) {
  constexpr std::size_t line_count = 4;
  const SpriteAtlas& atlas = get_sprite_atlas();
  for (const Sprite& sprite : sprites) {
    const auto* image = reinterpret_cast<const std::byte*>(&atlas.images[static_cast<int>(sprite.shape)][sprite.size]);
    for (std::size_t index = 0; index < line_count; ++index) {
      __builtin_prefetch(image + index * cache_line_size);
    }
  }
}

/// Temporal anti-aliasing of one series of frames.
class TemporalFilter {
 public:
  [[nodiscard]] const LumaHistory& get_history() const { return history_; }

  /// The history loads in six parts during the other stages, since a processor drops a longer burst of prefetches.
  [[gnu::always_inline]] void prefetch_history(std::size_t part_index) const {
    constexpr std::size_t part_size = luma_size / 6;
    for (std::size_t offset = 0; offset < part_size; offset += cache_line_size) {
      __builtin_prefetch(&history_.padded_samples[frame_width + part_index * part_size + offset]);
    }
  }

  /// Reprojects the history to camera and resolves frame against it. Pixels that enter the view have no history, and
  /// none has after a change of field_of_view.
  void blend_history(const Camera& camera, std::uint16_t field_of_view, ToneCurve tone_curve, std::uint8_t* frame) {
    const HistoryShift shift{wrap_columns(camera.left - history_camera_.left),
                             history_field_of_view_ == field_of_view ? camera.top - history_camera_.top : frame_height};
    resolve_luma(shift, tone_curve, history_, frame);
    history_camera_ = camera;
    history_field_of_view_ = field_of_view;
  }

 private:
  Camera history_camera_;
  std::optional<std::uint16_t> history_field_of_view_;
  LumaHistory history_;
};

class SceneRenderer final : public Renderer {
 public:
  explicit SceneRenderer(const RendererSettings& settings)
      : backdrop_pass_count_(1 + settings.extra_cost * backdrop_passes_per_cost_unit),
        serial_step_count_(settings.serial_cost * serial_steps_per_cost_unit),
        exposure_(settings.site_id) {}

  void advance(const Scene& scene) override { update_state(scene); }

  void prefetch() const override {
    const auto& samples = filter_.get_history().padded_samples;
    for (const auto* byte = reinterpret_cast<const std::uint8_t*>(this); byte < samples.data();
         byte += cache_line_size) {
      __builtin_prefetch(byte);
    }
    // One line of each page, for its address translation.
    for (std::size_t part_count = 1; part_count <= 3; ++part_count) {
      __builtin_prefetch(&samples[part_count * samples.size() / 3 - 1]);
    }
  }

  void render(const Scene& scene, MutableByteView frame) override {
    TemporalFilter& filter = scene.is_second_rendering ? get_second_filter() : filter_;
    filter.prefetch_history(0);
    if (!scene.is_second_rendering) {
      update_state(scene);
    }
    for (std::uint64_t step = 0; step < serial_step_count_ * (scene.eyes ? eye_count : 1); ++step) {
      serial_state_ = serial_state_ * serial_state_ + scene.tick;
    }
    cues_.update_cues(scene);
    if (scene.eyes) {
      draw_stereo_frame(scene, filter, frame);
      return;
    }
    Camera camera(scene.pose);
    if (is_unscaled_view(scene.pose)) {
      draw_tile(scene, filter, backdrop_pass_count_, frame);
    } else {
      const ViewWindow window(scene.pose, 1);
      std::uint64_t pass_count = backdrop_pass_count_;
      window.draw_scene(
          scene,
          [&](const Scene& tile_scene, MutableByteView tile) {
            draw_tile(tile_scene, filter, std::exchange(pass_count, 1), tile);
          },
          frame);
      camera = window.get_origin();
    }
    filter.blend_history(camera, scene.pose.field_of_view, exposure_.get_tone_curve(), frame.data());
    draw_overlay(scene.tick, get_player_data(*scene.avatar).score, scene.pose.field_of_view, frame.data());
  }

  std::span<const Cue> get_cues() override { return cues_.get_cues(); }

 private:
  void draw_tile(const Scene& scene, const TemporalFilter& filter, std::uint64_t pass_count,
                 MutableByteView frame) const {
    const Camera camera(scene.pose);
    filter.prefetch_history(1);
    EntitySprites entity_storage;
    const std::span<const Sprite> entity_sprites = project_entities(scene, entity_storage);
    prefetch_images(entity_sprites);
    filter.prefetch_history(2);
    Particles::Sprites spark_storage;
    const std::span<const Sprite> spark_sprites = particles_.project(scene, camera, spark_storage);
    filter.prefetch_history(3);
    for (std::uint64_t pass = 0; pass < pass_count; ++pass) {
      draw_backdrop(camera, get_eye_position(scene), frame.data());
    }
    filter.prefetch_history(4);
    draw_sprites(entity_sprites, frame.data());
    filter.prefetch_history(5);
    draw_sprites(spark_sprites, frame.data());
  }

  /// It has no temporal anti-aliasing, since a perspective does not shift by whole pixels.
  void draw_stereo_frame(const Scene& scene, const TemporalFilter& filter, MutableByteView frame) const {
    std::uint64_t pass_count = eye_count * backdrop_pass_count_;
    draw_eyes(
        scene, 1,
        [&](const Scene& tile_scene, MutableByteView tile) {
          draw_tile(tile_scene, filter, std::exchange(pass_count, 1), tile);
        },
        exposure_.get_tone_curve(), frame);
  }

  TemporalFilter& get_second_filter() {
    if (!second_filter_) {
      second_filter_ = std::make_unique<TemporalFilter>();
    }
    return *second_filter_;
  }

  void update_state(const Scene& scene) {
    exposure_.advance(Camera(scene.pose));
    particles_.add_taps(get_player_data(*scene.avatar));
  }

  std::uint64_t backdrop_pass_count_;
  std::uint64_t serial_step_count_;
  /// A member, so that the compiler cannot remove the computation.
  std::uint64_t serial_state_ = 0;
  Exposure exposure_;
  Particles particles_;
  CatchCues cues_;
  /// Second renderings trail the first ones by several ticks, so they have their own history.
  std::unique_ptr<TemporalFilter> second_filter_;
  TemporalFilter filter_;
};

}  // namespace

std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) {
  return std::make_unique<SceneRenderer>(settings);
}

}  // namespace twinrender::creatures
