#include "runner/load_log_collector.h"

#include <sstream>

#include "history/history_tables.h"

namespace twinrender {

LoadLogCollector::LoadLogCollector(const std::filesystem::path& table_path, std::int64_t start_unix_us)
    : writer_(table_path, site_load_header), start_unix_us_(start_unix_us) {
  writer_.flush();
}

void LoadLogCollector::collect_rows(const EdgeConfig& edge) {
  std::streamoff& offset = read_offsets_[edge.load_log_path];
  std::ifstream log(edge.load_log_path);
  log.seekg(offset);
  // A line that ends at the end of the file is incomplete.
  for (std::string line; std::getline(log, line) && !log.eof(); offset += std::ssize(line) + 1) {
    std::int64_t unix_us = 0;
    std::uint32_t peak_instance_count = 0;
    double utilization = 0;
    char delimiter = 0;
    // The header does not parse.
    if (std::istringstream(line) >> unix_us >> delimiter >> peak_instance_count >> delimiter >> utilization &&
        unix_us >= start_unix_us_) {
      writer_.write_row(edge.settings.site.id, unix_us - start_unix_us_, peak_instance_count, utilization);
    }
  }
  writer_.flush();
}

}  // namespace twinrender
