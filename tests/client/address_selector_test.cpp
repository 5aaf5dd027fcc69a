#include "client/sites/address_selector.h"

#include <gmock/gmock.h>

#include "runtime/address_text.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

constexpr std::uint32_t candidate_tag = 7;

SiteDescriptor create_site(const std::string& id, std::string_view address) {
  return {id, {}, parse_numeric_address(address)};
}

// The examples of RFC 6052, section 2.4.
TEST(Nat64Prefix, is_found_at_every_length) {
  const Address original = parse_numeric_address("192.0.2.33:1");
  const Address other = parse_numeric_address("192.0.2.34:2");
  for (const auto& [translated, expected] : std::initializer_list<std::pair<std::string_view, std::string_view>>{
           {"[2001:db8:c000:221::]:1", "[2001:db8:c000:222::]:2"},
           {"[2001:db8:1c0:2:21::]:1", "[2001:db8:1c0:2:22::]:2"},
           {"[2001:db8:122:c000:2:2100::]:1", "[2001:db8:122:c000:2:2200::]:2"},
           {"[2001:db8:122:3c0:0:221::]:1", "[2001:db8:122:3c0:0:222::]:2"},
           {"[2001:db8:122:344:c0:2:2100:0]:1", "[2001:db8:122:344:c0:2:2200:0]:2"},
           {"[64:ff9b::192.0.2.33]:1", "[64:ff9b::192.0.2.34]:2"}}) {
    const Nat64Prefix prefix = Nat64Prefix::find_prefix(original, parse_numeric_address(translated)).value();
    EXPECT_EQ(prefix.translate_address(other), parse_numeric_address(expected)) << translated;
    EXPECT_EQ(prefix.translate_address(parse_numeric_address("[2001:db8::1]:1")), std::nullopt);
  }
  EXPECT_FALSE(Nat64Prefix::find_prefix(original, original));
  EXPECT_FALSE(Nat64Prefix::find_prefix(original, parse_numeric_address("[2001:db8::1]:1")));
}

class AddressSelectorTest : public testing::Test {
 protected:
  AddressSelectorTest() { selector.record_advertised_sites({site}); }

  /// Sends a handshake, and returns its addresses.
  std::vector<std::string> send_handshake(const SiteDescriptor& destination) {
    routes = selector.select_routes(now, destination, candidate_tag);
    std::vector<std::string> addresses;
    for (const AddressSelector::Route& route : routes) {
      addresses.push_back(format_address(route.address));
    }
    return addresses;
  }

  bool accept_reply(std::size_t route_index) {
    return selector.accept_reply(now, routes.at(route_index).tag) == candidate_tag;
  }

  const SiteDescriptor site = create_site("a", "192.0.2.1:1");
  AddressSelector selector{
      std::make_shared<SiteList>(SiteList{create_site("a", "198.51.100.1:1"), create_site("b", "192.0.2.2:1"),
                                          create_site("c", "[64:ff9b::192.0.2.3]:1")})};
  AddressSelector::Routes routes;
  TimePoint now;
};

TEST_F(AddressSelectorTest, a_site_with_one_address_keeps_its_tag) {
  EXPECT_THAT(send_handshake(create_site("b", "192.0.2.2:1")), ElementsAre("192.0.2.2:1"));
  EXPECT_EQ(routes.front().tag, candidate_tag);
  EXPECT_TRUE(accept_reply(0));
}

TEST_F(AddressSelectorTest, the_address_that_replies_is_used_until_it_is_silent) {
  EXPECT_THAT(send_handshake(site), ElementsAre("192.0.2.1:1", "198.51.100.1:1"));
  EXPECT_TRUE(accept_reply(1));
  EXPECT_EQ(format_address(selector.get_address(site)), "198.51.100.1:1");
  now += 1h;
  EXPECT_THAT(send_handshake(site), ElementsAre("198.51.100.1:1"));
  now += 250ms;
  EXPECT_THAT(send_handshake(site), ElementsAre("192.0.2.1:1", "198.51.100.1:1"));
}

TEST_F(AddressSelectorTest, the_advertised_address_is_preferred) {
  send_handshake(site);
  EXPECT_TRUE(accept_reply(1));
  EXPECT_TRUE(accept_reply(0));
  EXPECT_FALSE(accept_reply(1));
  EXPECT_EQ(selector.get_address(site), site.address);
}

TEST_F(AddressSelectorTest, an_address_of_another_server_is_not_used_again) {
  send_handshake(site);
  EXPECT_TRUE(accept_reply(1));
  selector.record_other_server(site.id);
  selector.record_advertised_sites({site});
  EXPECT_FALSE(accept_reply(1));
  EXPECT_THAT(send_handshake(site), ElementsAre("192.0.2.1:1"));
}

TEST_F(AddressSelectorTest, a_nat64_prefix_applies_to_unlisted_and_moved_sites) {
  selector.record_advertised_sites({create_site("c", "192.0.2.3:1")});
  EXPECT_THAT(send_handshake(create_site("d", "192.0.2.4:1")), ElementsAre("192.0.2.4:1", "[64:ff9b::c000:204]:1"));
  EXPECT_THAT(send_handshake(create_site("c", "192.0.2.5:1")),
              ElementsAre("192.0.2.5:1", "[64:ff9b::c000:205]:1", "[64:ff9b::c000:203]:1"));
}

TEST_F(AddressSelectorTest, a_reply_to_an_expired_or_unknown_route_is_ignored) {
  send_handshake(site);
  const std::uint32_t first_tag = routes.front().tag;
  EXPECT_EQ(selector.accept_reply(now, routes.back().tag + 1), std::nullopt);
  for (int count = 0; count < 2000; ++count) {
    send_handshake(site);
  }
  EXPECT_EQ(selector.accept_reply(now, first_tag), std::nullopt);
}

}  // namespace
}  // namespace twinrender
