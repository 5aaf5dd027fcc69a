#include "edge/input_forwarder.h"

#include <gtest/gtest.h>

#include "support/logic_script.h"

namespace twinrender {
namespace {

TEST(InputForwarder, renews_a_session_only_while_its_inputs_do_not_commit) {
  struct NullSender final : DatagramSender {
    void send_segments(const Address&, ByteView, std::size_t) override {}
  } sender;
  const MarkerGame game;
  const SecretKey secret{};
  WorkerExchange exchange;
  WorkerContext context{.game = game,
                        .renderer_settings = {},
                        .poll_interval = 1ms,
                        .lease_durations = {},
                        .cookie_secret = secret,
                        .sender = sender,
                        .exchange = exchange,
                        .view = exchange.get_view()};
  for (const bool do_inputs_commit : {true, false}) {
    InputForwarder forwarder(TimePoint{});
    SessionView session;
    for (TimePoint now; now < TimePoint(3500ms); now += 100ms) {
      forwarder.handle_batch(now, session, {session.input_sequence, {ByteView{}}}, 0, context);
      session.input_sequence += do_inputs_commit ? 1 : 0;
    }
    const auto is_renewal = [](const Command& command) { return std::holds_alternative<RenewCommand>(command); };
    EXPECT_EQ(std::ranges::count_if(exchange.commands.take_all(), is_renewal), do_inputs_commit ? 0 : 3);
  }
}

}  // namespace
}  // namespace twinrender
