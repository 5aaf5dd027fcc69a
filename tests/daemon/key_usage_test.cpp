#include "daemon/key_usage.h"

#include <gmock/gmock.h>

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(KeyUsage, lasts_one_token_lifetime_after_the_key_stopped_issuing) {
  EXPECT_THAT(list_key_uses(7, 1000, 60, {}, 1059),
              ElementsAre(HasSubstr("--token-lifetime 60 they expire in up to 1 s")));
  EXPECT_THAT(list_key_uses(7, 1000, 60, {}, 1060), IsEmpty());
  EXPECT_THAT(list_key_uses(7, 0, 60, {}, 1), IsEmpty());
}

TEST(KeyUsage, lasts_until_the_authenticated_tokens_of_that_key_expire) {
  EdgeStatus status;
  status.site.id = "north";
  status.last_expiring_tokens = {{8, 1, 9000}, {7, 42, 2000}};
  const EdgeReplies replies{{status}};
  EXPECT_THAT(list_key_uses(7, 1000, 60, replies, 1999),
              ElementsAre("site north authenticated session 42, whose token expires in 1 s"));
  EXPECT_THAT(list_key_uses(7, 1000, 60, replies, 2000), IsEmpty());
}

TEST(KeyUsage, includes_an_edge_that_does_not_reply) {
  EXPECT_THAT(list_key_uses(7, 1000, 60, {{.error = "south: timeout"}}, 2000),
              ElementsAre(HasSubstr("south: timeout")));
}

TEST(KeyUsageOfStreams, an_expired_token_counts_while_its_key_has_a_stream) {
  EdgeStatus status;
  status.statistics.instance_count = 1;
  status.last_expiring_tokens = {{7, 1, 50}};
  EXPECT_EQ(list_key_uses(7, 0, 0, {{status}}, 100).size(), 1);
  EXPECT_TRUE(list_key_uses(8, 0, 0, {{status}}, 100).empty());
}

}  // namespace
}  // namespace twinrender
