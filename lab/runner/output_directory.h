#pragma once

#include <filesystem>
#include <memory>

namespace twinrender {

/// The paths in the output directory of `run` and `report`.
struct OutputLayout {
  std::filesystem::path root;

  [[nodiscard]] std::filesystem::path get_report_path() const { return root / "report.json"; }
  [[nodiscard]] std::filesystem::path get_report_page_path() const { return root / "report.html"; }
  [[nodiscard]] std::filesystem::path get_log_directory() const { return root / "logs"; }
  [[nodiscard]] std::filesystem::path get_summary_directory() const { return root / "summaries"; }
  [[nodiscard]] std::filesystem::path get_host_directory() const { return root / "hosts"; }
  [[nodiscard]] std::filesystem::path get_history_directory() const { return root / "history"; }
  [[nodiscard]] std::filesystem::path get_scenario_path() const { return root / "history/scenario/scenario.toml"; }
  /// Holds the keys, configuration and data of a one-machine run, until it ends.
  [[nodiscard]] std::filesystem::path get_cluster_directory() const { return root / "run-cluster"; }

  /// Copies the scenario and the files that it names to get_scenario_path(), for `check`.
  void copy_scenario(const std::filesystem::path& scenario_path) const;
};

/// Exclusive use of an output directory. A marker file shows that earlier results in it are this program's.
class OutputDirectory : public OutputLayout {
 public:
  /// Creates the directory. Throws InputError if that fails, if another run uses it, or if it has no marker and
  /// contains a file with the name of a result.
  explicit OutputDirectory(const std::filesystem::path& path);

  /// Returns where a new run writes: this directory if it holds no results, and otherwise a new unfinished-N in it,
  /// so that an interrupted run leaves them in place. Throws InputError if they include scenario_path.
  [[nodiscard]] OutputLayout begin_run(const std::filesystem::path& scenario_path) const;
  /// Moves the earlier results to a new previous-N, and those of run, from begin_run(), into their place.
  void publish_run(const OutputLayout& run) const;

 private:
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> marker_{nullptr, std::fclose};  ///< Holds the lock.
};

/// Replaces the file atomically. Throws if it cannot be written.
void write_text_file(const std::filesystem::path& path, std::string_view text);

/// Hashes the values of a valid scenario and the contents of the files that it names. Its copy has the same digest.
[[nodiscard]] std::uint64_t compute_scenario_digest(const std::filesystem::path& scenario_path);

}  // namespace twinrender
