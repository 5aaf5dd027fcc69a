#include "gateway/gateway_thread.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include "runtime/address_text.h"

namespace twinrender {
namespace {

int find_lowest_free_descriptor() {
  const int descriptor = dup(STDERR_FILENO);
  close(descriptor);
  return descriptor;
}

TEST(GatewayThread, leaks_no_descriptor_if_its_start_fails) {
  const Address address = parse_numeric_address("127.0.0.1:0");
  // UBSan needs two free descriptors for its first check of each polymorphic type.
  std::ignore = GatewayThread(std::make_unique<UdpSocket>(address), 1, {}).get_statistics();
  std::ignore = std::system_error(EMFILE, std::generic_category(), "poll").code();
  auto socket = std::make_unique<UdpSocket>(address);
  const int free_descriptor = find_lowest_free_descriptor();
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  // The first of the two descriptors for polling fits.
  const rlimit limit{static_cast<rlim_t>(free_descriptor) + 1, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_THROW(GatewayThread(std::move(socket), 1, {}), std::system_error);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  EXPECT_EQ(fcntl(free_descriptor, F_GETFD), -1);
}

}  // namespace
}  // namespace twinrender
