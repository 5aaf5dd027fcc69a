#include "logic/backend/effect_world.h"

#include <stdexcept>

namespace twinrender {

bool CallEffects::is_current(const BackendState& state) const {
  return state.outbox.has_room(event_size) && !(refused_size_min && state.outbox.has_room(*refused_size_min)) &&
         std::ranges::all_of(read_versions,
                             [&](const auto& read) { return state.records.get_version(read.first) == read.second; });
}

void CallEffects::apply_changes(BackendState& state, Tick tick, FormatVersion format_version) {
  for (auto& [id, data] : record_changes) {
    state.records.store_record(id, std::move(data));
  }
  for (const Bytes& payload : events) {
    state.outbox.append_event({tick, payload}, format_version);
  }
  state.outbox.count_refused_events(refused_event_count);
  for (const SessionId session_id : closed_session_ids) {
    state.logins.mark_closing(session_id);
  }
}

api::AccountId EffectWorld::get_account(api::SessionId session_id) const {
  return state_->logins.get_account(session_id);
}

std::vector<api::SessionId> EffectWorld::list_sessions(api::AccountId account_id) const {
  const std::vector<SessionId> session_ids = state_->logins.list_sessions(account_id);
  return {session_ids.begin(), session_ids.end()};
}

void EffectWorld::close_session(api::SessionId session_id) {
  // A session that is opening has no avatar yet, and one from an earlier release has no login.
  if (state_->logins.is_open(session_id) ||
      ((session_id & game_entity_bit) == 0 && find_entity(session_id) != nullptr)) {
    get_effects().closed_session_ids.emplace_back(session_id);
  }
}

std::optional<ByteView> EffectWorld::find_record(api::AccountId owner_id, RecordKey key) const {
  const RecordId id{owner_id, key};
  if (const auto change = change_indexes_.find(id); change != change_indexes_.end()) {
    return effects_.record_changes[change->second].second;
  }
  get_effects().read_versions.emplace_back(id, state_->records.get_version(id));
  return state_->records.find_record(id);
}

std::size_t EffectWorld::count_records(AccountId owner_id) const {
  get_effects().read_versions.emplace_back(RecordId{owner_id}, state_->records.get_version({owner_id}));
  std::size_t count = state_->records.list_records(owner_id).size();
  for (auto change = change_indexes_.lower_bound({owner_id});
       change != change_indexes_.end() && change->first.owner_id == owner_id; ++change) {
    count +=
        (effects_.record_changes[change->second].second ? 1 : 0) - (state_->records.find_record(change->first) ? 1 : 0);
  }
  return count;
}

void EffectWorld::put_record(api::AccountId owner_id, RecordKey key, ByteView data) {
  if (data.size() > record_size_max) {
    throw std::length_error(
        fmt::format("the record has size={}, which exceeds record_size_max={}", data.size(), record_size_max));
  }
  if (owner_id != 0 && !find_record(owner_id, key) && count_records(owner_id) >= account_record_count_max) {
    throw std::length_error(fmt::format("account_id={} has account_record_count_max={} records already", owner_id,
                                        account_record_count_max));
  }
  add_change({owner_id, key}, Bytes(data.begin(), data.end()));
}

void EffectWorld::add_change(RecordId id, std::optional<Bytes> data) {
  change_indexes_[id] = effects_.record_changes.size();
  get_effects().record_changes.emplace_back(id, std::move(data));
}

void EffectWorld::remove_record(api::AccountId owner_id, RecordKey key) {
  if (find_record(owner_id, key)) {
    add_change({owner_id, key}, std::nullopt);
  }
}

bool EffectWorld::emit_event(ByteView payload) {
  if (payload.size() > event_size_max) {
    throw std::length_error(
        fmt::format("the event has size={}, which exceeds event_size_max={}", payload.size(), event_size_max));
  }
  CallEffects& effects = get_effects();
  const std::size_t size = effects.event_size + Outbox::get_event_size(payload);
  if (!state_->outbox.has_room(size)) {
    ++effects.refused_event_count;
    effects.refused_size_min = std::min(size, effects.refused_size_min.value_or(size));
    return false;
  }
  effects.event_size = size;
  effects.events.emplace_back(payload.begin(), payload.end());
  return true;
}

}  // namespace twinrender
