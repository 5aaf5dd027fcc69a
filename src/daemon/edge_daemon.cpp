#include <thread>

#include "daemon/admin_paths.h"
#include "daemon/admin_requests.h"
#include "daemon/admin_token.h"
#include "daemon/daemons.h"
#include "daemon/edge_recorder.h"
#include "daemon/edge_start_check.h"
#include "daemon/event_loop_call.h"
#include "daemon/feed_network.h"
#include "daemon/host_monitor.h"
#include "daemon/host_requirements.h"
#include "daemon/key_reload.h"
#include "daemon/keys.h"
#include "daemon/node_conditions.h"
#include "daemon/node_signals.h"
#include "daemon/own_address.h"
#include "daemon/process_resources.h"
#include "daemon/status_json.h"
#include "daemon/telemetry/heartbeat.h"
#include "daemon/worker_loop.h"
#include "gateway/gateway_thread.h"
#include "protocol/errors.h"
#include "protocol/ice_credentials.h"
#include "runtime/heap.h"
#include "runtime/system_random.h"
#include "video/scaled_game.h"
#include "video/stream_codecs.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;
using nlohmann::json;

constexpr Duration report_interval = heartbeat_interval;
/// Below the lease, after which the key commands skip an edge.
constexpr Duration key_reload_downtime_min = 3 * report_interval;
/// The huge pages hold the replica and about two thirds of max_sessions at the reference profile.
constexpr std::size_t replica_heap_size = 4U << 20U;
constexpr std::size_t heap_size_per_session = 60U << 10U;
constexpr std::size_t reserved_heap_size_max = 48U << 20U;
/// Without a quorum the edge exits anyway, and the log later withdraws its site.
constexpr Duration deregistration_timeout = 1s;
constexpr Duration heap_reservation_timeout = 200ms;

template <typename Unit>
std::int64_t get_unix_time() {
  return std::chrono::floor<Unit>(std::chrono::system_clock::now().time_since_epoch()).count();
}

EdgeSettings make_settings(const ClusterConfig& cluster, const EdgeConfig& config) {
  EdgeSettings settings = config.settings;
  settings.site.address = resolve_own_address(config.address);
  settings.token_keys = load_token_keys(cluster.keys_directory);
  settings.feed_node_count = config.feed_node_ids.size();
  settings.preferred_feed_index = 0;
  settings.is_report_storage_confirmed = true;
  settings.cluster_id = cluster.cluster_id;
  settings.feed_node_ids = config.feed_node_ids;
  for (const LogicConfig& node : cluster.logic_nodes) {
    settings.logic_nodes.push_back({node.id, node.address});
  }
  return settings;
}

/// Also starts gateway, which shares the workers' port, unless the edge refuses browsers.
std::deque<WorkerLoop> open_workers(const EdgeConfig& config, const NodeHooks& hooks, const EdgeSettings& settings,
                                    std::optional<GatewayThread>& gateway) {
  std::deque<WorkerLoop> workers;
  const bool has_gateway = config.max_browser_connections > 0;
  std::vector<std::unique_ptr<UdpSocket>> sockets = UdpSocket::open_group(
      resolve_own_address(config.get_bind_address()), config.settings.worker_count, config.udp, has_gateway);
  if (has_gateway) {
    raise_descriptor_limit();
    gateway.emplace(std::move(sockets.back()), config.max_browser_connections, settings.token_keys,
                    settings.site.address);
    // Below the workers, so that a flood of the gateway takes no core from them. They log a refusal.
    if (config.realtime_priority > 1) {
      gateway->set_realtime_priority(config.realtime_priority - 1);
    }
    sockets.pop_back();
  }
  for (std::size_t index = 0; index < config.settings.worker_count; ++index) {
    workers.emplace_back(index, std::move(sockets[index]), std::exchange(sockets.back(), nullptr),
                         hooks.should_drop_datagram);
    if (index > 0) {
      workers[index].set_predecessor(workers[index - 1]);
    }
  }
  return workers;
}

std::vector<DatagramSender*> get_senders(std::deque<WorkerLoop>& workers) {
  std::vector<DatagramSender*> senders;
  std::ranges::transform(workers, std::back_inserter(senders), [](WorkerLoop& worker) { return &worker; });
  return senders;
}

