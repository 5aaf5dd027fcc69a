#include "edge/renderers/renderer_pool.h"

#include <system_error>

#include "edge/renderers/frame_window.h"

namespace twinrender {
namespace {

constexpr Duration failure_backoff_min = 100ms;
constexpr Duration failure_backoff_max = 10s;

using UseKind = RendererQuotas::UseKind;

UseKind get_use_kind(AttemptKind kind) {
  return kind == AttemptKind::recovery ? UseKind::recovery : UseKind::ordinary;
}

/// A deferred request counts as a recovery while its player has no picture.
AttemptKind get_deferred_kind(const InstanceRecord& record) {
  return record.role == StreamRole::twin ? AttemptKind::handover : AttemptKind::recovery;
}

}  // namespace

RendererPool::~RendererPool() {
  for (const Entry& entry : entries_) {
    entry.slot->request_destruction();
  }
}

std::size_t RendererPool::count_requests() const {
  std::size_t count = deferred_requests_.size();
  for (const Requests& requests : requests_) {
    count += requests.size();
  }
  return count;
}

double RendererPool::get_renderer_size() const {
  const std::uint64_t resident_growth = std::max(memory_.resident_bytes, base_resident_bytes_) - base_resident_bytes_;
  const std::size_t loaded_count = std::max<std::size_t>(serving_.size() + ready_.size(), 1);
  return std::max(static_cast<double>(memory_bytes_ + resident_growth) / static_cast<double>(loaded_count), 1.0);
}

double RendererPool::get_renderer_count_max() const {
  return static_cast<double>(serving_.size() + ready_.size()) +
         settings_.utilization_max * memory_.available_bytes / get_renderer_size();
}

std::size_t RendererPool::get_spare_target() const {
  const std::size_t instance_count = serving_.size() + count_requests();
  // The spare renderers take at most half of the memory that the sessions leave.
  const double memory_count_max = (get_renderer_count_max() - static_cast<double>(instance_count)) / 2;
  const std::size_t count_max =
      std::min<std::size_t>(settings_.spare_renderer_count,
                            std::max(limits_.instance_count_max.value_or(0), instance_count) - instance_count);
  return static_cast<std::size_t>(std::clamp(memory_count_max, 0.0, static_cast<double>(count_max)));
}

std::size_t RendererPool::get_reserve() const {
  // A game whose loads fail may have resources for no more renderers than it has.
  return std::min(get_spare_target(), failure_backoff_ > Duration{} ? ready_.size() : SIZE_MAX) / 2;
}

bool RendererPool::is_over_quota(const InstanceRecord& record, AttemptKind kind) const {
  const RendererQuotas::Player player = RendererQuotas::get_player(record);
  // The faults of an edge cause recoveries of all its players. Each then needs one renderer, which drains no reserve.
  if (kind == AttemptKind::recovery &&
      quotas_.get_unreplaced_count(player) < std::max<std::size_t>(get_reserve() / 2, 1)) {
    return quotas_.is_exceeded(update_time_, player, UseKind::failure);
  }
  return quotas_.is_exceeded(update_time_, player, get_use_kind(kind));
}

std::size_t RendererPool::get_retained_count(const InstanceRecord& record) const {
  return get_retained_count(get_deferred_kind(record) == AttemptKind::recovery &&
                            !quotas_.is_exceeded(update_time_, RendererQuotas::get_player(record), UseKind::failure));
}

std::size_t RendererPool::get_retained_count(bool is_recovery) const {
  const std::size_t full_count = failure_backoff_ > Duration{} ? 0 : get_spare_target();
  const std::size_t retained_count = std::max(get_reserve() + 1, full_count) - 1;
  // A bad radio causes many recoveries too. They leave the reserve, and half of the other spare renderers.
  return is_recovery ? (get_reserve() + retained_count) / 2 : retained_count;
}

void RendererPool::request_renderer(std::shared_ptr<InstanceRecord> record, AttemptKind kind) {
  record->load_delay_ms = get_load_delay_ms(kind);
  record->render_latency_ms = render_latency_ms_;
  if (is_over_quota(*record, kind)) {
    deferred_requests_.push_back(std::move(record));
    assign_surplus_renderers();
    return;
  }
  Requests& requests = get_requests(kind);
  auto position = requests.end();
  if (record->is_departure) {
    // Its source has a deadline, and the sources of the other handovers keep serving.
    position = std::ranges::find_if(requests, [](const auto& other) { return !other->is_departure; });
    if (position != requests.end()) {
      record->load_delay_ms = estimate_delay_ms(kind, position - requests.begin());
    }
  }
  requests.insert(position, std::move(record));
  assign_renderers(kind, kind == AttemptKind::recovery ? 0 : get_reserve());
}

void RendererPool::assign_surplus_renderers() {
  if (count_requests() != deferred_requests_.size()) {
    return;
  }
  for (auto request = deferred_requests_.begin(); request != deferred_requests_.end();) {
    const bool is_assigned = try_assign_renderer(*request, get_deferred_kind(**request), get_retained_count(**request));
    request = is_assigned ? deferred_requests_.erase(request) : std::next(request);
  }
}

void RendererPool::assign_renderers(AttemptKind kind, std::size_t retained_count) {
  Requests& requests = get_requests(kind);
  while (!requests.empty() && try_assign_renderer(requests.front(), kind, retained_count)) {
    requests.pop_front();
  }
}

bool RendererPool::try_assign_renderer(const std::shared_ptr<InstanceRecord>& record, AttemptKind kind,
                                       std::size_t retained_count) {
  while (ready_.size() > retained_count) {
    Entry& entry = *ready_.back();
    ready_.pop_back();
    if (!entry.slot->get_status().has_failed) {
      entry.stage = Stage::serving;
      entry.record = record;
      entry.use_kind = get_use_kind(kind);
      record->renderer_slot = entry.slot;
      record->has_renderer_slot = true;
      serving_.push_back(record.get());
      return true;
    }
  }
  return false;
}

void RendererPool::promote_replacements() {
  Requests& handovers = get_requests(AttemptKind::handover);
  for (auto request = handovers.begin(); request != handovers.end();) {
    if ((*request)->role == StreamRole::twin) {
      ++request;
    } else {
      get_requests(AttemptKind::recovery).push_back(std::move(*request));
      request = handovers.erase(request);
    }
  }
}

void RendererPool::update(TimePoint now, const PoolLimits& limits, EdgeHost& host) {
  limits_ = limits;
  update_time_ = now;
  for (Requests& requests : requests_) {
    std::erase_if(requests, [](const std::shared_ptr<InstanceRecord>& record) { return record->has_ended(); });
  }
  std::erase_if(deferred_requests_, [&](const std::shared_ptr<InstanceRecord>& record) {
    const AttemptKind kind = get_deferred_kind(*record);
    const bool is_deferred = is_over_quota(*record, kind);
    if (!is_deferred && !record->has_ended()) {
      get_requests(kind).push_back(record);
    }
    return !is_deferred || record->has_ended();
  });
  promote_replacements();
  const std::size_t previous_ready_count = ready_.size();
  std::erase_if(ready_, [](const Entry* entry) { return entry->slot->get_status().has_failed; });
  // An overdue load raises the timeout, but not for the loads that have started with it.
  const Duration timeout = loads_.get_timeout();
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    entry = update_entry(now, timeout, *entry) ? std::next(entry) : entries_.erase(entry);
  }
  count_entries(now);
  latency_floor_.record_sample(now, render_latency_ms_ * 1ms, backlog_time_);
  for (InstanceRecord* record : serving_) {
    record->latency_floor_ms = to_saturated_ms(latency_floor_.get_value());
  }
  if (ready_.size() > get_retained_count(true)) {
    quotas_.clear_unreplaced();
  }
  // It follows the entries, so it includes every load that they show.
  memory_ = host.get_memory();
  assign_renderers(AttemptKind::recovery, 0);
  // A join takes nothing from the reserve, but need not wait until that is full. A handover can wait.
  assign_renderers(AttemptKind::join, std::min(get_reserve(), previous_ready_count));
  assign_renderers(AttemptKind::handover, get_reserve());
  assign_surplus_renderers();
  start_loads(now, host);
  has_filled_reserve_ |= loads_.has_measurement() && limits_.instance_count_max && ready_.size() >= get_reserve();
  for (const AttemptKind kind : request_kinds) {
    const Requests& requests = get_requests(kind);
    for (std::size_t index = 0; index < requests.size(); ++index) {
      requests[index]->load_delay_ms = estimate_delay_ms(kind, index);
    }
  }
  // They follow the handovers and the renderers that they leave beyond the reserve.
  std::size_t index = get_requests(AttemptKind::handover).size();
  for (const std::shared_ptr<InstanceRecord>& record : deferred_requests_) {
    const std::size_t missing_count =
        std::max(get_retained_count(*record), ready_.size()) - std::max(get_reserve(), ready_.size());
    record->load_delay_ms = estimate_delay_ms(AttemptKind::handover, missing_count + index++);
  }
}

