#include "gateway/stun.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "runtime/address_text.h"

namespace twinrender {
namespace {

Bytes parse_hex(const std::string& text) {
  const std::string bytes = absl::HexStringToBytes(text);
  return {bytes.begin(), bytes.end()};
}

// The vectors are those of RFC 5769.
constexpr std::string_view sample_password = "VOkJxbRl1RmTxUk/WvJxBt";

Bytes get_sample_request() {
  return parse_hex(
      "000100582112a442b7e7a701bc34d686fa87dfae802200105354554e207465737420636c69656e74002400046e0001ff"
      "80290008932ff9b151263b36000600096576746a3a68367659202020000800149aeaa70cbfd8cb56781ef2b5b2d3f249c1b571a2"
      "80280004e57a3bcf");
}

TEST(Stun, authenticates_a_request_and_no_change_of_it) {
  const Bytes datagram = get_sample_request();
  const BindingRequest request = parse_binding_request(datagram).value();
  EXPECT_EQ(request.username_fragment, "evtj");
  EXPECT_TRUE(is_authentic(request, sample_password));
  EXPECT_FALSE(is_authentic(request, "another password"));
  for (std::size_t index = 0; index < datagram.size() - 8; ++index) {
    Bytes changed = datagram;
    changed[index] ^= 1U;
    const std::optional<BindingRequest> parsed = parse_binding_request(changed);
    EXPECT_FALSE(parsed && is_authentic(*parsed, sample_password)) << "index=" << index;
    EXPECT_FALSE(parse_binding_request(ByteView(datagram).first(index))) << "size=" << index;
  }
}

TEST(Stun, masks_the_address_of_either_family) {
  const Bytes datagram = get_sample_request();
  for (const auto& [address, attribute] :
       {std::pair{"192.0.2.1:32853", "002000080001a147e112a643"},
        {"[2001:db8:1234:5678:11:2233:4455:6677]:32853", "002000140002a1470113a9faa5d3f179bc25f4b5bed2b9d9"}}) {
    const Bytes response =
        encode_binding_response(*parse_binding_request(datagram), parse_numeric_address(address), sample_password);
    EXPECT_EQ(Bytes(response.begin() + 20, response.end() - 32), parse_hex(attribute));
  }
}

}  // namespace
}  // namespace twinrender