class EdgeDaemon {
 public:
  EdgeDaemon(const ClusterConfig& cluster, const EdgeConfig& config, const std::shared_ptr<const Game>& game,
             const NodeExtension& extension)
      : cluster_(cluster),
        config_(config),
        settings_(make_settings(cluster, config)),
        is_codec_lossless_(create_game_codec(*game, settings_.codec_name)->is_lossless()),
        stream_format_(
            fmt::format("codec={:?} and frames of {}x{} px",
                        settings_.codec_name.empty() ? game->get_profile().default_codec_name : settings_.codec_name,
                        game->get_profile().frame_format.width, game->get_profile().frame_format.height)),
        recorder_(config.load_log_path),
        host_monitor_(config, game),
        certificate_watch_(get_tls_files(cluster.keys_directory, edge_role)),
        local_node_(get_tls_files(cluster.keys_directory, edge_role), 0, cluster.name),
        log_(json{{"site_id", settings_.site.id}}),
        hooks_(extension({cluster, &config, local_node_, log_})),
        signals_(local_node_.io_context),
        workers_(open_workers(config, hooks_, settings_, gateway_)),
        feed_network_(local_node_, log_),
        node_(Clock::now(), settings_, *game, get_senders(workers_), feed_network_, random_),
        report_time_(Clock::now() + report_interval),
        admin_server_(resolve_own_address(config.admin_address), load_admin_secret(cluster.keys_directory),
                      make_routes()) {}

  void run() {
    log_.log_event("started", {{"address", config_.address}, {"admin_address", config_.admin_address}});
    log_resource_warnings();
    host_monitor_.set_workers(workers_);
    if (gateway_) {
      host_monitor_.set_gateway(*gateway_);
    }
    node_.set_host(host_monitor_);
    feed_network_.connect_to_feed_nodes(cluster_, config_, node_.get_feed());
    wait_for_signal();
    std::vector<std::jthread> threads;
    for (std::size_t index = 1; index < workers_.size(); ++index) {
      threads.emplace_back([this, index](const std::stop_token& stop_token) {
        set_realtime_priority(config_.realtime_priority, log_);
        workers_[index].run(node_, stop_token, nullptr);
      });
    }
    set_realtime_priority(config_.realtime_priority, log_);
    workers_.front().run(node_, stop_source_.get_token(), [this] { poll_site(); });
    std::ranges::for_each(threads, &std::jthread::request_stop);
    send_report(Clock::now());
    log_.log_event("stopped", {{"instance_count", node_.get_statistics().instance_count},
                               {"slow_score", node_.get_statistics().slow_score}});
  }

 private:
  void log_resource_warnings() {
    const UdpSocket& socket = workers_.front().get_socket();
    for (const auto& [resource, message] : list_resource_warnings(
             settings_, {socket.get_buffer_size(), measure_core_count(), host_monitor_.get_link_mbit_per_s()},
             is_codec_lossless_)) {
      log_.log_event("resource_warning", {{"resource", resource}, {"message", message}});
    }
    if (const auto message = describe_blocked_port(settings_.site.id, settings_.site.address.port);
        message && gateway_) {
      log_.log_event("resource_warning", {{"resource", "port"}, {"message", *message}});
    }
  }

  void poll_site() {
    local_node_.io_context.poll();
    const TimePoint now = Clock::now();
    node_.poll(now, get_unix_time<std::chrono::seconds>());
    feed_network_.follow_spare_targets();
    if (node_.get_site_registration().ownership == SiteOwnership::duplicate) {
      throw InputError(describe_site_conflict(get_status()));
    }
    if (const std::optional<std::string> failure = node_.get_renderer_start_failure()) {
      throw std::runtime_error(describe_start_failure(settings_, *failure));
    }
    upload_reports(now, std::nullopt);
    continue_exit(now);
    if (now >= report_time_) {
      send_report(now);
      reload_keys_after_downtime(now);
    }
  }

  /// Once the drain of a SIGTERM has ended, leaves the directory and stops.
  void continue_exit(TimePoint now) {
    if (stop_deadline_ && !deregistration_deadline_ &&
        (now >= *stop_deadline_ || node_.get_statistics().instance_count == 0)) {
      deregistration_deadline_ = now + deregistration_timeout;
      node_.start_deregistration();
    }
    if (deregistration_deadline_ &&
        (now >= *deregistration_deadline_ || node_.get_site_registration().ownership != SiteOwnership::owned)) {
      stop_source_.request_stop();
    }
  }

  void upload_reports(TimePoint now, std::optional<EdgeHeartbeat> heartbeat) {
    std::vector<ReceivedReports> reports = node_.take_received_reports();
    for (const ReceivedReports& received : reports) {
      std::ranges::copy(received.get_new_events(), std::back_inserter(unrecorded_events_));
    }
    if (heartbeat || !reports.empty()) {
      feed_network_.get_uploader().send_upload(now, std::chrono::system_clock::now().time_since_epoch(),
                                               std::move(reports), std::move(heartbeat));
    }
  }

