#include "simulator/simulated_cluster.h"

#include "logic/consensus/membership.h"
#include "protocol/errors.h"
#include "protocol/time.h"
#include "simulator/run_evaluation.h"
#include "simulator/scenario_faults.h"
#include "video/scaled_game.h"

namespace twinrender {
namespace {

constexpr Duration condition_interval = 1ms;
constexpr Duration supervision_interval = 10ms;
constexpr Duration load_sample_interval = 500ms;
constexpr Duration start_timeout = 30s;
constexpr Duration clock_offset_max = 1000h;
constexpr std::int64_t token_lifetime_s = 86'400;
/// An edge's preferred feed node and its standbys.
constexpr std::size_t feed_node_count_max = 5;

/// For added voters and duplicates.
constexpr std::size_t spare_endpoint_count = 32;

enum class AddressKind : std::uint8_t { site = 1, player, duplicate_site };

Address create_address(AddressKind kind, std::size_t index) {
  return {std::bit_cast<decltype(Address::ip)>(std::array<std::uint64_t, 2>{static_cast<std::uint64_t>(kind), index}),
          4000};
}

/// Returns the index passed to create_address(), if address has that kind.
std::optional<std::size_t> find_index(AddressKind kind, const Address& address) {
  const auto [actual_kind, index] = std::bit_cast<std::array<std::uint64_t, 2>>(address.ip);
  return static_cast<AddressKind>(actual_kind) == kind ? std::optional(index) : std::nullopt;
}

template <typename Item>
std::size_t get_index(const std::vector<Item>& items, std::string_view id) {
  const auto item = std::ranges::find(items, id, &Item::id);
  check_invariant(item != items.end(), "the scenario has no id={}", id);
  return item - items.begin();
}

Member create_member(NodeId id, bool is_voter) {
  return {id, fmt::format("logic:{}", id), is_voter};
}

OutageMonitor::VoterSet get_voter_set(const std::vector<Member>& members) {
  OutageMonitor::VoterSet voters = 0;
  for (const Member& member : members) {
    voters |= member.is_voter ? 1U << (member.id - 1) : 0;
  }
  return voters;
}

/// The checkers need the number of players in advance. restart_player() fills these in.
Scenario add_spare_players(Scenario scenario, std::size_t spare_count) {
  scenario.players.resize(scenario.players.size() + spare_count);
  return scenario;
}

ScenarioPlayer get_remaining_route(ScenarioPlayer player, double time_s) {
  const Waypoint first{time_s, player.get_position(time_s)};
  std::erase_if(player.waypoints, [&](const Waypoint& waypoint) { return waypoint.time_s <= time_s; });
  player.waypoints.insert(player.waypoints.begin(), first);
  return player;
}

}  // namespace

SimulatedCluster::SimulatedCluster(Scenario scenario, const Game& game, ClusterOptions options)
    : scenario_(add_spare_players(std::move(scenario), options.player_restart_count_max)),
      options_(std::move(options)),
      game_(scale_game(game, scenario_.frame_scale)),
      context_(*game_, scenario_.seed,
               1 + scenario_.logic_voters + scenario_.logic_learners + scenario_.sites.size() + spare_endpoint_count,
               options_.log_stream),
      token_key_{1, context_.random.draw<SecretKey>()},
      history_checker_(scenario_),
      invariant_checker_(scenario_, context_.trace),
      session_checker_(context_.ledger),
      cluster_checkers_(invariant_checker_, session_checker_),
      checkers_(history_checker_, cluster_checkers_) {
  context_.records_logic_events = options_.records_logic_events;
  context_.get_peer_delay = options_.get_peer_delay;
  context_.planted_bug = options_.planted_bug;
  create_logic_nodes();
  create_edges();
  repeat_action(supervision_interval, [this] {
    std::ranges::for_each(edges_, &SimulatedEdge::supervise_feed_links);
    std::ranges::for_each(duplicate_edges_, &SimulatedEdge::supervise_feed_links);
  });
  const auto is_ready = [this] {
    return std::ranges::all_of(logic_nodes_, [](const auto& node) { return node->get_status().is_caught_up; }) &&
           std::ranges::all_of(edges_, [](const auto& edge) { return edge->get_statistics().is_ready; });
  };
  check_invariant(run_until(is_ready, start_timeout), "the cluster is not ready after {} s", start_timeout / 1s);

  start_time_ = context_.scheduler.get_time();
  context_.trace.set_time_origin(start_time_);
  create_players();
  outage_monitor_.emplace(context_, logic_nodes_, scenario_.logic_voters, edges_);
  repeat_action(supervision_interval, [this] { outage_monitor_->take_sample(get_time()); });
  repeat_action(load_sample_interval, [this] { sample_site_loads(); });
  schedule_scenario_faults(*this, fault_records_);
}

NodeClock SimulatedCluster::draw_clock() {
  const Duration offset(context_.random() % clock_offset_max.count());
  const double drift_ppm = context_.random.draw_uniform(-options_.clock_drift_ppm_max, options_.clock_drift_ppm_max);
  return {offset, drift_ppm};
}

EndpointIndex SimulatedCluster::allocate_endpoint() {
  check_invariant(last_endpoint_ + 1 < context_.network.get_endpoint_count(), "spare_endpoint_count={} is exceeded",
                  spare_endpoint_count);
  return ++last_endpoint_;
}

void SimulatedCluster::create_logic_nodes() {
  for (NodeId id = 1; id <= scenario_.logic_voters + scenario_.logic_learners; ++id) {
    members_.push_back(create_member(id, id <= scenario_.logic_voters));
  }
  for (const Member& member : members_) {
    logic_nodes_.push_back(create_logic_node(member.id, true, draw_clock()));
  }
  std::ranges::for_each(logic_nodes_, &SimulatedLogicNode::start);
}

std::unique_ptr<SimulatedLogicNode> SimulatedCluster::create_logic_node(NodeId id, bool should_bootstrap,
                                                                        const NodeClock& clock) {
  LogicSettings settings{.consensus = {.node_id = id,
                                       .seed_members = members_,
                                       .should_bootstrap = should_bootstrap,
                                       .snapshot_interval_entry_count = options_.snapshot_interval_entry_count},
                         .first_tick = options_.first_tick,
                         .entry_size_limit_min = options_.entry_size_limit_min};
  settings.consensus.cluster_id = cluster_id_;
  const auto handle_crash = [this] {
    if (outage_monitor_) {
      outage_monitor_->handle_logic_crash(get_time());
    }
  };
  return std::make_unique<SimulatedLogicNode>(context_, clock, allocate_endpoint(), settings, logic_nodes_,
                                              std::bind_front(&SimulatedCluster::check_logic_state, this),
                                              handle_crash);
}

SimulatedLogicNode& SimulatedCluster::create_duplicate_voter(SimulatedLogicNode& node) {
  context_.trace.log("{} gets a duplicate", node.get_name());
  context_.trace.count_event("duplicate voters");
  SimulatedLogicNode& duplicate =
      *duplicate_voters_.emplace_back(create_logic_node(node.get_id(), false, draw_clock()));
  duplicate.install_game(node.get_installed_game());
  node.set_duplicate(&duplicate);
  return duplicate;
}

Member SimulatedCluster::add_voter_node() {
  const OutageMonitor::VoterSet old_voters = get_voter_set(members_);
  members_.push_back(create_member(logic_nodes_.size() + 1, true));
  outage_monitor_->set_voter_sets({old_voters, get_voter_set(members_)});
  logic_nodes_.push_back(create_logic_node(members_.back().id, false, draw_clock()));
  logic_nodes_.back()->install_game(logic_nodes_[members_.front().id - 1]->get_installed_game());
  distribute_members();
  logic_nodes_.back()->start();
  return members_.back();
}

void SimulatedCluster::announce_removal(NodeId id) {
  context_.trace.log("logic:{} is to be removed", id);
  const OutageMonitor::VoterSet voters = get_voter_set(members_);
  outage_monitor_->set_voter_sets({voters, voters & ~(1U << (id - 1))});
}

void SimulatedCluster::retire_logic_node(NodeId id) {
  std::erase_if(members_, [&](const Member& member) { return member.id == id; });
  outage_monitor_->set_voter_sets({get_voter_set(members_)});
  distribute_members();
  for (const auto& edge : edges_) {
    edge->replace_feed_node(id, members_.back().id);
  }
  context_.trace.count_event("voters replaced");
  logic_nodes_.at(id - 1)->retire();
}

void SimulatedCluster::record_recovery(ClusterId id, std::uint64_t founding_term, NodeId holder_id) {
  if (outage_monitor_) {
    outage_monitor_->set_recovered_log_holder(holder_id);
  }
  founding_ticks_[founding_term].reset();
  cluster_id_ = id;
  for (const auto& edge : edges_) {
    edge->set_cluster_id(id);
  }
}

void SimulatedCluster::distribute_members() {
  for (const auto& node : logic_nodes_) {
    if (find_member(members_, node->get_id()) != nullptr) {
      node->set_seed_members(members_);
    }
  }
}

void SimulatedCluster::create_edges() {
  for (std::size_t site_index = 0; site_index < scenario_.sites.size(); ++site_index) {
    edges_.push_back(start_edge(site_index, create_address(AddressKind::site, site_index)));
  }
}

SimulatedEdge& SimulatedCluster::start_duplicate_edge(const SimulatedEdge& edge) {
  context_.trace.log("{} gets a duplicate", edge.get_name());
  context_.trace.count_event("duplicate edges");
  const Address address = create_address(AddressKind::duplicate_site, duplicate_edges_.size());
  return *duplicate_edges_.emplace_back(start_edge(get_index(scenario_.sites, edge.get_site().id), address));
}

std::unique_ptr<SimulatedEdge> SimulatedCluster::start_edge(std::size_t site_index, const Address& address) {
  const ScenarioSite& site = scenario_.sites[site_index];
  // A scaled frame takes milliseconds, so one worker would serve only a few sessions.
  const std::size_t default_worker_count =
      scenario_.frame_scale > 1 ? std::clamp<std::size_t>(site.max_sessions, 1, worker_count_max) : 1;
  EdgeSettings settings{.site = {site.id, site.position, address},
                        .max_sessions = site.max_sessions,
                        .worker_count = site.worker_count.value_or(default_worker_count),
                        .poll_interval = scenario_.edge_poll_interval,
                        .is_admission_enabled = scenario_.is_admission_enabled,
                        .token_keys = {token_key_},
                        .feed_node_count = std::min(members_.size(), feed_node_count_max),
                        .codec_name = scenario_.codec_name,
                        .bitrate_kbit_per_s = scenario_.bitrate_kbit_per_s,
                        .frame_scale = scenario_.frame_scale,
                        .render_extra_cost = site.render_extra_cost,
                        .render_serial_cost = site.render_serial_cost,
                        .defect = site.defect};
  settings.cluster_id = cluster_id_;
  plant_bug(options_.planted_bug, settings);
  if (options_.configure_edge) {
    options_.configure_edge(site_index, settings);
  }
  // The first site prefers the last node, so that a learner always feeds a site.
  for (std::size_t feed_index = 0; feed_index < settings.feed_node_count; ++feed_index) {
    settings.feed_node_ids.push_back(
        members_.rbegin()[static_cast<int>((site_index + feed_index) % members_.size())].id);
  }
  const auto route_datagram = [this, site_index, address](const Address& destination, ByteView datagram) {
    const std::optional<std::size_t> player_index = find_index(AddressKind::player, destination);
    if (player_index && devices_.at(*player_index)->is_receiving_at(destination) &&
        can_pass({LinkDirection::downlink, *player_index, site_index, datagram, destination})) {
      devices_[*player_index]->receive_datagram(address, datagram);
    }
  };
  const Duration frame_cost = 1us * (context_.game.get_profile().expected_frame_cost_us + settings.render_extra_cost +
                                     settings.render_serial_cost);
  const NodeClock clock = draw_clock();
  auto edge = std::make_unique<SimulatedEdge>(context_, clock, allocate_endpoint(), settings, frame_cost,
                                              route_datagram, logic_nodes_, from_seconds(site.backhaul_ms / 1000));
  edge->start();
  return edge;
}

void SimulatedCluster::create_players() {
  const auto sites = std::make_shared<SiteList>();
  std::ranges::transform(edges_, std::back_inserter(*sites), &SimulatedEdge::get_site);
  HistorySink& history =
      options_.history != nullptr ? checkers_and_observer_.emplace(checkers_, *options_.history) : checkers_;
  const bool repeats_ticks = options_.planted_bug == PlantedBug::switch_to_older_tick;
  player_context_.emplace(scenario_, context_.game, sites, repeats_ticks ? planted_sink_.emplace(history) : history);
  while (devices_.size() + options_.player_restart_count_max < scenario_.players.size()) {
    const SessionId session_id = InvariantChecker::get_session_id(devices_.size());
    start_device(issue_credentials(token_key_, session_id, NodeClock::start_unix_s + token_lifetime_s,
                                   options_.has_accounts ? session_id.get_value() : 0));
  }
}

void SimulatedCluster::start_device(const SessionCredentials& credentials) {
  const std::size_t player_index = devices_.size();
  PlayerOptions player_options{.credentials = credentials};
  if (options_.configure_player) {
    options_.configure_player(player_index, player_options);
  }
  const NodeClock clock = draw_clock();
  player_options.start_time = clock.read(context_.scheduler.get_time()) - get_time();
  player_options.event_observer = [this, player_index,
                                   observer = std::move(player_options.event_observer)](const ClientEvent& event) {
    handle_client_event(player_index, event);
    if (observer) {
      observer(event);
    }
  };
  const auto route_datagram = [this, player_index](const Address& destination, ByteView datagram) {
    const std::size_t site_index = find_index(AddressKind::site, destination).value();
    if (can_pass({LinkDirection::uplink, player_index, site_index, datagram, destination})) {
      edges_[site_index]->receive_datagram(devices_[player_index]->get_address(), datagram);
    }
  };
  session_checker_.add_process(scenario_.players[player_index].id, player_options.credentials.token.session_id);
  devices_.push_back(
      std::make_unique<SimulatedDevice>(context_, clock, *player_context_, player_index, std::move(player_options),
                                        create_address(AddressKind::player, player_index), route_datagram));
  devices_.back()->start();
}

void SimulatedCluster::handle_client_event(std::size_t player_index, const ClientEvent& event) {
  if (const auto* start = std::get_if<SessionStarted>(&event)) {
    session_checker_.record_session_start(player_index, start->is_resumed);
  } else if (std::holds_alternative<StateCorrected>(event)) {
    check_invariant(diverged_run_.first != 0, "the state of {} is corrected, but no node has diverged",
                    scenario_.players[player_index].id);
    context_.trace.count_event("states corrected");
  } else if (const auto* end = std::get_if<SessionExpired>(&event)) {
    context_.trace.log("{} ends with reason={}", scenario_.players[player_index].id, get_name(end->reason));
    context_.trace.count_event(get_name(end->reason));
    if (end->reason == AttemptReason::session_rolled_back) {
      devices_[player_index]->set_rollback_time_s(to_seconds(last_restore_time_));
    }
    if (session_checker_.record_session_end(player_index, end->reason)) {
      context_.scheduler.schedule_after({}, [this, player_index] { devices_[player_index]->leave(); });
    }
  }
}

SimulatedDevice& SimulatedCluster::restart_player(const SimulatedDevice& player) {
  check_invariant(devices_.size() < scenario_.players.size(), "player_restart_count_max={} is reached",
                  options_.player_restart_count_max);
  ScenarioPlayer& route = scenario_.players[devices_.size()];
  route = get_remaining_route(scenario_.players[player.get_player_index()], to_seconds(get_time()));
  route.id = fmt::format("{}.{}", route.id,
                         std::ranges::count(devices_, player.get_session_id(), &SimulatedDevice::get_session_id) + 1);
  context_.trace.count_event("client restarts");
  start_device(player.get_credentials());
  return *devices_.back();
}

void SimulatedCluster::record_disk_restore(Tick restored_tick, Tick copied_tick_max) {
  context_.trace.log("the logic tier is restored from tick={} to tick={}", applied_tick_, restored_tick);
  ++context_.restore_count;
  context_.trace.count_event("cold copies restored");
  last_restore_time_ = get_time();
  context_.ledger.rewind(restored_tick);
  invariant_checker_.record_restore(restored_tick);
  session_checker_.record_restore(restored_tick, std::exchange(applied_tick_, restored_tick), copied_tick_max);
}

void SimulatedCluster::record_backup_restore(Tick restore_tick) {
  check_invariant(is_backup_restore_expected(), "tick={} has replaced the world without a request", restore_tick);
  const Tick backup_tick = *std::exchange(expected_backup_tick_, std::nullopt);
  context_.trace.log("the backup of tick={} is restored at tick={}", backup_tick, restore_tick);
  context_.trace.count_event("backups restored");
  backup_restore_tick_ = restore_tick;
  last_restore_time_ = get_time();
  invariant_checker_.record_restore(restore_tick - 1);
  session_checker_.record_restore(backup_tick, restore_tick);
}

bool SimulatedCluster::can_pass(const RadioDatagram& datagram) {
  context_.trace.record_message(datagram.data);
  const EndpointIndex site = edges_[datagram.site_index]->get_endpoint();
  const bool has_path = datagram.direction == LinkDirection::uplink
                            ? context_.network.can_send(ServerNetwork::radio_endpoint, site)
                            : context_.network.can_send(site, ServerNetwork::radio_endpoint);
  return has_path && (!datagram_filter_ || datagram_filter_(datagram));
}

void SimulatedCluster::check_logic_state(SimulatedLogicNode& node, Tick tick) {
  if (node.get_disk_contents() == DiskContents::foreign) {
    return;
  }
  applied_tick_ = std::max(applied_tick_, tick);
  session_checker_.record_applied_tick(tick);
  if (const Tick restore_tick = node.get_node().get_replica_status().last_restore_tick;
      restore_tick > backup_restore_tick_) {
    record_backup_restore(restore_tick);
  }
  if (is_changed_by_recovery(node, tick)) {
    return;
  }
  if (node.is_diverged()) {
    if (const std::pair run(node.get_id(), node.get_crash_count()); std::exchange(diverged_run_, run) != run) {
      invariant_checker_.discard_diverged_states();
    }
    if (invariant_checker_.record_diverged_state(tick, node.get_node().compute_state_hash())) {
      node.record_convergence();
    }
    return;
  }
  for (const auto& duplicate : duplicate_edges_) {
    check_invariant(
        std::ranges::count(node.get_node().get_sites(), duplicate->get_site().address, &SiteDescriptor::address) == 0,
        "{} has the address of a duplicate of {} in its directory", node.get_name(), duplicate->get_name());
  }
  if (tick % options_.state_check_interval == 0) {
    invariant_checker_.check_state(node.get_name(), tick, node.get_node().compute_state_hash(),
                                   node.get_node().get_sessions());
  }
}

/// A recovery's entry changes the state without a tick, so that tick has two states.
bool SimulatedCluster::is_changed_by_recovery(SimulatedLogicNode& node, Tick tick) {
  const auto next = founding_ticks_.upper_bound(node.get_node().get_consensus().get_applied_position().term);
  if (next == founding_ticks_.begin()) {
    return false;
  }
  std::optional<Tick>& founding_tick = std::prev(next)->second;
  founding_tick = founding_tick.value_or(tick);
  return tick <= *founding_tick;
}

void SimulatedCluster::sample_site_loads() {
  for (const auto& edge : edges_) {
    if (edge->is_responsive()) {
      const SiteLoadSample sample = edge->get_node().take_load_sample(edge->read_clock());
      site_loads_.push_back({edge->get_site().id, get_time() / 1us, sample.peak_instance_count, sample.utilization});
    }
  }
}

void SimulatedCluster::repeat_action(Duration interval, Scheduler::Action action) {
  context_.scheduler.schedule_after(interval, [this, interval, repeated = std::move(action)] {
    repeated();
    repeat_action(interval, repeated);
  });
}

void SimulatedCluster::schedule_at(Duration time, Scheduler::Action action) {
  context_.scheduler.schedule_at(start_time_ + time, std::move(action));
}

void SimulatedCluster::schedule_when(Condition condition, Scheduler::Action action) {
  if (condition()) {
    action();
  } else {
    context_.scheduler.schedule_after(
        condition_interval,
        [this, awaited = std::move(condition), pending = std::move(action)] { schedule_when(awaited, pending); });
  }
}

void SimulatedCluster::advance_time(Duration duration) {
  const Duration end_time = context_.scheduler.get_time() + duration;
  while (context_.scheduler.run_next_event(end_time)) {
  }
}

bool SimulatedCluster::run_until(const Condition& condition, Duration timeout) {
  for (Duration elapsed{}; !condition(); elapsed += condition_interval) {
    if (elapsed >= timeout) {
      return false;
    }
    advance_time(condition_interval);
  }
  return true;
}

bool SimulatedCluster::run_until_phase(std::string_view player_id, HandoverPhase phase, Duration timeout) {
  SimulatedDevice& player = get_player(player_id);
  return run_until(
      [&] {
        const ClientStatus status = player.get_status();
        return status.phase == phase && !status.serving_site_id.empty();
      },
      timeout);
}

bool SimulatedCluster::run_until_served_by(std::string_view player_id, std::string_view site_id, Duration timeout) {
  SimulatedDevice& player = get_player(player_id);
  return run_until([&] { return player.get_status().serving_site_id == site_id; }, timeout);
}

void SimulatedCluster::run_to_end() {
  advance_time(from_seconds(scenario_.duration_s) - get_time());
}

SimulatedEdge& SimulatedCluster::get_site(std::string_view site_id) {
  return *edges_[get_index(scenario_.sites, site_id)];
}

SimulatedDevice& SimulatedCluster::get_player(std::string_view player_id) {
  return *devices_[get_index(scenario_.players, player_id)];
}

const std::vector<HandoverRecord>& SimulatedCluster::get_attempts(std::string_view player_id) const {
  return invariant_checker_.get_attempts(get_index(scenario_.players, player_id));
}

SimulatedLogicNode* SimulatedCluster::find_leader() const {
  SimulatedLogicNode* leader = nullptr;
  for (const auto& node : logic_nodes_) {
    const ConsensusStatus status = node->get_status();
    if (node->is_responsive() && status.is_ready_leader &&
        (leader == nullptr || status.term > leader->get_status().term)) {
      leader = node.get();
    }
  }
  return leader;
}

std::vector<FaultRecord> SimulatedCluster::get_fault_records() const {
  std::vector<FaultRecord> records;
  std::ranges::transform(fault_records_, std::back_inserter(records), &FaultRecordMap::value_type::second);
  return records;
}

bool SimulatedCluster::is_idle() const {
  SimulatedLogicNode* leader = find_leader();
  return leader != nullptr && leader->get_node().get_statistics().instance_count == 0 &&
         std::ranges::all_of(edges_, [](const auto& edge) { return edge->get_statistics().instance_count == 0; });
}

Evaluation SimulatedCluster::evaluate_run(std::optional<std::vector<FaultRecord>> edge_faults) {
  const Duration end_time = get_time();
  for (const auto& device : devices_) {
    if (!device->has_left()) {
      device->leave();
    }
  }
  check_invariant(run_until([&] { return std::ranges::all_of(devices_, &SimulatedDevice::has_left); }, 1h),
                  "a player has not left");
  sample_site_loads();
  session_checker_.check_sessions();
  return evaluate_simulated_run(scenario_, end_time, devices_, *outage_monitor_,
                                std::move(edge_faults).value_or(outage_monitor_->get_edge_failures()),
                                history_checker_.finish(), site_loads_);
}

}  // namespace twinrender
