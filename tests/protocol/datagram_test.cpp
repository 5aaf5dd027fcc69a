// The vectors were computed from docs/security.md with Python's cryptography package.
#include "protocol/datagram.h"

#include <gtest/gtest.h>

#include <set>

#include "hex.h"
#include "protocol/errors.h"
#include "protocol/replay_window.h"
#include "protocol/seeded_random.h"

namespace twinrender {
namespace {

constexpr TokenKey token_key{7, {1, 2, 3}};
constexpr StreamIdentity identity{0x1122, 3, 2, 9, {5}, 0, {6}};
constexpr std::array<std::uint8_t, 3> plaintext{10, 11, 12};

class ConstantRandom final : public RandomSource {
 public:
  void fill(MutableByteView output) override { std::ranges::fill(output, 0xAB); }
};

/// Returns datagram with each bit flipped in turn, and truncated to each length.
std::vector<Bytes> create_forgeries(const Bytes& datagram) {
  std::vector<Bytes> forgeries;
  for (std::size_t index = 0; index < datagram.size(); ++index) {
    forgeries.emplace_back(datagram.begin(), datagram.begin() + index);
    for (unsigned bit = 0; bit < 8; ++bit) {
      forgeries.emplace_back(datagram)[index] ^= 1U << bit;
    }
  }
  return forgeries;
}

Bytes seal_datagram(StreamCipher& cipher, ByteView content = plaintext) {
  Bytes datagram;
  cipher.seal(content, datagram);
  return datagram;
}

bool is_accepted(StreamCipher& cipher, Bytes datagram) {
  return cipher.open(datagram).has_value();
}

class Datagram : public testing::Test {
 protected:
  [[nodiscard]] StreamCipher create_client(std::uint64_t first_packet_number = 0) const {
    return {credentials.session_key, identity, DatagramType::uplink, first_packet_number};
  }

