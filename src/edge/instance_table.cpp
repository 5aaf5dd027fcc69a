#include "edge/instance_table.h"

#include <algorithm>

namespace twinrender {
namespace {

constexpr Duration attach_retry_interval = 60ms;
constexpr Duration orphan_check_interval = 250ms;
/// The feed does not show whether an instance of another edge has ended, hence the repeats.
constexpr int remote_detach_count_max = 3;
constexpr Duration remote_detach_interval = 2s;
/// The repeats outlast a failover. After them, the session's expiry closes it.
constexpr Duration close_retry_interval = 250ms;
constexpr int close_repeat_count_max = 40;
constexpr std::size_t loss_sample_count_min = 8;

/// An unconditional store would invalidate the worker's cache line.
template <typename Value>
void store_if_changed(std::atomic<Value>& target, std::type_identity_t<Value> value) {
  if (target != value) {
    target = value;
  }
}

}  // namespace

const InstanceRecord* InstanceTable::find(SessionId session_id, StreamEpoch epoch) const {
  const auto entry = entries_.find({session_id, epoch});
  return entry == entries_.end() ? nullptr : entry->second.record.get();
}

SessionInstances InstanceTable::get_session_instances(SessionId session_id, IncarnationId incarnation_id) const {
  SessionInstances instances;
  for (auto position = entries_.lower_bound({session_id, 0});
       position != entries_.end() && position->first.first == session_id; ++position) {
    const Entry& entry = position->second;
    instances.latest_admission_time = std::max(instances.latest_admission_time, entry.admission_time);
    if (entry.attach.incarnation_id == incarnation_id) {
      instances.highest_epoch = entry.attach.epoch;
      instances.is_closing |= entry.record->should_close_session;
    } else {
      instances.has_other_pending_attach |= !entry.live_tick && !entry.record->is_rejected;
    }
  }
  return instances;
}

bool InstanceTable::has_displayed_join(SessionId session_id, TimePoint admission_time_min) const {
  return std::any_of(entries_.lower_bound({session_id, 0}),
                     entries_.upper_bound({session_id, std::numeric_limits<std::uint32_t>::max()}),
                     [&](const auto& element) {
                       const Entry& entry = element.second;
                       return entry.attach.source_epoch == 0 && entry.admission_time >= admission_time_min &&
                              entry.record->is_displayed();
                     });
}

void InstanceTable::remove_superseded(const AttachCommand& attach) {
  for (auto entry = entries_.lower_bound({attach.session_id, 0});
       entry != entries_.end() && entry->first.first == attach.session_id;) {
    const AttachCommand& other = entry->second.attach;
    const bool is_superseded = other.incarnation_id == attach.incarnation_id && other.epoch != attach.source_epoch;
    entry = is_superseded ? remove_entry(entry) : std::next(entry);
  }
}

void InstanceTable::insert_instance(TimePoint now, std::shared_ptr<InstanceRecord> record, Reservation reservation,
                                    AttachCommand attach) {
  feed_.submit_command(attach);
  const Key key{attach.session_id, attach.epoch};
  entries_.emplace(key, Entry{std::move(record), std::move(reservation), std::move(attach), now, std::nullopt,
                              now + attach_retry_interval});
}

void InstanceTable::handle_rejection(const AttachRejection& rejection) {
  const auto entry = entries_.find({rejection.session_id, rejection.epoch});
  if (entry != entries_.end() && entry->second.attach.incarnation_id == rejection.incarnation_id) {
    entry->second.record->mark_rejected({rejection.reason, rejection.resume_hint, rejection.incarnation_end_tick});
  }
}

void InstanceTable::reconcile_instances(TimePoint now, const EdgeView& view) {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    entry = reconcile_instance(now, view, entry->second) ? std::next(entry) : remove_entry(entry);
  }
  repeat_detaches(now);
  if (now >= next_orphan_check_time_ && !view.versions.empty()) {
    next_orphan_check_time_ = now + orphan_check_interval;
    detach_orphans(*view.versions.back());
  }
}