  void send_report(TimePoint now) {
    report_time_ = now + report_interval;
    const SiteLoadSample load = node_.take_load_sample(now);
    EdgeStatus status = get_status();
    status.utilization = load.utilization;
    EdgeHeartbeat heartbeat = create_heartbeat(config_, status);
    heartbeat.is_leaving = deregistration_deadline_.has_value();
    upload_reports(now, std::move(heartbeat));
    if (!deregistration_deadline_) {
      log_condition_changes(std::move(status.conditions), logged_conditions_, log_);
    }
    EdgeReport report{get_unix_time<std::chrono::microseconds>(), load, status.statistics.is_ready,
                      std::exchange(unrecorded_events_, {}), node_.take_renderer_failures()};
    load_log_tasks_.post_task(
        [this, unix_us = report.unix_us, load = report.load] { recorder_.write_load_row(unix_us, load); });
    report_tasks_.post_task([this, report = std::move(report)] {
      recorder_.record_report(report, log_);
      host_monitor_.reload_limits();
    });
  }

  /// An edge that was starting, paused or cut off may have missed a key command.
  void reload_keys_after_downtime(TimePoint now) {
    if (!node_.get_statistics().is_ready) {
      certificate_watch_.post_reload_after_change(key_reload_tasks_, log_, [this] { reload_keys(); });
    } else if (std::exchange(ready_time_, now) < now - key_reload_downtime_min) {
      post_key_reload(key_reload_tasks_, log_, [this] { reload_keys(); });
    }
  }

  void wait_for_signal() {
    signals_.async_wait([this](std::error_code, int signal_number) {
      if (signal_number == SIGHUP) {
        post_key_reload(key_reload_tasks_, log_, [this] { reload_keys(); });
      } else if (stop_deadline_) {
        stop_source_.request_stop();
      } else {
        stop_deadline_ = Clock::now() + from_seconds(config_.drain_timeout_s);
        start_drain(config_.drain_sessions_per_s);
      }
      wait_for_signal();
    });
  }

  void start_drain(double sessions_per_s) {
    node_.start_drain(sessions_per_s, stop_deadline_.value_or(Clock::now() + from_seconds(config_.drain_timeout_s)));
    log_.log_event("drain_started", {{"sessions_per_s", sessions_per_s}, {"will_exit", stop_deadline_.has_value()}});
  }

  /// Cancelling the drain of a SIGTERM also cancels the exit. Returns false if that drain has ended.
  [[nodiscard]] bool try_cancel_drain() {
    if (deregistration_deadline_) {
      return false;
    }
    node_.cancel_drain();
    stop_deadline_.reset();
    signals_.cancel_exit();
    log_.log_event("drain_cancelled");
    return true;
  }

  void set_token_keys(std::vector<TokenKey> keys) {
    settings_.token_keys = keys;
    node_.set_token_keys(std::move(keys));
    log_.log_event("keys_reloaded", {{"token_key_ids", get_token_key_ids()}});
  }

  [[nodiscard]] std::vector<std::uint32_t> get_token_key_ids() const {
    std::vector<std::uint32_t> ids;
    for (const TokenKey& key : settings_.token_keys) {
      if (!key.token_expiry_max_unix_s) {
        ids.push_back(key.id);
      }
    }
    return ids;
  }

  /// Omits the fields that other threads maintain.
  EdgeStatus get_status() {
    EdgeStatus status{
        .site = settings_.site,
        .cluster_name = cluster_.name,
        .certificate_expiry_unix_s = local_node_.tls.get_expiry_unix_s(),
        .statistics = node_.get_statistics(),
        .connected_feed_node_ids = feed_network_.get_connected_node_ids(),
        .cluster_id = node_.get_feed().get_cluster_choice().get_cluster_id().value_or(cluster_.cluster_id),
        .foreign_feed_nodes = feed_network_.list_foreign_nodes(),
        .token_key_ids = get_token_key_ids(),
        .last_expiring_tokens = node_.get_last_expiring_tokens()};
    for (const TokenKey& key : settings_.token_keys) {
      status.token_key_fingerprints[std::to_string(key.id)] = compute_fingerprint(key);
      if (key.token_expiry_max_unix_s) {
        status.retired_token_keys.push_back({key.id, *key.token_expiry_max_unix_s});
      }
    }
    std::erase_if(status.last_expiring_tokens, [this](const SessionToken& token) {
      return token.expiry_unix_s <= get_unix_time<std::chrono::seconds>() && !node_.has_instance_of_key(token.key_id);
    });
    status.configured_address = config_.address;
    status.stream_format = stream_format_;
    status.conditions = list_conditions(status);
    return status;
  }

