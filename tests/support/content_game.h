#pragma once

#include "protocol/content_versions.h"
#include "protocol/errors.h"
#include "simulator/forwarding_game.h"

namespace twinrender {

/// A build of a game with inline renderers. Its even content versions invert the upper half of the luma plane.
class ContentGame : public ForwardingGame {
 public:
  ContentGame(const Game& game, ContentVersions versions) : ForwardingGame(game), profile_(game.get_profile()) {
    profile_.content_version_min = versions.min;
    profile_.content_version_max = versions.max;
  }

  [[nodiscard]] GameProfile& get_mutable_profile() { return profile_; }
  [[nodiscard]] const GameProfile& get_profile() const override { return profile_; }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return std::make_unique<ContentRenderer>(*this, get_game().create_renderer(settings));
  }

 protected:
  /// Returns the version that the frame of scene shows.
  [[nodiscard]] virtual ContentVersion select_version(const Scene& scene) const { return scene.content_version; }

 private:
  class ContentRenderer final : public Renderer {
   public:
    ContentRenderer(const ContentGame& game, std::unique_ptr<Renderer> renderer)
        : game_(game), renderer_(std::move(renderer)) {}

    void advance(const Scene& scene) override {
      check_version(scene);
      renderer_->advance(scene);
    }

    void render(const Scene& scene, MutableByteView frame) override {
      check_version(scene);
      renderer_->render(scene, frame);
      if (game_.select_version(scene) % 2 == 0) {
        for (std::uint8_t& luma : frame.first(game_.profile_.frame_format.get_luma_size() / 2)) {
          luma = static_cast<std::uint8_t>(~luma);
        }
      }
    }

   private:
    void check_version(const Scene& scene) const {
      const ContentVersions versions{game_.profile_.content_version_min, game_.profile_.content_version_max};
      check_invariant(versions.contains(scene.content_version), "content_version={} must be from {} to {}",
                      scene.content_version, versions.min, versions.max);
    }

    const ContentGame& game_;
    std::unique_ptr<Renderer> renderer_;
  };

  GameProfile profile_;
};

}  // namespace twinrender
