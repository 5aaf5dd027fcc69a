#include "protocol/identifiers.h"

#include <gtest/gtest.h>

#include "protocol/wire.h"

namespace twinrender {
namespace {

template <typename First, typename Second>
constexpr bool can_mix = std::is_constructible_v<First, Second> || requires(First first, Second second) {
  first == second;
} || requires(First first, Second second) { first - second; };

static_assert(can_mix<Tick, Tick> && can_mix<Tick, int>);
static_assert(!can_mix<Tick, InputSequence> && !can_mix<Tick, SessionId> && !can_mix<InputSequence, StreamEpoch> &&
              !can_mix<SessionId, BootId> && !can_mix<BootId, IncarnationId>);

TEST(Identifiers, are_encoded_and_formatted_as_their_integers) {
  EXPECT_EQ(encode_message(StreamEpoch(258)), (Bytes{2, 1, 0, 0}));
  EXPECT_EQ(fmt::format("{:x}", SessionId(255)), "ff");
  EXPECT_EQ(subtract_saturated(Tick(3), 5), 0U);
}

}  // namespace
}  // namespace twinrender
