#include "edge/game_calls.h"

#include "protocol/errors.h"

namespace twinrender {
namespace {

void record_renderer_failure(WorkerContext& context, InstanceRecord& record, std::string_view message) {
  if (!record.has_renderer_failed.exchange(true)) {
    record.mark_ended();
    context.counters.renderer_failures.add(1);
    context.exchange.renderer_failures.push(
        {record.identity.session_id, std::string(message.substr(0, RendererFailure::message_size_max))});
  }
}

}  // namespace

void run_game_code(WorkerContext& context, InstanceRecord& record, absl::FunctionRef<void()> action) {
  context.counters.game_call_transitions.add(1);
  try {
    action();
  } catch (const InvariantError&) {
    throw;
  } catch (const std::exception& error) {
    record_renderer_failure(context, record, error.what());
  } catch (...) {
    record_renderer_failure(context, record, "the exception does not derive from std::exception");
  }
  context.counters.game_call_transitions.add(1);
}

}  // namespace twinrender
