#include "history/history_tables.h"

#include <algorithm>

#include "history/csv_fields.h"
#include "scenario/csv_writer.h"
#include "scenario/scenario.h"

namespace twinrender {

std::vector<std::filesystem::path> list_files(const std::filesystem::path& directory, std::string_view prefix,
                                              std::string_view suffix) {
  std::vector<std::filesystem::path> paths;
  if (std::filesystem::is_directory(directory)) {
    for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(directory)) {
      if (const std::string name = entry.path().filename(); name.starts_with(prefix) && name.ends_with(suffix)) {
        paths.push_back(entry.path());
      }
    }
  }
  std::ranges::sort(paths);
  return paths;
}

void write_faults(const std::filesystem::path& path, std::span<const FaultRecord> faults) {
  CsvWriter writer(path, "action,target,start_us,end_us,node_id");
  for (const FaultRecord& fault : faults) {
    writer.write_row(fault.action, fault.target, fault.start_us, fault.end_us, fault.node_id);
  }
  writer.flush();
}

std::vector<FaultRecord> read_faults(const std::filesystem::path& path) {
  CsvReader reader(path);
  const auto [action, target, start_us, end_us] = get_columns(reader, "action", "target", "start_us", "end_us");
  const std::optional<std::size_t> node_id = reader.find_column("node_id");
  std::vector<FaultRecord> faults;
  while (reader.read_row()) {
    const FaultRecord& fault = faults.emplace_back(FaultRecord{
        std::string(get_enum_name(fault_action_names, get_enum<FaultAction>(reader, action, fault_action_names))),
        std::string(reader.get_text(target)), get_time_us(reader, start_us), find_time_us(reader, end_us),
        reader.find_number<std::uint32_t>(node_id)});
    if (fault.end_us && *fault.end_us < fault.start_us) {
      reader.throw_error(fmt::format("end_us={} is before start_us={}", *fault.end_us, fault.start_us));
    }
  }
  return faults;
}

void write_failures(const std::filesystem::path& path, std::span<const std::string> messages) {
  CsvWriter writer(path, "promise,message");
  for (const std::string_view message : messages) {
    // A message may end with a log tail of any size.
    writer.write_row("history", message.substr(0, csv_row_size_max / 4));
  }
  writer.flush();
}

std::vector<std::string> read_failures(const std::filesystem::path& path) {
  CsvReader reader(path);
  const std::size_t message = reader.get_column("message");
  std::vector<std::string> messages;
  while (reader.read_row()) {
    messages.emplace_back(reader.get_text(message));
  }
  return messages;
}

void write_site_loads(const std::filesystem::path& path, std::span<const SiteLoadRecord> site_loads) {
  CsvWriter writer(path, site_load_header);
  for (const SiteLoadRecord& load : site_loads) {
    writer.write_row(load.site_id, load.time_us, load.peak_instance_count, load.utilization);
  }
  writer.flush();
}

std::vector<SiteLoadRecord> read_site_loads(const std::filesystem::path& path) {
  CsvReader reader(path);
  const auto [site_id, time_us, peak_instance_count, utilization] =
      get_columns(reader, "site_id", "time_us", "peak_instance_count", "utilization");
  std::vector<SiteLoadRecord> site_loads;
  while (reader.read_row()) {
    site_loads.push_back({std::string(reader.get_text(site_id)), get_time_us(reader, time_us),
                          reader.get_number<std::uint32_t>(peak_instance_count),
                          reader.get_number<double>(utilization)});
  }
  return site_loads;
}

}  // namespace twinrender
