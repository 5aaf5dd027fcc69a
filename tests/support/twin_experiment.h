// Handovers between two renderers without a network, for the tests and for the gate_experiment program.
#pragma once

#include <cmath>
#include <functional>
#include <optional>

#include "imaging/similarity.h"
#include "imaging/transition.h"
#include "support/scene_script.h"

namespace twinrender {

inline constexpr std::array gate_defects{"missing_sprite", "missed_tap", "one_tick_behind",
                                         "exposure",       "chroma",     "half_resolution"};

struct WarmUp {
  api::Tick replay_tick_count = 120;
  api::Tick live_tick_count = get_creatures_game().get_profile().warmup_tick_count;
};
inline const WarmUp no_warm_up{0, 0};

struct Gate {
  std::function<bool(const SimilarityScores&)> is_match = [](const auto& scores) {
    return scores.meets_thresholds({});
  };
  std::size_t frame_count = 6;
};

/// Consecutive frames of a twin and their scores against the source.
struct TwinRun {
  api::Tick first_tick = 0;
  std::vector<Bytes> frames;
  std::vector<SimilarityScores> scores;

  /// Returns the number of frames up to the one that opens gate.
  [[nodiscard]] std::optional<std::size_t> count_frames_until_open(const Gate& gate = {}) const {
    std::size_t match_count = 0;
    for (std::size_t index = 0; index < scores.size(); ++index) {
      match_count = gate.is_match(scores[index]) ? match_count + 1 : 0;
      if (match_count == gate.frame_count) {
        return index + 1;
      }
    }
    return std::nullopt;
  }
};

/// A source that has been rendering for seconds, against which twins on another site run.
class TwinExperiment {
 public:
  static constexpr api::Tick twin_start_tick = 240;
  static constexpr api::Tick timeout_tick_count = 180;
  static constexpr api::Tick blend_tick_count = 17;
  /// A defect must be detected in a window of this many ticks, which begins with a tap.
  static constexpr api::Tick defect_window_tick_count = 20;
  static constexpr api::Tick defect_start_tick = twin_start_tick + timeout_tick_count - defect_window_tick_count;

  TwinExperiment(std::uint32_t seed, const Surroundings& surroundings)
      : seed_(seed), script_(seed, surroundings, last_tick, defect_start_tick), source_frames_(last_tick + 1) {
    const auto source = get_creatures_game().create_renderer({.site_id = "source-" + std::to_string(seed)});
    for (api::Tick tick = 1; tick <= last_tick; ++tick) {
      if (tick < twin_start_tick - 30) {
        source->advance(script_.get_scene(tick));
      } else {
        source_frames_[tick] = render_frame(*source, script_.get_scene(tick));
      }
    }
  }

  [[nodiscard]] const SceneScript& get_script() const { return script_; }

  /// Warms a twin up as an edge does. Its next tick is twin_start_tick + warm_up.live_tick_count.
  [[nodiscard]] std::unique_ptr<Renderer> start_twin(const WarmUp& warm_up, const std::string& defect = "") const {
    auto twin = get_creatures_game().create_renderer({.site_id = "twin-" + std::to_string(seed_), .defect = defect});
    for (api::Tick tick = twin_start_tick - warm_up.replay_tick_count; tick < twin_start_tick; ++tick) {
      twin->advance({tick, tick, script_.get_scene(tick - tick % 2).pose, script_.get_scene(twin_start_tick).avatar});
    }
    for (api::Tick age = 0; age < warm_up.live_tick_count; ++age) {
      twin->advance(script_.get_scene(twin_start_tick + age));
    }
    return twin;
  }

  [[nodiscard]] TwinRun run_twin(Renderer& twin, api::Tick first_tick, api::Tick frame_count) const {
    TwinRun run{first_tick};
    for (api::Tick tick = first_tick; tick < first_tick + frame_count; ++tick) {
      run.frames.push_back(render_frame(twin, script_.get_scene(tick)));
      run.scores.push_back(compare_frames(get_format(), source_frames_.at(tick), run.frames.back()));
    }
    return run;
  }

  /// Runs a new twin for frame_count frames after its warm-up.
  [[nodiscard]] TwinRun run_handover(const WarmUp& warm_up, api::Tick frame_count) const {
    return run_twin(*start_twin(warm_up), twin_start_tick + warm_up.live_tick_count, frame_count);
  }

  /// Runs a twin whose local state has converged through the defect window, so that only defect can make it differ.
  [[nodiscard]] TwinRun run_defect(const std::string& defect) const {
    constexpr api::Tick lead_tick_count = 12;
    constexpr api::Tick first_tick = defect_start_tick - lead_tick_count;
    const auto twin = start_twin({.live_tick_count = first_tick - twin_start_tick}, defect);
    std::ignore = run_twin(*twin, first_tick, lead_tick_count);
    return run_twin(*twin, defect_start_tick, defect_window_tick_count);
  }

  /// These two return the frames of the defect window.
  [[nodiscard]] std::vector<Bytes> render_twin_window(const std::string& defect) const {
    return run_defect(defect).frames;
  }
  [[nodiscard]] std::vector<Bytes> get_source_window() const {
    const auto first = source_frames_.begin() + defect_start_tick;
    return {first, first + defect_window_tick_count};
  }

  /// Switches after frame_count frames of run and returns the finished transition.
  [[nodiscard]] Transition run_transition(const TwinRun& run, std::size_t frame_count, bool should_blend) const {
    const std::size_t index = frame_count - 1;
    Transition transition(get_format(), source_frames_.at(run.first_tick + index), run.frames.at(index), should_blend);
    for (api::Tick ticks_after = 1; !transition.is_finished(); ++ticks_after) {
      Bytes frame = run.frames.at(index + ticks_after);
      transition.apply(ticks_after, frame);
    }
    return transition;
  }

  static const FrameFormat& get_format() { return get_creatures_game().get_profile().frame_format; }

 private:
  static constexpr api::Tick last_tick = twin_start_tick + timeout_tick_count + blend_tick_count;

  std::uint32_t seed_;
  SceneScript script_;
  std::vector<Bytes> source_frames_;
};

/// fraction is from 0 to 1. Rounds the rank up.
inline double get_quantile(std::vector<double> values, double fraction) {
  std::ranges::sort(values);
  return values.at(static_cast<std::size_t>(std::ceil(fraction * (values.size() - 1))));
}

}  // namespace twinrender
