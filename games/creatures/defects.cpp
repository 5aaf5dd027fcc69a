#include "creatures/defects.h"

#include <functional>
#include <stdexcept>

#include "creatures/entities.h"
#include "creatures/integer_math.h"
#include "creatures/projection.h"

namespace twinrender::creatures {
namespace {

/// Renders scene to frame with the help of a healthy renderer.
using Defect = std::function<void(Renderer& renderer, Scene scene, const FrameFormat& format, MutableByteView frame)>;

class DefectiveRenderer final : public Renderer {
 public:
  DefectiveRenderer(std::unique_ptr<Renderer> renderer, Defect defect, const FrameFormat& format)
      : renderer_(std::move(renderer)), defect_(std::move(defect)), format_(format) {}

  void advance(const Scene& scene) override { renderer_->advance(scene); }
  void render(const Scene& scene, MutableByteView frame) override {
    defect_(*renderer_, scene, scene.get_frame_format(format_), frame);
  }
  std::span<const Cue> get_cues() override { return renderer_->get_cues(); }

 private:
  std::unique_ptr<Renderer> renderer_;
  Defect defect_;
  FrameFormat format_;
};

/// Omits the nearest entity whose center is in the frame. No other entity hides that one.
void omit_sprite(Renderer& renderer, Scene scene, const FrameFormat& /*format*/, MutableByteView frame) {
  const auto get_nearness = [&scene](const Entity* entity) {
    Scene single = scene;
    single.entities = {&entity, 1};
    EntitySprites storage;
    const std::span<const Sprite> sprites = project_entities(single, storage);
    return sprites.empty() || std::abs(sprites[0].center_offset) >= frame_width / 2 ? 0 : sprites[0].nearness;
  };
  std::vector<const Entity*> entities(scene.entities.begin(), scene.entities.end());
  if (!entities.empty()) {
    entities.erase(std::ranges::max_element(entities, {}, get_nearness));
  }
  scene.entities = entities;
  renderer.render(scene, frame);
}

/// Shows no sparks, although the score is right.
void omit_taps(Renderer& renderer, Scene scene, const FrameFormat& /*format*/, MutableByteView frame) {
  Entity avatar = *scene.avatar;
  set_player_data(avatar, {.score = get_player_data(avatar).score});
  scene.avatar = &avatar;
  renderer.render(scene, frame);
}

struct FrameDelay {
  Bytes previous_frame;

  void operator()(Renderer& renderer, Scene scene, const FrameFormat& format, MutableByteView frame) {
    renderer.render(scene, frame);
    previous_frame.resize(format.get_frame_size());
    std::ranges::swap_ranges(previous_frame, frame);
  }
};

/// Adds 5% of linear light, which is 2.25% of luma at a gamma of 2.2.
void overexpose_frame(Renderer& renderer, Scene scene, const FrameFormat& format, MutableByteView frame) {
  renderer.render(scene, frame);
  for (std::uint8_t& luma : frame.first(format.get_luma_size())) {
    luma = std::min((luma * 10225 + 5000) / 10000, 255);
  }
}

/// Adds 24 levels of V to an area of 8x8 px, times the frame scale on each side.
void shift_chroma(Renderer& renderer, Scene scene, const FrameFormat& format, MutableByteView frame) {
  renderer.render(scene, frame);
  const std::size_t scale = format.width / frame_width;
  const MutableByteView plane = frame.subspan(format.get_luma_size() * 5 / 4);
  for (std::size_t row = 18 * scale; row < 22 * scale; ++row) {
    for (std::uint8_t& v : plane.subspan(row * format.width / 2 + 30 * scale, 4 * scale)) {
      v += 24;
    }
  }
}

void halve_resolution(Renderer& renderer, Scene scene, const FrameFormat& format, MutableByteView frame) {
  renderer.render(scene, frame);
  for (std::size_t row = 0; row < format.height; row += 2) {
    for (std::size_t column = 0; column < format.width; column += 2) {
      std::uint8_t* upper = &frame[row * format.width + column];
      std::uint8_t* lower = upper + format.width;
      upper[0] = upper[1] = lower[0] = lower[1] = (upper[0] + upper[1] + lower[0] + lower[1] + 2) / 4;
    }
  }
}

/// Adds -1, 0 or 1 to each luma sample.
void add_noise(Renderer& renderer, Scene scene, const FrameFormat& format, MutableByteView frame) {
  renderer.render(scene, frame);
  for (std::size_t index = 0; index < format.get_luma_size(); ++index) {
    const int noise = static_cast<int>(hash_integer(scene.tick * format.get_luma_size() + index) % 3) - 1;
    frame[index] = std::clamp(frame[index] + noise, 0, 255);
  }
}

}  // namespace

std::unique_ptr<Renderer> add_defect(std::unique_ptr<Renderer> renderer, std::string_view name,
                                     const FrameFormat& format) {
  if (name.empty()) {
    return renderer;
  }
  const std::array<std::pair<std::string_view, Defect>, 7> defects{{{"missing_sprite", omit_sprite},
                                                                    {"missed_tap", omit_taps},
                                                                    {"one_tick_behind", FrameDelay{}},
                                                                    {"exposure", overexpose_frame},
                                                                    {"chroma", shift_chroma},
                                                                    {"half_resolution", halve_resolution},
                                                                    {"pixel_noise", add_noise}}};
  std::string expected_names;
  for (const auto& [defect_name, defect] : defects) {
    if (defect_name == name) {
      return std::make_unique<DefectiveRenderer>(std::move(renderer), defect, format);
    }
    expected_names.append(expected_names.empty() ? "" : ", ").append(defect_name);
  }
  throw std::invalid_argument("unknown defect \"" + std::string(name) + "\": expected one of " + expected_names);
}

}  // namespace twinrender::creatures
