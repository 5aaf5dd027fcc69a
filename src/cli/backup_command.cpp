// The commands backup and restore.
#include <future>
#include <sstream>

#include "cli/config_option.h"
#include "cli/interrupt_notice.h"
#include "cli/timeout_option.h"
#include "config/input_file.h"
#include "daemon/admin_paths.h"
#include "daemon/backup_service.h"
#include "daemon/build_id.h"
#include "daemon/cluster_admin.h"
#include "daemon/node_conditions.h"
#include "logic/backup/backup_migration.h"
#include "logic/state/rules_chain.h"
#include "runtime/descriptor.h"
#include "runtime/system_random.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

constexpr Duration keepalive_interval = 500ms;
constexpr std::size_t file_piece_size = 8U << 20U;

void check_new_file(const fs::path& path) {
  if (fs::exists(fs::symlink_status(path))) {
    throw InputError(fmt::format("{} exists, and nothing was changed. Choose another name", path.string()));
  }
}

/// Returns the file that --force replaces: path, or the target of a symbolic link, which need not exist.
fs::path resolve_replaceable_path(fs::path path) {
  // exists() throws for a cycle of links.
  if (fs::exists(path) && !fs::is_regular_file(path)) {
    throw InputError(fmt::format("{} is not a regular file, and nothing was changed", path.string()));
  }
  while (fs::is_symlink(path)) {
    path = path.parent_path() / fs::read_symlink(path);
  }
  return path;
}

void check_writable_directory(const fs::path& directory) {
  if (access(directory.c_str(), W_OK | X_OK) != 0) {
    throw InputError(
        fmt::format("the replaced world cannot be saved in {}: {}. Nothing was changed. Choose a file with --save",
                    directory.string(), std::generic_category().message(errno)));
  }
}

/// Throws if path exists. A file system may lack both RENAME_NOREPLACE and hard links.
void rename_without_replacing(const fs::path& temporary_path, const fs::path& path) {
  if (renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) != 0 &&
      link(temporary_path.c_str(), path.c_str()) != 0) {
    std::ignore = Descriptor(path, O_WRONLY | O_CREAT | O_EXCL, 0600);
    fs::rename(temporary_path, path);
  }
}

/// The name with tick alone may exist: from an interrupted command, or from a restore into another new cluster.
fs::path choose_replaced_path(const fs::path& backup_path, Tick tick) {
  const std::string stem = fmt::format("{}.replaced-{}", backup_path.string(), tick);
  fs::path path = stem;
  for (int number = 1; fs::exists(fs::symlink_status(path)); ++number) {
    path = number == 1 ? stem + ".copy" : fmt::format("{}.copy{}", stem, number);
  }
  return path;
}

/// Verifies and writes a backup in pieces. The file appears only when it is complete and durable, and only its owner
/// can read it.
class BackupFileWriter {
 public:
  explicit BackupFileWriter(const fs::path& path)
      : path_(path),
        temporary_path_(fmt::format("{}.{:08x}.tmp", path.string(), SystemRandom().draw<std::uint32_t>())),
        file_(temporary_path_, O_WRONLY | O_CREAT | O_EXCL, 0600) {}
  BackupFileWriter(const BackupFileWriter&) = delete;
  BackupFileWriter& operator=(const BackupFileWriter&) = delete;
  ~BackupFileWriter() { unlink(temporary_path_.c_str()); }

  void append_bytes(ByteView bytes) {
    decoder_.decode_bytes(bytes);
    size_ += bytes.size();
    buffer_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (buffer_.size() >= file_piece_size) {
      file_.write_contents(buffer_);
      buffer_.clear();
    }
  }

  /// Returns the tick of the backup, which must be expected_tick if that is present.
  Tick finish_file(bool should_replace, std::optional<Tick> expected_tick) {
    const Backup backup = decoder_.finish_decoding();
    if (expected_tick.value_or(backup.tick) != backup.tick) {
      throw std::runtime_error(
          fmt::format("another command has saved that world, and has restored again at tick={}", backup.tick));
    }
    file_.write_contents(buffer_);
    if (should_replace) {
      fs::rename(temporary_path_, path_);
    } else {
      rename_without_replacing(temporary_path_, path_);
    }
    Descriptor(fs::absolute(path_).parent_path(), O_RDONLY).sync_to_disk();
    fmt::print("{} holds tick {} of cluster {}: {} sessions, rules version {}, {} bytes\n", path_.string(), backup.tick,
               format_cluster_id(backup.cluster_id), backup.session_count, backup.rules_version, size_);
    std::fflush(stdout);
    return backup.tick;
  }

 private:
  fs::path path_;
  fs::path temporary_path_;
  Descriptor file_;
  BackupDecoder decoder_;
  std::string buffer_;
  std::size_t size_ = 0;
};

