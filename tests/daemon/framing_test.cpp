#include "runtime/tls/framing.h"

#include <gmock/gmock.h>

#include "runtime/tls/tls_session.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

constexpr TimePoint start_time{1s};

TEST(Framing, a_frame_is_its_size_type_and_payload) {
  SendQueue queue;
  queue.push(start_time, FrameType::message, {7, 8});
  queue.push(start_time, FrameType::heartbeat, {});
  EXPECT_EQ(queue.get_byte_count(), 12);
  Bytes output;
  queue.pop(start_time, 1000, output);
  EXPECT_THAT(output, ElementsAre(2, 0, 0, 0, 1, 7, 8, 0, 0, 0, 0, 2));
  EXPECT_EQ(queue.get_byte_count(), 0);
  EXPECT_EQ(queue.get_deadline(), never);
}

TEST(Framing, messages_survive_every_split) {
  const std::vector<Bytes> messages{Bytes(30, 1), {}, {2}, Bytes(11, 3)};
  for (std::size_t size_max = 1; size_max < 70; ++size_max) {
    SendQueue queue;
    for (const Bytes& message : messages) {
      queue.push(start_time, FrameType::message, message);
    }
    Bytes buffer;
    std::vector<Bytes> received;
    while (queue.get_byte_count() > 0) {
      queue.pop(start_time, size_max, buffer);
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

TEST(Framing, a_delayed_frame_holds_back_later_frames) {
  SendQueue queue;
  queue.push(start_time + 8ms, FrameType::message, {1});
  queue.push(start_time, FrameType::message, {2});
  Bytes output;
  queue.pop(start_time + 7ms, 1000, output);
  EXPECT_TRUE(output.empty());
  EXPECT_EQ(queue.get_deadline(), start_time + 8ms);
  queue.pop(start_time + 8ms, 1000, output);
  EXPECT_EQ(output.size(), 12);
}

TEST(Framing, the_rate_holds_with_late_timers_and_its_removal_releases_the_backlog) {
  SendQueue queue;
  queue.set_rate(800);
  queue.push(start_time, FrameType::message, Bytes(500'000));
  Bytes output;
  TimePoint now = start_time;
  for (; now < start_time + 2s; now = queue.get_deadline() + 1ms) {
    queue.pop(now, 1'000'000, output);
  }
  EXPECT_NEAR(output.size(), 200'000, 2000);
  queue.set_rate(0);
  queue.pop(now, 1'000'000, output);
  EXPECT_EQ(output.size(), 500'000 + frame_header_size);
}

}  // namespace
}  // namespace twinrender
