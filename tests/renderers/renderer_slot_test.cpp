#include "edge/renderers/renderer_slot.h"

#include <gtest/gtest.h>

#include "edge/replica/world_version.h"

namespace twinrender {
namespace {

class RendererSlotTest : public testing::Test {
 protected:
  RendererSlotTest() {
    slot.attach_driver([] {});
  }

  static SessionView create_session(RecordKey key, std::uint32_t value) {
    SessionView session;
    session.records = std::make_shared<RecordSet>(std::vector{create_shared_record(key, encode_message(value))});
    return session;
  }

  void queue_scene(const SessionView& session) {
    Scene scene{.avatar = &session.avatar};
    session.add_account(scene);
    slot.queue_advance(scene, session.records);
  }

  RendererSlot slot{{16, 8}};
  RenderRequest request;
};

TEST_F(RendererSlotTest, scene_has_its_own_records_although_their_state_hash_collides) {
  ASSERT_EQ(create_session(1, 6).records->get_hash(), create_session(2, 5).records->get_hash());
  queue_scene(create_session(1, 6));
  queue_scene(create_session(2, 5));
  for (const auto& [key, value] : {std::pair(1U, 6U), std::pair(2U, 5U)}) {
    const QueuedScene queued = slot.take_scene(request).value();
    ASSERT_EQ(queued.scene.records.size(), 1U);
    EXPECT_EQ(queued.scene.records[0].key, key);
    EXPECT_EQ(decode_message<std::uint32_t>(queued.scene.records[0].data), value);
  }
}

TEST_F(RendererSlotTest, reset_frees_the_records_of_its_session) {
  SessionView session = create_session(1, 6);
  queue_scene(session);
  queue_scene(session);
  const std::weak_ptr<const RecordSet> records = slot.take_scene(request).value().records;
  session = {};
  EXPECT_FALSE(records.expired());
  slot.request_reset();
  EXPECT_TRUE(records.expired());
}

}  // namespace
}  // namespace twinrender
