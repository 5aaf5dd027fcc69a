#include "runner/output_directory.h"

#include <gtest/gtest.h>
#include <toml++/toml.h>

#include <fstream>
#include <sstream>

#include "history/previous_results.h"
#include "protocol/errors.h"
#include "support/temporary_directory.h"

namespace twinrender {
namespace {

std::string read_file(const std::filesystem::path& path) {
  return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
}

void write_files(const std::filesystem::path& root, std::span<const char* const> names, std::string_view text) {
  for (const char* name : names) {
    write_text_file(root / name, text);
  }
}

void expect_files(const std::filesystem::path& root, std::span<const char* const> names, std::string_view text) {
  for (const char* name : names) {
    EXPECT_EQ(read_file(root / name), text) << root / name;
  }
}

TEST(OutputDirectory, keeps_earlier_results_in_place_until_a_run_has_finished_and_then_beside_it) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  const std::array results{"report.json", "logs/edge-a.log", "history/frames-local-7.csv", "summaries/local.bin",
                           "history/scenario/scenario.toml"};
  const std::array other_files{"scenario.toml", "logs/notes.log", "history/notes.csv", "keys/token.key", "previous-1"};
  write_files(root, other_files, "user");
  const OutputDirectory output(root);
  ASSERT_EQ(output.begin_run(root / "scenario.toml").root, root);
  write_files(root, results, "first");
  EXPECT_THROW(std::ignore = output.begin_run(output.get_scenario_path()), InputError);

  write_files(output.begin_run(root / "scenario.toml").root, results, "interrupted");
  const OutputLayout run = output.begin_run(root / "scenario.toml");
  write_files(run.root, results, "second");
  expect_files(root, results, "first");
  output.publish_run(run);
  expect_files(root, results, "second");
  expect_files(root / "previous-2", results, "first");
  expect_files(root / "unfinished-1", results, "interrupted");
  expect_files(root, other_files, "user");
  EXPECT_FALSE(std::filesystem::exists(run.root));
}

TEST(OutputDirectory, refuses_a_directory_with_foreign_files_named_like_results) {
  for (const char* name : {"summaries/thesis.bin", "report.json"}) {
    const TemporaryDirectory directory;
    write_text_file(directory.get_path() / name, "");
    EXPECT_THROW(OutputDirectory{directory.get_path()}, InputError) << name;
  }
}

TEST(OutputDirectory, copies_every_file_that_a_scenario_names) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  write_text_file(root / "a/drive.csv", "a");
  write_text_file(root / "b/drive.csv", "b");
  write_text_file(root / "scenario.toml",
                  "[link.uplink]\nround_trip_file = 'a/drive.csv'\n[[link_events]]\nround_trip_file = 'b/drive.csv'\n");
  const OutputLayout output{root / "out"};
  output.copy_scenario(root / "scenario.toml");
  const toml::table copy = toml::parse_file(output.get_scenario_path().string());
  const auto read_named_file = [&](std::string_view key) {
    return read_file(output.get_scenario_path().replace_filename(copy.at_path(key).value_or("")));
  };
  EXPECT_EQ(read_named_file("link.uplink.round_trip_file"), "a");
  EXPECT_EQ(read_named_file("link_events[0].round_trip_file"), "b");
}

TEST(PreviousFile, gets_an_unused_name) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "handover.png";
  for (const char* text : {"first", "second"}) {
    write_text_file(path, text);
    keep_previous_file(path);
  }
  EXPECT_EQ(read_file(directory.get_path() / "handover.previous-1.png"), "first");
  EXPECT_EQ(read_file(directory.get_path() / "handover.previous-2.png"), "second");
}

TEST(OutputDirectory, belongs_to_one_run_at_a_time) {
  const TemporaryDirectory directory;
  std::optional<OutputDirectory> first(directory.get_path());
  EXPECT_THROW(OutputDirectory{directory.get_path()}, InputError);
  first.reset();
  EXPECT_NO_THROW(OutputDirectory{directory.get_path()});
}

}  // namespace
}  // namespace twinrender
