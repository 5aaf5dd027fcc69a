// The rules need more than a tick for the inputs of the smallest entry.
#include "logic/load_controller.h"
#include "logic/logic_node.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

TEST(ExpensiveInputs, known_issue_an_entry_under_overload_takes_at_most_two_ticks_to_apply) {
  constexpr Duration input_apply_time = 20us;
  constexpr std::int64_t input_size = 22;
  constexpr std::size_t queued_size = entry_input_size_max;
  LoadController controller(LogicSettings{}.entry_size_limit_min, {});
  Duration apply_time{};
  for (int entry_index = 0; entry_index < 10'000; ++entry_index) {
    controller.add_sample({.seal_delay = std::max(apply_time - tick_period, Duration{}),
                           .offered_size = queued_size,
                           .queued_size = queued_size});
    apply_time = controller.get_limits().entry_size / input_size * input_apply_time;
  }
  EXPECT_KNOWN_FAILURE(EXPECT_LE(apply_time, 2 * tick_period));
}

}  // namespace
}  // namespace twinrender
