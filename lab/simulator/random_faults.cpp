#include "simulator/random_faults.h"

#include <fmt/ranges.h>

#include "protocol/datagram.h"
#include "protocol/time.h"
#include "simulator/random_scenario.h"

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
      disk_copies_(cluster.get_logic_nodes().size()) {
  for (Duration time{}; time < fault_end_time; time += disk_copy_interval) {
    cluster_.schedule_at(time, [this] {
      for (const auto& node : cluster_.get_logic_nodes()) {
        disk_copies_[node->get_id() - 1].push_back(node->get_disk().get_files());
      }
    });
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
                    &RandomFaults::reset_connections,
                    &RandomFaults::step_wall_clock,
                    &RandomFaults::disturb_player,
                    &RandomFaults::disturb_player,
                    &RandomFaults::replay_datagrams,
                    &RandomFaults::fail_site_and_its_replacement};
  // Each seed uses a few kinds only, so that many seeds have no outage that would excuse a long gap.
  std::ranges::shuffle(kinds, random_);
  kinds.resize(1 + random_() % 8);
  for (std::size_t count = 3 + random_() % 12; count > 0; --count) {
    const auto kind = draw_element(kinds);
    cluster_.schedule_at(draw_time(0s, last_start_time), [this, kind] { (this->*kind)(); });
  }
}

void RandomFaults::fail_logic_node() {
  const FaultAction action = random_.draw_bernoulli(0.1) ? FaultAction::restart : draw_element(process_faults);
  const FaultEnd end = start_logic_fault(cluster_, draw_logic_node(), action);
  schedule_end(draw_duration(), end);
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
    node.get_disk().set_full(true);
  } else {
    try_lose_data(node);
  }
  schedule_end(draw_duration(), [this, &node] {
    cluster_.get_context().trace.log("{} has a healthy disk", node.get_name());
    node.set_disk_stalled(false);
    node.get_disk().set_full(false);
    node.start();
  });
}

void RandomFaults::try_lose_data(SimulatedLogicNode& node) {
  const std::size_t voter_count = cluster_.get_scenario().logic_voters;
  const std::size_t weight = node.get_id() <= voter_count ? 1 : 0;
  if (data_loss_count_ + weight > voter_count / 2) {
    return;
  }
  node.crash();
  const std::uint64_t kind = random_() % 4;
  if (kind == 0) {
    cluster_.get_context().trace.log("{} has a corrupt disk", node.get_name());
    node.get_disk().corrupt_random_bit();
  } else {
    std::ignore =
        start_logic_fault(cluster_, node, kind == 1 ? FaultAction::restart_empty_disk : FaultAction::restart_old_disk,
                          draw_element(disk_copies_[node.get_id() - 1]));
  }
  data_loss_count_ += weight;
  cluster_.schedule_when([&node] { return node.get_status().is_caught_up; },
                         [this, weight] { data_loss_count_ -= weight; });
}

void RandomFaults::restart_logic_tier() {
  const Duration duration = draw_duration();
  for (const auto& node : cluster_.get_logic_nodes()) {
    node->crash();
    schedule_end(draw_time(0s, duration), [&node] { node->start(); });
  }
  for (std::uint64_t count = random_() % 3; count > 0; --count) {
    try_lose_data(draw_logic_node());
  }
}

/// The lagging nodes and one that has lost data could elect a leader without the latest commits.
void RandomFaults::restart_logic_tier_behind_minority() {
  const Duration lag = draw_time(50ms, 900ms);
  for (std::size_t count = cluster_.get_scenario().logic_voters / 2; count > 0; --count) {
    schedule_end(lag, start_logic_fault(cluster_, draw_logic_node(), FaultAction::isolate));
  }
  schedule_end(lag, [this] { restart_logic_tier(); });
}

void RandomFaults::remove_learner() {
  if (cluster_.get_scenario().logic_learners > 0) {
    const SimulatedLogicNode& learner = *cluster_.get_logic_nodes().back();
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
  for (std::size_t site_index = 0; site_index < healthy_times_.size(); ++site_index) {
    if (cluster_.get_sites()[site_index].get() == &edge) {
      healthy_time = &healthy_times_[site_index];
    } else if (healthy_times_[site_index] <= now && has_room_for_all(cluster_.get_scenario(), site_index)) {
      has_alternative = true;
    }
  }
  if (has_alternative) {
    *healthy_time = std::max(*healthy_time, now + duration + site_recovery_time);
  }
  return has_alternative;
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

void RandomFaults::disturb_player() {
  const auto& players = cluster_.get_players();
  const auto in_handover = std::ranges::find_if(players, [](const auto& candidate) {
    return !candidate->has_left() && !candidate->get_status().destination_site_id.empty();
  });
  SimulatedDevice& player = in_handover != players.end() ? **in_handover : *draw_element(players);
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
  return leader != nullptr && random_.draw_bernoulli(0.5) ? *leader : *draw_element(cluster_.get_logic_nodes());
}

Duration RandomFaults::draw_duration() {
  // Log-uniform, from less than a tick to more than the longest lease.
  const Duration duration = from_seconds(std::exp(random_.draw_uniform(std::log(0.015), std::log(10))));
  return std::min(duration, fault_end_time - cluster_.get_time());
}

Duration RandomFaults::draw_time(Duration low, Duration high) {
  return from_seconds(random_.draw_uniform(to_seconds(low), to_seconds(high)));
}

void RandomFaults::schedule_end(Duration duration, FaultEnd end) {
  cluster_.schedule_at(cluster_.get_time() + duration, std::move(end));
}

}  // namespace twinrender
