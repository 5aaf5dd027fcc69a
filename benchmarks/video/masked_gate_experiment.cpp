// Usage: masked_gate_experiment FRAME_SCALE FIRST_SEED SEED_COUNT PARTICLE_COUNT
// Prints the tables of journal/cosmetic-mask.md. Every seed runs in each of the three surroundings.
#include <fmt/format.h>

#include <chrono>
#include <numeric>

#include "support/cosmetic_particles.h"
#include "video/lossy_twin.h"

namespace twinrender {
namespace {

struct Totals {
  /// For each defect and GateInput.
  std::map<std::string, std::array<int, 3>> accepted_counts;
  /// For each defect, the largest difference of a sample outside the masks in a pair that has opened the gate.
  std::map<std::string, int> unmasked_differences;
  int twin_count = 0;
  std::vector<double> coverages;
  std::vector<double> mask_sizes;
  std::vector<double> signature_sizes;
  std::vector<double> signature_times_us;
};

void measure_signature(const FrameFormat& format, Bytes frame, std::uint32_t seed, std::size_t particle_count,
                       Totals& totals) {
  const Bytes pixel_mask = CosmeticParticles(format, seed, particle_count).draw_particles(0, frame);
  const auto start_time = std::chrono::steady_clock::now();
  CosmeticMask mask = CosmeticMask::create_from_pixels(format, pixel_mask);
  totals.signature_sizes.push_back(compute_signature(format, frame, mask).size());
  totals.signature_times_us.push_back(
      std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start_time).count());
  totals.mask_sizes.push_back(encode_mask_signature(mask).size());
  mask.add_mask(CosmeticMask::create_from_pixels(
      format, CosmeticParticles(format, ~seed, particle_count).draw_particles(0, frame)));
  totals.coverages.push_back(mask.get_coverage().value);
}

int measure_unmasked_difference(const FrameFormat& format, Bytes source, Bytes twin, api::Tick tick, std::uint32_t seed,
                                std::size_t particle_count) {
  CosmeticMask mask = CosmeticMask::create_from_pixels(
      format, CosmeticParticles(format, 2 * seed, particle_count).draw_particles(tick, source));
  mask.add_mask(CosmeticMask::create_from_pixels(
      format, CosmeticParticles(format, 2 * seed + 1, particle_count).draw_particles(tick, twin)));
  mask.copy_masked_pixels(twin, source);
  return std::transform_reduce(source.begin(), source.end(), twin.begin(), 0, std::ranges::max,
                               [](int first, int second) { return std::abs(first - second); });
}

void run_experiment(const auto& experiment, std::uint32_t seed, std::size_t particle_count, Totals& totals) {
  std::vector<std::string> defects(gate_defects.begin(), gate_defects.end());
  defects.insert(defects.end(), {"pixel_noise", ""});
  const std::vector<Bytes> source_frames = experiment.get_source_window();
  for (const std::string& defect : defects) {
    const std::vector<Bytes> twin_frames = experiment.render_twin_window(defect);
    for (const GateInput input : {GateInput::pixels, GateInput::signatures_and_pixels, GateInput::signatures}) {
      const auto index =
          run_masked_gate(experiment.get_format(), source_frames, twin_frames, input, seed, particle_count);
      totals.accepted_counts[defect].at(static_cast<std::size_t>(input)) += index ? 1 : 0;
      if (index) {
        int& difference_max = totals.unmasked_differences[defect];
        difference_max =
            std::max(difference_max, measure_unmasked_difference(experiment.get_format(), source_frames[*index],
                                                                 twin_frames[*index], *index, seed, particle_count));
      }
    }
  }
  measure_signature(experiment.get_format(), source_frames.front(), seed, particle_count, totals);
  ++totals.twin_count;
}

void print_tables(std::uint32_t frame_scale, std::uint32_t first_seed, std::uint32_t seed_count,
                  std::size_t particle_count) {
  Totals totals;
  for (std::uint32_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    for (const Surroundings& surroundings : all_surroundings) {
      // At the default size, the scenes are those of gate_experiment.
      if (frame_scale == 1) {
        run_experiment(TwinExperiment(seed, surroundings), seed, particle_count, totals);
      } else {
        run_experiment(LossyTwinExperiment(seed, surroundings, frame_scale), seed, particle_count, totals);
      }
    }
  }
  fmt::print("| Accepted of {} | Pixels | Signatures and pixels | Signatures alone | Largest difference |\n",
             totals.twin_count);
  for (const auto& [defect, counts] : totals.accepted_counts) {
    fmt::print("| {} | {} | {} |\n", defect.empty() ? "healthy" : defect, fmt::join(counts, " | "),
               totals.unmasked_differences[defect]);
  }
  fmt::print("Medians: both masks cover {:.0f}%, a mask has {} bytes, and a signature {} bytes in {:.0f} us\n",
             100 * get_quantile(totals.coverages, 0.5), get_quantile(totals.mask_sizes, 0.5),
             get_quantile(totals.signature_sizes, 0.5), get_quantile(totals.signature_times_us, 0.5));
}

}  // namespace
}  // namespace twinrender

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): an exception terminates with its message.
  if (argc != 5) {
    fmt::print(stderr, "usage: {} FRAME_SCALE FIRST_SEED SEED_COUNT PARTICLE_COUNT\n", argv[0]);
    return 2;
  }
  twinrender::print_tables(std::stoul(argv[1]), std::stoul(argv[2]), std::stoul(argv[3]), std::stoul(argv[4]));
}
