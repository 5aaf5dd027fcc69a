// Usage: lossy_gate_experiment FRAME_SCALE FIRST_SEED SEED_COUNT BITRATE_KBIT_PER_S...
// Prints the tables of journal/lossy-gate.md. Every seed runs in each of the three surroundings.
#include <fmt/format.h>

#include <future>

#include "video/lossy_twin.h"

namespace twinrender {
namespace {

constexpr std::array invisible_defects{"", "pixel_noise"};

struct Samples {
  std::map<std::string, std::vector<std::vector<SignatureScores>>> scores;
  std::map<std::pair<std::uint32_t, std::string>, std::vector<LossyHandover>> handovers;
};

void run_experiment(const LossyTwinExperiment& experiment, std::span<const std::uint32_t> bitrates, Samples& samples) {
  for (const char* defect : gate_defects) {
    samples.scores[defect].push_back(experiment.score_twin(defect));
  }
  for (const char* defect : invisible_defects) {
    samples.scores[defect].push_back(experiment.score_twin(defect));
    for (const std::uint32_t bitrate : bitrates) {
      samples.handovers[{bitrate, defect}].push_back(experiment.run_handover(defect, bitrate));
    }
  }
}

void print_scores(const std::string& defect, const std::vector<std::vector<SignatureScores>>& twins) {
  fmt::print("| {} | {} of {} |", defect.empty() ? "healthy" : defect,
             std::ranges::count_if(twins, LossyTwinExperiment::has_consecutive_matches), twins.size());
  for (const auto score : {&SignatureScores::mean_luma_difference, &SignatureScores::cell_luma_difference_max,
                           &SignatureScores::cell_chroma_difference_max, &SignatureScores::detail_ratio_max}) {
    std::vector<double> values;
    for (const std::vector<SignatureScores>& frames : twins) {
      std::ranges::transform(frames, std::back_inserter(values), score);
    }
    fmt::print(" {:.2f} / {:.2f} |", get_quantile(values, 0.01), get_quantile(values, 0.99));
  }
  fmt::print("\n");
}

void print_handovers(std::uint32_t bitrate, const std::string& defect, const std::vector<LossyHandover>& handovers) {
  std::vector<double> frame_counts;
  std::vector<double> flickers;
  for (const LossyHandover& handover : handovers) {
    if (handover.frame_count) {
      frame_counts.push_back(*handover.frame_count);
      flickers.push_back(handover.flicker);
    }
  }
  fmt::print("| {} | {} | {} of {} |", bitrate, defect.empty() ? "healthy" : defect, flickers.size(), handovers.size());
  if (!flickers.empty()) {
    fmt::print(" {} / {} | {:.2f} / {:.2f} |", get_quantile(frame_counts, 0.5), get_quantile(frame_counts, 0.99),
               get_quantile(flickers, 0.5), get_quantile(flickers, 0.99));
  }
  fmt::print("\n");
}

void print_tables(std::span<const std::uint32_t> arguments) {
  std::vector<std::future<Samples>> futures;
  futures.reserve(all_surroundings.size());
  for (const Surroundings& surroundings : all_surroundings) {
    futures.push_back(std::async([&] {
      Samples samples;
      for (std::uint32_t seed = arguments[1]; seed < arguments[1] + arguments[2]; ++seed) {
        run_experiment(LossyTwinExperiment(seed, surroundings, arguments[0]), arguments.subspan(3), samples);
      }
      return samples;
    }));
  }
  Samples total;
  const auto append_all = [](auto& destination, const auto& source) {
    for (const auto& [key, values] : source) {
      std::ranges::copy(values, std::back_inserter(destination[key]));
    }
  };
  for (std::future<Samples>& future : futures) {
    const Samples samples = future.get();
    append_all(total.scores, samples.scores);
    append_all(total.handovers, samples.handovers);
  }
  fmt::print("| Twin | Signatures match | Mean luma p1 / p99 | Cell luma | Cell chroma | Detail ratio |\n");
  for (const auto& [defect, twins] : total.scores) {
    print_scores(defect, twins);
  }
  fmt::print("\n| kbit/s | Twin | Accepted | Frames p50 / p99 | Flicker p50 / p99 |\n");
  for (const auto& [key, handovers] : total.handovers) {
    print_handovers(key.first, key.second, handovers);
  }
}

}  // namespace
}  // namespace twinrender

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): an exception terminates with its message.
  if (argc < 4) {
    fmt::print(stderr, "usage: {} FRAME_SCALE FIRST_SEED SEED_COUNT BITRATE_KBIT_PER_S...\n", argv[0]);
    return 2;
  }
  std::vector<std::uint32_t> arguments;
  std::transform(argv + 1, argv + argc, std::back_inserter(arguments), [](char* text) { return std::stoul(text); });
  twinrender::print_tables(arguments);
}
