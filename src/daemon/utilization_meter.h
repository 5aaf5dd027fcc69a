#pragma once

#include <filesystem>
#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// Measures the load that all processes and the hypervisor put on the cores of this process's affinity.
class UtilizationMeter {
 public:
  explicit UtilizationMeter(const std::filesystem::path& root = "/") : path_(root / "proc/stat") {}

  /// Returns HostSample::utilization, which is absent if the kernel does not report the cores' times.
  [[nodiscard]] std::optional<double> take_utilization(TimePoint now);

 private:
  struct CoreTimes {
    int core_count = 0;
    double spare_time_s = 0;  ///< The sum over the cores, since the boot.
  };

  [[nodiscard]] CoreTimes read_core_times() const;

  std::filesystem::path path_;
  TimePoint read_time_ = distant_past;
  CoreTimes times_;
};

}  // namespace twinrender