void RendererPool::regulate_backlog(TimePoint now) {
  // A worker that polls at each arrival would repeat this for every datagram.
  if (now - credit_time_ >= settings_.poll_interval / 4) {
    credit_time_ = now;
    if (assign_frame_credits(serving_)) {
      work_.has_backlog = true;
      backlog_time_ = now;
    }
  }
}

bool RendererPool::update_entry(TimePoint now, Duration timeout, Entry& entry) {
  const SlotStatus status = entry.slot->get_status();
  measure_entry(now, entry, status);
  const Duration elapsed_time = now - entry.stage_time;
  if (entry.stage == Stage::serving) {
    if (entry.record->is_renderer_released) {
      recycle_renderer(now, entry, status);
    }
  } else if (status.state == SlotState::destroyed) {
    return false;
  } else if (entry.stage != Stage::destroying && (status.has_failed || status.state == SlotState::destroying)) {
    if (status.has_failed) {
      ++failure_count_;
      failures_.push({.message = entry.slot->get_failure_message()});
    }
    if (entry.stage == Stage::loading) {
      handle_load_failure(now, entry.slot->get_failure_message());
    }
    change_stage(now, entry, Stage::destroying);
  } else if (entry.stage != Stage::ready && status.state == SlotState::ready) {
    if (entry.stage == Stage::loading) {
      loads_.record_load(elapsed_time, entry.thread_cpu_time + entry.usage.cpu_time);
      failure_backoff_ = {};
      has_load_failed_ = false;
      start_failure_.reset();
    }
    change_stage(now, entry, Stage::ready);
  } else if (entry.stage != Stage::ready && !entry.is_overdue && elapsed_time > timeout) {
    if (entry.stage == Stage::loading) {
      loads_.record_overdue_load(elapsed_time, entry.thread_cpu_time);
      has_load_failed_ = true;
    } else {
      entry.executor->deprioritize_stuck_call();
      change_stage(now, entry, Stage::destroying);
    }
    entry.is_overdue = true;
  }
  return true;
}

