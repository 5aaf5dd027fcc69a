// Plays 10,000 scripted ticks through the rules and the renderer, and writes every frame to standard output.
#include <cstdio>

#include "support/scene_script.h"

int main() {
  using namespace twinrender;
  std::uint32_t seed = 0;
  for (const auto& [surroundings, tick_count] :
       {std::pair<Surroundings, Tick>{street, 8000}, {tram, 1000}, {crowd, 1000}}) {
    const SceneScript script(++seed, surroundings, tick_count);
    const auto renderer = get_creatures_game().create_renderer({.site_id = surroundings.name});
    for (Tick tick = 1; tick <= tick_count; ++tick) {
      const Bytes frame = render_frame(*renderer, script.get_scene(tick));
      if (std::fwrite(frame.data(), frame.size(), 1, stdout) != 1) {
        return 1;
      }
    }
  }
}
