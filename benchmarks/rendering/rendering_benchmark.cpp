// The first argument of each benchmark is an index into all_surroundings.
// Pass avx2 as the last command-line argument to disable the AVX-512 code.
#include <benchmark/benchmark.h>
#include <hwy/targets.h>

#include "imaging/eyes.h"
#include "imaging/reprojection.h"
#include "support/twin_experiment.h"

namespace twinrender {
namespace {

/// As on one edge core, each renderer's history leaves the L2 cache between its frames.
constexpr std::size_t renderer_count = 1000;
constexpr std::uint32_t script_count = 16;
constexpr Tick script_tick_count = 400;
constexpr Tick sample_interval_tick_count = 120;

const Game& game = get_creatures_game();
const FrameFormat& format = game.get_profile().frame_format;

std::vector<SceneScript> create_scripts(benchmark::State& state) {
  const Surroundings& surroundings = all_surroundings.at(state.range(0));
  state.SetLabel(surroundings.name);
  std::vector<SceneScript> scripts;
  scripts.reserve(script_count);
  for (std::uint32_t seed = 0; seed < script_count; ++seed) {
    scripts.emplace_back(seed, surroundings, script_tick_count);
  }
  return scripts;
}

/// Returns frames that fit the L2 cache, since an edge encodes a frame right after rendering it.
std::vector<Bytes> sample_frames(benchmark::State& state) {
  std::vector<Bytes> frames;
  for (const SceneScript& script : create_scripts(state)) {
    const auto renderer = game.create_renderer({});
    for (Tick tick = 1; tick <= script_tick_count; ++tick) {
      Bytes frame = render_frame(*renderer, script.get_scene(tick));
      if (tick % sample_interval_tick_count == 0) {
        frames.push_back(std::move(frame));
      }
    }
  }
  return frames;
}

/// The second argument is RendererSettings::extra_cost.
void measure_render(benchmark::State& state) {
  const std::vector<SceneScript> scripts = create_scripts(state);
  std::vector<std::unique_ptr<Renderer>> renderers(renderer_count);
  std::ranges::generate(
      renderers, [&] { return game.create_renderer({.extra_cost = static_cast<std::uint32_t>(state.range(1))}); });
  Bytes frame(format.get_frame_size());
  std::size_t frame_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    const std::size_t index = frame_count % renderer_count;
    // As on an edge, sessions share entities and each looks in its own direction.
    Scene scene = scripts[index % script_count].get_scene(1 + frame_count++ / renderer_count % script_tick_count);
    scene.pose.yaw += creatures::hash_integer(index);
    renderers[index]->render(scene, frame);
  }
}

void measure_advance(benchmark::State& state) {
  const SceneScript script(1, crowd, script_tick_count);
  const auto renderer = game.create_renderer({});
  Tick tick = 0;
  for ([[maybe_unused]] auto iteration : state) {
    renderer->advance(script.get_scene(1 + tick++ % script_tick_count));
  }
}

void measure_encode(benchmark::State& state, const char* codec_name) {
  const std::vector<Bytes> frames = sample_frames(state);
  const auto codec = game.create_codec(codec_name);
  Bytes encoded(codec->get_encoded_size_max());
  std::size_t frame_count = 0;
  double byte_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    byte_count += codec->encode(frames[frame_count++ % frames.size()], encoded);
  }
  state.counters["bytes"] = byte_count / frame_count;
}

void measure_decode(benchmark::State& state, const char* codec_name) {
  std::vector<Bytes> images = sample_frames(state);
  const auto codec = game.create_codec(codec_name);
  for (Bytes& image : images) {
    Bytes encoded(codec->get_encoded_size_max());
    encoded.resize(codec->encode(image, encoded));
    image = encoded;
  }
  Bytes frame(format.get_frame_size());
  std::size_t frame_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(codec->decode(images[frame_count++ % images.size()], frame));
  }
}

void measure_compare_frames(benchmark::State& state) {
  const std::vector<Bytes> frames = sample_frames(state);
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(compare_frames(format, frames[0], frames[1]));
  }
}

/// One whole switch: the fit, the prediction and every frame of the blend.
void measure_transition(benchmark::State& state) {
  const TwinExperiment experiment(1, street);
  const TwinRun run = experiment.run_handover({}, 2 * TwinExperiment::blend_tick_count);
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(experiment.run_transition(run, 10, true).predict_flicker());
  }
}

