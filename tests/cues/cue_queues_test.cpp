#include <gmock/gmock.h>

#include "client/cues/cue_queue.h"
#include "edge/cue_sender.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Ids = std::vector<std::uint64_t>;

Ids send_frame(CueSender& sender, Tick tick, const Ids& emitted_ids, std::size_t size = 1) {
  FrameHeader header{.tick = tick};
  for (const std::uint64_t id : emitted_ids) {
    header.cues.push_back({id, tick, Bytes(size)});
  }
  sender.exchange_cues(header);
  EXPECT_LE(encode_message(header).size(), encode_message(FrameHeader{.tick = tick}).size() + carried_cue_size_max);
  Ids ids;
  std::ranges::transform(header.cues, std::back_inserter(ids), &FrameCue::id);
  return ids;
}

Ids display_frame(CueQueue& queue, StreamEpoch epoch, Tick tick) {
  queue.record_displayed_frame(epoch, tick);
  Ids ids;
  while (const std::optional<FrameCue> cue = queue.take_cue()) {
    ids.push_back(cue->id);
  }
  return ids;
}

TEST(CueSender, frames_carry_a_cue_until_one_of_them_is_decoded) {
  CueSender sender;
  EXPECT_THAT(send_frame(sender, 10, {7}), ElementsAre(7));
  EXPECT_THAT(send_frame(sender, 11, {7, 8}), ElementsAre(7, 8));
  sender.record_decoded_tick(10);
  EXPECT_THAT(send_frame(sender, 12, {7, 8}), ElementsAre(8));
  sender.record_decoded_tick(11);
  EXPECT_THAT(send_frame(sender, 13, {7, 8}), IsEmpty());
}

TEST(CueSender, a_second_rendering_has_no_cues) {
  CueSender sender;
  FrameHeader header{.tick = 10, .is_second_rendering = true, .cues = {{7, 10}}};
  sender.exchange_cues(header);
  EXPECT_THAT(header.cues, IsEmpty());
  EXPECT_THAT(send_frame(sender, 11, {}), IsEmpty());
}

TEST(CueSender, cues_wait_for_room_in_a_frame_and_the_backlog_drops_its_oldest) {
  CueSender sender;
  for (std::uint64_t id = 1; id <= 62; ++id) {
    EXPECT_EQ(send_frame(sender, id, {id}, cue_data_size_max).front(), 1);
  }
  EXPECT_THAT(send_frame(sender, 63, {63}, cue_data_size_max), ElementsAre(2, 3, 4, 5, 6, 7, 8));
  sender.record_decoded_tick(63);
  EXPECT_EQ(send_frame(sender, 64, {}).front(), 9);
}

TEST(CueQueue, a_switch_releases_a_cue_once_whichever_twin_has_rendered_it_first) {
  CueQueue queue;
  queue.add_cues(1, {{7, 10}, {8, 12}, {9, 12}});
  queue.add_cues(2, {{7, 11}, {8, 10}});
  EXPECT_THAT(display_frame(queue, 1, 10), ElementsAre(7));
  EXPECT_THAT(display_frame(queue, 2, 11), ElementsAre(8));
  queue.add_cues(2, {{7, 11}, {8, 10}});
  EXPECT_THAT(display_frame(queue, 2, 12), ElementsAre(9));
}

TEST(CueQueue, the_cues_of_a_cancelled_twin_are_never_released) {
  CueQueue queue;
  queue.add_cues(2, {{7, 10}});
  EXPECT_THAT(display_frame(queue, 1, 10), IsEmpty());
  EXPECT_THAT(display_frame(queue, 3, 11), IsEmpty());
}

TEST(CueQueue, ignores_a_cue_that_exceeds_the_buffer_of_the_application) {
  CueQueue queue;
  queue.add_cues(1, {{7, 10, Bytes(cue_data_size_max + 1)}});
  EXPECT_THAT(display_frame(queue, 1, 10), IsEmpty());
}

TEST(RecentCueIds, forgets_only_the_oldest) {
  RecentCueIds ids;
  for (std::uint64_t id = 0; id <= RecentCueIds::id_count_max; ++id) {
    ASSERT_TRUE(ids.try_insert(id));
  }
  EXPECT_FALSE(ids.try_insert(1));
  EXPECT_TRUE(ids.try_insert(0));
}

}  // namespace
}  // namespace twinrender