  // The remaining functions run on the threads of key_reload_tasks_ and the admin server.

  void reload_keys() {
    const std::scoped_lock lock(key_reload_mutex_);
    const std::vector<TokenKey> keys = load_token_keys(cluster_.keys_directory);
    if (gateway_) {
      gateway_->set_token_keys(keys);
    }
    call_on_event_loop(local_node_, [this, keys] { set_token_keys(keys); });
    reload_certificates(local_node_, cluster_.keys_directory, edge_role, log_);
  }

  EdgeStatus fetch_status() {
    EdgeStatus status = call_on_event_loop(local_node_, [this] { return get_status(); });
    status.cpu_seconds = get_cpu_seconds();
    for (const WorkerLoop& worker : workers_) {
      status.dropped_datagram_count += worker.count_dropped_datagrams();
    }
    if (gateway_) {
      status.gateway = gateway_->get_statistics();
    }
    recorder_.complete_status(status);
    return status;
  }

  AdminRoutes make_routes() {
    AdminRoutes routes{
        .is_ready = [this] { return fetch_status().is_ready(); },
        .format_metrics = [this] { return recorder_.get_metrics().format_metrics(fetch_status()); },
        .get_status = [this] { return json(fetch_status()); },
        .commands = hooks_.commands,
        .nonce = fmt::format("{:016x}{:016x}", random_.draw<std::uint64_t>(), random_.draw<std::uint64_t>())};
    routes.admin_token = derive_admin_token(load_admin_secret(cluster_.keys_directory), routes.nonce, settings_.site.id,
                                            get_advertised_admin_address(config_, settings_.site.address));
    routes.commands[admin_paths::start_drain] = [this](const json& body) {
      const double rate = parse_drain_rate(body, config_.drain_sessions_per_s);
      call_on_event_loop(local_node_, [this, rate] { start_drain(rate); });
    };
    routes.commands[admin_paths::cancel_drain] = [this](const json&) {
      if (!call_on_event_loop(local_node_, [this] { return try_cancel_drain(); })) {
        throw InputError("the drain has ended, and the edge exits");
      }
    };
    routes.commands[admin_paths::migrations] = [this](const json& body) {
      const bool is_paused = parse_flag(body, "is_paused");
      call_on_event_loop(local_node_, [this, is_paused] { node_.set_migrations_paused(is_paused); });
      log_.log_event("migrations_changed", {{"is_paused", is_paused}});
    };
    routes.commands[admin_paths::reload_keys] = [this](const json&) { reload_keys(); };
    return routes;
  }

  const ClusterConfig& cluster_;
  const EdgeConfig& config_;
  EdgeSettings settings_;
  bool is_codec_lossless_;
  std::string stream_format_;
  EdgeRecorder recorder_;
  HostMonitor host_monitor_;
  std::mutex key_reload_mutex_;  ///< Keeps a concurrent reload from installing an older file last.
  CertificateWatch certificate_watch_;
  LocalNode local_node_;
  std::optional<GatewayThread> gateway_;
  EventLog log_;
  NodeHooks hooks_;
  NodeSignals signals_;
  TaskQueue key_reload_tasks_;
  TaskQueue report_tasks_;
  TaskQueue load_log_tasks_;  ///< Separate, so that a blocked disk does not stop the metrics.
  std::deque<WorkerLoop> workers_;
  FeedNetwork feed_network_;
  SystemRandom random_;
  EdgeNode node_;
  TimePoint report_time_;
  std::vector<SessionEvent> unrecorded_events_;
  TimePoint ready_time_ = distant_past;  ///< Of the last report at which the edge was ready.
  NodeConditions logged_conditions_;
  std::optional<TimePoint> stop_deadline_;
  std::optional<TimePoint> deregistration_deadline_;
  std::stop_source stop_source_;
  AdminServer admin_server_;
};

}  // namespace

void run_edge_daemon(const ClusterConfig& cluster, std::string_view site_id, const Game& game,
                     const NodeExtension& extension) {
  const EdgeConfig& config = cluster.get_edge(site_id);
  reserve_heap(
      std::min(replica_heap_size + config.settings.max_sessions * heap_size_per_session, reserved_heap_size_max),
      Clock::now() + heap_reservation_timeout);
  check_edge_start(config.settings, game);
  EdgeDaemon(cluster, config, scale_game(game, config.settings.frame_scale), extension).run();
}

}  // namespace twinrender
