// What a passive observer of a player's datagrams can link.
#include <set>

#include "protocol/key_derivation.h"
#include "support/known_issue.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

/// Records a join at s1, a handover to s2 and a recovery from its death.
class Linkability : public testing::Test {
 protected:
  struct ObservedDatagram {
    Duration time{};
    std::size_t site_index = 0;
    Bytes data;
  };

  void SetUp() override {
    cluster.set_datagram_filter([this](const RadioDatagram& datagram) {
      datagrams.push_back({cluster.get_time(), datagram.site_index, {datagram.data.begin(), datagram.data.end()}});
      return true;
    });
    ASSERT_TRUE(cluster.run_until_served_by("p1", "s1"));
    ASSERT_TRUE(cluster.run_until_served_by("p1", "s2"));
    cluster.advance_time(2s);
    cluster.get_site("s2").crash();
    cluster.advance_time(2s);
    ASSERT_EQ(cluster.get_attempts("p1").back().kind, AttemptKind::recovery);
    ASSERT_EQ(cluster.get_attempts("p1").back().outcome, AttemptOutcome::completed);
  }

  SimulatedCluster cluster{create_handover_scenario(), get_tiny_game()};
  std::vector<ObservedDatagram> datagrams;
};

TEST_F(Linkability, no_two_sites_see_the_same_8_bytes) {
  absl::flat_hash_map<std::uint64_t, std::size_t> site_indexes;
  for (const auto& [time, site_index, data] : datagrams) {
    for (std::size_t offset = worker_index_offset + 1; offset + sizeof(std::uint64_t) <= data.size(); ++offset) {
      const std::uint64_t value = decode_message<std::uint64_t>(ByteView(data).subspan(offset)).value();
      ASSERT_EQ(site_indexes.try_emplace(value, site_index).first->second, site_index)
          << "type=" << int{data[0]} << " offset=" << offset;
    }
  }
}

TEST_F(Linkability, another_player_sees_no_ticket_again_once_a_reply_has_replaced_it) {
  const SecretKey mask_key = issue_credentials(cluster.get_token_key(), 999, 1).mask_key;
  std::map<Bytes, Duration> first_times;
  for (const ObservedDatagram& datagram : datagrams) {
    DatagramHeader header;
    std::uint32_t key_id = 0;
    AesGcm::Nonce nonce{};
    std::array<std::uint8_t, sizeof(SessionTicket)> ticket{};
    WireReader{datagram.data}(header, key_id, nonce, ticket);
    if (header.type <= DatagramType::handshake_reply) {
      apply_mask(derive_key(mask_key, "twinrender mask", nonce), ticket);
      const Duration first_time = first_times.try_emplace({ticket.begin(), ticket.end()}, datagram.time).first->second;
      EXPECT_LT(datagram.time - first_time, 100ms);
    }
  }
  EXPECT_TRUE(first_times.contains(encode_message(cluster.get_player("p1").get_credentials().ticket)));
}

TEST(AddressLinkability, no_two_addresses_of_a_stream_see_the_same_6_bytes) {
  // That is shorter than the part that two close packet numbers share.
  constexpr std::size_t pattern_size = 6;
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  cluster.advance_time(1s);
  const auto record_patterns = [&] {
    std::set<Bytes> patterns;
    cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
      for (ByteView data = datagram.data; data.size() >= pattern_size; data = data.subspan(1)) {
        patterns.emplace(data.begin(), data.begin() + pattern_size);
      }
      return true;
    });
    cluster.advance_time(200ms);
    cluster.set_datagram_filter(nullptr);
    EXPECT_GT(patterns.size(), 1000U);
    return patterns;
  };
  const std::set<Bytes> previous_patterns = record_patterns();
  cluster.get_player("p1").change_address();
  EXPECT_EQ(std::ranges::count_if(record_patterns(),
                                  [&](const Bytes& pattern) { return previous_patterns.contains(pattern); }),
            0);
}

TEST(LinkabilityKnownIssue, another_player_cannot_link_the_addresses_of_a_stream) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  cluster.advance_time(1s);
  const SecretKey mask_key = issue_credentials(cluster.get_token_key(), 999, 1).mask_key;
  RoutingId routing_id = 0;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    if (parse_datagram_header(datagram.data).value().type == DatagramType::uplink) {
      routing_id = unmask_routing_id(mask_key, datagram.data);
    }
    return true;
  });
  cluster.advance_time(100ms);
  const RoutingId previous_id = std::exchange(routing_id, 0);
  cluster.get_player("p1").change_address();
  cluster.advance_time(1s);
  ASSERT_NE(routing_id, 0U);
  EXPECT_KNOWN_FAILURE(EXPECT_NE(routing_id, previous_id));
}

}  // namespace
}  // namespace twinrender