/// The second argument is the frame scale, and the third the field of view in degrees.
void measure_view(benchmark::State& state) {
  const std::vector<SceneScript> scripts = create_scripts(state);
  const auto scaled_game = game.create_scaled_game(state.range(1));
  const auto renderer = scaled_game->create_renderer({});
  Bytes frame(scaled_game->get_profile().frame_format.get_frame_size());
  Tick tick = 0;
  for ([[maybe_unused]] auto iteration : state) {
    Scene scene = scripts[1].get_scene(1 + tick++ % script_tick_count);
    scene.pose.field_of_view = state.range(2) * 65536 / 360;
    renderer->render(scene, frame);
  }
}

/// The second argument is the frame scale.
void measure_stereo_view(benchmark::State& state) {
  constexpr Eyes eyes{{.right_mm = -32, .field_of_view = {-9830, 7282, 8010, -10'012}},
                      {.right_mm = 32, .field_of_view = {-7282, 9830, 8010, -10'012}}};
  const std::vector<SceneScript> scripts = create_scripts(state);
  const auto scaled_game = game.create_scaled_game(state.range(1));
  const auto renderer = scaled_game->create_renderer({});
  Bytes frame(get_stereo_format(scaled_game->get_profile().frame_format).get_frame_size());
  Tick tick = 0;
  for ([[maybe_unused]] auto iteration : state) {
    Scene scene = scripts[1].get_scene(1 + tick++ % script_tick_count);
    scene.eyes = eyes.compute_views(scene.pose);
    renderer->render(scene, frame);
  }
}

Reprojection compute_typical_reprojection(std::uint16_t yaw) {
  return compute_reprojection(ViewProjection::perspective, format, {.field_of_view = 19'456}, {yaw, 200, 100});
}

void measure_compute_reprojection(benchmark::State& state) {
  std::uint16_t yaw = 0;
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(compute_typical_reprojection(++yaw));
  }
}

/// The argument is the frame scale.
void measure_reproject_pixels(benchmark::State& state) {
  const FrameFormat scaled_format = game.create_scaled_game(state.range(0))->get_profile().frame_format;
  const Bytes frame(scaled_format.get_frame_size(), 1);
  Bytes display(frame.size());
  for ([[maybe_unused]] auto iteration : state) {
    reproject_pixels(scaled_format, compute_typical_reprojection(300).matrix, frame, display);
  }
}

/// The second argument is 0 for moves and 1 for taps. The time includes the lookups in MapWorld.
void measure_apply_input(benchmark::State& state) {
  MapWorld world(game.get_logic());
  const Bytes move = game.encode_move({}, {});
  const Bytes payload = state.range(1) == 0 ? move : game.encode_tap({});
  const SessionId session_count = all_surroundings.at(state.range(0)).player_count;
  for (SessionId session_id = 1; session_id <= session_count; ++session_id) {
    world.open_session(session_id, move);
  }
  SessionId input_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    world.apply_input(1 + input_count++ % session_count, payload);
  }
}

BENCHMARK(measure_render)->ArgsProduct({{0, 1, 2}, {0}})->Args({0, 100});
BENCHMARK(measure_advance);
BENCHMARK_CAPTURE(measure_encode, lz4, "lz4")->DenseRange(0, 2);
BENCHMARK_CAPTURE(measure_encode, tile, "tile")->DenseRange(0, 2);
BENCHMARK_CAPTURE(measure_decode, lz4, "lz4")->DenseRange(0, 2);
BENCHMARK_CAPTURE(measure_decode, tile, "tile")->DenseRange(0, 2);
BENCHMARK(measure_compare_frames)->Arg(0);
BENCHMARK(measure_transition);
BENCHMARK(measure_view)->ArgsProduct({{0}, {1, 5}, {90, 107}});
BENCHMARK(measure_stereo_view)->ArgsProduct({{0}, {1, 5}});
BENCHMARK(measure_compute_reprojection);
BENCHMARK(measure_reproject_pixels)->Arg(1)->Arg(5)->Arg(15);
BENCHMARK(measure_apply_input)->ArgsProduct({{2}, {0, 1}});

}  // namespace
}  // namespace twinrender

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (std::string_view(argv[argc - 1]) == "avx2") {
    hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL);
  }
  benchmark::RunSpecifiedBenchmarks();
}
