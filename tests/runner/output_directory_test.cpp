#include "runner/output_directory.h"

#include <gtest/gtest.h>

#include "protocol/errors.h"
#include "support/temporary_directory.h"

namespace twinrender {
namespace {

TEST(OutputDirectory, removes_earlier_results_and_nothing_else) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  const std::array results{"report.json", "logs/edge-a.log", "history/frames-local-7.csv", "summaries/local.bin"};
  const std::array other_files{"scenario.toml", "logs/notes.log", "history/notes.csv", "keys/token.key"};
  for (const char* name : other_files) {
    write_text_file(root / name, "");
  }
  const OutputDirectory output(root);
  for (const char* name : results) {
    write_text_file(root / name, "");
  }
  EXPECT_THROW(output.remove_results(root / results[1]), InputError);
  output.remove_results(root / "scenario.toml");
  for (const char* name : results) {
    EXPECT_FALSE(std::filesystem::exists(root / name)) << name;
  }
  for (const char* name : other_files) {
    EXPECT_TRUE(std::filesystem::exists(root / name)) << name;
  }
}

TEST(OutputDirectory, refuses_a_directory_with_foreign_files_named_like_results) {
  const TemporaryDirectory directory;
  write_text_file(directory.get_path() / "summaries/thesis.bin", "");
  EXPECT_THROW(OutputDirectory{directory.get_path()}, InputError);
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
