#include "edge/instance_table.h"

#include <algorithm>
#include <limits>

namespace twinrender {
namespace {

constexpr Duration attach_retry_interval = 60ms;
constexpr Duration orphan_check_interval = 250ms;
/// A dead source cannot detach itself, so its successor does. The feed does not show the result, hence the repeats.
constexpr int source_detach_count_max = 3;
constexpr Duration source_detach_interval = 2s;

}  // namespace

const InstanceRecord* InstanceTable::find(SessionId session_id, StreamEpoch epoch) const {
  const auto entry = entries_.find({session_id, epoch});
  return entry == entries_.end() ? nullptr : entry->second.record.get();
}

StreamEpoch InstanceTable::get_highest_epoch(SessionId session_id) const {
  const auto entry = entries_.upper_bound({session_id, std::numeric_limits<StreamEpoch>::max()});
  return entry != entries_.begin() && std::prev(entry)->first.first == session_id ? std::prev(entry)->first.second : 0;
}

bool InstanceTable::has_admitted_since(SessionId session_id, TimePoint time) const {
  const auto newest = entries_.find({session_id, get_highest_epoch(session_id)});
  return newest != entries_.end() && newest->second.admission_time > time;
}

void InstanceTable::remove_superseded(SessionId session_id, StreamEpoch source_epoch) {
  for (auto entry = entries_.lower_bound({session_id, 0});
       entry != entries_.end() && entry->first.first == session_id;) {
    entry = entry->first.second == source_epoch ? std::next(entry) : remove(entry);
  }
}

void InstanceTable::insert(TimePoint now, std::shared_ptr<InstanceRecord> record, Reservation reservation, AttachCommand attach) {
  feed_.submit_command(attach);
  const Key key{attach.session_id, attach.epoch};
  entries_.emplace(key, Entry{std::move(record), std::move(reservation), std::move(attach), now, false, now + attach_retry_interval});
}

void InstanceTable::handle_rejection(const AttachRejection& rejection) {
  if (const auto entry = entries_.find({rejection.session_id, rejection.epoch}); entry != entries_.end()) {
    entry->second.record->end(rejection.is_session_closed ? AttemptReason::session_closed
                                                          : AttemptReason::stale_request);
  }
}

void InstanceTable::reconcile(TimePoint now, const EdgeView& view) {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    if (!entry->second.record->has_ended()) {
      reconcile_entry(now, view, entry->second);
    }
    entry = entry->second.record->has_ended() ? remove(entry) : std::next(entry);
  }
  if (now >= next_orphan_check_time_ && !view.versions.empty()) {
    next_orphan_check_time_ = now + orphan_check_interval;
    for (const Key& key : view.versions.back()->list_instances()) {
      if (!entries_.contains(key)) {
        feed_.submit_command(DetachCommand{key.first, key.second});
      }
    }
  }
}

void InstanceTable::reconcile_entry(TimePoint now, const EdgeView& view, Entry& entry) {
  const AttachCommand& attach = entry.attach;
  const SessionView* session = view.find_session(attach.session_id);
  if (session != nullptr && std::ranges::count(session->epochs, attach.epoch) > 0) {
    entry.is_committed = true;
  } else if (entry.is_committed) {
    entry.record->end(AttemptReason::twin_ended);
    return;
  }
  if (now < entry.next_submit_time) {
    return;
  }
  if (!entry.is_committed) {
    feed_.submit_command(attach);
    entry.next_submit_time = now + attach_retry_interval;
  } else if (attach.source_epoch != 0 && entry.source_detach_count < source_detach_count_max &&
             entry.record->is_displayed()) {
    feed_.submit_command(DetachCommand{attach.session_id, attach.source_epoch});
    ++entry.source_detach_count;
    entry.next_submit_time = now + source_detach_interval;
  }
}

InstanceTable::Entries::iterator InstanceTable::remove(Entries::iterator entry) {
  InstanceRecord& record = *entry->second.record;
  record.state = InstanceState::ended;
  feed_.submit_command(DetachCommand{entry->first.first, entry->first.second});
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

void InstanceTable::request_departures(std::size_t count) {
  for (auto entry = entries_.begin(); entry != entries_.end() && count > 0; ++entry) {
    count -= entry->second.record->should_leave.exchange(true) ? 0 : 1;
  }
}

void InstanceTable::set_departure_count(std::size_t count) {
  for (auto& [key, entry] : entries_) {
    const bool should_leave = count > 0 && entry.record->is_displayed();
    count -= should_leave ? 1 : 0;
    // An unconditional store would invalidate the worker's cache line.
    if (entry.record->should_leave != should_leave) {
      entry.record->should_leave = should_leave;
    }
  }
}

InstanceCounts InstanceTable::count_by_role() const {
  InstanceCounts counts;
  for (const auto& [key, entry] : entries_) {
    const StreamRole role = entry.record->role;
    counts.twin_count += role < StreamRole::displayed ? 1 : 0;
    counts.incoming_overlap_count += role == StreamRole::twin ? 1 : 0;
    counts.outgoing_overlap_count += role == StreamRole::handing_over ? 1 : 0;
  }
  return counts;
}

}  // namespace twinrender
