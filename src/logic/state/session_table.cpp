#include "logic/state/session_table.h"

#include "logic/state/format_migration.h"
#include "twinrender/game.h"

namespace twinrender {

void SessionTable::prefetch_sessions(std::span<const SessionId> session_ids) const {
  sessions_.prefetch_records(session_ids);
}

bool SessionTable::can_open(SessionId session_id, Tick request_tick) const {
  return request_tick >= request_tick_min_ && !closing_ticks_.contains(session_id);
}

Tick SessionTable::get_closing_tick_max(SessionId session_id) const {
  const auto closing = closing_ticks_.find(session_id);
  return closing != closing_ticks_.end() ? closing->second : request_tick_min_;
}

Session& SessionTable::open(SessionId session_id) {
  return sessions_.insert({.id = session_id});
}

void SessionTable::close(SessionId session_id, std::uint64_t entry_number, Tick tick) {
  set_instances(*find(session_id), {});
  sessions_.erase(session_id);
  tombstones_.push_back({session_id, entry_number, tick});
  closing_ticks_[session_id] = tick;
}

void SessionTable::set_instances(Session& session, std::span<const Instance> instances) {
  for (const Instance& instance : session.instances) {
    instances_by_edge_.erase({instance.boot_id, session.id, instance.epoch});
  }
  attached_session_count_ -= session.instances.empty() ? 0 : 1;
  session.instances.assign(instances.begin(), instances.end());
  index_instances(session);
}

void SessionTable::set_incarnation_numbers(IncarnationNumber number) {
  for (std::size_t index = 0; index < get_session_count(); ++index) {
    get_mutable_record(index).incarnation_number = number;
  }
}

void SessionTable::index_instances(const Session& session) {
  attached_session_count_ += session.instances.empty() ? 0 : 1;
  for (const Instance& instance : session.instances) {
    instances_by_edge_.emplace(instance.boot_id, session.id, instance.epoch);
  }
}

void SessionTable::renew_all_sessions(std::uint64_t entry_number) {
  for (std::size_t index = 0; index < get_session_count(); ++index) {
    get_mutable_record(index).activity_entry_number = entry_number;
  }
}

void SessionTable::reset_lifetimes(std::uint64_t entry_number) {
  renew_all_sessions(entry_number);
  discard_tombstones(entry_number + tombstone_entry_count);
}

void SessionTable::discard_tombstones(std::uint64_t entry_number) {
  while (!tombstones_.empty() && entry_number - tombstones_.front().entry_number >= tombstone_entry_count) {
    request_tick_min_ = tombstones_.front().tick + 1;
    // A new login may have opened and closed the session again.
    if (get_closing_tick_max(tombstones_.front().session_id) == tombstones_.front().tick) {
      closing_ticks_.erase(tombstones_.front().session_id);
    }
    tombstones_.pop_front();
  }
}

std::vector<SessionId> SessionTable::find_expired(std::uint64_t entry_number, std::uint64_t timeout_entry_count) const {
  std::vector<SessionId> session_ids;
  const auto sessions = sessions_.get_records();
  for (std::size_t index = entry_number % expiry_slice_count; index < sessions.size(); index += expiry_slice_count) {
    if (sessions[index].is_expired(entry_number, timeout_entry_count)) {
      session_ids.push_back(sessions[index].id);
    }
  }
  return session_ids;
}

std::vector<SessionId> SessionTable::list_sessions(BootId boot_id) const {
  std::vector<SessionId> session_ids;
  for (auto entry = instances_by_edge_.lower_bound({boot_id, 0, 0});
       entry != instances_by_edge_.end() && std::get<0>(*entry) == boot_id; ++entry) {
    session_ids.push_back(std::get<1>(*entry));
  }
  session_ids.erase(std::unique(session_ids.begin(), session_ids.end()), session_ids.end());
  return session_ids;
}

std::size_t SessionTable::count_orphaned_sessions(const absl::btree_set<BootId>& live_boot_ids) const {
  std::size_t count = 0;
  for (auto entry = instances_by_edge_.begin(); entry != instances_by_edge_.end();) {
    const auto [boot_id, session_id, epoch] = *entry;
    if (live_boot_ids.contains(boot_id)) {
      // No session has this id, so the search skips the edge's instances.
      entry = instances_by_edge_.lower_bound({boot_id, game_entity_bit, 0});
      continue;
    }
    count += find(session_id)->instances.front().epoch == epoch ? 1 : 0;
    ++entry;
  }
  return count;
}

void SessionTable::save(WireWriter& writer) const {
  writer(tombstones_, request_tick_min_);
  sessions_.save(writer);
}

void SessionTable::start_snapshot() {
  Bytes header;
  WireWriter{header}(tombstones_, request_tick_min_);
  sessions_.start_snapshot(std::move(header));
}

bool SessionTable::load_part(WireReader& reader, std::uint32_t snapshot_version) {
  const auto read_record = [=](WireReader& input, Session& session) { read_session(input, session, snapshot_version); };
  const auto store_record = [this](Session session) {
    check_invariant(find(session.id) == nullptr, "the snapshot's session_id={} is repeated or has no avatar",
                    session.id);
    index_instances(sessions_.insert(std::move(session)));
  };
  if (!sessions_.load_converted_part(reader, read_record, store_record, tombstones_, request_tick_min_)) {
    return false;
  }
  if (closing_ticks_.empty()) {
    for (const Tombstone& tombstone : tombstones_) {
      closing_ticks_[tombstone.session_id] = tombstone.tick;
    }
  }
  return true;
}

}  // namespace twinrender
