#include "logic/feed/update_shards.h"

#include "logic/apply/task_pool.h"

namespace twinrender {
namespace {

/// Each shard reads all of a tick's changes, and holds its own copy of a cell's rows.
constexpr std::size_t edges_per_shard_min = 8;
/// Up to this many edges of one site share a shard. More are spread, since the sites of a crowd cost the most.
constexpr std::size_t site_edges_per_shard = 4;
/// Their updates take about 200 us.
constexpr std::size_t changes_per_thread_min = 500;
/// A session that arrives on an edge costs as much as this many changes, since the edge needs its surroundings.
constexpr std::size_t changes_per_arrival = 25;

}  // namespace

UpdateShards::UpdateShards(const LogicState& state, TaskPool* pool, std::function<void()> report_progress)
    : state_(state), pool_(pool), report_progress_(std::move(report_progress)) {
  while (shards_.size() < (pool != nullptr ? pool->get_thread_count() : 1)) {
    shards_.emplace_back(state);
  }
}

UpdateShards::~UpdateShards() {
  wait_for_updates();
}

std::size_t UpdateShards::choose_shard(const Subscription& subscription) const {
  const auto get_rank = [&](std::size_t index) {
    const std::vector<Subscription>& others = shards_[index].subscriptions;
    const auto site_edge_count =
        static_cast<std::size_t>(subscription.site_position ? std::ranges::count(others, subscription.site_position,
                                                                                 &Subscription::site_position)
                                                            : 0);
    return std::tuple(site_edge_count % site_edges_per_shard == 0, site_edge_count, others.size());
  };
  const std::size_t shard_count = std::min(get_edge_count() / edges_per_shard_min + 1, shards_.size());
  return std::ranges::min(std::views::iota(std::size_t{0}, shard_count), {}, get_rank);
}

std::pair<Bytes, std::size_t> UpdateShards::add_edge(const Subscription& subscription, const TickClockReading& clock) {
  check_invariant(!is_building(), "boot_id={} cannot subscribe during a build", subscription.boot_id);
  update_builders();
  const std::size_t index = choose_shard(subscription);
  shard_indexes_[subscription.boot_id] = index;
  Shard& shard = shards_[index];
  shard.subscriptions.push_back(subscription);
  const std::size_t entity_count = shard.builder.add_edge(subscription.boot_id, subscription.visible_entity_count_max,
                                                          subscription.site_position, subscription.seen_tick);
  return {shard.builder.take_update(subscription.boot_id, subscription.subscription_id, clock), entity_count};
}

void UpdateShards::remove_edge(BootId boot_id) {
  removed_edges_.emplace_back(boot_id, shard_indexes_.extract(boot_id).mapped());
  if (!is_building()) {
    update_builders();
  }
}

void UpdateShards::update_builders() {
  for (const auto& [boot_id, index] : std::exchange(removed_edges_, {})) {
    Shard& shard = shards_[index];
    shard.builder.remove_edge(boot_id);
    shard.subscriptions.erase(std::ranges::find(shard.subscriptions, boot_id, &Subscription::boot_id));
  }
  for (Shard& shard : shards_) {
    if (changed_members_) {
      shard.builder.set_members(*changed_members_);
    }
    shard.builder.set_corrected_tick(corrected_tick_);
    shard.builder.set_position(position_);
  }
  changed_members_.reset();
  for (const auto& [boot_id, size] : std::exchange(changed_refill_sizes_, {})) {
    if (const auto entry = shard_indexes_.find(boot_id); entry != shard_indexes_.end()) {
      shards_[entry->second].builder.set_refill_size(boot_id, size);
    }
  }
}

std::size_t UpdateShards::choose_thread_count(const TickEvents& events) const {
  const std::size_t change_count = state_.get_entities().get_changes().size() +
                                   changes_per_arrival * (events.changed_sessions.size() + events.site_changes.size());
  return std::clamp<std::size_t>(change_count / changes_per_thread_min, 1, shards_.size());
}

void UpdateShards::build_updates(const TickEvents& events, const TickClockReading& clock, UpdateSink send_updates) {
  check_invariant(!is_building(), "the updates of the entry before tick={} are still being built", state_.get_tick());
  update_builders();
  std::vector<Shard*> active_shards;
  for (Shard& shard : shards_) {
    if (!shard.subscriptions.empty()) {
      active_shards.push_back(&shard);
    }
  }
  constexpr std::array phases{Phase::whole_cells, Phase::crowded_cells};
  const std::size_t thread_count = std::min(choose_thread_count(events), active_shards.size());
  if (thread_count <= 1) {
    for (const Phase phase : phases) {
      for (Shard* shard : active_shards) {
        run_phase(*shard, phase, events, clock);
      }
      send_updates(take_updates());
    }
    return;
  }
  const auto run_shard = [this, active_shards, phases, &events, clock](std::size_t index) {
    for (const Phase phase : phases) {
      if (run_phase(*active_shards[index], phase, events, clock) && report_progress_) {
        report_progress_();
      }
    }
  };
  loop_ = std::make_shared<TaskLoop>(active_shards.size(), run_shard, report_progress_);
  pool_->start_loop(loop_, thread_count);
  if (!report_progress_) {
    wait_for_updates();
    send_updates(take_updates());
  }
}

bool UpdateShards::run_phase(Shard& shard, Phase phase, const TickEvents& events, const TickClockReading& clock) {
  UpdateBuilder& builder = shard.builder;
  phase == Phase::whole_cells ? builder.start_tick(events) : builder.finish_tick();
  std::vector<Update> updates;
  for (const Subscription& subscription : shard.subscriptions) {
    if (builder.has_complete_update(subscription.boot_id)) {
      updates.push_back({subscription.connection_id,
                         builder.take_update(subscription.boot_id, subscription.subscription_id, clock),
                         subscription.boot_id});
    }
  }
  const std::scoped_lock lock(mutex_);
  std::ranges::move(updates, std::back_inserter(completed_updates_));
  return !updates.empty() && completed_updates_.size() == updates.size();
}

std::vector<UpdateShards::Update> UpdateShards::take_updates() {
  const bool has_ended = is_building() && loop_->has_ended();
  std::unique_lock lock(mutex_);
  std::vector<Update> updates = std::exchange(completed_updates_, {});
  lock.unlock();
  if (!removed_edges_.empty()) {
    std::erase_if(updates, [this](const Update& update) { return !shard_indexes_.contains(update.boot_id); });
  }
  if (has_ended) {
    loop_ = nullptr;
    update_builders();
  }
  return updates;
}

void UpdateShards::wait_for_updates() {
  if (is_building()) {
    loop_->finish_tasks();
  }
}

}  // namespace twinrender
