#include "creatures/scaled_renderer.h"

#include "creatures/catch_cues.h"
#include "creatures/exposure.h"
#include "creatures/eye_renderer.h"
#include "creatures/overlay.h"
#include "creatures/particles.h"
#include "creatures/projection.h"
#include "creatures/scaled_canvas.h"
#include "creatures/view_window.h"

namespace twinrender::creatures {
namespace {

class ScaledRenderer final : public Renderer {
 public:
  ScaledRenderer(const RendererSettings& settings, int frame_scale)
      : frame_scale_(frame_scale), exposure_(settings.site_id) {}

  void advance(const Scene& scene) override {
    exposure_.advance(Camera(scene.pose));
    particles_.add_taps(get_player_data(*scene.avatar));
  }

  void render(const Scene& scene, MutableByteView frame) override {
    if (!scene.is_second_rendering) {
      advance(scene);
    }
    cues_.update_cues(scene);
    if (scene.eyes) {
      draw_eyes(scene, frame_scale_,
                std::bind_front(&ScaledRenderer::draw_tile, this, get_eye_tile_scale(frame_scale_)),
                exposure_.get_tone_curve(), frame);
      return;
    }
    if (is_unscaled_view(scene.pose)) {
      draw_tile(frame_scale_, scene, frame);
    } else {
      ViewWindow(scene.pose, frame_scale_)
          .draw_scene(scene, std::bind_front(&ScaledRenderer::draw_tile, this, frame_scale_), frame);
    }
    map_luma(exposure_.get_tone_curve(), frame.first(get_scaled_format(frame_scale_).get_luma_size()));
    std::array<std::uint8_t, luma_size> overlay{};
    draw_overlay(scene.tick, get_player_data(*scene.avatar).score, scene.pose.field_of_view, overlay.data());
    ScaledCanvas(frame_scale_, scene.pose, frame).enlarge_overlay(overlay);
  }

  std::span<const Cue> get_cues() override { return cues_.get_cues(); }

 private:
  void draw_tile(int scale, const Scene& scene, MutableByteView frame) const {
    ScaledCanvas canvas(scale, scene.pose, frame);
    canvas.draw_backdrop(get_eye_position(scene));
    EntitySprites entity_sprites;
    canvas.draw_sprites(project_entities(scene, entity_sprites));
    Particles::Sprites spark_sprites;
    canvas.draw_sprites(particles_.project(scene, Camera(scene.pose), spark_sprites));
  }

  int frame_scale_;
  Exposure exposure_;
  Particles particles_;
  CatchCues cues_;
};

}  // namespace

std::unique_ptr<Renderer> create_scaled_renderer(const RendererSettings& settings, int frame_scale) {
  return std::make_unique<ScaledRenderer>(settings, frame_scale);
}

}  // namespace twinrender::creatures
