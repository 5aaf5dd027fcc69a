#include "loadgen/load_generator.h"

#include <gtest/gtest.h>

#include "runtime/address_text.h"
#include "runtime/udp_socket.h"
#include "simulator/forwarding_game.h"
#include "support/creatures_fixture.h"
#include "support/temporary_directory.h"
#include "two_site_scenario.h"

namespace twinrender {
namespace {

struct GameWithoutTaps final : ForwardingGame {
  GameWithoutTaps() : ForwardingGame(get_creatures_game()) {}

  [[nodiscard]] Bytes encode_tap(const ViewPose& /*pose*/) const override { throw std::domain_error("no taps"); }
};

TEST(LoadGenerator, exception_of_the_last_thread_ends_the_run_before_the_first_has_finished) {
  Scenario scenario = create_two_site_scenario();
  scenario.players[0].waypoints = scenario.players[1].waypoints = {{0, {}}, {100, {}}};
  scenario.players[1].taps = {{0, 100, 100}};
  const UdpSocket silent_edge({resolve_address("127.0.0.1:1").ip, 0});
  const TemporaryDirectory directory;
  int report_count = 0;
  const LoadGeneratorSettings settings{.sites = {{"a", {}, silent_edge.get_local_address()}},
                                       .player_indexes = {0, 1},
                                       .output_directory = directory.get_path(),
                                       .thread_count = 2,
                                       .report_progress = [&](const std::string&) { ++report_count; },
                                       .should_stop = [&] { return report_count >= 20; }};
  EXPECT_THROW(run_load_generator(scenario, GameWithoutTaps(), settings), std::domain_error);
  EXPECT_FALSE(settings.should_stop());
}

}  // namespace
}  // namespace twinrender
