#include "gateway/sctp_association.h"

#include <gmock/gmock.h>

#include "gateway/browser_packets.h"
#include "protocol/seeded_random.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SctpAssociationTest : public testing::Test {
 protected:
  SctpPeer start_handshake() {
    association_.handle_timeout(now_);
    return SctpPeer(packets_.at(0));
  }

  void complete_handshake() {
    receive_packet(peer_.encode_init_ack());
    receive_packet(peer_.encode_cookie_ack());
    ASSERT_TRUE(association_.is_established());
    packets_.clear();
  }

  bool receive_packet(ByteView packet) {
    return association_.handle_packet(
        now_, packet, [&](ByteView message) { messages_.emplace_back(message.begin(), message.end()); });
  }

  /// Returns the type and the first field of the last packet's first chunk.
  [[nodiscard]] std::pair<int, std::uint32_t> get_first_chunk() const {
    return {packets_.at(packets_.size() - 1)[12], load_big_endian<std::uint32_t>(packets_.back(), 16)};
  }

  // NOLINTBEGIN(readability-identifier-naming): the tests are this class's subclasses.
  TimePoint now_{1s};
  SeededRandom random_{1};
  std::vector<Bytes> packets_;
  std::vector<Bytes> messages_;
  SctpAssociation association_{random_,
                               [this](ByteView packet) { packets_.emplace_back(packet.begin(), packet.end()); }};
  SctpPeer peer_ = start_handshake();
  // NOLINTEND(readability-identifier-naming)
};

TEST_F(SctpAssociationTest, repeats_each_step_of_the_handshake) {
  association_.handle_timeout(now_ += 50ms);
  receive_packet(peer_.encode_init_ack());
  association_.handle_timeout(now_ += 50ms);
  ASSERT_EQ(packets_.size(), 4);
  EXPECT_EQ(packets_[1], packets_[0]);
  EXPECT_EQ(packets_[3], packets_[2]);
  EXPECT_EQ(get_first_chunk(), std::pair(10, 0x636f6f6bU));
  // The COOKIE ACK is lost.
  receive_packet(peer_.encode_data(100, Bytes{1}));
  EXPECT_THAT(messages_, ElementsAre(Bytes{1}));
}

TEST_F(SctpAssociationTest, sends_at_once_without_any_acknowledgement) {
  complete_handshake();
  for (std::uint32_t index = 0; index < 10'000; ++index) {
    association_.send_message(Bytes(1200));
    ASSERT_EQ(get_first_chunk(), std::pair(0, peer_.first_tsn + index));
  }
  association_.handle_timeout(now_ += 10s);
  EXPECT_EQ(packets_.size(), 10'000);
}

TEST_F(SctpAssociationTest, acknowledges_past_a_loss_and_delivers_a_late_message) {
  complete_handshake();
  receive_packet(peer_.encode_data(102, Bytes{3}));
  receive_packet(peer_.encode_data(100, Bytes{1}));
  EXPECT_THAT(messages_, ElementsAre(Bytes{3}, Bytes{1}));
  EXPECT_THAT(packets_, IsEmpty());
  association_.handle_timeout(now_ += 20ms);
  EXPECT_EQ(get_first_chunk(), std::pair(3, 102U));
}

TEST_F(SctpAssociationTest, skips_a_gap_once_it_cannot_be_reordering) {
  complete_handshake();
  receive_packet(peer_.encode_sack(500, 32));
  association_.send_message(Bytes{1});
  EXPECT_EQ(get_first_chunk().first, 0);
  receive_packet(peer_.encode_sack(500, 33));
  association_.send_message(Bytes{1});
  EXPECT_EQ(get_first_chunk(), std::pair(192, 501U));
}

TEST_F(SctpAssociationTest, joins_fragments_in_any_order_and_drops_incomplete_and_oversized_messages) {
  complete_handshake();
  receive_packet(peer_.encode_data(102, Bytes{3}, 1));
  receive_packet(peer_.encode_data(100, Bytes{1}, 2));
  receive_packet(peer_.encode_data(101, Bytes{2}, 0));
  receive_packet(peer_.encode_data(103, Bytes{4}, 2));
  receive_packet(peer_.encode_data(105, Bytes{6}, 1));
  receive_packet(peer_.encode_data(106, Bytes(1000), 2));
  receive_packet(peer_.encode_data(107, Bytes(201), 1));
  for (std::uint32_t tsn = 108; tsn < 140; ++tsn) {
    receive_packet(peer_.encode_data(tsn, Bytes{7}, 0));
  }
  EXPECT_THAT(messages_, ElementsAre(Bytes{1, 2, 3}));
}

TEST_F(SctpAssociationTest, rejects_another_tag_and_a_truncated_chunk_and_ends_at_an_abort) {
  complete_handshake();
  const Bytes packet = peer_.encode_data(100, Bytes(8));
  EXPECT_FALSE(receive_packet(ByteView(packet).first(packet.size() - 1)));
  ++peer_.tag;
  EXPECT_FALSE(receive_packet(peer_.encode_data(100, Bytes(8))));
  EXPECT_THAT(messages_, IsEmpty());
  --peer_.tag;
  receive_packet(peer_.encode_packet(6, 0, {}));
  EXPECT_TRUE(association_.is_closed());
}

}  // namespace
}  // namespace twinrender