void InstanceTable::handle_new_state(TimePoint now, const EdgeView& view) {
  if (now - std::exchange(state_time_, now) < attach_retry_interval) {
    return;
  }
  for (auto& [key, entry] : entries_) {
    // A join can wait, and a crowd of them may be the cause of the pause.
    if (!entry.live_tick && entry.attach.source_epoch != 0 && !entry.record->has_ended()) {
      entry.next_submit_time = now;
    }
  }
  reconcile_instances(now, view);
}

bool InstanceTable::reconcile_instance(TimePoint now, const EdgeView& view, Entry& entry) {
  const AttachCommand& attach = entry.attach;
  InstanceRecord& record = *entry.record;
  const SessionView* session = view.find_session(attach.session_id);
  if (session != nullptr && session->has_instance(attach.incarnation_id, attach.epoch)) {
    entry.live_tick = view.get_state_tick();
    entry.live_restore_tick = view.versions.back()->get_history_id().restore_tick;
  } else if (entry.live_tick) {
    if (session != nullptr && session->incarnation_id != attach.incarnation_id) {
      const StreamEnd end{AttemptReason::session_replaced, std::nullopt, session->incarnation_start.get_tick()};
      const AttemptReason reason = end.get_reason(*entry.live_tick);
      // Only the client knows whether a restore has lost its join. Its next handshake tells it of that restore.
      if (reason == AttemptReason::session_rolled_back ||
          view.versions.back()->get_history_id().restore_tick == entry.live_restore_tick) {
        record.mark_rejected({reason, std::nullopt, end.incarnation_end_tick});
      }
    }
    return false;
  }
  if (record.has_ended()) {
    return record.should_close_session && !record.is_rejected && repeat_close(now, session, entry);
  }
  repeat_attach(now, entry);
  return true;
}

bool InstanceTable::repeat_close(TimePoint now, const SessionView* session, Entry& entry) {
  if (entry.reservation) {
    // The worker has submitted the first close, behind the session's last inputs.
    entry.reservation.reset();
    entry.next_submit_time = now + close_retry_interval;
  }
  if (now < entry.next_submit_time) {
    return true;
  }
  // An outage of the logic tier uses up no repeats, and neither does its backlog of inputs, which the session's expiry
  // bounds.
  const bool has_next_input =
      entry.live_tick && session != nullptr &&
      std::ranges::count(entry.record->get_final_inputs(), session->input_sequence + 1, &InputCommand::sequence) > 0;
  if (!has_next_input && now - state_time_ < close_retry_interval &&
      entry.close_repeat_count++ == close_repeat_count_max) {
    return false;
  }
  if (!entry.live_tick) {
    feed_.submit_command(entry.attach);
  }
  for (const InputCommand& input : entry.record->get_final_inputs()) {
    if (session != nullptr && input.sequence > session->input_sequence) {
      feed_.submit_command(input);
    }
  }
  CloseCommand close = entry.record->create_close();
  // The last repeat awaits no input, since a restore may have discarded an earlier one.
  close.last_sequence = entry.close_repeat_count < close_repeat_count_max ? close.last_sequence : InputSequence{};
  feed_.submit_command(close);
  entry.next_submit_time = now + close_retry_interval;
  return true;
}

void InstanceTable::repeat_attach(TimePoint now, Entry& entry) {
  if (now < entry.next_submit_time) {
    return;
  }
  const AttachCommand& attach = entry.attach;
  if (!entry.live_tick) {
    feed_.submit_command(attach);
    entry.next_submit_time = now + attach_retry_interval;
  } else if (attach.source_epoch != 0 && !entry.has_detached_source && entry.record->is_displayed()) {
    detach_remote_instance(now, {attach.session_id, attach.source_epoch, attach.incarnation_id});
    entry.has_detached_source = true;
  }
}

void InstanceTable::detach_remote_instance(TimePoint now, const DetachCommand& detach) {
  submit_detach(detach);
  repeated_detaches_.push_back({detach, now + remote_detach_interval});
}

