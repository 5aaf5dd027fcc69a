#include "daemon/telemetry/heartbeat.h"

#include <absl/container/flat_hash_set.h>

#include "runtime/address_text.h"

namespace twinrender {

std::string get_advertised_admin_address(const EdgeConfig& config, Address site_address) {
  const auto [host, port] = split_address(config.admin_address);
  site_address.port = port;
  return host == "0.0.0.0" || host == "::" ? format_address(site_address) : config.admin_address;
}

EdgeHeartbeat create_heartbeat(const EdgeConfig& config, const EdgeStatus& status) {
  const EdgeStatistics& statistics = status.statistics;
  EdgeHeartbeat heartbeat{.site = status.site,
                          .admin_address = get_advertised_admin_address(config, status.site.address),
                          .codec_name = config.settings.codec_name,
                          .frame_scale = config.settings.frame_scale,
                          .stream_format = status.stream_format,
                          .feed_lag = statistics.feed_lag,
                          .is_ready = statistics.is_ready,
                          .is_draining = statistics.is_draining,
                          .are_migrations_paused = statistics.are_migrations_paused,
                          .instance_count = statistics.instance_count,
                          .twin_count = statistics.twin_count,
                          .stalled_session_count = statistics.stalled_session_count,
                          .capacity = statistics.capacity,
                          .refused_player_count = statistics.refused_player_count,
                          .utilization = status.utilization,
                          .slow_cause = statistics.slow_cause,
                          .stereo_instance_count = statistics.stereo_instance_count};
  for (const NodeCondition& condition : status.conditions) {
    heartbeat.conditions.push_back({condition.code, condition.message, condition.is_failure});
  }
  for (const std::uint32_t id : status.token_key_ids) {
    heartbeat.token_keys.push_back({id, status.token_key_fingerprints.at(std::to_string(id))});
  }
  for (const auto& [id, expiry_max_unix_s] : status.retired_token_keys) {
    heartbeat.token_keys.push_back({id, status.token_key_fingerprints.at(std::to_string(id)), expiry_max_unix_s});
  }
  return heartbeat;
}

EdgeStatus convert_to_status(const EdgeHeartbeat& heartbeat) {
  EdgeStatus status{.site = heartbeat.site, .utilization = heartbeat.utilization};
  status.stream_format = heartbeat.stream_format;
  EdgeStatistics& statistics = status.statistics;
  statistics.feed_lag = heartbeat.feed_lag;
  statistics.is_ready = heartbeat.is_ready;
  statistics.is_draining = heartbeat.is_draining;
  statistics.are_migrations_paused = heartbeat.are_migrations_paused;
  statistics.instance_count = heartbeat.instance_count;
  statistics.stereo_instance_count = heartbeat.stereo_instance_count;
  statistics.twin_count = heartbeat.twin_count;
  statistics.stalled_session_count = heartbeat.stalled_session_count;
  statistics.capacity = heartbeat.capacity;
  statistics.refused_player_count = heartbeat.refused_player_count;
  statistics.slow_cause = heartbeat.slow_cause;
  for (const HeartbeatCondition& condition : heartbeat.conditions) {
    status.conditions.push_back({condition.code, condition.message, condition.is_failure});
  }
  for (const HeartbeatKey& key : heartbeat.token_keys) {
    status.token_key_fingerprints[std::to_string(key.id)] = key.fingerprint;
    if (key.token_expiry_max_unix_s) {
      status.retired_token_keys.push_back({key.id, *key.token_expiry_max_unix_s});
    } else {
      status.token_key_ids.push_back(key.id);
    }
  }
  return status;
}

EdgeConfig convert_to_config(const EdgeHeartbeat& heartbeat) {
  EdgeConfig config{{.address = format_address(heartbeat.site.address), .admin_address = heartbeat.admin_address}};
  config.settings.site = heartbeat.site;
  config.settings.codec_name = heartbeat.codec_name;
  config.settings.frame_scale = heartbeat.frame_scale;
  config.is_discovered = true;
  return config;
}

void merge_heartbeats(const HeartbeatReply& reply, Heartbeats& heartbeats) {
  for (const StoredHeartbeat& stored : reply.heartbeats) {
    const auto [entry, is_first] = heartbeats.try_emplace(stored.heartbeat.site.id);
    if (is_first || stored.age < entry->second.age) {
      entry->second = stored;
    }
  }
}

bool is_discoverable(const StoredHeartbeat& stored, const SiteList& directory) {
  return (stored.age < heartbeat_timeout && !stored.heartbeat.is_leaving) ||
         std::ranges::binary_search(directory, stored.heartbeat.site.id, {}, &SiteDescriptor::id);
}

void add_discovered_edges(const Heartbeats& heartbeats, const SiteList& directory, ClusterConfig& config) {
  absl::flat_hash_set<std::string> configured_ids;
  for (EdgeConfig& edge : config.edges) {
    configured_ids.insert(edge.settings.site.id);
    const auto entry = heartbeats.find(edge.settings.site.id);
    edge.has_drained = entry != heartbeats.end() && entry->second.heartbeat.is_leaving;
  }
  for (const auto& [site_id, stored] : heartbeats) {
    if (!configured_ids.contains(site_id) && is_discoverable(stored, directory)) {
      config.edges.push_back(convert_to_config(stored.heartbeat));
      if (stored.age < heartbeat_timeout) {
        config.edges.back().heartbeat = std::make_shared<EdgeHeartbeat>(stored.heartbeat);
      }
    }
  }
}

}  // namespace twinrender
