#include "runner/child_process.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include "support/temporary_directory.h"

namespace twinrender {
namespace {

TEST(SpawnProcess, returns_after_prepare_child) {
  const TemporaryDirectory directory;
  const std::filesystem::path marker_path = directory.get_path() / "marker";
  const pid_t pid = spawn_process({"/bin/true"}, directory.get_path() / "log",
                                  [&] { return usleep(200'000) == 0 && mkdir(marker_path.c_str(), 0700) == 0; });
  ASSERT_GT(pid, 0);
  EXPECT_TRUE(std::filesystem::exists(marker_path));
  int status = -1;
  EXPECT_EQ(waitpid(pid, &status, 0), pid);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace twinrender
