#include "simulator/simulated_cluster.h"

#include "protocol/errors.h"
#include "protocol/time.h"
#include "simulator/run_evaluation.h"
#include "simulator/scenario_faults.h"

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

enum class AddressKind : std::uint8_t { site = 1, player };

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

}  // namespace

SimulatedCluster::SimulatedCluster(Scenario scenario, const Game& game, ClusterOptions options)
    : scenario_(std::move(scenario)),
      options_(std::move(options)),
      context_(game, scenario_.seed, 1 + scenario_.logic_voters + scenario_.logic_learners + scenario_.sites.size(),
               options_.log_stream),
      token_key_{1, context_.random.draw<SecretKey>()},
      history_checker_(scenario_),
      invariant_checker_(scenario_, context_.trace),
      checkers_(history_checker_, invariant_checker_) {
  create_logic_nodes();
  create_edges();
  repeat_action(supervision_interval, [this] {
    for (const auto& edge : edges_) {
      std::ranges::for_each(edge->get_feed_links(), &FeedLink::supervise);
    }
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

void SimulatedCluster::create_logic_nodes() {
  LogicSettings settings{.consensus = {.snapshot_interval_entry_count = options_.snapshot_interval_entry_count,
                                       .planted_bug = options_.planted_bug},
                         .first_tick = options_.first_tick,
                         .is_feed_skip_enabled = options_.is_feed_skip_enabled,
                         .entry_size_limit_min = options_.entry_size_limit_min};
  for (NodeId id = 1; id <= scenario_.logic_voters + scenario_.logic_learners; ++id) {
    settings.consensus.seed_members.push_back({id, fmt::format("logic:{}", id), id <= scenario_.logic_voters});
  }
  for (const Member& member : settings.consensus.seed_members) {
    settings.consensus.node_id = member.id;
    logic_nodes_.push_back(
        std::make_unique<SimulatedLogicNode>(context_, draw_clock(), member.id, settings, logic_nodes_,
                                             std::bind_front(&SimulatedCluster::check_logic_state, this)));
  }
  std::ranges::for_each(logic_nodes_, &SimulatedLogicNode::start);
}

void SimulatedCluster::create_edges() {
  for (std::size_t site_index = 0; site_index < scenario_.sites.size(); ++site_index) {
    const ScenarioSite& site = scenario_.sites[site_index];
    const Address address = create_address(AddressKind::site, site_index);
    EdgeSettings settings{.site = {site.id, site.position, address},
                          .max_sessions = site.max_sessions,
                          .worker_count = site.worker_count.value_or(1),
                          .poll_interval = scenario_.edge_poll_interval,
                          .is_admission_enabled = scenario_.is_admission_enabled,
                          .token_keys = {token_key_},
                          .feed_node_count = std::min(logic_nodes_.size(), feed_node_count_max),
                          .codec_name = scenario_.codec_name,
                          .render_extra_cost = site.render_extra_cost,
                          .render_serial_cost = site.render_serial_cost,
                          .defect = site.defect,
                          .lease_durations = options_.planted_bug == PlantedBug::no_lease_expiry
                                                 ? LeaseDurations{24h, 24h}
                                                 : LeaseDurations{}};
    if (options_.configure_edge) {
      options_.configure_edge(site_index, settings);
    }
    const auto route_datagram = [this, site_index, address](const Address& destination, ByteView datagram) {
      const std::optional<std::size_t> player_index = find_index(AddressKind::player, destination);
      if (player_index && devices_.at(*player_index)->get_address() == destination &&
          can_pass({LinkDirection::downlink, *player_index, site_index, datagram})) {
        devices_[*player_index]->receive_datagram(address, datagram);
      }
    };
    const Duration frame_cost = 1us * (context_.game.get_profile().expected_frame_cost_us + settings.render_extra_cost +
                                       settings.render_serial_cost);
    SimulatedEdge& edge = *edges_.emplace_back(std::make_unique<SimulatedEdge>(
        context_, draw_clock(), 1 + logic_nodes_.size() + site_index, settings, frame_cost, route_datagram));
    // The first site prefers the last node, so that a learner always feeds a site.
    for (std::size_t feed_index = 0; feed_index < settings.feed_node_count; ++feed_index) {
      edge.add_feed_link(*logic_nodes_.rbegin()[static_cast<int>((site_index + feed_index) % logic_nodes_.size())],
                         from_seconds(site.backhaul_ms / 1000));
    }
    edge.start();
  }
}

void SimulatedCluster::create_players() {
  const auto sites = std::make_shared<SiteList>();
  std::ranges::transform(edges_, std::back_inserter(*sites), &SimulatedEdge::get_site);
  HistorySink& history =
      options_.history != nullptr ? checkers_and_observer_.emplace(checkers_, *options_.history) : checkers_;
  player_context_.emplace(scenario_, context_.game, sites, history);
  for (std::size_t player_index = 0; player_index < scenario_.players.size(); ++player_index) {
    PlayerOptions player_options{
        .credentials = issue_credentials(token_key_, InvariantChecker::get_session_id(player_index),
                                         NodeClock::start_unix_s + token_lifetime_s),
        .planted_bug = options_.planted_bug};
    if (options_.configure_player) {
      options_.configure_player(player_index, player_options);
    }
    const auto route_datagram = [this, player_index](const Address& destination, ByteView datagram) {
      const std::size_t site_index = find_index(AddressKind::site, destination).value();
      if (can_pass({LinkDirection::uplink, player_index, site_index, datagram})) {
        edges_[site_index]->receive_datagram(devices_[player_index]->get_address(), datagram);
      }
    };
    devices_.push_back(std::make_unique<SimulatedDevice>(
        context_, draw_clock(), *player_context_, player_index, std::move(player_options),
        create_address(AddressKind::player, player_index), route_datagram));
    devices_.back()->start();
  }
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
  if (tick % options_.state_check_interval == 0) {
    invariant_checker_.check_state(node.get_name(), tick, node.get_node().compute_state_hash(),
                                   node.get_node().get_sessions());
  }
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

Evaluation SimulatedCluster::evaluate_run() {
  const Duration end_time = get_time();
  for (const auto& device : devices_) {
    if (!device->has_left()) {
      device->leave();
    }
  }
  check_invariant(run_until([&] { return std::ranges::all_of(devices_, &SimulatedDevice::has_left); }, 1h),
                  "a player has not left");
  sample_site_loads();
  return evaluate_simulated_run(scenario_, end_time, devices_, *outage_monitor_, history_checker_.finish(),
                                site_loads_);
}

}  // namespace twinrender
