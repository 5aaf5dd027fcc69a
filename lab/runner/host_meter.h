#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

namespace twinrender {

/// Totals of the whole machine since its boot.
struct HostCounters {
  /// CPU time in clock ticks. A hypervisor has given the stolen ticks to other machines.
  double busy_tick_count = 0;
  double stolen_tick_count = 0;
  double idle_tick_count = 0;
  /// Of each direction's busiest interface besides loopback. A sum would count a tunnel's traffic twice.
  double sent_byte_count = 0;
  double received_byte_count = 0;
};

[[nodiscard]] HostCounters read_host_counters(const std::filesystem::path& proc_directory = "/proc");

/// Turns a series of counters into shares and rates.
class HostMeter {
 public:
  /// time_s exceeds that of the previous call.
  void add_sample(double time_s, const HostCounters& counters);
  /// Returns busy_percent, stolen_percent, sent_mbit_per_s and received_mbit_per_s from the first sample to the last,
  /// and, with the suffix _max, the highest value between two samples. It is empty before the second sample.
  [[nodiscard]] const std::map<std::string, double>& get_usage() const { return usage_; }

 private:
  struct Sample {
    double time_s = 0;
    HostCounters counters;
  };

  [[nodiscard]] static std::map<std::string, double> compute_rates(const Sample& start, const Sample& end);

  std::optional<Sample> first_;
  Sample previous_;
  std::map<std::string, double> usage_;
};

}  // namespace twinrender
