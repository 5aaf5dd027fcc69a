#include "client/input_queue.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace twinrender
