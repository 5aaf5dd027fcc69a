// Prints the tables of journal/similarity-gate.md as Markdown. Every seed runs in each of the three surroundings.
#include <fmt/format.h>

#include <numeric>

#include "support/twin_experiment.h"

namespace twinrender {
namespace {

/// The renderer was tuned on lower seeds.
constexpr std::uint32_t first_seed = 1000;
constexpr std::uint32_t seed_count = 600;
constexpr double timeout = std::numeric_limits<double>::infinity();

/// Collects samples by row and column, which it prints in order of first use.
class Table {
 public:
  using Summary = std::function<std::string(const std::vector<double>&)>;

  explicit Table(std::string title) : title_(std::move(title)) {}

  void add_sample(const std::string& row, const std::string& column, double value, const Summary& summary) {
    Cell& cell = cells_[{find_or_append(rows_, row), find_or_append(columns_, column)}];
    cell.summary = summary;
    cell.samples.push_back(value);
  }

  void print() const {
    fmt::print("\n{}\n\n| | {} |\n| --- | {} |\n", title_, fmt::join(columns_, " | "),
               fmt::join(std::vector<std::string>(columns_.size(), "---"), " | "));
    for (const auto& [position, cell] : cells_) {
      const auto [row, column] = position;
      fmt::print("{} {} |{}", column == 0 ? "| " + rows_[row] + " |" : "", cell.summary(cell.samples),
                 column + 1 == columns_.size() ? "\n" : "");
    }
  }

 private:
  struct Cell {
    Summary summary;
    std::vector<double> samples;
  };

  static std::size_t find_or_append(std::vector<std::string>& names, const std::string& name) {
    const std::size_t index = std::ranges::find(names, name) - names.begin();
    if (index == names.size()) {
      names.push_back(name);
    }
    return index;
  }

  std::string title_;
  std::vector<std::string> rows_;
  std::vector<std::string> columns_;
  std::map<std::pair<std::size_t, std::size_t>, Cell> cells_;
};

std::string format_percent(const std::vector<double>& flags) {
  return fmt::format("{:.1f}", 100 * std::reduce(flags.begin(), flags.end()) / flags.size());
}

Table::Summary format_median_and(double fraction, int precision) {
  return [=](const std::vector<double>& samples) {
    return fmt::format("{0:.{2}f} / {1:.{2}f}", get_quantile(samples, 0.5), get_quantile(samples, fraction), precision);
  };
}

void measure_cold_twin(const TwinRun& cold, Table& table) {
  for (const int age : {1, 15, 30, 60, 90, 120}) {
    const SimilarityScores& scores = cold.scores[age - 1];
    const std::string row = fmt::format("age {}", age);
    table.add_sample(row, "Worst window SSIM", scores.window_ssim_min, format_median_and(0.05, 3));
    table.add_sample(row, "Mean luma difference", scores.mean_luma_difference, format_median_and(0.95, 1));
    table.add_sample(row, "Worst block luma difference", scores.block_luma_difference_max, format_median_and(0.95, 1));
  }
}

bool has_similar_structure(const SimilarityScores& scores) {
  return scores.window_ssim_min >= SimilarityThresholds{}.window_ssim_min;
}

void measure_gates(const TwinExperiment& experiment, Table& table) {
  const std::array<std::pair<const char*, Gate>, 6> gates{{
      {"Mean luma only", {[](const auto& scores) { return scores.mean_luma_difference <= 1.5; }}},
      {"Window SSIM only", {has_similar_structure}},
      {"Difference limits only", {[](const auto& scores) { return scores.meets_thresholds({.window_ssim_min = -1}); }}},
      {"Default, 1 frame", {.frame_count = 1}},
      {"Default, 3 frames", {.frame_count = 3}},
      {"Default, 6 frames", {}},
  }};
  std::vector<std::string> defects(gate_defects.begin(), gate_defects.end());
  defects.insert(defects.end(), {"pixel_noise", ""});
  for (const std::string& defect : defects) {
    const TwinRun run = experiment.run_defect(defect);
    for (const auto& [name, gate] : gates) {
      table.add_sample(name, defect.empty() ? "healthy" : defect, run.count_frames_until_open(gate) ? 1 : 0,
                       format_percent);
    }
  }
}

void measure_switches(const TwinExperiment& experiment, const TwinRun& cold, Table& table) {
  const auto add_rows = [&](const std::string& name, const TwinRun& run, const Gate& gate) {
    for (const bool should_blend : {false, true}) {
      const Transition transition =
          experiment.run_transition(run, run.count_frames_until_open(gate).value(), should_blend);
      const std::string row = name + (should_blend ? ", blend" : ", hard cut");
      table.add_sample(row, "F p50 / p99", transition.get_flicker(), format_median_and(0.99, 2));
      table.add_sample(row, "F > 1, %", transition.get_flicker() > 1 ? 1 : 0, format_percent);
      table.add_sample(row, "Predicted F p50 / p99", transition.predict_flicker(), format_median_and(0.99, 2));
    }
  };
  add_rows("Cold twin, no gate", cold, {[](const auto&) { return true; }, 1});
  add_rows("Cold twin, window SSIM only", cold, {has_similar_structure});
  add_rows("Cold twin, default gate", cold, {});
  add_rows("Warm twin, default gate", experiment.run_handover({}, 60), {});
}

void measure_warm_ups(const TwinExperiment& experiment, const char* surroundings_name, Table& table) {
  for (const WarmUp& warm_up :
       {no_warm_up, WarmUp{0, 60}, WarmUp{60, 12}, WarmUp{120, 0}, WarmUp{120, 6}, WarmUp{120, 12}, WarmUp{120, 24}}) {
    const auto frame_count =
        experiment.run_handover(warm_up, TwinExperiment::timeout_tick_count - warm_up.live_tick_count)
            .count_frames_until_open();
    table.add_sample(fmt::format("Replay {}, live {}", warm_up.replay_tick_count, warm_up.live_tick_count),
                     surroundings_name, frame_count ? *frame_count : timeout, format_median_and(0.99, 0));
  }
}

void print_tables() {
  Table cold_twins("A. Cold twin by age in ticks: median / worst 5%");
  Table gates("B. Twins accepted within 20 ticks, %");
  Table switches("C. Flicker at the switch");
  Table warm_ups("D. Rendered frames until the gate opens, by ticks of warm-up: p50 / p99");
  for (std::uint32_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    for (const Surroundings& surroundings : all_surroundings) {
      const TwinExperiment experiment(seed, surroundings);
      const TwinRun cold =
          experiment.run_handover(no_warm_up, TwinExperiment::timeout_tick_count + TwinExperiment::blend_tick_count);
      measure_cold_twin(cold, cold_twins);
      measure_gates(experiment, gates);
      measure_switches(experiment, cold, switches);
      measure_warm_ups(experiment, surroundings.name, warm_ups);
    }
  }
  for (const Table* table : {&cold_twins, &gates, &switches, &warm_ups}) {
    table->print();
  }
}

}  // namespace
}  // namespace twinrender

int main() {  // NOLINT(bugprone-exception-escape): an exception terminates the experiment with its message.
  twinrender::print_tables();
}
