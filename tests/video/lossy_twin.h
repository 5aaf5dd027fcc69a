// Handovers between two H.264 streams without a network, for the tests and for the lossy_gate_experiment program.
#pragma once

#include "support/twin_experiment.h"
#include "video/frame_signature.h"
#include "video_clip.h"

namespace twinrender {

struct LossyHandover {
  /// Twin frames until the gate opened. Empty if it did not.
  std::optional<api::Tick> frame_count;
  float flicker = 0;
};

/// A source that has streamed for a second, against which twins on another site run.
class LossyTwinExperiment {
 public:
  static constexpr api::Tick timeout_tick_count = 60;
  static constexpr api::Tick required_match_count = 6;

  LossyTwinExperiment(std::uint32_t seed, const Surroundings& surroundings, std::uint32_t frame_scale)
      : seed_(seed),
        game_(get_creatures_game().create_scaled_game(frame_scale)),
        format_(game_->get_profile().frame_format),
        script_(seed, surroundings, end_tick + ticks_per_second, twin_start_tick) {
    const auto source = game_->create_renderer({.site_id = "source-" + std::to_string(seed)});
    for (api::Tick tick = 1; tick < end_tick; ++tick) {
      if (tick < source_start_tick) {
        source->advance(script_.get_scene(tick));
      } else {
        source_frames_[tick] = render_tick(*source, tick);
      }
    }
  }

  [[nodiscard]] const FrameFormat& get_format() const { return format_; }

  /// Returns the frames of a twin in the ticks after a tap, while its sparks are visible.
  [[nodiscard]] std::vector<Bytes> render_twin_window(const std::string& defect) const {
    const auto twin = start_twin(defect);
    std::vector<Bytes> frames;
    for (api::Tick tick = twin_start_tick; frames.size() < TwinExperiment::defect_window_tick_count; ++tick) {
      frames.push_back(render_tick(*twin, tick));
    }
    return frames;
  }

  /// Returns the source's frames of the same ticks.
  [[nodiscard]] std::vector<Bytes> get_source_window() const {
    std::vector<Bytes> frames;
    for (api::Tick tick = twin_start_tick; frames.size() < TwinExperiment::defect_window_tick_count; ++tick) {
      frames.push_back(source_frames_.at(tick));
    }
    return frames;
  }

  [[nodiscard]] std::vector<SignatureScores> score_twin(const std::string& defect) const {
    std::vector<SignatureScores> scores;
    for (api::Tick tick = twin_start_tick; const Bytes& frame : render_twin_window(defect)) {
      scores.push_back(compare_with_source(tick++, frame));
    }
    return scores;
  }

  [[nodiscard]] static bool has_consecutive_matches(const std::vector<SignatureScores>& scores) {
    const auto is_match = [](const SignatureScores& score) { return score.meets_thresholds({}); };
    return !std::ranges::search_n(scores, required_match_count, true, {}, is_match).empty();
  }

  /// Runs the whole gate: matching signatures, then decoded pictures whose blend will not flicker.
  [[nodiscard]] LossyHandover run_handover(const std::string& defect, std::uint32_t bitrate_kbit_per_s) const {
    VideoStream source_stream("h264", format_);
    VideoStream twin_stream("h264", format_);
    const auto twin = start_twin(defect);
    const auto transmit = [&](VideoStream& stream, api::Tick tick, const Bytes& frame) {
      stream.transmit_frame({tick, {}, frame, {bitrate_kbit_per_s}});
    };
    api::Tick match_count = 0;
    for (api::Tick tick = source_start_tick; tick < twin_start_tick + timeout_tick_count; ++tick) {
      transmit(source_stream, tick, source_frames_.at(tick));
      if (tick < twin_start_tick) {
        continue;
      }
      const Bytes frame = render_tick(*twin, tick);
      transmit(twin_stream, tick, frame);
      match_count = compare_with_source(tick, frame).meets_thresholds({}) ? match_count + 1 : 0;
      if (match_count < required_match_count) {
        continue;
      }
      if (Transition transition(format_, source_stream.picture, twin_stream.picture, true, lossy_block_offset_max);
          transition.predict_flicker() <= lossy_predicted_flicker_max) {
        for (api::Tick ticks_after = 1; !transition.is_finished(); ++ticks_after) {
          transmit(twin_stream, tick + ticks_after, render_tick(*twin, tick + ticks_after));
          transition.apply(ticks_after, twin_stream.picture);
        }
        return {tick + 1 - twin_start_tick, transition.get_flicker()};
      }
    }
    return {};
  }

 private:
  static constexpr api::Tick twin_start_tick = 240;
  static constexpr api::Tick source_start_tick = twin_start_tick - 60;
  static constexpr api::Tick end_tick = twin_start_tick + timeout_tick_count;

  [[nodiscard]] Bytes render_tick(Renderer& renderer, api::Tick tick) const {
    Bytes frame(format_.get_frame_size());
    renderer.render(script_.get_scene(tick), frame);
    return frame;
  }

  /// Warms a twin up as an edge does.
  [[nodiscard]] std::unique_ptr<Renderer> start_twin(const std::string& defect) const {
    const WarmUp warm_up;
    const api::Tick live_tick = twin_start_tick - warm_up.live_tick_count;
    auto twin = game_->create_renderer({.site_id = "twin-" + std::to_string(seed_), .defect = defect});
    for (api::Tick tick = live_tick - warm_up.replay_tick_count; tick < twin_start_tick - 1; ++tick) {
      twin->advance(tick < live_tick ? Scene{tick, tick, script_.get_scene(tick - tick % 2).pose,
                                             script_.get_scene(live_tick).avatar}
                                     : script_.get_scene(tick));
    }
    // A twin that is one tick behind needs a frame to repeat.
    std::ignore = render_tick(*twin, twin_start_tick - 1);
    return twin;
  }

  [[nodiscard]] SignatureScores compare_with_source(api::Tick tick, const Bytes& frame) const {
    return compare_signatures(format_, compute_signature(format_, source_frames_.at(tick)),
                              compute_signature(format_, frame));
  }

  std::uint32_t seed_;
  std::unique_ptr<Game> game_;
  FrameFormat format_;
  SceneScript script_;
  std::map<api::Tick, Bytes> source_frames_;
};

}  // namespace twinrender
