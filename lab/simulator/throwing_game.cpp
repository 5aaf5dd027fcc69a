#include "simulator/throwing_game.h"

#include "video/stream_codecs.h"

namespace twinrender {
namespace {

template <typename Interface>
class Decorator : public Interface {
 public:
  Decorator(std::unique_ptr<Interface> target, const ThrowingGame::Hook& hook)
      : target_(std::move(target)), hook_(hook) {}

 protected:
  [[nodiscard]] Interface& get_target() const { return *target_; }
  [[nodiscard]] const ThrowingGame::Hook& get_hook() const { return hook_; }
  /// Runs the hook and returns the target.
  [[nodiscard]] Interface& begin_call(GameCall call) const {
    hook_(call);
    return *target_;
  }

 private:
  std::unique_ptr<Interface> target_;
  const ThrowingGame::Hook& hook_;
};

class ThrowingRenderer final : public Decorator<Renderer> {
 public:
  using Decorator::Decorator;

  [[nodiscard]] bool is_ready() const override { return begin_call(GameCall::is_ready).is_ready(); }
  void advance(const Scene& scene) override { begin_call(GameCall::advance).advance(scene); }
  void prefetch() const override { begin_call(GameCall::prefetch).prefetch(); }
  void render(const Scene& scene, MutableByteView frame) override { begin_call(GameCall::render).render(scene, frame); }
  bool write_cosmetic_mask(MutableByteView mask) override { return get_target().write_cosmetic_mask(mask); }
  std::span<const Cue> get_cues() override { return get_target().get_cues(); }
  bool reset_for_reuse() override { return get_target().reset_for_reuse(); }
};

class ThrowingEncoder final : public Decorator<StreamEncoder> {
 public:
  using Decorator::Decorator;

  EncodedFrame encode(const EncoderInput& input, MutableByteView encoded) override {
    return begin_call(GameCall::encode).encode(input, encoded);
  }
  void handle_feedback(const DecoderFeedback& feedback) override {
    begin_call(GameCall::handle_feedback).handle_feedback(feedback);
  }
};

class ThrowingCodec final : public Decorator<StreamCodec> {
 public:
  using Decorator::Decorator;

  [[nodiscard]] std::size_t get_encoded_size_max() const override { return get_target().get_encoded_size_max(); }
  [[nodiscard]] bool is_lossless() const override { return get_target().is_lossless(); }
  [[nodiscard]] bool can_encode_surfaces() const override { return get_target().can_encode_surfaces(); }
  [[nodiscard]] std::unique_ptr<StreamEncoder> create_encoder() override {
    return std::make_unique<ThrowingEncoder>(begin_call(GameCall::create_encoder).create_encoder(), get_hook());
  }
  [[nodiscard]] std::unique_ptr<StreamDecoder> create_decoder() override { return get_target().create_decoder(); }
};

}  // namespace

std::unique_ptr<Renderer> ThrowingGame::create_renderer(const RendererSettings& settings) const {
  hook_(GameCall::create_renderer);
  return std::make_unique<ThrowingRenderer>(get_game().create_renderer(settings), hook_);
}

std::unique_ptr<StreamCodec> ThrowingGame::create_stream_codec(const std::string& name) const {
  return std::make_unique<ThrowingCodec>(create_game_codec(get_game(), name), hook_);
}

}  // namespace twinrender