void InstanceTable::repeat_detaches(TimePoint now) {
  for (; !repeated_detaches_.empty() && now >= repeated_detaches_.front().next_submit_time;
       repeated_detaches_.pop_front()) {
    const RepeatedDetach& detach = repeated_detaches_.front();
    submit_detach(detach.command);
    if (detach.submit_count + 1 < remote_detach_count_max) {
      repeated_detaches_.push_back({detach.command, now + remote_detach_interval, detach.submit_count + 1});
    }
  }
}

void InstanceTable::detach_orphans(const WorldVersion& version) {
  for (const auto& [session_id, epoch] : version.list_instances()) {
    const IncarnationId incarnation_id = version.find_session(session_id)->incarnation_id;
    const InstanceRecord* record = find(session_id, epoch);
    if (record == nullptr || record->incarnation_id != incarnation_id) {
      submit_detach({session_id, epoch, incarnation_id});
    }
  }
}

void InstanceTable::submit_detach(const DetachCommand& detach) {
  const InstanceRecord* record = find(detach.session_id, detach.epoch);
  if (record == nullptr || record->incarnation_id != detach.incarnation_id || !record->should_close_session) {
    feed_.submit_command(detach);
  }
}

InstanceTable::Entries::iterator InstanceTable::remove_entry(Entries::iterator entry) {
  const AttachCommand& attach = entry->second.attach;
  entry->second.record->mark_ended();
  feed_.submit_command(DetachCommand{attach.session_id, attach.epoch, attach.incarnation_id, attach.boot_id});
  return entries_.erase(entry);
}

void InstanceTable::drop_newest_twin() {
  Entry* newest = nullptr;
  for (auto& [key, entry] : entries_) {
    if (entry.record->role == StreamRole::twin && entry.record->state == InstanceState::reserved &&
        (newest == nullptr || entry.attach.request_tick > newest->attach.request_tick)) {
      newest = &entry;
    }
  }
  if (newest != nullptr) {
    newest->record->try_drop();
  }
}

std::uint32_t InstanceTable::end_silent_instance() {
  const auto entry = std::ranges::find_if(
      entries_, [](const auto& other) { return other.second.record->is_silent && !other.second.record->has_ended(); });
  if (entry == entries_.end()) {
    return 0;
  }
  entry->second.record->mark_ended();
  return entry->second.record->get_view_count();
}

std::size_t InstanceTable::count_relayed_instances() const {
  std::size_t count = 0;
  for (const auto& [key, entry] : entries_) {
    count += entry.reservation && entry.record->is_relayed ? entry.record->get_view_count() : 0;
  }
  return count;
}

void InstanceTable::end_trials(bool have_passed) {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    InstanceRecord& record = *entry->second.record;
    if (have_passed) {
      store_if_changed(record.is_on_trial, false);
    }
    entry = record.is_on_trial && !record.has_ended() ? remove_entry(entry) : std::next(entry);
  }
}

void InstanceTable::end_instances_of_key(std::uint32_t token_key_id) {
  for (const auto& [key, entry] : entries_) {
    if (entry.record->token_key_id == token_key_id) {
      entry.record->mark_ended();
    }
  }
}

bool InstanceTable::has_instance_of_key(std::uint32_t token_key_id) const {
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.second.record->token_key_id == token_key_id && !entry.second.record->has_ended();
  });
}

void InstanceTable::request_departures(std::size_t count) {
  for (auto entry = entries_.begin(); entry != entries_.end() && count > 0; ++entry) {
    count -= entry->second.record->should_leave.exchange(true) ? 0 : 1;
  }
}

