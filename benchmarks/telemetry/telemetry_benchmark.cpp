// The telemetry of the design target, with synthetic events and heartbeats.
//   telemetry_benchmark store              One of three logic nodes' share of an hour: its memory and a lookup's time.
//   telemetry_benchmark dashboard PROGRAM  The CPU time of PROGRAM's dashboard. The logic nodes are only their real
//                                          collectors and admin servers.
#include <fmt/core.h>

#include <iostream>

#include "daemon/admin_paths.h"
#include "daemon/keys.h"
#include "daemon/status_json.h"
#include "daemon/telemetry/telemetry_collector.h"
#include "daemon/telemetry/timeline.h"
#include "runner/child_process.h"
#include "runtime/address_text.h"
#include "support/temporary_directory.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint64_t player_count = 250'000;
constexpr std::uint64_t edge_count = 5000;
constexpr std::uint64_t handovers_per_s = 3000;
/// The guard's 0.05% of all refreshes, each missed alone.
constexpr std::uint64_t events_per_s = handovers_per_s + player_count * ticks_per_second / 2000;

std::string format_site_id(std::uint64_t index) {
  return fmt::format("server-{:04}", index % edge_count);
}

SessionEvent create_event(std::uint64_t index, Duration unix_time) {
  const std::uint64_t session_id = (std::uint64_t{1} << 60U) + index % player_count;
  SessionEvent event{session_id, session_id, 1, {static_cast<ReportSequence>(index / player_count + 1), unix_time}};
  if (index % 21 < 21 * handovers_per_s / events_per_s) {
    event.report.attempt = {.epoch = 20,
                            .source_site_id = format_site_id(index),
                            .destination_site_id = format_site_id(index + 3),
                            .admitted_after = 12ms,
                            .first_frame_after = 300ms,
                            .switched_after = 450ms,
                            .ended_after = 450ms,
                            .matched_frame_count = 8,
                            .extra_frame_count = 10,
                            .window_ssim_min = 0.99F,
                            .mean_luma_difference = 0.1F,
                            .flicker = 0.2F,
                            .frame_flicker = 0.2F};
  } else {
    event.report.freeze = {FreezeCause::network, 1};
    event.report.frozen_site_id = format_site_id(index);
  }
  return event;
}

void measure_store() {
  const Duration start_time = std::chrono::system_clock::now().time_since_epoch();
  const LogicConfig config;
  TimelineStore store(start_time, {from_seconds(config.timeline_retention_s), config.timeline_memory_mib}, 1);
  const std::uint64_t event_count = 3600 * events_per_s * 2 / 3;
  Duration add_time{};
  for (std::uint64_t index = 0; index < event_count; ++index) {
    const Duration now = start_time + static_cast<std::int64_t>(index) * (Duration(1h) / std::int64_t{event_count});
    const Bytes record = encode_message(create_event(index, now));
    const TimePoint add_start_time = Clock::now();
    check_invariant(store.add_events(now, record), "event_index={} is malformed", index);
    add_time += Clock::now() - add_start_time;
  }
  const TimePoint lookup_start_time = Clock::now();
  const std::array replies{NodeReply<TimelineReply>{store.find_events({.id = create_event(7, {}).account_id})}};
  const nlohmann::json timeline = merge_timeline(std::array{config}, replies);
  fmt::print("event_count={} memory_mib={} add_ns={} found_count={} lookup_ms={} notes={}\n", event_count,
             store.get_memory_size() >> 20U, add_time.count() / event_count, timeline["events"].size(),
             (Clock::now() - lookup_start_time) / 1ms, timeline["notes"].dump());
}

struct MockLogicNode {
  MockLogicNode(NodeId id, const std::string& secret)
      : collector({1h, 2048}, id), server(resolve_address("127.0.0.1:0"), secret, create_routes(id)) {}

