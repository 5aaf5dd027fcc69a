#include "logic/state/logic_state.h"

#include "protocol/overloaded.h"
#include "world/site_table.h"

namespace twinrender {
namespace {

constexpr std::uint32_t snapshot_version = 3;
/// Upper estimates, so that a snapshot's buffer does not grow by copying. Unused pages are never touched.
constexpr std::size_t snapshot_bytes_per_session = 384;
constexpr std::size_t snapshot_bytes_per_entity = sizeof(Entity) + 24;

}  // namespace

LogicState::LogicState(const GameProfile& profile, const GameLogic& logic, EpochOrder epoch_order)
    : logic_(logic), epoch_order_(epoch_order), entities_(profile.view_range_cm) {}

const TickEvents& LogicState::apply_entry(const TickEntry& entry) {
  check_invariant(entry.tick > get_tick(), "entry tick={} must exceed applied_tick={}", entry.tick, get_tick());
  ++entry_number_;
  previous_tick_ = get_tick();
  clock_epoch_ = entry.clock_epoch;
  entities_.begin_tick(entry.tick);
  events_.inputs.clear();
  events_.changed_sessions.clear();
  events_.rejections.clear();
  events_.site_changes.clear();
  events_.deferred_share = entry.limits.deferred_share;

  while (const std::optional<EntityId> id = entities_.take_due_timer()) {
    logic_.handle_timer(entities_, *id);
  }
  const auto prefetch = [&](const InputPreview& inputs) { prefetch_inputs(inputs); };
  const bool is_valid = visit_commands(entry.commands, prefetch, [&](const Command& command, ByteView encoding) {
    // An input's encoding ends with its payload, and outlives the decoded copy.
    std::visit(Overloaded{[&](const InputCommand& input) { apply_input(input, encoding.last(input.payload.size())); },
                          [&](const auto& other) { apply_command(other); }},
               command);
  });
  check_invariant(is_valid, "the entry of tick={} holds a malformed command", entry.tick);
  for (const SessionId session_id : sessions_.find_expired(entry_number_)) {
    close_session(*sessions_.find(session_id));
  }
  sessions_.discard_tombstones(entry_number_);
  return events_;
}

void LogicState::prefetch_inputs(const InputPreview& inputs) const {
  entities_.prefetch_entities(inputs.session_ids);
  sessions_.prefetch_sessions(inputs.session_ids);
  absl::InlinedVector<EntityId, command_batch_size> target_ids;
  for (std::size_t index = 0; index < inputs.session_ids.size(); ++index) {
    const SessionId session_id = inputs.session_ids[index];
    if (const Entity* avatar = (session_id & game_entity_bit) == 0 ? entities_.find_entity(session_id) : nullptr) {
      target_ids.push_back(logic_.predict_input_target(*avatar, get_tick(), inputs.payloads[index]));
    }
  }
  entities_.prefetch_entities(target_ids);
}

void LogicState::apply_input(const InputCommand& command, ByteView payload) {
  Session* session = sessions_.find(command.session_id);
  if (session == nullptr || session->incarnation_number != command.incarnation_number ||
      command.sequence != session->inputs.input_sequence + 1) {
    return;
  }
  const auto unconfirmed_count = static_cast<std::uint16_t>(command.sequence - command.confirmed_sequence);
  session->inputs.append_input(get_tick(), unconfirmed_count, payload);
  session->activity_entry_number = entry_number_;
  ++applied_input_count_;
  for (const Instance& instance : session->instances) {
    if (&instance == &session->instances.front() || instance.boot_id != session->instances.front().boot_id) {
      events_.inputs.push_back({instance.boot_id, {session->id, unconfirmed_count, payload}});
    }
  }
  logic_.apply_input(entities_, session->id, payload);
}

void LogicState::end_instances(Session& session, const auto& should_end) {
  InstanceList remaining;
  for (const Instance& instance : session.instances) {
    if (should_end(instance)) {
      events_.changed_sessions.push_back({instance.boot_id, session.id});
    } else {
      remaining.push_back(instance);
    }
  }
  if (remaining.size() != session.instances.size()) {
    sessions_.set_instances(session, remaining);
  }
}

void LogicState::apply_command(const AttachCommand& command) {
  const Instance instance{command.epoch, command.boot_id};
  Session* session = sessions_.find(command.session_id);
  if (session == nullptr) {
    session = open_session(command);
  } else if (session->incarnation_id == command.incarnation_id && session->has_instance(instance)) {
    return;
  }
  if (std::optional<AttachRejection> rejection = find_rejection(command, session)) {
    events_.rejections.push_back({command.boot_id, *rejection});
    return;
  }
  const bool is_new_incarnation = session->incarnation_id != command.incarnation_id;
  end_instances(*session,
                [&](const Instance& other) { return is_new_incarnation || other.epoch != command.source_epoch; });
  if (is_new_incarnation) {
    session->incarnation_id = command.incarnation_id;
    ++session->incarnation_number;
    session->inputs.input_sequence = 0;
    session->inputs.input_digest = 0;
    session->inputs.unconfirmed_ticks.clear();
  }
  InstanceList instances = session->instances;
  instances.push_back(instance);
  sessions_.set_instances(*session, instances);
  session->highest_epoch = std::max(session->highest_epoch, command.epoch);
  session->activity_entry_number = entry_number_;
  events_.changed_sessions.push_back({command.boot_id, session->id});
}

std::optional<AttachRejection> LogicState::find_rejection(const AttachCommand& command, const Session* session) const {
  AttachRejection rejection{
      .session_id = command.session_id, .epoch = command.epoch, .incarnation_id = command.incarnation_id};
  if (session == nullptr) {
    rejection.reason = AttemptReason::session_closed;
    rejection.is_session_closed = true;
    return rejection;
  }
  const bool is_current = session->incarnation_id == command.incarnation_id;
  if ((is_current || session->incarnation_id == command.replaced_incarnation_id) &&
      epoch_order_(command.epoch, session->highest_epoch)) {
    return std::nullopt;
  }
  if (!is_current && command.join_payload) {
    rejection.resume_hint = {session->incarnation_id, session->highest_epoch};
  } else if (!is_current) {
    rejection.reason = AttemptReason::session_replaced;
  }
  return rejection;
}

Session* LogicState::open_session(const AttachCommand& command) {
  if (!command.join_payload || !sessions_.can_open(command.session_id, command.request_tick)) {
    return nullptr;
  }
  Entity avatar = logic_.open_session(entities_, command.session_id, *command.join_payload);
  avatar.id = command.session_id;
  entities_.store_entity(avatar);
  Session& session = sessions_.open(command.session_id);
  session.incarnation_id = command.incarnation_id;
  return &session;
}

void LogicState::apply_command(const DetachCommand& command) {
  Session* session = sessions_.find(command.session_id);
  if (session != nullptr && session->incarnation_id == command.incarnation_id) {
    end_instances(*session, [&](const Instance& instance) { return instance.epoch == command.epoch; });
  }
}

void LogicState::apply_command(const RenewCommand& command) {
  if (Session* session = sessions_.find(command.session_id)) {
    session->activity_entry_number = entry_number_;
  }
}

void LogicState::apply_command(const CloseCommand& command) {
  Session* session = sessions_.find(command.session_id);
  if (session != nullptr && session->incarnation_id == command.incarnation_id &&
      std::ranges::count(session->instances, command.epoch, &Instance::epoch) > 0) {
    close_session(*session);
  }
}

void LogicState::close_session(Session& session) {
  end_instances(session, [](const Instance&) { return true; });
  logic_.close_session(entities_, session.id);
  entities_.erase_entity(session.id);
  sessions_.close(session.id, entry_number_, get_tick());
}

void LogicState::apply_command(const SiteChange& change) {
  if (apply_site_change(sites_, change)) {
    events_.site_changes.push_back(change);
  }
}

void LogicState::write_snapshot_header(Bytes& output) const {
  WireWriter{output}(snapshot_version, entry_number_, previous_tick_, clock_epoch_, applied_input_count_, sites_);
  output.reserve(output.size() + sessions_.get_session_count() * snapshot_bytes_per_session +
                 entities_.get_entity_count() * snapshot_bytes_per_entity);
}

Bytes LogicState::save_snapshot() const {
  Bytes snapshot;
  write_snapshot_header(snapshot);
  WireWriter writer(snapshot);
  sessions_.save(writer);
  entities_.save(writer);
  return snapshot;
}

bool LogicState::append_snapshot_part(Bytes& output) {
  if (!is_snapshot_started_) {
    write_snapshot_header(output);
    sessions_.start_snapshot();
    entities_.start_snapshot();
  }
  is_snapshot_started_ = !(sessions_.append_snapshot_part(output) && entities_.append_snapshot_part(output));
  return !is_snapshot_started_;
}

void LogicState::restore_snapshot(ByteView snapshot) {
  WireReader reader(snapshot);
  std::uint32_t version = 0;
  reader(version);
  check_invariant(version == 2 || version == snapshot_version, "snapshot version={} must be 2 or {}", version,
                  snapshot_version);
  reader(entry_number_, previous_tick_, clock_epoch_, applied_input_count_, sites_);
  sessions_ = {};
  is_snapshot_started_ = false;
  entities_ = EntityStore(entities_.get_grid().get_view_range_cm());
  const bool is_valid = sessions_.load(reader, version) && entities_.load(reader);
  check_invariant(is_valid, "the snapshot of size={} is malformed", snapshot.size());
}

}  // namespace twinrender
