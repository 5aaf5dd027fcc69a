#include <benchmark/benchmark.h>

#include "scenario/site_load.h"
#include "support/selection_scenarios.h"

namespace twinrender {
namespace {

/// One player's calls in 500 ms: a position and five proposals. The player circles among 750 sites at range(0) m/s.
void benchmark_selector_calls(benchmark::State& state) {
  constexpr int proposals_per_position = 5;
  RandomStream random(1);
  Scenario scenario = make_empty_scenario(5, 1);
  while (scenario.sites.size() < 750) {
    add_site(scenario, scenario.sites.empty() ? PlanePosition{} : random.draw_offset(4000));
  }
  const auto position_count = static_cast<std::size_t>(2 * std::numbers::pi * 2000 / (0.5 * state.range(0)));
  std::vector<GeoPosition> positions(position_count);
  for (std::size_t index = 0; index < position_count; ++index) {
    positions[index] = scenario.get_projection().unproject(
        make_polar_offset(2000, 2 * std::numbers::pi * index / position_count) + random.draw_offset(10));
  }
  SiteSelector selector(SelectionPolicy::predictive, std::make_shared<SiteList>(list_sites(scenario)), 1);
  TimePoint now;
  selector.record_switch(now, "s0");
  std::size_t index = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    selector.add_position(now, positions[index++ % position_count]);
    for (int count = 0; count < proposals_per_position; ++count, now += 100ms) {
      if (const std::optional<SiteDescriptor> site = selector.propose_handover(now)) {
        selector.record_switch(now, site->id);
      }
    }
  }
  state.counters["time_per_call"] = benchmark::Counter(
      1 + proposals_per_position, benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert);
}
BENCHMARK(benchmark_selector_calls)->Arg(1)->Arg(10)->Arg(30);

}  // namespace
}  // namespace twinrender