void RendererPool::measure_entry(TimePoint now, Entry& entry, const SlotStatus& status) {
  // A renderer's own report may include the processes that the host measures.
  const MeasuredUsage measured = entry.executor->get_usage();
  const RendererUsage usage{std::max({entry.usage.cpu_time, status.usage.cpu_time, measured.child_cpu_time}),
                            status.usage.device_time, std::max(status.usage.memory_bytes, measured.child_memory_bytes)};
  const RendererUsage previous = std::exchange(entry.usage, usage);
  const Duration used_time = usage.cpu_time - previous.cpu_time;
  const Duration elapsed_time = used_time > Duration{} ? now - std::exchange(entry.usage_time, now) : Duration{};
  const auto frame_count =
      static_cast<std::int64_t>(status.frame_count - std::exchange(entry.frame_count, status.frame_count));
  if (entry.stage == Stage::serving) {
    const Duration excess_time = entry.excess_time + std::min(used_time, elapsed_time) - frame_count * tick_period;
    entry.excess_time = std::clamp<Duration>(excess_time, -tick_period, {});
    // The frames that the edge withholds are part of the demand.
    if (excess_time > Duration{} && backlog_time_ < now - quota_period_max &&
        entry.record->get_frame_rate_max() == ticks_per_second) {
      work_.omitted_frame_count += to_seconds(excess_time) * ticks_per_second;
    }
    work_.external_cpu_time += used_time;
    work_.device_time += usage.device_time - previous.device_time;
  } else if (entry.stage != Stage::ready) {
    const Duration cpu_time = std::max(entry.executor->read_cpu_time(), entry.thread_cpu_time);
    work_.background_cpu_time += cpu_time - std::exchange(entry.thread_cpu_time, cpu_time);
  }
}