void InstanceTable::set_departure_count(std::size_t count, std::vector<std::size_t> worker_counts,
                                        std::size_t relayed_count) {
  count -= std::min(count, std::reduce(worker_counts.begin(), worker_counts.end()));
  std::vector<const Entry*> candidates;
  for (const auto& [key, entry] : entries_) {
    if (entry.reservation && count + relayed_count + worker_counts[entry.reservation->get_worker_index()] > 0 &&
        entry.record->is_displayed()) {
      candidates.push_back(&entry);
    } else {
      store_if_changed(entry.record->should_leave, false);
    }
  }
  std::ranges::stable_sort(candidates, {}, &Entry::admission_time);
  for (const Entry* entry : candidates) {
    std::size_t& worker_departure_count = worker_counts[entry->record->identity.worker_index];
    std::size_t& site_count = entry->record->is_relayed && relayed_count > 0 ? relayed_count : count;
    std::size_t& remaining_count = worker_departure_count > 0 ? worker_departure_count : site_count;
    store_if_changed(entry->record->should_leave, remaining_count > 0);
    remaining_count -= std::min<std::size_t>(remaining_count, entry->record->get_view_count());
  }
}

void InstanceTable::request_evacuations(std::size_t count) {
  for (auto entry = entries_.begin(); entry != entries_.end() && count > 0; ++entry) {
    InstanceRecord& record = *entry->second.record;
    count -= record.is_displayed() && !record.should_evacuate.exchange(true) ? 1 : 0;
  }
}

void InstanceTable::cancel_evacuations() {
  for (auto& [key, entry] : entries_) {
    entry.record->should_evacuate = false;
  }
}

std::size_t InstanceTable::limit_frame_rates(const FrameRateLimit& limit,
                                             std::span<const FrameRateLimit> worker_limits) {
  std::vector<const Entry*> candidates;
  for (const auto& [key, entry] : entries_) {
    const StreamRole role = entry.record->role;
    if (entry.reservation && role != StreamRole::twin && role != StreamRole::handing_over &&
        !entry.record->is_on_trial) {
      candidates.push_back(&entry);
    } else {
      store_if_changed(entry.record->frame_rate_max, ticks_per_second);
    }
  }
  std::ranges::stable_sort(candidates, std::greater{}, &Entry::admission_time);
  std::vector<std::size_t> newer_counts(worker_limits.size());
  std::size_t limited_count = 0;
  std::size_t newer_count = 0;
  for (const Entry* entry : candidates) {
    InstanceRecord& record = *entry->record;
    const std::size_t worker_index = record.identity.worker_index;
    const std::uint8_t frame_rate = std::min(limit.get_frame_rate(newer_count),
                                             worker_limits[worker_index].get_frame_rate(newer_counts[worker_index]));
    newer_count += record.get_view_count();
    newer_counts[worker_index] += record.get_view_count();
    store_if_changed(record.frame_rate_max, frame_rate);
    limited_count += frame_rate < ticks_per_second ? 1 : 0;
  }
  return limited_count;
}

double InstanceTable::compute_median_loss_share() const {
  std::vector<std::uint8_t> percentages;
  for (const auto& [key, entry] : entries_) {
    if (entry.reservation && entry.record->is_displayed()) {
      percentages.push_back(entry.record->loss_percent);
    }
  }
  if (percentages.size() < loss_sample_count_min) {
    return 0;
  }
  const auto median = percentages.begin() + (std::ssize(percentages) - 1) / 2;
  std::ranges::nth_element(percentages, median);
  return *median / 100.0;
}

InstanceCounts InstanceTable::count_by_role() const {
  InstanceCounts counts;
  for (const auto& [key, entry] : entries_) {
    if (!entry.reservation) {
      continue;
    }
    const StreamRole role = entry.record->role;
    counts.twin_count += role < StreamRole::displayed ? 1 : 0;
    counts.incoming_overlap_count += role == StreamRole::twin ? 1 : 0;
    counts.outgoing_overlap_count += role == StreamRole::handing_over ? 1 : 0;
    counts.limited_instance_count += entry.record->get_frame_rate_max() < ticks_per_second ? 1 : 0;
    counts.stereo_instance_count += entry.record->eyes ? 1 : 0;
    counts.stalled_session_count += role >= StreamRole::displayed && entry.record->is_stalled ? 1 : 0;
  }
  return counts;
}

}  // namespace twinrender
