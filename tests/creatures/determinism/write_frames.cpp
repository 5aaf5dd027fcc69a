// Plays scripted ticks through the rules and the renderer, and writes every frame to standard output.
#include <cstdio>

#include "support/scene_script.h"

int main() {
  using namespace twinrender;
  std::uint32_t seed = 0;
  for (const auto& [surroundings, tick_count, frame_scale] :
       {std::tuple<Surroundings, Tick, std::uint32_t>{street, 8000, 1},
        {tram, 1000, 1},
        {crowd, 1000, 1},
        {crowd, 60, 3}}) {
    const SceneScript script(++seed, surroundings, tick_count);
    const std::unique_ptr<Game> game = get_creatures_game().create_scaled_game(frame_scale);
    Bytes frame(game->get_profile().frame_format.get_frame_size());
    const auto renderer = game->create_renderer({.site_id = surroundings.name});
    for (Tick tick = 1; tick <= tick_count; ++tick) {
      renderer->render(script.get_scene(tick), frame);
      if (std::fwrite(frame.data(), frame.size(), 1, stdout) != 1) {
        return 1;
      }
    }
  }
}
