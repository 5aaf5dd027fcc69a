#include "runner/logic_benchmark/synthetic_edges.h"

#include <fmt/core.h>

#include "daemon/keys.h"
#include "protocol/seeded_random.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

constexpr TickCount ping_interval = ticks_per_second / 4;
constexpr TickCount acknowledgement_interval = 3;
/// From a tick's first batch to its seal. The second follows half a tick later.
constexpr Duration command_lead_time = 3 * tick_period / 4;
/// As for a real edge, which however takes ticks from a standby after 40 ms.
constexpr TickCount node_lag_max = ticks_per_second / 4;
/// For the handshake and the snapshot.
constexpr Duration connection_time_min = 2s;
constexpr Duration return_delay = 5s;
constexpr TickCount standby_ping_interval = 3;

}  // namespace

void DriverStatistics::merge(const DriverStatistics& other) {
  commands.add(other.commands);
  update_count += other.update_count;
  deferred_share_sum += other.deferred_share_sum;
  feed_byte_count += other.feed_byte_count;
  snapshot_count += other.snapshot_count;
  lost_connection_count += other.lost_connection_count;
  node_change_count += other.node_change_count;
  seal_to_arrival.merge(other.seal_to_arrival);
  send_delay.merge(other.send_delay);
}

SyntheticEdges::SyntheticEdges(const ClusterConfig& cluster, const GameProfile& profile, SyntheticCity& city,
                               const std::atomic<BenchmarkPhase>& phase)
    : view_range_cm_(profile.view_range_cm),
      visible_entity_count_max_(profile.visible_entity_count_max),
      city_(city),
      phase_(phase),
      local_node_(get_tls_files(cluster.keys_directory, edge_role), 0, cluster.name) {}

void SyntheticEdges::add_edge(std::uint64_t edge_index, const LogicConfig& feed_node) {
  connect_edge(edges_.emplace_back(Edge{.index = edge_index, .preferred_node = &feed_node}), feed_node);
}

void SyntheticEdges::add_standby(const LogicConfig& feed_node) {
  Standby& standby = standbys_.emplace_back(Standby{&feed_node});
  const auto handle_pong = [&standby](ByteView message) {
    standby.tick = std::get<FeedPong>(decode_message<FeedResponse>(message).value()).applied_tick;
  };
  standby.dialer = std::make_shared<Dialer>(local_node_, feed_node.id, feed_node.address,
                                            Dialer::Callbacks{.handle_open = [](Connection&) {},
                                                              .handle_message = handle_pong,
                                                              .handle_close = [](Connection&) {},
                                                              .handle_failure = [](const std::string&) {}});
  standby.dialer->start();
}

void SyntheticEdges::ping_standbys() const {
  for (const Standby& standby : standbys_) {
    if (Connection* connection = standby.dialer->find_connection()) {
      FeedRequest request{.view_range_cm = view_range_cm_, .visible_entity_count_max = visible_entity_count_max_};
      request.ping_time = Clock::now().time_since_epoch();
      connection->send_message_now(encode_message(request));
    }
  }
}

void SyntheticEdges::choose_feed_node(Edge& edge) {
  const Duration connection_age = Clock::now() - edge.connection_time;
  if (edge.tick == 0 || connection_age < connection_time_min) {
    return;
  }
  std::vector<const LogicConfig*> nodes;
  for (const Standby& standby : standbys_) {
    const bool is_return = standby.node == edge.preferred_node && connection_age > return_delay &&
                           standby.tick + standby_ping_interval >= edge.tick;
    if (standby.node != edge.node && (is_return || standby.tick > edge.tick + node_lag_max)) {
      nodes.push_back(standby.node);
    }
  }
  if (!nodes.empty()) {
    statistics_.node_change_count += phase_ == BenchmarkPhase::measure ? 1 : 0;
    edge.dialer->stop();
    connect_edge(edge, *nodes[SeededRandom(edge.index, edge.tick)() % nodes.size()]);
  }
}

void SyntheticEdges::connect_edge(Edge& edge, const LogicConfig& feed_node) {
  edge.node = &feed_node;
  ++edge.subscription_id;
  edge.connection_time = Clock::now();
  edge.dialer = std::make_shared<Dialer>(
      local_node_, feed_node.id, feed_node.address,
      Dialer::Callbacks{
          .handle_open = [&edge](Connection&) { edge.received_update_count = 0; },
          .handle_message = [this, &edge](ByteView message) { handle_message(edge, message); },
          .handle_close =
              [this](Connection&) { statistics_.lost_connection_count += phase_ == BenchmarkPhase::measure ? 1 : 0; },
          .handle_failure = [](const std::string&) {}});
  edge.dialer->start();
}

