#include "simulator/random_faults.h"

#include <fmt/ranges.h>

#include "history/quorum_rules.h"
#include "logic/consensus/membership.h"
#include "protocol/datagram.h"
#include "protocol/time.h"
#include "simulator/foreign_disk.h"
#include "simulator/random_scenario.h"
#include "simulator/tiny_game.h"

namespace twinrender {
namespace {

constexpr Duration last_start_time = fault_end_time - 1s;
constexpr Duration disk_copy_interval = 2s;
/// Until a site's connections are open again and its feed is current.
constexpr Duration site_recovery_time = 1s;
constexpr std::array process_faults{FaultAction::kill, FaultAction::pause, FaultAction::isolate};

}  // namespace

RandomFaults::RandomFaults(SimulatedCluster& cluster, const SeededRandom& random)
    : cluster_(cluster),
      random_(random),
      healthy_times_(cluster.get_sites().size()),
      duplicate_end_times_(cluster.get_sites().size()) {
  for (Duration time{}; time < fault_end_time; time += disk_copy_interval) {
    cluster_.schedule_at(time, [this] { copy_disks(); });
  }
  // A kind that is listed twice is twice as likely.
  std::vector kinds{&RandomFaults::fail_logic_node,
                    &RandomFaults::fail_logic_node,
                    &RandomFaults::partition_logic_nodes,
                    &RandomFaults::fail_disk,
                    &RandomFaults::restart_logic_tier,
                    &RandomFaults::restart_logic_tier_behind_minority,
                    &RandomFaults::remove_learner,
                    &RandomFaults::degrade_network,
                    &RandomFaults::fail_random_site,
                    &RandomFaults::fail_site_in_handover,
                    &RandomFaults::fail_site_in_handover,
                    &RandomFaults::fail_renderers,
                    &RandomFaults::reset_connections,
                    &RandomFaults::step_wall_clock,
                    &RandomFaults::disturb_logic_clock,
                    &RandomFaults::disturb_player,
                    &RandomFaults::disturb_player,
                    &RandomFaults::replay_datagrams,
                    &RandomFaults::fail_site_and_its_replacement,
                    &RandomFaults::restart_player,
                    &RandomFaults::mount_foreign_disk,
                    &RandomFaults::duplicate_site,
                    &RandomFaults::block_leader_disk,
                    &RandomFaults::slow_down_snapshot_link,
                    &RandomFaults::diverge_replica,
                    &RandomFaults::diverge_replica_without_majority,
                    &RandomFaults::abandon_command,
                    &RandomFaults::replace_voters,
                    &RandomFaults::resume_replaced_voter,
                    &RandomFaults::roll_back_voter,
                    &RandomFaults::restore_cold_copy,
                    &RandomFaults::recover_from_survivors,
                    &RandomFaults::restore_live_backup,
                    &RandomFaults::upgrade_rules};
  // Each seed uses a few kinds only, so that many seeds have no outage that would excuse a long gap.
  std::ranges::shuffle(kinds, random_);
  kinds.resize(1 + random_() % 8);
  for (std::size_t count = 3 + random_() % (random_fault_count_max - 2); count > 0; --count) {
    const auto kind = draw_element(kinds);
    cluster_.schedule_at(draw_time(0s, last_start_time), [this, kind] { (this->*kind)(); });
  }
  // Only this fault exposes most missing safety rules, since independent ones rarely coincide in that way.
  if (random_.draw_bernoulli(0.5)) {
    cluster_.schedule_at(draw_time(0s, last_start_time - 3s), [this] { roll_back_voter(); });
  }
  // These need seconds of preparation, so they start early. Their own generator leaves the other seeds' draws alone.
  SeededRandom early_random(SeededRandom(random)(), 1);
  for (const auto kind : {&RandomFaults::fail_leader_on_slow_disks, &RandomFaults::crash_during_snapshot_copy,
                          &RandomFaults::crash_beside_membership_change}) {
    if (const Duration time = from_seconds(early_random.draw_uniform(0.5, 5)); early_random.draw_bernoulli(0.2)) {
      cluster_.schedule_at(time, [this, kind] { (this->*kind)(); });
    }
  }
}

void RandomFaults::fail_logic_node() {
  const FaultAction action = random_.draw_bernoulli(0.1) ? FaultAction::restart : draw_element(process_faults);
  SimulatedLogicNode& node = draw_logic_node();
  if (action == FaultAction::kill) {
    crash_logic_node(node);
  }
  const FaultEnd end = start_logic_fault(cluster_, node, action);
  schedule_end(draw_duration(), end);
}

void RandomFaults::crash_logic_node(SimulatedLogicNode& node) {
  if (random_.draw_bernoulli(0.5)) {
    node.cut_power();
  } else {
    node.crash();
  }
}

void RandomFaults::copy_disks() {
  for (const auto& node : cluster_.get_logic_nodes()) {
    if (node->get_disk_contents() != DiskContents::foreign && node->get_disk_contents() != DiskContents::corrupt) {
      disk_copies_[node->get_id()].push_back(node->get_disk().get_files());
    }
  }
}

void RandomFaults::partition_logic_nodes() {
  const EndpointIndex first = draw_logic_node().get_endpoint();
  // The nodes on the third side reach all others.
  std::array<std::vector<EndpointIndex>, 3> sides{{{first}}};
  for (const auto& node : cluster_.get_logic_nodes()) {
    if (node->get_endpoint() != first) {
      sides[draw_element(std::array{0, 1, 1, 1, 1, 2})].push_back(node->get_endpoint());
    }
  }
  const std::size_t source_side = random_() % 2;
  const FaultEnd end = block_paths(sides[source_side], sides[1 - source_side], random_.draw_bernoulli(0.5));
  schedule_end(draw_duration(), end);
}

void RandomFaults::fail_disk() {
  SimulatedLogicNode& node = draw_logic_node();
  const std::uint64_t kind = random_() % 6;
  if (kind == 0) {
    cluster_.get_context().trace.log("{} has a stalled disk", node.get_name());
    node.set_disk_stalled(true);
  } else if (kind == 1 && !node.is_disk_stalled()) {
    cluster_.get_context().trace.log("{} has a slow disk", node.get_name());
    node.get_disk().set_latency(5ms, 50ms);
  } else if (kind == 2) {
    cluster_.get_context().trace.log("{} has a full disk", node.get_name());
    node.set_disk_full(true);
  } else {
    try_lose_data(node);
  }
  schedule_end(draw_duration(), [this, &node] {
    cluster_.get_context().trace.log("{} has a healthy disk", node.get_name());
    node.set_disk_stalled(false);
    node.set_disk_full(false);
    node.start();
  });
}

std::size_t RandomFaults::get_spare_voter_count() const {
  const std::size_t voter_count = cluster_.get_scenario().logic_voters;
  return voter_count - get_expected_quorum_size(voter_count);
}

bool RandomFaults::try_reserve_data_loss(SimulatedLogicNode& node) {
  const std::size_t weight = has_voter(cluster_.get_members(), node.get_id()) ? 1 : 0;
  if (data_loss_count_ + weight > get_data_loss_count_max() || is_log_protected_ ||
      node.get_disk_contents() == DiskContents::foreign) {
    return false;
  }
  crash_logic_node(node);
  data_loss_count_ += weight;
  cluster_.schedule_when([&node] { return node.get_status().is_caught_up || node.is_retired(); },
                         [this, weight] { data_loss_count_ -= weight; });
  return true;
}

void RandomFaults::try_lose_data(SimulatedLogicNode& node) {
  if (!try_reserve_data_loss(node)) {
    return;
  }
  const std::uint64_t kind = random_() % 4;
  const std::vector<SimulatedDisk::Files>& copies = disk_copies_[node.get_id()];
  if (kind == 0) {
    cluster_.get_context().trace.log("{} has a corrupt disk", node.get_name());
    node.corrupt_disk();
  } else if (kind == 1 || copies.empty()) {
    std::ignore = start_logic_fault(cluster_, node, FaultAction::restart_empty_disk);
  } else {
    std::ignore = start_logic_fault(cluster_, node, FaultAction::restart_old_disk, draw_element(copies));
  }
}

void RandomFaults::mount_foreign_disk() {
  SimulatedLogicNode& node = draw_logic_node();
  if (!try_reserve_data_loss(node)) {
    return;
  }
  cluster_.get_context().trace.log("{} has a foreign disk", node.get_name());
  const ForeignLog log = random_.draw_bernoulli(0.5) ? ForeignLog::shorter : ForeignLog::longer;
  node.replace_disk(get_foreign_disk(cluster_.get_scenario().logic_voters, node.get_id() - 1, log),
                    DiskContents::foreign);
  node.start();
  schedule_end(draw_duration(), [this, &node] {
    if (node.get_disk_contents() == DiskContents::foreign) {
      start_logic_fault(cluster_, node, FaultAction::restart_empty_disk)();
    }
  });
}

void RandomFaults::block_leader_disk() {
  if (SimulatedLogicNode* leader = cluster_.find_leader()) {
    cluster_.get_context().trace.count_event("leader disks blocked");
    leader->set_disk_blocked(true);
    schedule_end(draw_duration(), [leader] { leader->set_disk_blocked(false); });
  }
}

/// The link stays slow, so the final check that every voter catches up also proves that the copy finishes.
void RandomFaults::slow_down_snapshot_link() {
  SimulatedLogicNode& node = draw_logic_node();
  node.set_snapshot_chunk_time(draw_time(70ms, 300ms));
  cluster_.get_context().trace.log("{} has snapshot_chunk_time_ms={}", node.get_name(),
                                   node.get_snapshot_chunk_time() / 1ms);
  const bool is_empty = try_reserve_data_loss(node);
  const FaultEnd end =
      start_logic_fault(cluster_, node, is_empty ? FaultAction::restart_empty_disk : FaultAction::kill);
  schedule_end(draw_duration(), end);
}

void RandomFaults::diverge_replica() {
  try_diverge_replica(draw_logic_node());
}

/// The remaining voters are a quorum only with the diverged one.
void RandomFaults::diverge_replica_without_majority() {
  SimulatedLogicNode& node = draw_logic_node();
  if (!try_diverge_replica(node)) {
    return;
  }
  std::vector<Member> voters = get_voters(cluster_.get_members());
  std::erase_if(voters, [&](const Member& voter) { return voter.id == node.get_id(); });
  std::ranges::shuffle(voters, random_);
  const Duration duration = std::min(draw_time(1s, 6s), fault_end_time - cluster_.get_time());
  for (const Member& voter : std::span(voters).first(get_spare_voter_count())) {
    schedule_end(duration,
                 start_logic_fault(cluster_, *cluster_.get_logic_nodes()[voter.id - 1], draw_element(process_faults)));
  }
}

bool RandomFaults::try_diverge_replica(SimulatedLogicNode& node) {
  if (is_replica_diverging_ || !node.is_running()) {
    return false;
  }
  is_replica_diverging_ = true;
  node.diverge_at_next_input();
  const auto has_stopped = [&node, crash_count = node.get_crash_count()] {
    return node.get_crash_count() > crash_count || node.get_status().is_halted;
  };
  const auto restart_node = [this, &node] {
    is_replica_diverging_ = false;
    if (node.get_status().is_halted) {
      node.crash();
      node.start();
    }
  };
  // An outage can postpone the halt. The restart, like every repair, is due by fault_end_time.
  const auto is_restart_due = [this, has_delay_ended = create_delay_step(cluster_, draw_duration())] {
    return has_delay_ended() || cluster_.get_time() >= fault_end_time;
  };
  start_procedure(cluster_, {has_stopped, is_restart_due, create_action_step(restart_node)});
  return true;
}

void RandomFaults::try_start_procedure(Procedure procedure) {
  if (!std::exchange(is_procedure_running_, true)) {
    procedure.push_back(create_action_step([this] { is_procedure_running_ = false; }));
    start_procedure(cluster_, std::move(procedure));
  }
}

void RandomFaults::abandon_command() {
  Procedure procedure = random_.draw_bernoulli(0.6) ? draw_backup_restore() : draw_voter_replacement();
  if (!procedure.empty()) {
    const Abandonment abandonment{random_() % procedure.size(), draw_time(0ms, 30ms),
                                  [this] { return start_operator_absence(); }};
    try_start_procedure({abandon_procedure(cluster_, std::move(procedure), abandonment)});
  }
}

Duration RandomFaults::start_operator_absence() {
  const Duration duration = std::clamp(fault_end_time - cluster_.get_time(), Duration{}, draw_time(1s, 6s));
  if (SimulatedLogicNode* leader = cluster_.find_leader();
      leader != nullptr && duration > 0s && random_.draw_bernoulli(0.8)) {
    schedule_end(duration, start_logic_fault(cluster_, *leader, draw_element(process_faults)));
  }
  return duration + 1s;
}

void RandomFaults::replace_voters() {
  try_start_procedure(draw_voter_replacement());
}

Procedure RandomFaults::draw_voter_replacement() {
  std::vector<Member> voters = get_voters(cluster_.get_members());
  std::ranges::shuffle(voters, random_);
  voters.resize(random_.draw_bernoulli(0.5) ? voters.size() : 1);
  Procedure procedure;
  for (const Member& voter : voters) {
    append_steps(procedure, replace_voter(cluster_, *cluster_.get_logic_nodes()[voter.id - 1]));
    if (random_.draw_bernoulli(0.5)) {
      append_steps(procedure, draw_removed_voter_return(*cluster_.get_logic_nodes()[voter.id - 1]));
    }
  }
  return cluster_.get_logic_nodes().size() + voters.size() <= logic_node_count_max ? procedure : Procedure{};
}

void RandomFaults::restore_live_backup() {
  try_start_procedure(draw_backup_restore());
}

Procedure RandomFaults::draw_backup_restore() {
  const auto backup = std::make_shared<Backup>();
  Procedure procedure{create_backup_step(cluster_, backup), create_delay_step(cluster_, draw_duration()),
                      create_action_step([this] { restart_edges(); })};
  append_steps(procedure, restore_backup(cluster_, backup));
  return procedure;
}

void RandomFaults::restart_edges() {
  if (cluster_.get_time() >= last_start_time || random_.draw_bernoulli(0.5)) {
    return;
  }
  for (const auto& edge : cluster_.get_sites()) {
    if (const Duration duration = draw_time(0s, 1s); try_reserve_site(*edge, duration)) {
      cluster_.get_context().trace.count_event("edges restarted in restores");
      schedule_end(duration, start_edge_fault(cluster_, *edge, {.action = FaultAction::kill}));
    }
  }
}

void RandomFaults::upgrade_rules() {
  const Game& game = cluster_.get_logic_nodes().back()->get_installed_game();
  if (const std::uint32_t version = game.get_logic().get_rules_version(); version < tiny_rules_version_max) {
    try_start_procedure(roll_out_rules(cluster_, get_tiny_game(version + 1)));
  }
}

void RandomFaults::restart_logic_tier() {
  const Duration duration = draw_duration();
  for (const auto& node : cluster_.get_logic_nodes()) {
    crash_logic_node(*node);
    schedule_end(draw_time(0s, duration), [&started = *node] { started.start(); });
  }
  for (std::uint64_t count = random_() % 3; count > 0; --count) {
    try_lose_data(draw_logic_node());
  }
}

/// The lagging nodes and one that has lost data could elect a leader without the latest commits.
void RandomFaults::restart_logic_tier_behind_minority() {
  const Duration lag = draw_time(50ms, 900ms);
  for (std::size_t count = get_spare_voter_count(); count > 0; --count) {
    schedule_end(lag, start_logic_fault(cluster_, draw_logic_node(), FaultAction::isolate));
  }
  schedule_end(lag, [this] { restart_logic_tier(); });
}

void RandomFaults::remove_learner() {
  if (cluster_.get_scenario().logic_learners > 0) {
    const Scenario& scenario = cluster_.get_scenario();
    const SimulatedLogicNode& learner =
        *cluster_.get_logic_nodes()[scenario.logic_voters + scenario.logic_learners - 1];
    const Member member{learner.get_id(), learner.get_name(), false};
    request_membership(cluster_, member, false);
    schedule_end(draw_duration(), [this, member] { request_membership(cluster_, member, true); });
  }
}

void RandomFaults::degrade_network() {
  const ServerNetworkConditions conditions{draw_time(0ms, 10ms), random_.draw_uniform(0, 0.15),
                                           random_.draw_uniform(0, 0.3)};
  SimulationContext& context = cluster_.get_context();
  context.trace.log("the network has jitter_us={} loss={:.3f} duplication={:.3f}", conditions.jitter / 1us,
                    conditions.loss_probability, conditions.duplicate_probability);
  context.network.set_conditions(conditions);
  schedule_end(draw_duration(), [&context] {
    context.trace.log("the network is healthy");
    context.network.set_conditions({});
  });
}

void RandomFaults::fail_random_site() {
  fail_site(*draw_element(cluster_.get_sites()));
}

void RandomFaults::fail_site_in_handover() {
  const HandoverPhase phase = draw_element(
      std::array{HandoverPhase::requested, HandoverPhase::warming, HandoverPhase::matching, HandoverPhase::switched});
  wait_for_phase(phase, random_.draw_bernoulli(0.5), [this](SimulatedEdge& edge) {
    schedule_end(draw_time(0ms, random_.draw_bernoulli(0.5) ? 10ms : 120ms), [this, &edge] { fail_site(edge); });
  });
}

/// The replacement's attach record reaches the log late, possibly after that of the next replacement.
void RandomFaults::fail_site_and_its_replacement() {
  fail_random_site();
  wait_for_phase(HandoverPhase::requested, false, [this](SimulatedEdge& edge) {
    const Duration duration = draw_time(500ms, 1s);
    if (try_reserve_site(edge, duration)) {
      std::vector<EndpointIndex> logic_tier;
      std::ranges::transform(cluster_.get_logic_nodes(), std::back_inserter(logic_tier),
                             &SimulatedLogicNode::get_endpoint);
      schedule_end(duration, block_paths(std::array{edge.get_endpoint()}, logic_tier, false));
    }
  });
}

void RandomFaults::wait_for_phase(HandoverPhase phase, bool is_source, std::function<void(SimulatedEdge&)> fail) {
  const auto find_site = [this, phase, is_source] { return find_handover_site(cluster_, phase, is_source); };
  cluster_.schedule_when([this, find_site] { return find_site() != nullptr || cluster_.get_time() >= last_start_time; },
                         [find_site, fail_found_site = std::move(fail)] {
                           if (SimulatedEdge* edge = find_site()) {
                             fail_found_site(*edge);
                           }
                         });
}

bool RandomFaults::try_reserve_site(const SimulatedEdge& edge, Duration duration) {
  const Duration now = cluster_.get_time();
  Duration* healthy_time = nullptr;
  bool has_alternative = false;
  bool has_duplicate = false;
  for (std::size_t site_index = 0; site_index < healthy_times_.size(); ++site_index) {
    if (cluster_.get_sites()[site_index].get() == &edge) {
      healthy_time = &healthy_times_[site_index];
      has_duplicate = now < duplicate_end_times_[site_index];
    } else if (healthy_times_[site_index] <= now && has_room_for_all(cluster_.get_scenario(), site_index)) {
      has_alternative = true;
    }
  }
  if (!has_alternative || has_duplicate) {
    return false;
  }
  *healthy_time = std::max(*healthy_time, now + duration + site_recovery_time);
  return true;
}

void RandomFaults::duplicate_site() {
  const std::size_t site_index = random_() % healthy_times_.size();
  const Duration now = cluster_.get_time();
  if (now >= healthy_times_[site_index] && now >= duplicate_end_times_[site_index]) {
    const Duration duration = draw_duration();
    duplicate_end_times_[site_index] = now + duration + site_recovery_time;
    SimulatedEdge& duplicate = cluster_.start_duplicate_edge(*cluster_.get_sites()[site_index]);
    schedule_end(duration, [&duplicate] { duplicate.retire(); });
  }
}

void RandomFaults::fail_site(SimulatedEdge& edge) {
  const Duration duration = draw_duration();
  if (!try_reserve_site(edge, duration)) {
    return;
  }
  const FaultAction action =
      draw_element(std::array{FaultAction::kill, FaultAction::kill, FaultAction::pause, FaultAction::pause,
                              FaultAction::isolate, FaultAction::drain, FaultAction::throttle_feed});
  const Fault fault{.action = action, .feed_kbit_per_s = random_.draw_uniform(5, 60)};
  schedule_end(duration, random_.draw_bernoulli(0.3) ? partition_site(edge) : start_edge_fault(cluster_, edge, fault));
}

void RandomFaults::fail_renderers() {
  SimulatedEdge& edge = *draw_element(cluster_.get_sites());
  if (const Duration duration = draw_duration(); try_reserve_site(edge, duration)) {
    edge.set_throwing_call(static_cast<GameCall>(random_() % game_call_names.size()));
    schedule_end(duration, [&edge] { edge.set_throwing_call(std::nullopt); });
  }
}

FaultEnd RandomFaults::partition_site(const SimulatedEdge& edge) {
  std::array<std::vector<EndpointIndex>, 2> sides{{{edge.get_endpoint()}}};
  if (random_.draw_bernoulli(0.3)) {
    sides[1].push_back(ServerNetwork::radio_endpoint);
  } else {
    for (const auto& node : cluster_.get_logic_nodes()) {
      if (random_.draw_bernoulli(0.85)) {
        sides[1].push_back(node->get_endpoint());
      }
    }
  }
  const std::size_t source_side = random_() % 2;
  return block_paths(sides[source_side], sides[1 - source_side], random_.draw_bernoulli(0.3));
}

FaultEnd RandomFaults::block_paths(std::span<const EndpointIndex> sources, std::span<const EndpointIndex> destinations,
                                   bool is_two_way) {
  SimulationContext& context = cluster_.get_context();
  std::vector<std::pair<EndpointIndex, EndpointIndex>> paths;
  for (const EndpointIndex source : sources) {
    for (const EndpointIndex destination : destinations) {
      paths.emplace_back(source, destination);
      if (is_two_way) {
        paths.emplace_back(destination, source);
      }
    }
  }
  context.trace.log("blocked paths: {}", paths);
  for (const auto& [source, destination] : paths) {
    context.network.block(source, destination);
  }
  return [&context, paths] {
    context.trace.log("unblocked paths: {}", paths);
    for (const auto& [source, destination] : paths) {
      context.network.unblock(source, destination);
    }
  };
}

void RandomFaults::reset_connections() {
  SimulatedEdge& edge = *draw_element(cluster_.get_sites());
  cluster_.get_context().trace.log("{} has connections reset", edge.get_name());
  for (FeedLink& link : edge.get_feed_links()) {
    if (random_.draw_bernoulli(0.7)) {
      link.reset();
    }
  }
}

void RandomFaults::step_wall_clock() {
  SimulatedEdge& edge = *draw_element(cluster_.get_sites());
  edge.step_wall_clock(draw_time(-1h, 1h));
}

SimulatedDevice& RandomFaults::draw_player() {
  const auto& players = cluster_.get_players();
  const auto in_handover = std::ranges::find_if(players, [](const auto& candidate) {
    return !candidate->has_left() && !candidate->get_status().destination_site_id.empty();
  });
  return in_handover != players.end() ? **in_handover : *draw_element(players);
}

void RandomFaults::restart_player() {
  const auto& players = cluster_.get_players();
  const SessionId session_id = (random_.draw_bernoulli(0.3) ? *players.back() : draw_player()).get_session_id();
  SimulatedDevice& player =
      **std::ranges::find(players.rbegin(), players.rend(), session_id, &SimulatedDevice::get_session_id);
  const Scenario& scenario = cluster_.get_scenario();
  const std::vector<Waypoint>& route = scenario.players[player.get_player_index()].waypoints;
  // A visitor's process closes the session when it leaves, and an ended session needs new credentials.
  if (to_seconds(cluster_.get_time()) < route.front().time_s || route.back().time_s < scenario.duration_s ||
      cluster_.get_end_reason(player)) {
    return;
  }
  // Two processes that both still join may do so in either order.
  if (player.get_status().serving_site_id.empty() || random_.draw_bernoulli(0.6)) {
    player.stop_without_release();
  }
  cluster_.restart_player(player);
}

void RandomFaults::disturb_player() {
  SimulatedDevice& player = draw_player();
  if (player.has_left() || player.get_status().serving_site_id.empty()) {
    return;
  }
  switch (random_() % 6) {
    case 0:
      player.stop_without_release();
      break;
    case 1:
      player.change_address();
      break;
    case 2:
      player.suspend(draw_duration());
      break;
    default:
      player.cut_radio(draw_duration());
  }
}

/// Delivers copies of uplink datagrams again, up to seconds later.
void RandomFaults::replay_datagrams() {
  cluster_.get_context().trace.log("datagrams are replayed");
  cluster_.set_datagram_filter([this](const RadioDatagram& datagram) {
    const bool is_handshake = datagram.data.front() == static_cast<std::uint8_t>(DatagramType::handshake_request);
    if (datagram.direction == LinkDirection::uplink && random_.draw_bernoulli(is_handshake ? 0.5 : 0.02)) {
      schedule_end(draw_duration(),
                   [&edge = *cluster_.get_sites()[datagram.site_index],
                    source = cluster_.get_players()[datagram.player_index]->get_address(),
                    copy = Bytes(datagram.data.begin(), datagram.data.end())] { edge.receive_datagram(source, copy); });
    }
    return true;
  });
  schedule_end(draw_duration(), [this] { cluster_.set_datagram_filter(nullptr); });
}

SimulatedLogicNode& RandomFaults::draw_logic_node() {
  SimulatedLogicNode* leader = cluster_.find_leader();
  return leader != nullptr && random_.draw_bernoulli(0.5)
             ? *leader
             : *cluster_.get_logic_nodes()[draw_element(cluster_.get_members()).id - 1];
}

Duration RandomFaults::draw_duration() {
  // Log-uniform, from less than a tick to more than the longest lease.
  const Duration duration = from_seconds(std::exp(random_.draw_uniform(std::log(0.015), std::log(10))));
  return std::clamp(fault_end_time - cluster_.get_time(), Duration{}, duration);
}

Duration RandomFaults::draw_time(Duration low, Duration high) {
  return from_seconds(random_.draw_uniform(to_seconds(low), to_seconds(high)));
}

void RandomFaults::schedule_end(Duration duration, FaultEnd end) {
  cluster_.schedule_at(cluster_.get_time() + duration, std::move(end));
}

}  // namespace twinrender
