#include "runner/output_directory.h"

#include <fmt/core.h>
#include <sys/file.h>
#include <toml++/toml.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <map>
#include <sstream>

#include "config/input_file.h"
#include "history/history_tables.h"
#include "history/previous_results.h"
#include "protocol/errors.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view marker_name = ".twinrender-output";

/// Returns the existing paths that a run may have written. The report is last.
std::vector<fs::path> list_results(const OutputLayout& layout) {
  std::vector<fs::path> paths{layout.get_report_page_path(),
                              layout.get_cluster_directory(),
                              layout.get_scenario_path().parent_path(),
                              layout.get_history_directory() / "faults.csv",
                              layout.get_history_directory() / "site_load.csv",
                              layout.get_history_directory() / "failures.csv"};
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
  paths.push_back(layout.get_report_path());
  std::erase_if(paths, [](const fs::path& path) { return !fs::exists(fs::symlink_status(path)); });
  return paths;
}

/// Calls visit with NAME and the value of every key NAME_file, at any depth.
// NOLINTNEXTLINE(misc-no-recursion): load_scenario() has accepted the file, which bounds its depth.
void visit_file_keys(toml::table& table, const std::function<void(std::string_view, std::string&)>& visit) {
  constexpr std::string_view suffix = "_file";
  for (auto&& [key, value] : table) {
    if (toml::table* child = value.as_table()) {
      visit_file_keys(*child, visit);
    } else if (value.is_array_of_tables()) {
      for (toml::node& element : *value.as_array()) {
        visit_file_keys(*element.as_table(), visit);
      }
    } else if (auto* file_name = value.as_string(); file_name != nullptr && key.str().ends_with(suffix)) {
      visit(key.str().substr(0, key.length() - suffix.size()), file_name->get());
    }
  }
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

OutputLayout OutputDirectory::begin_run(const fs::path& scenario_path) const {
  const std::vector<fs::path> results = list_results(*this);
  const fs::path scenario_directory = fs::absolute(scenario_path).parent_path();
  if (std::ranges::any_of(results, [&](const fs::path& path) {
        return fs::equivalent(path, scenario_path) || fs::equivalent(path, scenario_directory);
      })) {
    throw InputError(
        fmt::format("{} is a result in the output directory; choose another output directory", scenario_path.string()));
  }
  return {results.empty() ? root : create_numbered_directory(root, "unfinished")};
}

void OutputDirectory::publish_run(const OutputLayout& run) const {
  if (run.root == root) {
    return;
  }
  keep_previous_results(list_results(*this), root);
  move_paths(list_results(run), run.root, root);
  // A directory that still holds a file stays.
  for (const fs::path& directory : {run.get_log_directory(), run.get_summary_directory(), run.get_host_directory(),
                                    run.get_history_directory(), run.root}) {
    std::error_code ignored_error;
    fs::remove(directory, ignored_error);
  }
}

void OutputLayout::copy_scenario(const fs::path& scenario_path) const {
  toml::table scenario = toml::parse_file(scenario_path.string());
  const fs::path directory = get_scenario_path().parent_path();
  fs::create_directories(directory);
  std::map<std::string, std::string> copy_names;
  visit_file_keys(scenario, [&](std::string_view stem, std::string& file_name) {
    std::string& copy_name = copy_names[file_name];
    if (copy_name.empty()) {
      copy_name = fmt::format("{}.csv", stem);
      if (fs::exists(directory / copy_name)) {
        copy_name = fmt::format("{}-{}.csv", stem, copy_names.size());
      }
      fs::copy_file(scenario_path.parent_path() / file_name, directory / copy_name);
    }
    file_name = copy_name;
  });
  write_text_file(get_scenario_path(), (std::ostringstream() << scenario << '\n').str());
}

std::uint64_t compute_scenario_digest(const fs::path& scenario_path) {
  const auto hash_text = [](const std::string& text) { return hash_bytes(Bytes(text.begin(), text.end())); };
  toml::table scenario = toml::parse_file(scenario_path.string());
  visit_file_keys(scenario, [&](std::string_view /*stem*/, std::string& file_name) {
    file_name = std::to_string(hash_text(
        read_input_file(scenario_path.parent_path() / file_name, std::numeric_limits<std::uintmax_t>::max())));
  });
  std::ostringstream text;
  text << toml::json_formatter(scenario);
  return hash_text(text.str());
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