DriverStatistics SyntheticEdges::drive_edges(const std::stop_token& stop_token) {
  TimePoint send_time = Clock::now();
  TickCount startup_tick_count = 0;
  for (Tick tick = 0; !stop_token.stop_requested(); ++tick) {
    const BenchmarkPhase phase = phase_;
    startup_tick_count += phase < BenchmarkPhase::warm_up ? 1 : 0;
    // A delay during the startup does not carry over into the measurement.
    send_time =
        (phase < BenchmarkPhase::warm_up ? std::max(send_time, Clock::now() - tick_period) : send_time) + tick_period;
    if (clock_.get_epoch() != 0) {
      // Aligns to the nearest seal. A driver that is late skips no tick, so the offered load stays the same.
      const Tick seal_tick = count_ticks(clock_.read(send_time + command_lead_time + tick_period / 2).tick_time);
      send_time = clock_.get_seal_time(seal_tick) - command_lead_time;
    }
    local_node_.io_context.run_until(send_time);
    if (tick % standby_ping_interval == 0) {
      ping_standbys();
    }
    for (Edge& edge : edges_) {
      choose_feed_node(edge);
      send_first_batch(edge, phase < BenchmarkPhase::warm_up ? tick : tick - startup_tick_count, phase);
      if (phase == BenchmarkPhase::measure) {
        statistics_.send_delay.add((Clock::now() - send_time) / benchmark_time_unit);
      }
      local_node_.io_context.poll();
    }
    local_node_.io_context.run_until(send_time + tick_period / 2);
    for (const Edge& edge : edges_) {
      if (!edge.second_batch.empty()) {
        send_request(edge, edge.second_batch, false);
        local_node_.io_context.poll();
      }
    }
  }
  return statistics_;
}

void SyntheticEdges::send_first_batch(Edge& edge, Tick tick, BenchmarkPhase phase) {
  Bytes commands;
  city_.append_lease_renewal(edge.index, tick, commands);
  if (phase == BenchmarkPhase::join || (phase == BenchmarkPhase::populate && edge.index == city_.get_central_edge())) {
    city_.append_joins(edge.index, tick, commands);
  } else if (phase > BenchmarkPhase::join) {
    const CommandCounts counts = city_.append_commands(edge.index, tick, commands, edge.deferred_share);
    statistics_.commands.add(phase == BenchmarkPhase::measure ? counts : CommandCounts{});
  }
  // Each command falls into either half of the tick with equal probability, and their order is kept.
  SeededRandom random(edge.index, tick);
  std::vector<std::size_t> offsets{0};
  std::size_t first_count = 0;
  std::ignore = visit_records<Command>(commands, [&](const Command&, ByteView encoding) {
    offsets.push_back(offsets.back() + encoding.size());
    first_count += random() % 2;
  });
  edge.second_batch.assign(commands.begin() + offsets[first_count], commands.end());
  const bool should_ping = (tick + edge.index) % ping_interval == 0;
  if (first_count > 0 || should_ping || (tick + edge.index) % acknowledgement_interval == 0) {
    send_request(edge, ByteView(commands).first(offsets[first_count]), should_ping);
  }
}

void SyntheticEdges::send_request(const Edge& edge, ByteView commands, bool should_ping) const {
  FeedRequest request{.view_range_cm = view_range_cm_,
                      .boot_id = edge.index,
                      .subscription_id = edge.subscription_id,
                      .received_update_count = edge.received_update_count,
                      .commands = commands,
                      .visible_entity_count_max = visible_entity_count_max_};
  if (should_ping) {
    request.ping_time = Clock::now().time_since_epoch();
  }
  if (edge.received_update_count == 0) {
    request.site_position = city_.get_site_position(edge.index);
  }
  if (Connection* connection = edge.dialer->find_connection()) {
    connection->send_message_now(encode_message(request));
  }
}

void SyntheticEdges::handle_message(Edge& edge, ByteView message) {
  const TimePoint now = Clock::now();
  const std::optional<FeedResponse> response = decode_message<FeedResponse>(message);
  if (!response) {
    throw std::runtime_error(fmt::format("edge_index={} received a malformed message", edge.index));
  }
  if (const auto* pong = std::get_if<FeedPong>(&*response)) {
    round_trip_min_ = std::min(round_trip_min_, now.time_since_epoch() - pong->ping_time);
    clock_.add_reading(now, pong->clock, round_trip_min_ / 2);
    return;
  }
  const auto& update = std::get<FeedUpdate>(*response);
  ++edge.received_update_count;
  edge.deferred_share = update.deferred_share;
  const Tick previous_tick = std::exchange(edge.tick, update.tick);
  if (phase_ == BenchmarkPhase::measure && clock_.get_epoch() != 0) {
    ++statistics_.update_count;
    statistics_.deferred_share_sum += update.deferred_share / deferred_share_scale;
    statistics_.feed_byte_count += message.size();
    statistics_.snapshot_count += update.is_snapshot ? 1 : 0;
    for (Tick tick = update.is_snapshot && previous_tick != 0 ? previous_tick + 1 : update.tick; tick <= update.tick;
         ++tick) {
      statistics_.seal_to_arrival.add((now - clock_.get_seal_time(tick)) / benchmark_time_unit);
    }
  }
  city_.handle_update(edge.index, update);
}

}  // namespace twinrender
