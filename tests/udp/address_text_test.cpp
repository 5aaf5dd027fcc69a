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

TEST(AddressText, zero_padded_number_is_never_read_as_octal) {
  for (const char* text : {"127.000.000.010:1", "0127.0.0.1:1", "127.0.0.08:1", "127.010:1", "[127.0.0.010]:1"}) {
    EXPECT_THROW((void)split_address(text), InputError) << text;
    EXPECT_THROW((void)parse_numeric_address(text), InputError) << text;
  }
  EXPECT_THROW((void)resolve_address("127.0.0.010:1"), InputError);
  EXPECT_EQ(format_address(resolve_address("127.000.100.007:1")), "127.0.100.7:1");
  EXPECT_EQ(split_address("010.example:1").host, "010.example");
  EXPECT_EQ(format_address(parse_numeric_address("[2001:0db8::0010]:1")), "[2001:db8::10]:1");
}

}  // namespace
}  // namespace twinrender
