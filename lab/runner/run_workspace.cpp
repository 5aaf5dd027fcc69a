#include "runner/run_workspace.h"

#include "daemon/keys.h"
#include "history/history_tables.h"
#include "protocol/errors.h"
#include "runner/child_process.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t copied_log_line_count = 20;
/// It has one short line per second, which shows when a run went wrong.
constexpr std::string_view load_generator_log_prefix = "loadgen-";

}  // namespace

RunWorkspace::RunWorkspace(const RunSettings& settings, const OutputLayout& output)
    : output_log_directory_(output.get_log_directory()) {
  if (const std::optional<DistributedRunSettings>& distributed = settings.distributed) {
    const std::string name = fmt::format("twinrender-{}-{}", distributed->start_unix_us / 1'000'000,
                                         distributed->hosts[distributed->host_index].name);
    root_ = fs::temp_directory_path() / name;
    log_directory_ = root_ / "logs";
    cluster_directories_ = {fs::absolute(distributed->keys_directory),
                            fs::absolute(distributed->data_directory) / (name + "-data"), root_};
    if (!distributed->should_resume && fs::exists(cluster_directories_.data_directory)) {
      throw InputError(fmt::format("{} holds an earlier start of this run; pass --resume or another --start-unix-s",
                                   cluster_directories_.data_directory.string()));
    }
    std::ignore = load_admin_secret(distributed->keys_directory);  // Fails before anything is created.
  } else {
    root_ = output.get_cluster_directory();
    log_directory_ = output_log_directory_;
    cluster_directories_ = {root_ / "keys", root_ / "data", root_};
    should_remove_ = true;
    generate_keys(cluster_directories_.keys_directory);
  }
  fs::create_directories(root_);
  // Fails if another user created the directory in the shared temporary directory first.
  fs::permissions(root_, fs::perms::owner_all);
  fs::create_directories(cluster_directories_.data_directory);
}

RunWorkspace::~RunWorkspace() {
  if (should_remove_) {
    std::error_code ignored_error;
    fs::remove_all(cluster_directories_.data_directory, ignored_error);
    fs::remove_all(root_, ignored_error);
  }
}

void RunWorkspace::finish(bool should_copy_all) {
  if (log_directory_ != output_log_directory_) {
    fs::create_directories(output_log_directory_);
    for (const fs::path& path : list_files(log_directory_, "", ".log")) {
      const fs::path copy_path = output_log_directory_ / path.filename();
      if (should_copy_all || path.filename().string().starts_with(load_generator_log_prefix)) {
        fs::copy_file(path, copy_path, fs::copy_options::overwrite_existing);
      } else {
        write_text_file(copy_path, read_last_lines(path, copied_log_line_count) + '\n');
      }
    }
  }
  should_remove_ = true;
}

}  // namespace twinrender
