#include "daemon/host_requirements.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <fstream>

#include "daemon/utilization_meter.h"
#include "runtime/address_text.h"
#include "support/temporary_directory.h"

namespace twinrender {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

auto is_warning(const char* resource, const char* message_part) {
  return AllOf(Field(&ResourceWarning::resource, resource), Field(&ResourceWarning::message, HasSubstr(message_part)));
}

TEST(HostRequirements, each_warning_names_the_available_and_the_needed_amount) {
  const EdgeSettings settings{.max_sessions = 1000, .worker_count = 2};
  EXPECT_THAT(
      list_resource_warnings(settings, {212'992, 0.3, 100}),
      ElementsAre(is_warning("socket_buffers", "212992 bytes, and max_sessions=1000 with worker_count=2 needs 1200000"),
                  is_warning("cpu", "0.30 cores, and worker_count=2"),
                  is_warning("bandwidth", "100 Mbit/s, and max_sessions=1000 needs 850")));
  EXPECT_THAT(list_resource_warnings(settings, {1'200'000, 2, 1000}), testing::IsEmpty());
  EXPECT_THAT(list_resource_warnings(settings, {1'200'000, 2, std::nullopt}), testing::IsEmpty());
  EXPECT_THAT(list_resource_warnings(settings, {1'200'000, 2, 1000}, false),
              ElementsAre(is_warning("bandwidth", "needs 3750")));
}

class HostMeasurement : public testing::Test {
 protected:
  void write_file(const std::string& name, const char* contents) const {
    const std::filesystem::path path = root.get_path() / name;
    create_directories(path.parent_path());
    std::ofstream(path) << contents;
  }

  TemporaryDirectory root;
};

TEST_F(HostMeasurement, utilization_covers_the_cores_of_the_affinity_and_counts_stolen_time_twice) {
  UtilizationMeter meter(root.get_path());
  const auto measure_utilization = [&](Duration time, std::string_view own_counts) {
    cpu_set_t cores;
    sched_getaffinity(0, sizeof cores, &cores);
    std::string text = "cpu  1 1 1 1 1 1 1 1 0 0\n";
    for (int index = 0; index < CPU_SETSIZE; ++index) {
      text += fmt::format("cpu{} {} 0 0\n", index, CPU_ISSET(index, &cores) ? own_counts : "9 0 0 9 0 0 0 0");
    }
    write_file("proc/stat", (text + "intr 5\n").c_str());
    return meter.take_utilization(TimePoint(time));
  };
  EXPECT_EQ(measure_utilization(1s, "0 0 0 0 0 0 0 0"), std::nullopt);
  EXPECT_EQ(measure_utilization(2s, "0 0 0 0 0 0 0 0"), std::nullopt);
  EXPECT_EQ(measure_utilization(3s, "100 0 0 100 0 0 0 0"), std::nullopt);
  EXPECT_NEAR(measure_utilization(4s, "130 0 0 160 10 0 0 0").value(), 0.3, 1e-6);
  EXPECT_EQ(measure_utilization(4050ms, "130 0 0 160 10 0 0 0"), std::nullopt);
  // 20% of lower priority, 50% idle and 15% stolen.
  EXPECT_NEAR(measure_utilization(5s, "145 20 0 210 10 0 0 15").value(), 0.45, 1e-6);
}

TEST_F(HostMeasurement, the_machine_and_each_cgroup_limit_the_available_memory) {
  write_file("proc/meminfo", "MemTotal: 9000 kB\nMemAvailable: 4000 kB\n");
  write_file("proc/self/status", "Name:\tedge\nRssAnon:\t 3 kB\n");
  write_file("proc/self/cgroup", "4:memory:/edge\n0::/edge.service\n");
  write_file("sys/fs/cgroup/edge.service/memory.max", "max\n");
  EXPECT_EQ(measure_memory(root.get_path()).available_bytes, 4000 * 1024);
  EXPECT_EQ(measure_memory(root.get_path()).resident_bytes, 3 * 1024U);
  write_file("sys/fs/cgroup/edge.service/memory.max", "9000\n");
  write_file("sys/fs/cgroup/edge.service/memory.stat", "anon 2000\nfile 6000\nshmem 500\n");
  EXPECT_EQ(measure_memory(root.get_path()).available_bytes, 6500);
  write_file("sys/fs/cgroup/memory/edge/memory.limit_in_bytes", "5000\n");
  write_file("sys/fs/cgroup/memory/edge/memory.stat", "total_cache 3000\ntotal_rss 1000\n");
  EXPECT_EQ(measure_memory(root.get_path()).available_bytes, 4000);
}

TEST_F(HostMeasurement, the_lowest_quota_of_the_cgroup_and_its_ancestors_limits_the_cores) {
  write_file("proc/self/cgroup", "1:name=systemd:/\n0::/system.slice/edge.service\n");
  write_file("sys/fs/cgroup/system.slice/edge.service/cpu.max", "max 100000\n");
  EXPECT_GE(measure_core_count(root.get_path()), 1);
  write_file("sys/fs/cgroup/system.slice/cpu.max", "30000 100000\n");
  EXPECT_EQ(measure_core_count(root.get_path()), 0.3);
}

TEST_F(HostMeasurement, a_cgroup_v1_quota_limits_the_cores) {
  write_file("proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/edge\n0::/\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/edge/cpu.cfs_period_us", "50000\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/edge/cpu.cfs_quota_us", "-1\n");
  EXPECT_GE(measure_core_count(root.get_path()), 1);
  write_file("sys/fs/cgroup/cpu,cpuacct/edge/cpu.cfs_quota_us", "15000\n");
  EXPECT_EQ(measure_core_count(root.get_path()), 0.3);
}

TEST_F(HostMeasurement, the_link_speed_is_that_of_the_bound_interface) {
  write_file("sys/class/net/lo/speed", "-1\n");
  EXPECT_EQ(find_link_mbit_per_s(resolve_address("127.0.0.1:0"), root.get_path()), std::nullopt);
  write_file("sys/class/net/lo/speed", "100\n");
  EXPECT_EQ(find_link_mbit_per_s(resolve_address("127.0.0.1:0"), root.get_path()), 100);
  EXPECT_EQ(find_link_mbit_per_s(resolve_address("[::]:0"), root.get_path()), 100);
  EXPECT_EQ(find_link_mbit_per_s(resolve_address("127.0.0.9:0"), root.get_path()), std::nullopt);
}

}  // namespace
}  // namespace twinrender
