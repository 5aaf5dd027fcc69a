#include "runtime/address_text.h"

#include <gtest/gtest.h>

#include "protocol/errors.h"

namespace twinrender {
namespace {

TEST(AddressText, numeric_addresses_round_trip) {
  for (const char* text : {"127.0.0.1:0", "192.0.2.1:65535", "0.0.0.0:1", "[::1]:7000", "[2001:db8::1]:80"}) {
    const Address address = resolve_address(text);
    EXPECT_EQ(format_address(address), text);
    EXPECT_EQ(is_ipv4(address), text[0] != '[');
    EXPECT_EQ(from_socket_address(to_socket_address(address)), address);
  }
}

TEST(AddressText, name_prefers_ipv4) {
  EXPECT_EQ(format_address(resolve_address("localhost:9")), "127.0.0.1:9");
}

TEST(AddressText, malformed_address_is_an_input_error) {
  for (const char* text : {"", "127.0.0.1", ":80", "[]:80", "[::1]", "::1:80", "127.0.0.1:", "127.0.0.1:65536",
                           "127.0.0.1:-1", "127.0.0.1:80x"}) {
    EXPECT_THROW((void)resolve_address(text), InputError) << text;
  }
}

}  // namespace
}  // namespace twinrender