/// Saves the backup at endpoint, and returns its tick. See BackupFileWriter::finish_file().
Tick save_backup(const ClusterAdmin& admin, const char* endpoint, const fs::path& path, bool should_replace,
                 Duration timeout, std::optional<Tick> expected_tick = std::nullopt) {
  std::size_t state_size = 0;
  std::optional<Tick> tick;
  const auto fetch_file = [&](const AdminClient& client) {
    // An interrupted wait for the first byte leaves no file.
    std::optional<BackupFileWriter> writer;
    const auto get_writer = [&]() -> BackupFileWriter& { return writer ? *writer : writer.emplace(path); };
    client.fetch_backup(endpoint, state_size, [&](ByteView bytes) { get_writer().append_bytes(bytes); });
    tick = get_writer().finish_file(should_replace, expected_tick);
  };
  const auto is_done = [&](const LogicStatus& leader) {
    state_size = leader.replica.state_size;
    return tick.has_value();
  };
  admin.repeat_on_leader(fetch_file, is_done, timeout, "no backup has completed");
  return tick.value();
}

void save_replaced_world(const ClusterAdmin& admin, const fs::path& path, bool should_replace, Duration timeout,
                         std::optional<Tick> expected_tick = std::nullopt) {
  const Tick tick = save_backup(admin, admin_paths::replaced_world, path, should_replace, timeout, expected_tick);
  admin.repeat_on_leader([&](const AdminClient& client) { client.release_replaced_world(tick); },
                         [&](const LogicStatus& leader) { return leader.replica.replaced_world_tick != tick; },
                         timeout);
}

/// A backup file whose checksum has been verified.
struct VerifiedBackup {
  std::unique_ptr<std::istream> stream;
  std::size_t size = 0;
  Backup header;
};

/// Passes the whole stream to consume in pieces.
void read_pieces(std::istream& stream, const std::function<void(ByteView)>& consume) {
  stream.seekg(0);
  for (Bytes piece(file_piece_size); stream;) {
    const std::streamsize size = stream.read(reinterpret_cast<char*>(piece.data()), std::ssize(piece)).gcount();
    consume(ByteView(piece).first(static_cast<std::size_t>(size)));
  }
  stream.clear();
}

VerifiedBackup open_backup_file(const fs::path& path) {
  VerifiedBackup file{
      std::make_unique<std::ifstream>(open_input_file(path, std::numeric_limits<std::uintmax_t>::max()))};
  BackupDecoder decoder;
  read_pieces(*file.stream, [&](ByteView piece) {
    decoder.decode_bytes(piece);
    file.size += piece.size();
  });
  file.header = decoder.finish_decoding();
  return file;
}

/// Converts a backup of earlier rules to the leader's, if this program is the leader's build. The versions prove
/// nothing, since a corrected migration may keep its version. Otherwise the leader converts it, and applies no entry
/// while migrate_state() runs.
void convert_rules(VerifiedBackup& file, const Game& game, const LogicStatus& leader) {
  const RulesChain rules(game.get_logic());
  const RulesVersion version = leader.replica.rules_version;
  if (leader.build_id.empty() || leader.build_id != compute_build_id() ||
      file.header.game_name != game.get_profile().name || file.header.rules_version >= version ||
      rules.find_rules(file.header.rules_version) == nullptr || rules.find_rules(version) == nullptr) {
    return;
  }
  ByteRope bytes;
  read_pieces(*file.stream, [&](ByteView piece) { bytes.append_bytes(piece); });
  bytes = encode_backup(migrate_backup(decode_backup(bytes), game, version, leader.statistics.applied_tick,
                                       leader.replica.format_version));
  auto stream = std::make_unique<std::stringstream>();
  bytes.visit_pieces(
      [&](ByteView piece) { stream->write(reinterpret_cast<const char*>(piece.data()), std::ssize(piece)); });
  file.stream = std::move(stream);
  file.size = bytes.size();
}

/// Stages the file on a new leader, while the log retains the parts that earlier leaders have sent.
void restage_restore(const AdminClient& client, std::uint64_t restore_id, bool allows_other_cluster,
                     VerifiedBackup& file) {
  std::future<void> staging = std::async(
      std::launch::async, [&] { client.stage_restore(restore_id, allows_other_cluster, *file.stream, file.size); });
  while (staging.wait_for(keepalive_interval) != std::future_status::ready) {
    try {
      client.continue_restore(restore_id);
    } catch (const AdminError&) {
      continue;  // The leader refuses it until the file is staged.
    }
  }
  staging.get();
}

