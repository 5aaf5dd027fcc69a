#include "runner/output_directory.h"

#include <fmt/core.h>
#include <sys/file.h>
#include <toml++/toml.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "history/history_tables.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view marker_name = ".twinrender-output";
constexpr std::array<std::string_view, 3> scenario_table_names{"sites", "waypoints", "taps"};

/// Returns the existing paths that a run may have written, except for report.json.
std::vector<fs::path> list_results(const OutputLayout& layout) {
  std::vector<fs::path> paths{layout.get_report_page_path(), layout.get_cluster_directory(), layout.get_scenario_path(),
                              layout.get_history_directory() / "faults.csv",
                              layout.get_history_directory() / "site_load.csv"};
  const auto add_files = [&](const fs::path& directory, std::string_view prefix, std::string_view suffix) {
    std::ranges::move(list_files(directory, prefix, suffix), std::back_inserter(paths));
  };
  for (const std::string_view prefix : {"logic-", "edge-", "loadgen-"}) {
    add_files(layout.get_log_directory(), prefix, ".log");
  }
  for (const std::string_view prefix : player_table_prefixes) {
    add_files(layout.get_history_directory(), prefix, ".csv");
  }
  add_files(layout.get_summary_directory(), "", ".bin");
  add_files(layout.get_host_directory(), "result-", ".json");
  add_files(layout.get_host_directory(), "site_load-", ".csv");
  for (const std::string_view table : scenario_table_names) {
    paths.push_back(layout.get_scenario_path().replace_filename(fmt::format("{}.csv", table)));
  }
  std::erase_if(paths, [](const fs::path& path) { return !fs::exists(path); });
  return paths;
}

}  // namespace

OutputDirectory::OutputDirectory(const fs::path& path) : OutputLayout{fs::absolute(path)} {
  const fs::path marker_path = root / marker_name;
  if (const std::vector<fs::path> results = list_results(*this); !results.empty() && !fs::exists(marker_path)) {
    throw InputError(fmt::format("{} was not written by a run and would be replaced; choose another output directory",
                                 results.front().string()));
  }
  std::error_code error;
  fs::create_directories(root, error);
  marker_.reset(std::fopen(marker_path.c_str(), "ae"));
  if (!marker_) {
    throw InputError(fmt::format("{}: cannot write to the output directory: {}", path.string(),
                                 error ? error.message() : std::generic_category().message(errno)));
  }
  if (flock(fileno(marker_.get()), LOCK_EX | LOCK_NB) != 0) {
    throw InputError(fmt::format("{}: another run is using the output directory", path.string()));
  }
}

void OutputDirectory::remove_results(const fs::path& scenario_path) const {
  const std::vector<fs::path> results = list_results(*this);
  if (std::ranges::any_of(results, [&](const fs::path& path) { return fs::equivalent(path, scenario_path); })) {
    throw InputError(
        fmt::format("{} is a result in the output directory; choose another output directory", scenario_path.string()));
  }
  fs::remove(get_report_path());
  for (const fs::path& path : results) {
    fs::remove_all(path);
  }
}

void OutputDirectory::copy_scenario(const fs::path& scenario_path) const {
  toml::table scenario = toml::parse_file(scenario_path.string());
  const fs::path directory = get_scenario_path().parent_path();
  fs::create_directories(directory);
  for (const std::string_view table : scenario_table_names) {
    if (auto* file_name = scenario[fmt::format("{}_file", table)].as_string()) {
      const fs::path source_path = scenario_path.parent_path() / file_name->get();
      *file_name = fmt::format("{}.csv", table);
      fs::copy_file(source_path, directory / file_name->get());
    }
  }
  write_text_file(get_scenario_path(), (std::ostringstream() << scenario << '\n').str());
}

void write_text_file(const fs::path& path, std::string_view text) {
  const fs::path partial_path = fs::path(path) += ".partial";
  fs::create_directories(path.parent_path());
  std::ofstream file(partial_path, std::ios::binary);
  if (!(file << text).flush()) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + partial_path.string());
  }
  fs::rename(partial_path, path);
}

}  // namespace twinrender
