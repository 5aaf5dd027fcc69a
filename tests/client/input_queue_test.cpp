#include "client/transport/input_queue.h"

#include <gtest/gtest.h>

#include "protocol/input_digest.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

std::vector<std::pair<InputSequence, Tick>> acknowledge(InputQueue& queue, InputSequence first_sequence,
                                                        std::initializer_list<Tick> ticks) {
  EventQueue events;
  queue.handle_acknowledgements({}, {.first_acknowledged_sequence = first_sequence, .acknowledged_ticks = ticks},
                                events);
  std::vector<std::pair<InputSequence, Tick>> reported;
  while (const std::optional<ClientEvent> event = events.pop()) {
    reported.emplace_back(std::get<InputAcknowledged>(*event).sequence, std::get<InputAcknowledged>(*event).tick);
  }
  return reported;
}

TEST(InputQueue, a_full_queue_refuses_and_its_update_fits_one_datagram) {
  InputQueue queue;
  const Bytes payload(input_payload_size_max);
  for (InputSequence sequence = 1; sequence <= pending_input_count_max; ++sequence) {
    ASSERT_EQ(queue.push(payload), sequence);
  }
  EXPECT_EQ(queue.push(payload), std::nullopt);
  StreamUpdate update;
  queue.fill_batch(update.inputs);
  EXPECT_GE(update.inputs.payloads.size(), 8U);
  EXPECT_LE(encode_message(UplinkMessage{update}).size(), stream_plaintext_size_max);
}

TEST(InputQueue, an_update_with_the_largest_fields_fits_one_datagram_with_any_backlog) {
  for (std::size_t size = 0; size <= input_payload_size_max; ++size) {
    for (const int large_count : {0, 7, 8}) {
      InputQueue queue;
      for (int index = 0; index < 40; ++index) {
        queue.push(Bytes(index < large_count ? input_payload_size_max : size));
      }
      StreamUpdate update{.stall_report = StallReport{}, .bitrate_kbit_per_s = ~0U, .pacing_kbit_per_s = ~0U};
      update.feedback.decoded_tick = update.feedback.blocked_tick = update.feedback.failed_tick = tick_max;
      queue.fill_update(update);
      EXPECT_GE(update.inputs.payloads.size(), 7U);
      ASSERT_LE(encode_message(UplinkMessage{update}).size(), stream_plaintext_size_max) << "size=" << size;
      InputBatch batch;
      queue.fill_batch(batch);
      ASSERT_LE(encode_message(UplinkMessage{batch}).size(), stream_plaintext_size_max) << "size=" << size;
    }
  }
}

TEST(InputQueue, reports_each_acknowledgement_once_and_again_for_another_tick) {
  using Reported = std::vector<std::pair<InputSequence, Tick>>;
  InputQueue queue;
  for (int count = 0; count < 3; ++count) {
    queue.push(Bytes{1});
  }
  EXPECT_EQ(acknowledge(queue, 2, {11}), Reported{});
  EXPECT_EQ(acknowledge(queue, 1, {10, 11}), (Reported{{1, 10}, {2, 11}}));
  EXPECT_EQ(acknowledge(queue, 1, {10, 11, 12, 13}), (Reported{{3, 12}}));
  EXPECT_EQ(acknowledge(queue, 2, {15}), (Reported{{2, 15}}));
  EXPECT_EQ(queue.get_pending_count(), 0U);
}

TEST(InputQueue, detects_a_state_that_contradicts_the_acknowledgements) {
  const Bytes payload{1};
  InputQueue queue;
  for (int count = 0; count < 3; ++count) {
    queue.push(payload);
  }
  acknowledge(queue, 1, {10, 12});
  const std::uint32_t first_digest = update_input_digest(0, 1, 10, payload);
  const std::uint32_t second_digest = update_input_digest(first_digest, 2, 12, payload);
  const std::uint32_t reapplied_digest = update_input_digest(first_digest, 2, 50, payload);
  const StreamStatus status{.first_acknowledged_sequence = 3, .acknowledged_ticks = {51}};
  const auto is_rolled_back = [&](Tick state_tick, InputSequence sequence, std::uint32_t digest) {
    return queue.is_rolled_back({.state_tick = state_tick, .input_sequence = sequence, .input_digest = digest}, status);
  };
  EXPECT_FALSE(is_rolled_back(11, 1, first_digest));
  EXPECT_TRUE(is_rolled_back(12, 1, first_digest));
  EXPECT_FALSE(is_rolled_back(50, 2, second_digest));
  EXPECT_TRUE(is_rolled_back(50, 2, reapplied_digest));
  EXPECT_FALSE(is_rolled_back(51, 3, update_input_digest(second_digest, 3, 51, payload)));
  EXPECT_TRUE(is_rolled_back(51, 3, update_input_digest(reapplied_digest, 3, 51, payload)));
}

TEST(InputQueue, detects_a_state_that_contradicts_an_earlier_frame) {
  InputQueue queue;
  queue.push(Bytes{1});
  queue.push(Bytes{2});
  queue.record_frame({.state_tick = 20, .input_sequence = 1, .input_digest = 7});
  EXPECT_FALSE(queue.is_rolled_back({.state_tick = 19}, {}));
  EXPECT_TRUE(queue.is_rolled_back({.state_tick = 21}, {}));
  EXPECT_TRUE(queue.is_rolled_back({.state_tick = 21, .input_sequence = 1, .input_digest = 8}, {}));
  EXPECT_FALSE(queue.is_rolled_back({.first_acknowledged_sequence = 1, .acknowledged_ticks = {20, 21}}));
  EXPECT_TRUE(queue.is_rolled_back({.first_acknowledged_sequence = 1, .acknowledged_ticks = {21}}));
  EXPECT_TRUE(queue.is_rolled_back({.first_acknowledged_sequence = 1, .acknowledged_ticks = {19, 20}}));
  queue.record_frame({.state_tick = 30, .input_sequence = 2});
  EXPECT_TRUE(queue.is_rolled_back({.first_acknowledged_sequence = 2, .acknowledged_ticks = {20}}));
}

TEST(InputQueue, detects_a_late_frame_of_the_discarded_history) {
  InputQueue queue;
  for (int count = 0; count < 4; ++count) {
    queue.push(Bytes{1});
  }
  acknowledge(queue, 1, {10, 50, 52});
  const auto is_rolled_back = [&](Tick state_tick, InputSequence sequence, std::uint32_t digest = 0) {
    return queue.is_rolled_back({.state_tick = state_tick, .input_sequence = sequence, .input_digest = digest}, {});
  };
  for (const InputSequence sequence : {0, 1, 2, 3, 4}) {
    EXPECT_EQ(is_rolled_back(9, sequence), sequence != 0);
    EXPECT_EQ(is_rolled_back(49, sequence), sequence != 1);
    EXPECT_EQ(is_rolled_back(50, sequence), sequence != 2);
  }

  queue = {};
  queue.record_frame({.state_tick = 20, .input_sequence = 1, .input_digest = 7});
  EXPECT_FALSE(is_rolled_back(19, 1, 7));
  EXPECT_TRUE(is_rolled_back(19, 1, 8));
  EXPECT_TRUE(is_rolled_back(19, 2));
}

}  // namespace
}  // namespace twinrender