/// Returns the tick at which the world was replaced.
Tick submit_restore(const ClusterAdmin& admin, VerifiedBackup& file, bool allows_other_cluster, Duration timeout) {
  const std::uint64_t restore_id = SystemRandom().draw<std::uint64_t>() | 1U;
  std::optional<std::uint64_t> restore_count;
  std::optional<std::uint64_t> staged_term;
  LogicStatus leader;
  const auto send_request = [&](const AdminClient& client) {
    if (!staged_term) {
      client.stage_restore(restore_id, allows_other_cluster, *file.stream, file.size);
      staged_term = leader.consensus.term;
    }
    try {
      if (staged_term != leader.consensus.term) {
        restage_restore(client, restore_id, allows_other_cluster, file);
        staged_term = leader.consensus.term;
      }
      client.continue_restore(restore_id);
    } catch (const NodeUnavailableError& error) {
      // A large restore takes minutes, which one unanswered request should not waste.
      fmt::print(stderr, "{}; retrying\n", error.what());
    }
  };
  const auto is_done = [&](const LogicStatus& status) {
    leader = status;
    restore_count = restore_count.value_or(status.replica.restore_count);
    return status.replica.restore_count > *restore_count;
  };
  install_interrupt_notice();
  try {
    admin.repeat_on_leader(send_request, is_done, timeout, "the restore has not completed");
  } catch (const AdminError& error) {
    throw AdminError(staged_term ? fmt::format("{}\n{}", error.what(), unknown_outcome_text) : error.what());
  }
  if (leader.replica.last_restore_id != restore_id && leader.replica.restore_count > restore_count.value() + 1) {
    throw std::runtime_error("several restores have completed meanwhile. This one may be among them, but not the last");
  }
  if (leader.replica.last_restore_id != restore_id || leader.replica.last_restore_tick == 0) {
    throw std::runtime_error("the log refused the backup, or another restore completed first");
  }
  return leader.replica.last_restore_tick;
}

void restore_backup(const ClusterAdmin& admin, const Game& game, const fs::path& path, const fs::path& save_path,
                    bool allows_other_cluster, const CLI::Option* timeout_option) {
  const Duration timeout = get_timeout(timeout_option);
  VerifiedBackup file = open_backup_file(path);
  const Backup& backup = file.header;
  const LogicStatus leader = admin.query_leader(timeout);
  if (const auto mismatch = find_cluster_mismatch(backup, leader.consensus.cluster_id, leader.statistics);
      mismatch && !allows_other_cluster) {
    throw InputError(fmt::format("{}: {}", path.string(), *mismatch));
  }
  check_new_file(save_path);
  check_writable_directory(fs::absolute(save_path.empty() ? path : save_path).parent_path());
  if (const Tick earlier_tick = leader.replica.replaced_world_tick; earlier_tick != 0) {
    save_replaced_world(admin, choose_replaced_path(path, earlier_tick), false, timeout, earlier_tick);
  }
  convert_rules(file, game, leader);
  const Duration transfer_time =
      from_seconds(timeout_option->empty() ? static_cast<double>(file.size) / restore_rate_min : 0);
  const Tick tick = submit_restore(admin, file, allows_other_cluster, timeout + transfer_time);
  try {
    save_replaced_world(admin, save_path.empty() ? choose_replaced_path(path, tick) : save_path, false, timeout, tick);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}\nThe backup is restored at tick {}. The cluster retains a replaced world "
                    "until `twinrender backup --replaced FILE` or the next restore saves it",
                    error.what(), tick));
  }
  fmt::print("the world of tick {} is restored at tick {}\n", backup.tick, tick);
}

}  // namespace

void add_backup_commands(CLI::App& app, CommandContext& context) {
  CLI::App* backup = app.add_subcommand("backup", "Save the world of a running cluster to a file");
  set_config_callback(
      *backup,
      [path = backup->add_option("file", "The new file")->required(),
       force = backup->add_flag("--force")->description("Replace the file if it exists"),
       replaced =
           backup->add_flag("--replaced")->description("Save the world that an interrupted restore has replaced"),
       timeout = add_timeout_option(*backup, 60)](const ClusterConfig& config) {
        const ClusterAdmin admin(config);
        fs::path output_path = path->as<std::string>();
        if (force->as<bool>()) {
          output_path = resolve_replaceable_path(output_path);
        } else {
          check_new_file(output_path);
        }
        if (replaced->as<bool>()) {
          save_replaced_world(admin, output_path, force->as<bool>(), get_timeout(timeout));
        } else {
          save_backup(admin, admin_paths::backup, output_path, force->as<bool>(), get_timeout(timeout));
        }
      });

  CLI::App* restore = app.add_subcommand("restore", "Replace the world of a running cluster by a backup, and save it");
  const CLI::Option* path = restore->add_option("file", "The backup")->required();
  const CLI::Option* save_path =
      restore->add_option("--save", "The new file for the replaced world; default: FILE.replaced-TICK")
          ->type_name("FILE");
  const CLI::Option* allows_other_cluster =
      restore->add_flag("--allow-other-cluster")
          ->description("Accept another cluster's backup although this world is not empty");
  const CLI::Option* timeout = add_timeout_option(*restore, 300);
  restore->get_option("--timeout")->description("Fail after this time; the default grows by 5 s per MB of the backup");
  set_config_callback(*restore, [=, &context](const ClusterConfig& config) {
    restore_backup(ClusterAdmin(config), context.game, path->as<std::string>(), save_path->as<std::string>(),
                   allows_other_cluster->as<bool>(), timeout);
  });
}

}  // namespace twinrender
