// The CSV files of a history directory. docs/definitions.md lists their columns.
#pragma once

#include <filesystem>

#include "history/records.h"

namespace twinrender {

/// Of the files that a HistoryRecorder writes.
inline constexpr std::array<std::string_view, 7> player_table_prefixes{
    "frames-", "inputs-", "handovers-", "join_refusals-", "traffic-", "blackouts-", "failures-"};
inline constexpr std::string_view site_load_header = "site_id,time_us,peak_instance_count,utilization";
inline constexpr std::array<std::string_view, 2> input_kind_names{"tap", "move"};

/// Returns the paths of the entries of directory that are named PREFIX*SUFFIX, sorted. A missing directory has none.
[[nodiscard]] std::vector<std::filesystem::path> list_files(const std::filesystem::path& directory,
                                                            std::string_view prefix, std::string_view suffix);

// The readers throw InputError with the file, line and cause.
void write_faults(const std::filesystem::path& path, std::span<const FaultRecord> faults);
[[nodiscard]] std::vector<FaultRecord> read_faults(const std::filesystem::path& path);
/// The failures table holds the violations of Promise::history that no other table shows.
void write_failures(const std::filesystem::path& path, std::span<const std::string> messages);
[[nodiscard]] std::vector<std::string> read_failures(const std::filesystem::path& path);
void write_site_loads(const std::filesystem::path& path, std::span<const SiteLoadRecord> site_loads);
[[nodiscard]] std::vector<SiteLoadRecord> read_site_loads(const std::filesystem::path& path);

}  // namespace twinrender
