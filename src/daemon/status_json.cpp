#include "daemon/status_json.h"

#include "protocol/errors.h"
#include "runtime/address_text.h"

// These use the function names that nlohmann::json looks up.
template <>
struct nlohmann::adl_serializer<twinrender::Duration> {
  using Seconds = std::chrono::duration<double>;
  static void to_json(json& json, twinrender::Duration value) { json = Seconds(value).count(); }
  static void from_json(const json& json, twinrender::Duration& value) {
    // A client may report any duration, and the extremes would overflow.
    value = std::chrono::round<twinrender::Duration>(Seconds(std::clamp(json.get<double>(), -1e9, 1e9)));
  }
};

template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(json& json, const std::optional<Value>& value) {
    json = value ? nlohmann::json(*value) : nlohmann::json();
  }
  static void from_json(const json& json, std::optional<Value>& value) {
    value = json.is_null() ? std::nullopt : std::optional(json.get<Value>());
  }
};

namespace twinrender {
namespace {

template <typename Value>
constexpr bool holds_integers = std::integral<Value> || requires {
  requires std::integral<typename Value::value_type>;
} || std::same_as<Value, NamedCounts>;

/// A missing key leaves value unchanged. The library would convert any real number to an integer, which is undefined
/// behavior outside the integer's range.
template <typename Value>
void read_field(const nlohmann::json& object, const char* key, Value& value) {
  if (!object.is_object()) {
    throw InputError(fmt::format("the value that holds {} must be an object", key));
  }
  if (const auto field = object.find(key); field != object.end()) {
    if (holds_integers<Value> &&
        std::any_of(field->begin(), field->end(), std::mem_fn(&nlohmann::json::is_number_float))) {
      throw InputError(fmt::format("{} must not hold a real number", key));
    }
    field->get_to(value);
  }
}

}  // namespace

void to_json(nlohmann::json& json, const Address& address) {
  json = format_address(address);
}

void from_json(const nlohmann::json& json, Address& address) {
  address = parse_numeric_address(json.get<std::string>());
}

void to_json(nlohmann::json& json, const GateFailure& failure) {
  const FrameRegion& region = failure.region;
  json = {{"limit", get_name(failure.limit)},
          {"threshold", failure.threshold},
          {"value", failure.value},
          {"left", region.left},
          {"top", region.top},
          {"width", region.width},
          {"height", region.height}};
}

void to_json(nlohmann::json& json, const AttemptSummary& summary) {
  json = {{"kind", get_name(summary.kind)},
          {"outcome", get_name(summary.outcome)},
          {"reason", get_name(summary.reason)},
          {"epoch", summary.epoch},
          {"source_site_id", summary.source_site_id},
          {"destination_site_id", summary.destination_site_id},
          {"admitted_after", summary.admitted_after},
          {"first_frame_after", summary.first_frame_after},
          {"switched_after", summary.switched_after},
          {"ended_after", summary.ended_after},
          {"matched_frame_count", summary.matched_frame_count},
          {"extra_frame_count", summary.extra_frame_count},
          {"window_ssim_min", summary.window_ssim_min},
          {"mean_luma_difference", summary.mean_luma_difference},
          {"flicker", summary.flicker},
          {"frame_flicker", summary.frame_flicker},
          {"gate_failure", summary.gate_failure},
          {"freeze", summary.freeze},
          {"divergent_tick", summary.divergent_tick}};
}

// Like NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT, but not inline. A missing key keeps its default, so that
// adjacent versions interoperate.
#define TWINRENDER_READ_FIELD(field) read_field(nlohmann_json_j, #field, nlohmann_json_t.field);
#define TWINRENDER_DEFINE_JSON(Type, ...)                                                              \
  void to_json(nlohmann::json& nlohmann_json_j, const Type& nlohmann_json_t) {                         \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, __VA_ARGS__))                           \
  }                                                                                                    \
  void from_json(const nlohmann::json& nlohmann_json_j, std::type_identity_t<Type>& nlohmann_json_t) { \
    nlohmann_json_t = {};                                                                              \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(TWINRENDER_READ_FIELD, __VA_ARGS__))                      \
  }

NLOHMANN_JSON_SERIALIZE_ENUM(HaltCause, {{HaltCause::diverged, "diverged"},
                                         {HaltCause::missing_rules, "missing_rules"},
                                         {HaltCause::migration_failed, "migration_failed"},
                                         {HaltCause::missing_format, "missing_format"}})