  [[nodiscard]] AdminRoutes create_routes(NodeId id) const {
    LogicStatus status{.id = id, .is_ready = true};
    status.consensus = {.leader_id = 1, .is_ready_leader = id == 1};
    for (std::uint64_t index = 0; id == 1 && index < edge_count; ++index) {
      status.sites.push_back({format_site_id(index)});
      status.leased_site_ids.push_back(format_site_id(index));
    }
    AdminRoutes routes;
    routes.queries = collector.create_queries();
    routes.queries[admin_paths::brief_status] = [text = format_json(status)](const QueryParameters&) { return text; };
    return routes;
  }

  TelemetryCollector collector;
  AdminServer server;
};

/// Makes each edge upload its heartbeat and its share of the events, to two nodes.
void upload_interval(std::deque<MockLogicNode>& nodes, std::uint64_t& event_index) {
  const std::uint64_t event_count = events_per_s / (1s / heartbeat_interval);
  for (std::uint64_t index = 0; index < edge_count; ++index) {
    Bytes events;
    for (std::uint64_t number = index; number < event_count; number += edge_count) {
      WireWriter{events}(create_event(event_index++, std::chrono::system_clock::now().time_since_epoch()));
    }
    const SiteDescriptor site{format_site_id(index), {0, 0.001 * static_cast<double>(index)}};
    const EdgeHeartbeat heartbeat{.site = site,
                                  .admin_address = "127.0.0.1:1",
                                  .stream_format = R"(codec="inter" and frames of 128x72 px)",
                                  .feed_lag = 5ms,
                                  .is_ready = true,
                                  .instance_count = player_count / edge_count,
                                  .capacity = 100,
                                  .token_keys = {{1, "0123456789abcdef"}}};
    const Bytes upload = encode_message(TelemetryUpload{1, events, heartbeat});
    for (const std::uint64_t node_index : {index, index + 1}) {
      std::ignore = nodes[node_index % nodes.size()].collector.handle_upload(upload);
    }
  }
}

void measure_dashboard(const std::string& program) {
  const TemporaryDirectory directory;
  ClusterConfig config{.keys_directory = directory.get_path()};
  generate_keys(config.keys_directory);
  std::filesystem::remove(config.keys_directory / "token_keys.toml");
  std::deque<MockLogicNode> nodes;
  for (NodeId id = 1; id <= 6; ++id) {
    const int port = nodes.emplace_back(id, load_admin_secret(config.keys_directory)).server.get_port();
    config.logic_nodes.push_back(
        {{fmt::format("127.0.0.1:{}", id), "", fmt::format("127.0.0.1:{}", port)}, id, true, "data"});
  }
  const std::filesystem::path config_path = directory.get_path() / "cluster.toml";
  write_cluster_config(config, config_path);
  ChildProcess dashboard({program, "dashboard", "--config", config_path}, directory.get_path() / "log");
  std::uint64_t event_index = 0;
  const auto run_for = [&](Duration duration) {
    for (TimePoint time = Clock::now(), end_time = time + duration; time < end_time;) {
      upload_interval(nodes, event_index);
      std::this_thread::sleep_until(time += heartbeat_interval);
    }
    return dashboard.measure_usage();
  };
  const ProcessUsage first_usage = run_for(4s);
  std::cout << read_last_lines(directory.get_path() / "log", 1) << '\n' << std::flush;
  const ProcessUsage usage = run_for(20s);
  fmt::print("edge_count={} events_per_s={} cores={:.2f} peak_rss_mib={}\n", edge_count, events_per_s,
             (usage.cpu_seconds - first_usage.cpu_seconds) / 20, usage.peak_rss_bytes >> 20U);
}

}  // namespace
}  // namespace twinrender

int main(int argc, char** argv) {
  try {
    if (argc == 2 && std::string_view(argv[1]) == "store") {
      twinrender::measure_store();
    } else if (argc == 3 && std::string_view(argv[1]) == "dashboard") {
      twinrender::measure_dashboard(argv[2]);
    } else {
      throw std::invalid_argument("expected the arguments `store` or `dashboard PROGRAM`");
    }
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    return 1;
  }
}