void RendererPool::recycle_renderer(TimePoint now, Entry& entry, const SlotStatus& status) {
  std::erase(serving_, entry.record.get());
  if (status.is_used || status.has_failed) {
    entry.last_player = RendererQuotas::get_player(*entry.record);
    const bool has_failed = status.has_failed || entry.record->has_renderer_failed;
    quotas_.record_use(now, *entry.last_player, has_failed ? UseKind::failure : entry.use_kind, loads_.get_load_time());
  }
  const bool has_stream_failed = std::exchange(entry.record, nullptr)->has_renderer_failed;
  entry.thread_cpu_time = entry.executor->read_cpu_time();
  // The pool refills as soon as it assigns, so only a bound above its target lets it reuse a renderer.
  const bool is_needed = count_spares() < count_requests() + get_spare_target() + get_reserve();
  if (has_stream_failed || status.has_failed) {
    entry.executor->deprioritize_stuck_call();
    change_stage(now, entry, Stage::destroying);
  } else if (!is_needed) {
    change_stage(now, entry, Stage::destroying);
  } else if (entry.slot->get_status().is_used) {
    change_stage(now, entry, Stage::resetting);
    pending_times_.emplace_back();
  } else {
    change_stage(now, entry, Stage::ready);
  }
}

void RendererPool::change_stage(TimePoint now, Entry& entry, Stage stage) {
  std::erase(ready_, &entry);
  entry.stage = stage;
  entry.stage_time = now;
  entry.is_overdue = false;
  if (stage == Stage::ready) {
    entry.last_player.reset();
    ready_.push_back(&entry);
  } else if (stage == Stage::resetting) {
    entry.slot->request_reset();
  } else {
    entry.slot->request_destruction();
  }
}

void RendererPool::handle_load_failure(TimePoint now, const std::string& message) {
  if (!loads_.has_measurement()) {
    start_failure_ = message;
  }
  has_load_failed_ = true;
  failure_backoff_ = std::clamp(2 * failure_backoff_, failure_backoff_min, failure_backoff_max);
  next_spare_load_time_ = now + failure_backoff_;
  // One client tries another edge, unless a ready renderer can serve it.
  for (const AttemptKind kind : request_kinds) {
    if (Requests& requests = get_requests(kind); !requests.empty() && ready_.empty()) {
      requests.front()->has_renderer_failed = true;
      requests.front()->mark_ended();
      requests.pop_front();
      return;
    }
  }
}

void RendererPool::count_entries(TimePoint now) {
  pending_times_.clear();
  overdue_count_ = overdue_load_count_ = memory_bytes_ = 0;
  std::vector<std::uint8_t> latencies_ms;
  quotas_.clear_unfinished(now);
  for (const Entry& entry : entries_) {
    if (entry.last_player) {
      quotas_.record_unfinished(*entry.last_player, entry.is_overdue ? std::optional(entry.stage_time) : std::nullopt);
    }
    if (entry.is_overdue) {
      ++overdue_count_;
      overdue_load_count_ += entry.stage == Stage::loading ? 1 : 0;
    } else if (entry.stage == Stage::loading || entry.stage == Stage::resetting) {
      pending_times_.push_back(now - entry.stage_time);
    } else if (entry.stage != Stage::destroying) {
      memory_bytes_ += entry.usage.memory_bytes;
    }
    if (entry.stage == Stage::serving) {
      latencies_ms.push_back(entry.record->render_latency_ms);
    }
  }
  if (!latencies_ms.empty()) {
    const auto median = latencies_ms.begin() + (std::ssize(latencies_ms) - 1) / 2;
    std::ranges::nth_element(latencies_ms, median);
    render_latency_ms_ = *median;
  }
  std::ranges::sort(pending_times_, std::greater{});
}

