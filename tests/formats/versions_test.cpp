#include <gmock/gmock.h>

#include <fstream>

#include "formats/layout_writer.h"
#include "logic/backup/backup_file.h"
#include "logic/consensus/storage_format.h"
#include "protocol/datagram.h"
#include "protocol/handshake_messages.h"
#include "support/logic_script.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

struct Format {
  std::string name;
  std::string version;
  std::string layout;
};

struct StoredBackup {
  Backup header;
  Bytes snapshot;

  static void visit_fields(auto& self, auto& visit) { visit(self.header, self.snapshot); }
};

/// A snapshot has private and raw records, which only its size reveals. A later format than 8 is the
/// minor part of its version.
Format describe_snapshot(FormatVersion format_version) {
  LogicScript script;
  script.format_version = format_version;
  script.apply_commands({RegisterSiteCommand{.site = {.id = "a"}, .boot_id = 10}, make_join(1, 10), make_join(2, 10)});
  script.apply_commands({make_tap(1, 1), CloseCommand{2, 1}, ReportStallsCommand{.boot_id = 10, .request_tick = 1}});
  const Bytes snapshot = script.state.save_snapshot();
  return {"logic_snapshot",
          std::to_string(decode_message<std::uint32_t>(snapshot).value()) +
              (format_version > tagged_entry_version_min ? fmt::format(".{}", format_version) : ""),
          describe_layout<Session, SiteDescriptor>() + std::to_string(snapshot.size())};
}

std::vector<Format> list_formats() {
  constexpr std::size_t backup_version_offset = 4;
  constexpr std::size_t record_version_offset = 12;
  std::vector<Format> formats{
      {"client_protocol", std::to_string(client_protocol_versions.max),
       describe_layout<DatagramHeader, SessionCredentials>()},
      {"feed_protocol", std::to_string(feed_protocol_versions.max),
       describe_layout<FeedInput, CellChange>() + std::to_string(sizeof(Entity))},
      {"storage_records", std::to_string(encode_log_record(1, SegmentHeader{}).at(record_version_offset)),
       describe_layout<LogRecord, SnapshotView, IdentityFile, IncarnationFile, FoundingEntry>()},
      describe_snapshot(tagged_entry_version_min),
      describe_snapshot(tick_entry_version),
      {"backup", std::to_string(encode_backup({}).copy_bytes().at(backup_version_offset)),
       describe_layout<StoredBackup>()}};
  Format program{"program", PROGRAM_VERSION};
  for (const Format& format : formats) {
    program.layout += format.version + " ";
  }
  formats.push_back(program);
  return formats;
}

TEST(FormatVersions, change_with_the_layout) {
  std::ifstream file(VERSIONS_PATH);
  const std::string versions(std::istreambuf_iterator<char>(file), {});
  for (const Format& format : list_formats()) {
    const std::string prefix = fmt::format("\n{} {} ", format.name, format.version);
    const std::string row =
        fmt::format("{}{:016x}\n", prefix, hash_bytes(Bytes(format.layout.begin(), format.layout.end())));
    EXPECT_TRUE(versions.find(row) != std::string::npos && versions.find(prefix) == versions.rfind(prefix))
        << VERSIONS_PATH " must have this row, and no other for its version:" << row;
  }
}

TEST(FormatVersions, layout_differs_for_any_nested_change) {
  using Layout = std::vector<std::optional<std::variant<LogPosition, bool>>>;
  using OtherField = std::vector<std::optional<std::variant<TermRecord, bool>>>;
  using OtherOrder = std::vector<std::optional<std::variant<bool, LogPosition>>>;
  EXPECT_NE(describe_layout<Layout>(), describe_layout<OtherField>());
  EXPECT_NE(describe_layout<Layout>(), describe_layout<OtherOrder>());
}

}  // namespace
}  // namespace twinrender
