#include "daemon/survivor_service.h"

#include <sys/stat.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <future>

#include "daemon/admin_client.h"
#include "daemon/admin_server.h"
#include "daemon/directory_location.h"
#include "daemon/keys.h"
#include "daemon/own_address.h"
#include "daemon/status_json.h"
#include "logic/consensus/membership.h"
#include "logic/consensus/survivor.h"
#include "logic/state/format_migration.h"
#include "runtime/file_disk.h"

namespace twinrender {
namespace {

using nlohmann::json;

constexpr const char* report_path = "/recovery/log";
constexpr const char* fence_path = "/recovery/fence";
constexpr const char* found_path = "/recovery/found";
constexpr const char* finish_path = "/recovery/finish";
/// A request includes several syncs.
constexpr Duration request_timeout = 30s;

/// Release 0.6.0 halts at an entry of this version.
constexpr FormatVersion joint_removal_version_min = 9;

/// Returns zeros if no entry follows the snapshot.
std::pair<Tick, FormatVersion> find_last_tick_and_version(const MemoryLog& log) {
  for (LogIndex index = log.get_last_index(); index > log.get_base_index(); --index) {
    if (const EntryView entry = log.get_entry(index); entry.kind == EntryKind::command) {
      Bytes migrated_commands;
      const TickEntry decoded = decode_entry(entry.data, migrated_commands).value_or(TickEntry{.version = 0});
      return {decoded.tick, decoded.version};
    }
  }
  return {};
}

/// Only their owner can read the files that a recovery writes.
std::filesystem::path check_owner(std::filesystem::path directory) {
  struct stat status{};
  if (::stat(directory.c_str(), &status) == 0 && status.st_uid != ::geteuid()) {
    throw InputError(
        fmt::format("{} belongs to uid={}; run `recover` as that user", directory.string(), status.st_uid));
  }
  return directory;
}

/// A locked directory of log files.
class LogDirectory {
 public:
  LogDirectory(NodeId node_id, const std::filesystem::path& path)
      : node_id_(node_id), disk_(path, [this](DiskCompletion completion) {
          asio::post(io_context_, [this, completion = std::move(completion)] { completion_ = completion; });
        }) {}

  /// Discards the loaded log, so that the caller can move files.
  FileDisk& unload_log() {
    survivor_.reset();
    return disk_;
  }
  Survivor& load_log() {
    return survivor_ ? *survivor_ : survivor_.emplace(node_id_, disk_, [this] {
      io_context_.run_one();
      return completion_;
    });
  }

 private:
  NodeId node_id_;
  asio::io_context io_context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{io_context_.get_executor()};
  DiskCompletion completion_;
  FileDisk disk_;
  std::optional<Survivor> survivor_;
};

/// Offers the log that the node has archived for the configured cluster, until it has copied that cluster's log.
class LocalSurvivor final : public SurvivorHandle {
 public:
  LocalSurvivor(const ClusterConfig& cluster, const LogicConfig& node)
      : cluster_name_(cluster.name),
        path_(check_owner(node.data_directory)),
        archive_name_(format_archive_name(cluster.cluster_id)),
        directory_(node.id, path_) {
    if (FileDisk& disk = directory_.unload_log();
        std::filesystem::exists(path_ / archive_name_) &&
        read_incarnation_file(disk).value_or(IncarnationFile{}).successor_id == cluster.cluster_id) {
      // An interruption has divided the log between both directories.
      apply_recovery_result(disk, cluster.cluster_id);
    }
    lacks_origin_stamp_ = std::filesystem::exists(path_ / identity_file_name) &&
                          !directory_.unload_log().has_origin_stamp(identity_file_name);
    if (!directory_.load_log().has_own_log() &&
        std::filesystem::exists(path_ / archive_name_ / incarnation_file_name)) {
      archive_.emplace(node.id, path_ / archive_name_);
      defect_ = "was archived, and the node has no complete copy of the recovered one";
    }
  }

  void check_for_move(const LogicConfig& node) {
    const Member* listed = find_member(directory_.load_log().get_log().get_latest_members(), node.id);
    if (may_have_left_directory(node, listed != nullptr ? listed->address : node.address)) {
      defect_ = fmt::format("may be left from the move to address={} (run `recover --serve {}` there)", node.address,
                            node.id);
    }
  }

  SurvivorReport read_report() override {
    const Survivor& survivor = (archive_ ? *archive_ : directory_).load_log();
    const auto [last_tick, version] = find_last_tick_and_version(survivor.get_log());
    SurvivorReport report{cluster_name_, survivor.describe_log(), last_tick};
    report.log.permits_earlier_leader = version < joint_removal_version_min;
    if (!defect_.empty()) {
      report.log.defect = defect_;
    } else if (report.log.defect.empty() && lacks_origin_stamp_) {
      report.log.defect = "may be a copy, since its identity file is damaged or from before release 0.5.0";
    }
    return report;
  }
  [[nodiscard]] std::string describe_location() const override { return archive_ ? path_ / archive_name_ : path_; }
  void fence_log(const Fence& fence) override {
    if (archive_) {
      archive_->load_log().record_archive_defect();
      archive_.reset();
      FileDisk& disk = directory_.unload_log();
      disk.archive_files(fmt::format("incomplete-before-{:016x}", fence.successor_id), incarnation_file_name);
      disk.restore_archive(archive_name_, incarnation_file_name);
    }
    directory_.load_log().fence_log(fence);
  }
  void found_incarnation(Term founding_term, const Membership& members, ClusterId configured_id) override {
    directory_.load_log().found_incarnation(founding_term, members, configured_id);
  }

