// Pass avx2 as the last command-line argument to disable the AVX-512 code.
#include <benchmark/benchmark.h>
#include <hwy/targets.h>

#include <chrono>

#include "imaging/transition.h"
#include "video/frame_signature.h"
#include "video/video_clip.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

/// For the estimate of wire bytes with one parity shard: a typical header and status, and the rest of a datagram.
constexpr std::size_t frame_prefix_size = 90;
constexpr std::size_t shard_overhead_size = 55;
constexpr std::size_t shard_size_max = 1200 - shard_overhead_size;

double get_seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

/// Renders and encodes sessions in turn, as an edge does, and times the prefetch and the encoder. The arguments are
/// the number of sessions, whose references leave the caches if there are many, and the age of the feedback in ticks.
/// With an age above 0, every frame references an acknowledged one.
void measure_edge_encode(benchmark::State& state, const char* codec_name, bool should_prefetch) {
  constexpr Tick script_tick_count = 400;
  struct Session {
    std::unique_ptr<Renderer> renderer;
    std::unique_ptr<StreamEncoder> encoder;
    std::array<DecoderFeedback, 16> feedback_by_tick{};
  };
  std::vector<SceneScript> scripts;
  scripts.reserve(12);
  for (std::uint32_t seed = 0; seed < 12; ++seed) {
    scripts.emplace_back(seed, all_surroundings[seed % 3], script_tick_count);
  }
  const Game& game = get_creatures_game();
  const std::unique_ptr<StreamCodec> codec = game.create_stream_codec(codec_name);
  std::vector<Session> sessions(state.range(0));
  std::ranges::generate(sessions, [&] { return Session{game.create_renderer({}), codec->create_encoder()}; });
  Bytes frame(game.get_profile().frame_format.get_frame_size());
  Bytes encoded(codec->get_encoded_size_max());
  const Tick age = std::max<Tick>(state.range(1), 1);
  std::size_t frame_count = 0;
  double byte_count = 0;
  double wire_byte_count = 0;
  double single_datagram_count = 0;
  const auto run_frame = [&] {
    const std::size_t index = frame_count % sessions.size();
    const Tick tick = 1 + frame_count++ / sessions.size();
    Session& session = sessions[index];
    Scene scene = scripts[index % scripts.size()].get_scene(1 + tick % script_tick_count);
    scene.pose.yaw += creatures::hash_integer(index);
    const Session& next_session = sessions[(index + 1) % sessions.size()];
    next_session.renderer->prefetch();
    Clock::time_point start = Clock::now();
    if (should_prefetch) {
      next_session.encoder->prefetch();
    }
    const double prefetch_s = get_seconds_since(start);
    session.renderer->render(scene, frame);
    const DecoderFeedback feedback = session.feedback_by_tick[(tick - age) % 16];
    const Tick long_term_tick = session.feedback_by_tick[(tick - 1) % 16].long_term_tick;
    start = Clock::now();
    session.encoder->handle_feedback(feedback);
    const EncodedFrame result =
        session.encoder->encode({tick, scene.pose, frame, {0, state.range(1) == 0 ? 6U : 0U}}, encoded);
    const double encode_s = get_seconds_since(start);
    session.feedback_by_tick[tick % 16] = {tick, result.link.slot_index == 0 ? long_term_tick : tick};
    byte_count += result.size;
    const std::size_t payload_size = frame_prefix_size + result.size;
    const std::size_t shard_count = (payload_size + shard_size_max - 1) / shard_size_max;
    const std::size_t shard_size = (payload_size + shard_count - 1) / shard_count;
    wire_byte_count += (shard_count + 1) * (shard_size + shard_overhead_size);
    single_datagram_count += shard_count == 1 ? 1 : 0;
    return prefetch_s + encode_s;
  };
  while (frame_count < 60 * sessions.size()) {
    run_frame();
  }
  byte_count = wire_byte_count = single_datagram_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    state.SetIterationTime(run_frame());
  }
  state.counters["bytes"] = byte_count / state.iterations();
  state.counters["wire_bytes"] = wire_byte_count / state.iterations();
  state.counters["one_datagram"] = single_datagram_count / state.iterations();
}