TWINRENDER_DEFINE_JSON(GeoPosition, latitude, longitude)
TWINRENDER_DEFINE_JSON(SiteDescriptor, id, position, address)
TWINRENDER_DEFINE_JSON(Member, id, address, is_voter)
TWINRENDER_DEFINE_JSON(CommitLatency, sample_count, p50, p99, p999, max)
TWINRENDER_DEFINE_JSON(NodeCondition, code, message, is_failure)
TWINRENDER_DEFINE_JSON(ConsensusStatus, term, leader_id, is_ready_leader, is_caught_up, applied_index, last_index,
                       cluster_id, is_halted, is_membership_settled, is_suspended, outdated_voter_id)
TWINRENDER_DEFINE_JSON(ConsensusDiagnostics, awaited_voter_ids, damaged_files, is_disk_blocked)
TWINRENDER_DEFINE_JSON(Checkpoint, tick, state_hash)
TWINRENDER_DEFINE_JSON(ReplicaHalt, cause, tick, rules_version, committed_hash, own_hash, format_version)
TWINRENDER_DEFINE_JSON(RuleFailures, count, last_tick, last_description)
TWINRENDER_DEFINE_JSON(ReplicaStatus, rules_version, rules_version_max, has_migration_failed, rules_awaited_member_ids,
                       format_version, format_version_max, format_awaited_member_ids, content_version,
                       verified_checkpoint, halt, is_disputed, restore_count, last_restore_id, last_restore_tick,
                       replaced_world_tick, state_size, lag_tick_count, rule_failures)
TWINRENDER_DEFINE_JSON(LogicStatistics, applied_tick, session_count, instance_count, entity_count,
                       subscribed_edge_count, applied_input_count, dropped_command_count, malformed_message_count,
                       feed_byte_count, feed_snapshot_count, peer_byte_count, entry_size_limit, deferred_share,
                       speculated_input_count, repeated_input_count, input_apply_seconds, record_count,
                       backend_command_count, event_count, refused_event_count, outbox_fill_ratio, timer_count)
TWINRENDER_DEFINE_JSON(LogicStatus, id, cluster_name, role, is_ready, cpu_seconds, certificate_expiry_unix_s,
                       conditions, consensus, diagnostics, replica, statistics, commit_latency, members, sites,
                       leased_site_ids, orphaned_session_count, detached_session_count, timeline_memory_bytes,
                       issuing_key_id, issuing_key_fingerprint, build_id)
TWINRENDER_DEFINE_JSON(FeedStatistics, received_byte_count, snapshot_count, failover_count, malformed_message_count)
TWINRENDER_DEFINE_JSON(ContentVersions, min, max)
TWINRENDER_DEFINE_JSON(EdgeStatistics, state_tick, feed_lag, content_version, content_versions, is_ready, is_draining,
                       are_migrations_paused, instance_count, stereo_instance_count, twin_count, incoming_overlap_count,
                       outgoing_overlap_count, stalled_session_count, capacity, capacity_limit, limited_instance_count,
                       blocked_worker_count, slow_cause, slow_score, slow_period_count, rendered_frame_count,
                       predicted_frame_count, second_frame_count, retransmitted_frame_count, sent_byte_count,
                       rejected_datagram_count, rate_limited_input_count, renderer_failure_count, admitted_count,
                       refused_count, refused_player_count, feed, ready_renderer_count, loading_renderer_count,
                       overdue_renderer_count, renderer_memory_bytes)
TWINRENDER_DEFINE_JSON(SessionToken, key_id, session_id, expiry_unix_s)
TWINRENDER_DEFINE_JSON(RetiredTokenKey, id, token_expiry_max_unix_s)
TWINRENDER_DEFINE_JSON(EdgeStatus, site, cluster_name, cluster_id, cpu_seconds, certificate_expiry_unix_s, utilization,
                       conditions, statistics, dropped_datagram_count, connected_feed_node_ids, token_key_ids,
                       retired_token_keys, token_key_fingerprints, last_expiring_tokens, handover_freeze_counts,
                       missed_refresh_counts, recovery_counts, configured_address, stream_format)

std::string format_json(const nlohmann::json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace twinrender