 private:
  std::string cluster_name_;
  std::string defect_;  ///< A SurvivorLog::defect that the files cannot show.
  bool lacks_origin_stamp_ = false;
  std::filesystem::path path_;
  std::string archive_name_;
  LogDirectory directory_;
  std::optional<LogDirectory> archive_;
};

class RemoteSurvivor final : public SurvivorHandle {
 public:
  RemoteSurvivor(const ClusterConfig& cluster, const LogicConfig& node)
      : cluster_(cluster),
        node_(node),
        client_(node.admin_address, load_admin_secret(cluster.keys_directory), request_timeout) {}

  SurvivorReport read_report() override {
    Bytes encoding;
    client_.fetch_backup(report_path, 0,
                         [&](ByteView bytes) { std::ranges::copy(bytes, std::back_inserter(encoding)); });
    const std::optional<SurvivorReport> report = decode_message<SurvivorReport>(encoding);
    if (!report || report->log.node_id != node_.id || report->cluster_name != cluster_.name) {
      throw InputError(fmt::format("admin_address={} does not serve node {} with cluster_name={:?} and this release",
                                   node_.admin_address, node_.id, cluster_.name));
    }
    return *report;
  }
  [[nodiscard]] std::string describe_location() const override { return node_.admin_address; }
  void fence_log(const Fence& fence) override {
    client_.send_command(fence_path, {{"cluster_id", fence.successor_id}, {"founder_id", fence.founder_id}});
  }
  void found_incarnation(Term founding_term, const Membership& members, ClusterId configured_id) override {
    client_.send_command(found_path, {{"term", founding_term}, {"members", members}, {"configured_id", configured_id}});
  }
  void finish_recovery() override { client_.send_command(finish_path, json::object()); }

 private:
  const ClusterConfig& cluster_;
  const LogicConfig& node_;
  AdminClient client_;
};

}  // namespace

std::unique_ptr<SurvivorHandle> open_survivor(const ClusterConfig& cluster, const LogicConfig& node) {
  try {
    auto survivor = std::make_unique<RemoteSurvivor>(cluster, node);
    std::ignore = survivor->read_report();
    return survivor;
  } catch (const NodeUnavailableError& error) {
    if (std::filesystem::is_directory(node.data_directory)) {
      auto survivor = std::make_unique<LocalSurvivor>(cluster, node);
      survivor->check_for_move(node);
      return survivor;
    }
    throw InputError(fmt::format(
        "node {0} is missing: {1}, and this machine has no {2}. Run `twinrender recover --serve {0}` on its machine, "
        "also if its disk is empty. If it will not return, delete its [[logic]] table from every configuration",
        node.id, error.what(), node.data_directory.string()));
  } catch (const AdminError& error) {
    throw InputError(fmt::format("stop node {} first, which seems to run: {}", node.id, error.what()));
  }
}

ClusterId serve_survivor(const ClusterConfig& cluster, const LogicConfig& node) {
  LocalSurvivor survivor(cluster, node);
  std::mutex mutex;
  ClusterId successor_id = 0;
  std::promise<ClusterId> result;
  const auto serialize = [&mutex](auto function) {
    return [&mutex, function](const auto&... arguments) {
      const std::lock_guard lock(mutex);
      return function(arguments...);
    };
  };
  const auto refuse = [](const auto&...) -> std::string {
    throw InputError("this is `twinrender recover --serve`, and the node is stopped");
  };
  const AdminRoutes routes{
      .is_ready = [] { return false; },
      .format_metrics = refuse,
      .get_status = refuse,
      .commands = {{fence_path, serialize([&](const json& body) {
                      successor_id = body.at("cluster_id");
                      survivor.fence_log({successor_id, body.at("founder_id")});
                    })},
                   {found_path, serialize([&](const json& body) {
                      survivor.found_incarnation(body.at("term"), body.at("members"), body.at("configured_id"));
                    })},
                   {finish_path, serialize([&](const json&) { result.set_value(successor_id); })}},
      .downloads = {{report_path, serialize([&] { return encode_message(survivor.read_report()); })}},
      .start_restore = refuse};
  const AdminServer server(resolve_own_address(node.admin_address), load_admin_secret(cluster.keys_directory), routes);
  fmt::print("node {} waits at {} for `twinrender recover`\n", node.id, node.admin_address);
  std::fflush(stdout);
  return result.get_future().get();
}

}  // namespace twinrender
