#include "logic/backup/restore_sender.h"

#include <cstring>

namespace twinrender {
namespace {

/// Half of the least entry size limit, so that handovers and inputs continue.
constexpr std::size_t part_size = 32U << 10U;
constexpr TickCount retry_tick_count = 12;

bool is_prefix(ByteView prefix, ByteView bytes) {
  return prefix.size() <= bytes.size() &&
         (prefix.empty() || std::memcmp(prefix.data(), bytes.data(), prefix.size()) == 0);
}

}  // namespace

RestoreSender::RestoreSender(const LogicState& state, RestoreRequest request, Tick backup_tick)
    : state_(state),
      request_(std::move(request)),
      backup_tick_(backup_tick),
      restore_count_(state.get_restore_buffer().restore_count),
      has_foreign_parts_(!is_prefix(state.get_restore_buffer().data, request_.backup_file)) {}

std::optional<Command> RestoreSender::take_command() {
  const RestoreBuffer& buffer = state_.get_restore_buffer();
  has_foreign_parts_ = has_foreign_parts_ && !buffer.data.empty();
  const std::size_t offset = !has_foreign_parts_ && buffer.restore_id == request_.restore_id ? buffer.data.size() : 0;
  if (std::exchange(committed_size_, offset) == offset && state_.get_tick() < retry_tick_) {
    return std::nullopt;
  }
  retry_tick_ = state_.get_tick() + retry_tick_count;
  const ByteView remainder = ByteView(request_.backup_file).subspan(std::min(offset, request_.backup_file.size()));
  RestoreStep step = RestoreStep::append;
  if (remainder.size() <= part_size) {
    // The game must not see time run backwards, as it would in a new cluster.
    if (state_.get_tick() < backup_tick_) {
      return AdvanceClockCommand{.tick = backup_tick_};
    }
    step = request_.should_retain_world ? RestoreStep::replace_and_retain : RestoreStep::replace;
  }
  const ByteView part = remainder.first(std::min(part_size, remainder.size()));
  return RestorePartCommand{request_.restore_id, restore_count_, offset, step, Bytes(part.begin(), part.end())};
}

}  // namespace twinrender
