#include "runner/host_meter.h"

#include <fstream>
#include <iterator>
#include <sstream>

#include "history/definitions.h"

namespace twinrender {
namespace {

/// Returns the first count numbers of text, padded with 0.
std::vector<double> parse_numbers(const std::string& text, std::size_t count) {
  std::istringstream stream(text);
  std::vector<double> numbers(std::istream_iterator<double>(stream), {});
  numbers.resize(count);
  return numbers;
}

}  // namespace

HostCounters read_host_counters(const std::filesystem::path& proc_directory) {
  std::string line;
  std::getline(std::ifstream(proc_directory / "stat") >> line, line);
  // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
  const std::vector<double> ticks = parse_numbers(line, 8);
  HostCounters counters{.busy_tick_count = ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6],
                        .stolen_tick_count = ticks[7],
                        .idle_tick_count = ticks[3] + ticks[4]};
  for (std::ifstream interfaces(proc_directory / "net/dev"); std::getline(interfaces >> std::ws, line);) {
    // The name is followed by eight columns for each direction, which start with the byte count.
    const std::vector<double> columns = parse_numbers(line.substr(line.find(':') + 1), 9);
    if (!line.starts_with("lo:")) {
      counters.received_byte_count = std::max(counters.received_byte_count, columns[0]);
      counters.sent_byte_count = std::max(counters.sent_byte_count, columns[8]);
    }
  }
  return counters;
}

std::map<std::string, double> HostMeter::compute_rates(const Sample& start, const Sample& end) {
  const auto get_change = [&](double HostCounters::* member) { return end.counters.*member - start.counters.*member; };
  const double busy_count = get_change(&HostCounters::busy_tick_count);
  const double stolen_count = get_change(&HostCounters::stolen_tick_count);
  const double tick_count = std::max(1.0, busy_count + stolen_count + get_change(&HostCounters::idle_tick_count));
  const double mbit_per_s_per_byte = 8e-6 / (end.time_s - start.time_s);
  return {
      {"busy_percent", round_decimal(100 * busy_count / tick_count, 1)},
      {"stolen_percent", round_decimal(100 * stolen_count / tick_count, 1)},
      {"sent_mbit_per_s", round_decimal(get_change(&HostCounters::sent_byte_count) * mbit_per_s_per_byte, 1)},
      {"received_mbit_per_s", round_decimal(get_change(&HostCounters::received_byte_count) * mbit_per_s_per_byte, 1)}};
}

void HostMeter::add_sample(double time_s, const HostCounters& counters) {
  const Sample sample{time_s, counters};
  if (first_) {
    for (const auto& [name, value] : compute_rates(*first_, sample)) {
      usage_[name] = value;
    }
    for (const auto& [name, value] : compute_rates(previous_, sample)) {
      double& maximum = usage_[name + "_max"];
      maximum = std::max(maximum, value);
    }
  } else {
    first_ = sample;
  }
  previous_ = sample;
}

}  // namespace twinrender
