// A complete game server: a tap lights a lantern, which nearby players see over their camera image for 5 s.
#include <twinrender/command_line.h>

#include <stdexcept>

#include "lantern_rules.h"

namespace {

using namespace lanterns;

constexpr int frame_size = 96;
constexpr FrameFormat frame_format{frame_size, frame_size, true};

/// Draws a translucent map of the surroundings, with a compass mark.
class LanternRenderer final : public Renderer {
 public:
  /// The glow follows the number of lanterns with a lag. It forgets its start, so a twin converges to its source.
  void advance(const Scene& scene) override {
    const auto lantern_count = std::ranges::count(scene.entities, lantern_kind, &Entity::kind);
    glow_ += (static_cast<int>(std::min<std::ptrdiff_t>(lantern_count, 4)) * 16 * glow_unit - glow_) / 4;
  }

  void render(const Scene& scene, MutableByteView frame) override {
    advance(scene);
    const MutableByteView luma = frame.first(frame_format.get_luma_size());
    const MutableByteView alpha = frame.last(frame_format.get_luma_size());
    std::ranges::fill(frame, 128);
    std::ranges::fill(luma, 40 + glow_ / glow_unit);
    std::ranges::fill(alpha, 0);
    std::ranges::fill(alpha.last(frame_size * frame_size / 4), 96);

    // The maximum does not depend on the order of the entities, which differs between twins.
    const auto draw_square = [&](int center_x, int center_y, std::uint8_t brightness) {
      for (int y = std::max(center_y - 2, 0); y <= std::min(center_y + 2, frame_size - 1); ++y) {
        for (int x = std::max(center_x - 2, 0); x <= std::min(center_x + 2, frame_size - 1); ++x) {
          luma[y * frame_size + x] = std::max(luma[y * frame_size + x], brightness);
          alpha[y * frame_size + x] = 255;
        }
      }
    };
    constexpr int cm_per_pixel = 2 * view_range_cm / frame_size;
    for (const Entity* entity : scene.entities) {
      draw_square(frame_size / 2 + (entity->position.east_cm - scene.avatar->position.east_cm) / cm_per_pixel,
                  frame_size / 2 - (entity->position.north_cm - scene.avatar->position.north_cm) / cm_per_pixel,
                  entity->kind != 0 ? 235 : 150);
    }
    // Only this account sees its catches, as a row of marks.
    for (const SceneRecord& record : scene.records) {
      const int catch_count = record.key == catches_key ? static_cast<int>(record.data.size() / 8) : 0;
      for (int index = 0; index < std::min(catch_count, frame_size / 6); ++index) {
        draw_square(3 + 6 * index, 3, 255);
      }
    }
    draw_square(scene.pose.yaw * frame_size / 65536, frame_size - 4, 200);
  }

 private:
  static constexpr int glow_unit = 256;
  int glow_ = 0;
};

class LanternGame final : public LanternRules {
 public:
  LanternGame()
      : LanternRules({.name = "lanterns",
                      .compatibility_id = 0x4C414E5445524E31,
                      .frame_format = frame_format,
                      .view_range_cm = view_range_cm,
                      .warmup_tick_count = 16,
                      .default_codec_name = "lz4"}) {}

  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    if (!settings.defect.empty()) {
      throw std::invalid_argument("lanterns has no defect named " + settings.defect);
    }
    return std::make_unique<LanternRenderer>();
  }
};

}  // namespace

int main(int argc, char** argv) {
  return twinrender::run_command_line(argc, argv, LanternGame());
}
