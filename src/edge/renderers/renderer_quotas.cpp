#include "edge/renderers/renderer_quotas.h"

#include <algorithm>
#include <span>

namespace twinrender {
namespace {

/// A player may use up this many renderers at once, and then one per use cost.
constexpr int use_burst_count = 3;
constexpr Duration use_cost_min = 5s;
/// One player thus takes at most a quarter of one loader's time per quota from the others.
constexpr int use_cost_load_count = 4;
constexpr int unfinished_count_max = 3;
/// One hung call may be chance.
constexpr int overdue_count_max = 2;
/// It doubles with each further overdue renderer. It ends, since an account outlasts the scene that hangs.
constexpr Duration block_time_min = 10min;
constexpr int block_doubling_count_max = 16;

}  // namespace

void RendererQuotas::record_use(TimePoint now, const Player& player, UseKind kind, Duration load_time) {
  Quota& quota = quotas_[player];
  ++quota.unreplaced_count;
  quota.use_cost = std::max(use_cost_min, use_cost_load_count * load_time);
  for (TimePoint& time : std::span(quota.repayment_times).first(static_cast<std::size_t>(kind) + 1)) {
    time = std::min(std::max(time, now) + quota.use_cost, now + (use_burst_count + 1) * quota.use_cost);
  }
}

void RendererQuotas::clear_unreplaced() {
  for (auto& [player, quota] : quotas_) {
    quota.unreplaced_count = 0;
  }
}

void RendererQuotas::clear_unfinished(TimePoint now) {
  std::erase_if(quotas_, [&](const auto& entry) { return std::ranges::max(entry.second.repayment_times) <= now; });
  for (auto& [player, quota] : quotas_) {
    quota.unfinished_count = quota.overdue_count = 0;
  }
}

void RendererQuotas::record_unfinished(const Player& player, std::optional<TimePoint> overdue_time) {
  Quota& quota = quotas_[player];
  ++(overdue_time ? quota.overdue_count : quota.unfinished_count);
  quota.overdue_time = std::max(quota.overdue_time, overdue_time.value_or(distant_past));
}

bool RendererQuotas::is_exceeded(TimePoint now, const Player& player, UseKind kind) const {
  const auto quota = quotas_.find(player);
  return quota != quotas_.end() && quota->second.repayment_times.at(static_cast<std::size_t>(kind)) >
                                       now + (use_burst_count - 1) * quota->second.use_cost;
}

std::size_t RendererQuotas::get_unreplaced_count(const Player& player) const {
  const auto quota = quotas_.find(player);
  return quota != quotas_.end() ? quota->second.unreplaced_count : 0;
}

bool RendererQuotas::is_blocked(TimePoint now, const Player& player) const {
  const auto entry = quotas_.find(player);
  if (entry == quotas_.end()) {
    return false;
  }
  const Quota& quota = entry->second;
  const int excess_count = quota.overdue_count - overdue_count_max;
  return quota.unfinished_count + std::min(quota.overdue_count, overdue_count_max) >= unfinished_count_max ||
         (excess_count >= 0 &&
          now < quota.overdue_time + block_time_min * (1 << std::min(excess_count, block_doubling_count_max)));
}

}  // namespace twinrender
