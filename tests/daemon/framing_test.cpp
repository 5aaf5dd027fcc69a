#include "runtime/tls/framing.h"

#include <gmock/gmock.h>

#include "runtime/tls/tls_session.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

TEST(Framing, a_frame_is_its_size_type_and_payload) {
  SendQueue queue;
  queue.push(FrameType::message, {7, 8});
  queue.push(FrameType::heartbeat, {});
  EXPECT_EQ(queue.get_byte_count(), 12);
  Bytes output;
  queue.pop(12, output);
  EXPECT_THAT(output, ElementsAre(2, 0, 0, 0, 1, 7, 8, 0, 0, 0, 0, 2));
  EXPECT_EQ(queue.get_byte_count(), 0);
}

TEST(Framing, messages_survive_every_split) {
  const std::vector<Bytes> messages{Bytes(30, 1), {}, {2}, Bytes(11, 3)};
  for (std::size_t size_max = 1; size_max < 70; ++size_max) {
    SendQueue queue;
    for (const Bytes& message : messages) {
      queue.push(FrameType::message, message);
    }
    Bytes buffer;
    std::vector<Bytes> received;
    while (queue.get_byte_count() > 0) {
      queue.pop(std::min(size_max, queue.get_byte_count()), buffer);
      ByteView input = buffer;
      while (const std::optional<ConnectionFrame> frame = parse_frame(input, 30)) {
        received.emplace_back(frame->payload.begin(), frame->payload.end());
      }
      buffer = Bytes(input.begin(), input.end());
    }
    EXPECT_EQ(received, messages) << "size_max=" << size_max;
  }
}

TEST(Framing, an_oversized_frame_is_rejected_before_its_payload_arrives) {
  const Bytes header{31, 0, 0, 0, 1};
  ByteView input = header;
  EXPECT_FALSE(parse_frame(input, 31));
  EXPECT_EQ(input.size(), header.size());
  EXPECT_THROW(std::ignore = parse_frame(input, 30), ConnectionError);
}

}  // namespace
}  // namespace twinrender
