// A game server with one engine process per session. The shell command in LANTERNS_ENGINE starts an engine.
#include <twinrender/command_line.h>
#include <twinrender/engine_process.h>

#include <cstdlib>
#include <stdexcept>

#include "../lantern_rules.h"

namespace {

using namespace lanterns;

class EngineGame final : public LanternRules {
 public:
  EngineGame()
      : LanternRules({.name = "engine-lanterns",
                      .compatibility_id = 0x4C414E5445524E32,
                      .frame_format = {256, 144},
                      .view_range_cm = view_range_cm,
                      .expected_frame_cost_us = 3000,
                      .default_codec_name = "inter"}) {}

  [[nodiscard]] std::unique_ptr<StreamCodec> create_stream_codec(const std::string& name) const override {
    return twinrender::create_stream_codec(name.empty() ? get_profile().default_codec_name : name,
                                           get_profile().frame_format);
  }

  [[nodiscard]] std::unique_ptr<AsyncRenderer> create_async_renderer(const RendererSettings& /*settings*/,
                                                                     RendererListener& listener) const override {
    if (command_ == nullptr) {
      throw std::invalid_argument("LANTERNS_ENGINE is not set; expected the command of an engine");
    }
    return create_engine_renderer({.command = {"sh", "-c", std::string("exec ") + command_}}, get_profile(), listener);
  }

 private:
  const char* command_ = std::getenv("LANTERNS_ENGINE");  // NOLINT(concurrency-mt-unsafe): no thread exists yet.
};

}  // namespace

int main(int argc, char** argv) {
  return twinrender::run_command_line(argc, argv, EngineGame());
}