void RendererPool::start_loads(TimePoint now, EdgeHost& host) {
  // Only a load shows that the edge can serve again.
  std::size_t target =
      std::max<std::size_t>(count_requests() + get_spare_target(), has_load_failed_ && serving_.empty() ? 1 : 0);
  if (!loads_.has_measurement() || failure_backoff_ > Duration{}) {
    const std::size_t probe_target = std::min(std::max<std::size_t>(target, 1), ready_.size() + 1);
    target = std::max(count_requests(), now >= next_spare_load_time_ ? probe_target : 0);
  }
  const std::size_t concurrency = loads_.count_concurrent_loads(limits_.spare_core_count);
  // A game may have resources for only max_sessions renderers, so one that is being destroyed still counts.
  const std::size_t entry_count_max =
      overdue_count_ + std::max<std::size_t>({settings_.max_sessions, serving_.size() + count_requests(), 1});
  while (count_spares() < target && entries_.size() < entry_count_max &&
         (pending_times_.empty() || pending_times_.size() + overdue_load_count_ < concurrency)) {
    base_resident_bytes_ = loads_.has_measurement() ? base_resident_bytes_ : memory_.resident_bytes;
    const auto slot = std::make_shared<RendererSlot>(game_.get_profile().frame_format);
    try {
      entries_.push_back({.slot = slot,
                          .executor = host.start_renderer(
                              std::make_unique<RendererDriver>(game_, settings_.get_renderer_settings(), slot)),
                          .stage_time = now});
    } catch (const std::system_error& error) {
      ++failure_count_;
      failures_.push({.message = error.what()});
      handle_load_failure(now, error.what());
      return;
    }
    pending_times_.emplace_back();
  }
}

std::uint32_t RendererPool::estimate_delay_ms(AttemptKind kind, std::size_t request_index) const {
  std::size_t index = request_index;
  for (const auto* other = request_kinds.begin(); *other != kind; ++other) {
    index += get_requests(*other).size();
  }
  if (kind == AttemptKind::handover) {
    index += std::max(get_reserve(), ready_.size()) - ready_.size();
  }
  const Duration delay =
      loads_.estimate_delay(index, pending_times_, loads_.count_concurrent_loads(limits_.spare_core_count));
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(delay / 1ms, 1, UINT32_MAX));
}

std::uint32_t RendererPool::get_load_delay_ms(AttemptKind kind) const {
  const bool is_ready = ready_.size() > (kind == AttemptKind::recovery ? 0 : get_reserve());
  return is_ready ? 0 : estimate_delay_ms(kind, get_requests(kind).size());
}

void RendererPool::fill_statistics(EdgeStatistics& statistics) const {
  const bool has_usable_renderer = std::ranges::any_of(
      entries_, [](const Entry& entry) { return entry.stage != Stage::loading && entry.stage != Stage::destroying; });
  statistics.is_awaiting_renderers = !has_filled_reserve_ || (has_load_failed_ && !has_usable_renderer);
  statistics.is_ready &= !statistics.is_awaiting_renderers;
  statistics.renderer_failure_count += failure_count_;
  statistics.ready_renderer_count = static_cast<std::uint32_t>(ready_.size());
  statistics.loading_renderer_count = static_cast<std::uint32_t>(pending_times_.size());
  statistics.overdue_renderer_count = static_cast<std::uint32_t>(overdue_count_);
  statistics.renderer_memory_bytes = memory_bytes_;
}

}  // namespace twinrender