// The first argument of the following is the frame scale.

void measure_render(benchmark::State& state) {
  const std::unique_ptr<Game> game = get_creatures_game().create_scaled_game(state.range(0));
  const SceneScript script(1, all_surroundings.at(state.range(1)), 200);
  const std::unique_ptr<Renderer> renderer = game->create_renderer({});
  Bytes frame(game->get_profile().frame_format.get_frame_size());
  Tick tick = 0;
  for ([[maybe_unused]] auto iteration : state) {
    renderer->render(script.get_scene(1 + tick++ % 200), frame);
  }
}

/// The second argument is the bitrate in kbit/s.
void measure_stream(benchmark::State& state, const char* codec_name) {
  const VideoClip clip = render_clip(1, tram, 60, state.range(0));
  VideoStream stream(codec_name, clip.format);
  double decode_s = 0;
  double byte_count = 0;
  Tick tick = 0;
  for ([[maybe_unused]] auto iteration : state) {
    Clock::time_point start = Clock::now();
    const VideoPacket packet =
        stream.encode_frame(clip.get_input(++tick, {static_cast<std::uint32_t>(state.range(1))}));
    state.SetIterationTime(get_seconds_since(start));
    start = Clock::now();
    benchmark::DoNotOptimize(stream.decode_packet(packet));
    decode_s += get_seconds_since(start);
    stream.encoder->handle_feedback(stream.references.get_feedback());
    byte_count += packet.encoded.size();
  }
  state.counters["bytes"] = byte_count / tick;
  state.counters["decode_us"] = 1e6 * decode_s / tick;
}

void measure_signature(benchmark::State& state) {
  const VideoClip clip = render_clip(1, tram, 2, state.range(0));
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(compute_signature(clip.format, clip.frames[0]));
  }
}

void measure_flicker_prediction(benchmark::State& state) {
  const VideoClip clip = render_clip(1, tram, 2, state.range(0));
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(
        Transition(clip.format, clip.frames[0], clip.frames[1], true, lossy_block_offset_max).predict_flicker());
  }
}

void measure_blend_frame(benchmark::State& state) {
  VideoClip clip = render_clip(1, tram, 2, state.range(0));
  Transition transition(clip.format, clip.frames[0], clip.frames[1], true, lossy_block_offset_max);
  Tick ticks_after = 0;
  for ([[maybe_unused]] auto iteration : state) {
    transition.apply(++ticks_after, clip.frames[1]);
  }
}

void configure_edge_run(benchmark::internal::Benchmark* run) {
  run->UseManualTime()->Args({12, 0})->Args({1000, 0})->Iterations(300'000);
}

BENCHMARK_CAPTURE(measure_edge_encode, tile, "tile", false)->Apply(configure_edge_run);
BENCHMARK_CAPTURE(measure_edge_encode, inter, "inter", false)->Apply(configure_edge_run);
BENCHMARK_CAPTURE(measure_edge_encode, inter_prefetched, "inter", true)
    ->Apply(configure_edge_run)
    ->ArgsProduct({{1000}, {1, 2, 4, 8}});
BENCHMARK(measure_render)->ArgsProduct({{5, 10, 15}, {0, 1}});
BENCHMARK_CAPTURE(measure_stream, tile, "tile")->UseManualTime()->Args({1, 0});
BENCHMARK_CAPTURE(measure_stream, inter, "inter")->UseManualTime()->Args({1, 0})->Args({10, 0});
BENCHMARK_CAPTURE(measure_stream, h264, "h264")
    ->UseManualTime()
    ->Iterations(240)
    ->Args({5, 3000})
    ->Args({10, 8000})
    ->Args({15, 15000});
BENCHMARK(measure_signature)->Arg(5)->Arg(10);
BENCHMARK(measure_flicker_prediction)->Arg(5)->Arg(10);
BENCHMARK(measure_blend_frame)->Arg(5)->Arg(10);

}  // namespace
}  // namespace twinrender

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (std::string_view(argv[argc - 1]) == "avx2") {
    hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL);
  }
  benchmark::RunSpecifiedBenchmarks();
}