  SessionCredentials credentials = issue_credentials(token_key, identity.session_id, 1000);
  ConstantRandom random;
  Bytes request = seal_handshake(DatagramType::handshake_request, credentials, plaintext, random, 4);
  StreamCipher client = create_client();
  StreamCipher edge{credentials.session_key, identity, DatagramType::downlink};
};

TEST_F(Datagram, bytes_match_vectors) {
  EXPECT_EQ(format_hex(request),
            "0100040000000000000007000000abababababababababababab203f532cb29bb48fb20f5950bed40750d7504afe93efeecb38a263"
            "715a04840ec0c4d7e1194f93bcfe7f93d40176b39a7e79bf");
  EXPECT_EQ(format_hex(seal_handshake(DatagramType::handshake_reply, credentials, plaintext, random, 4)),
            "0200040000000000000007000000ababababababababababababc347d708ecce6ed8b5c6a40f967824d36e619aa1c41a02fa59f38a"
            "e1ba370535c1d2dd2d0c286372a60be9679643dd3e213fd9");
  client = create_client((std::uint64_t{1} << 32U) + 1);
  EXPECT_EQ(format_hex(seal_datagram(client)),
            "0302a8215dcf902f9814c0d0ad8d151f4eaa62e3c96dc511cd6ec6dc8ef1cb7ae870db7cfc");
  EXPECT_EQ(compute_address_cookie(token_key.secret, {{1}, 80}, 0x1122, 5ns), 0xe9532a57bcfad69dU);
}

TEST_F(Datagram, header_requires_known_type_and_valid_size) {
  Bytes datagram = seal_datagram(client, Bytes(stream_plaintext_size_max));
  EXPECT_EQ(datagram[worker_index_offset], identity.worker_index);
  EXPECT_EQ(unmask_routing_id(identity.mask_key, datagram), 5U);
  EXPECT_FALSE(parse_datagram_header(ByteView(datagram).first(stream_overhead_size - 1)));
  EXPECT_FALSE(parse_datagram_header(Bytes(datagram_size_max + 1, 3)));
  EXPECT_FALSE(parse_datagram_header(Bytes(100, 0)));
  EXPECT_FALSE(parse_datagram_header(Bytes(100, 5)));
  EXPECT_THROW(seal_datagram(client, Bytes(stream_plaintext_size_max + 1)), InvariantError);
}

TEST_F(Datagram, handshake_opens_and_reply_is_no_larger) {
  const OpenedHandshake opened = open_handshake_request({&token_key, 1}, request, random).value();
  EXPECT_EQ(opened.credentials.token.expiry_unix_s, 1000);
  EXPECT_EQ(format_hex(opened.plaintext), "0a0b0c");
  EXPECT_EQ(seal_handshake(DatagramType::handshake_reply, credentials, plaintext, random).size(), request.size());
}

TEST_F(Datagram, forged_handshake_is_rejected) {
  for (const Bytes& forgery : create_forgeries(request)) {
    EXPECT_FALSE(open_handshake(credentials, forgery)) << format_hex(forgery);
    EXPECT_FALSE(open_handshake_request({&token_key, 1}, forgery, random)) << format_hex(forgery);
  }
  EXPECT_FALSE(open_handshake(issue_credentials(token_key, 5, 1000), request));
  EXPECT_FALSE(open_handshake(credentials, seal_datagram(client, Bytes(100))));
}

TEST_F(Datagram, cookie_depends_on_every_argument) {
  const std::set cookies{compute_address_cookie({1}, {{1}, 1}, 1, 1s), compute_address_cookie({2}, {{1}, 1}, 1, 1s),
                         compute_address_cookie({1}, {{2}, 1}, 1, 1s), compute_address_cookie({1}, {{1}, 2}, 1, 1s),
                         compute_address_cookie({1}, {{1}, 1}, 2, 1s), compute_address_cookie({1}, {{1}, 1}, 1, 2s)};
  EXPECT_EQ(cookies.size(), 6U);
}

TEST_F(Datagram, stream_carries_every_size_in_both_directions) {
  SeededRandom content_random(1);
  for (std::size_t size = 0; size <= stream_plaintext_size_max; ++size) {
    Bytes content(size);
    content_random.fill(content);
    Bytes datagram = seal_datagram(size % 2 == 0 ? client : edge, content);
    ASSERT_EQ(datagram.size(), size + stream_overhead_size);
    ASSERT_TRUE(std::ranges::equal((size % 2 == 0 ? edge : client).open(datagram).value().plaintext, content));
  }
}

TEST_F(Datagram, forged_datagram_is_rejected_and_changes_nothing) {
  const Bytes datagram = seal_datagram(client);
  for (const Bytes& forgery : create_forgeries(datagram)) {
    EXPECT_FALSE(is_accepted(edge, forgery)) << format_hex(forgery);
  }
  EXPECT_TRUE(is_accepted(edge, datagram));
}

TEST_F(Datagram, reflected_datagram_and_other_instances_are_rejected) {
  const Bytes datagram = seal_datagram(client);
  EXPECT_FALSE(is_accepted(client, datagram));
  for (const StreamIdentity& other : {StreamIdentity{0x1123, 3, 2, 9, {5}}, StreamIdentity{0x1122, 4, 2, 9, {5}},
                                      StreamIdentity{0x1122, 3, 2, 8, {5}}, StreamIdentity{0x1122, 3, 2, 9, {6}}}) {
    StreamCipher other_edge(credentials.session_key, other, DatagramType::downlink);
    EXPECT_FALSE(is_accepted(other_edge, datagram));
  }
  StreamCipher other_key_edge({}, identity, DatagramType::downlink);
  EXPECT_FALSE(is_accepted(other_key_edge, datagram));
}

TEST_F(Datagram, reordered_datagrams_open_once_across_key_changes) {
  for (const std::uint64_t boundary : {std::uint64_t{1} << 16U, packets_per_key, std::uint64_t{1} << 32U}) {
    client = create_client(boundary - 1);
    const Bytes before = seal_datagram(client);
    const Bytes after = seal_datagram(client);
    Bytes copy = after;
    EXPECT_TRUE(edge.open(copy).value().is_newest);
    copy = before;
    const OpenedDatagram opened = edge.open(copy).value();
    EXPECT_EQ(opened.packet_number, boundary - 1);
    EXPECT_FALSE(opened.is_newest);
    EXPECT_FALSE(is_accepted(edge, before));
    EXPECT_FALSE(is_accepted(edge, after));
    EXPECT_TRUE(is_accepted(edge, seal_datagram(client)));
  }
}

TEST_F(Datagram, packet_numbers_never_wrap) {
  client = create_client(std::numeric_limits<std::uint64_t>::max() - 1);
  EXPECT_TRUE(is_accepted(edge, seal_datagram(client)));
  EXPECT_THROW(seal_datagram(client), InvariantError);
}

TEST(ReplayWindow, agrees_with_a_set_of_all_accepted_numbers) {
  static_assert(ReplayWindow::size >= 1024);
  SeededRandom random(1);
  ReplayWindow window;
  std::set<std::uint64_t> accepted;
  std::uint64_t highest = 0;
  for (int step = 0; step < 200'000; ++step) {
    const std::uint64_t jump = random() % (step % 1000 == 999 ? 5000 : 5);
    const std::uint64_t number = step % 2 == 1 ? highest + jump : highest - std::min(highest, random() % 2200);
    const bool is_expected = !accepted.contains(number) && number + ReplayWindow::size >= highest;
    ASSERT_EQ(window.is_acceptable(number), is_expected) << "number=" << number << " highest=" << highest;
    if (is_expected) {
      ASSERT_EQ(window.insert(number), accepted.empty() || number > highest);
      accepted.insert(number);
      highest = std::max(highest, number);
    }
  }
}

}  // namespace
}  // namespace twinrender
