#pragma once

#include <map>

#include "daemon/cluster_config.h"
#include "scenario/csv_writer.h"

namespace twinrender {

/// Copies the edges' load logs into a site_load table while they grow, so that the samples outlive a killed host.
class LoadLogCollector {
 public:
  /// start_unix_us is scenario time 0.
  LoadLogCollector(const std::filesystem::path& table_path, std::int64_t start_unix_us);

  /// Appends the complete rows that edge has logged since the last call.
  void collect_rows(const EdgeConfig& edge);

 private:
  CsvWriter writer_;
  std::int64_t start_unix_us_;
  std::map<std::filesystem::path, std::streamoff> read_offsets_;
};

}  // namespace twinrender
