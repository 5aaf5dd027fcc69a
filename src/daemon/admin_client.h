#pragma once

#include <functional>
#include <istream>
#include <nlohmann/json_fwd.hpp>
#include <stdexcept>

#include "daemon/concurrent_get.h"
#include "daemon/node_status.h"
#include "daemon/telemetry/timeline_store.h"

namespace httplib {
class Client;
class Result;
}  // namespace httplib

namespace twinrender {

/// The node did not answer, or refused the request. The message names the address and the cause.
class AdminError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The node did not answer, or its event loop was busy. A later request may succeed.
class NodeUnavailableError : public AdminError {
 public:
  using AdminError::AdminError;

  [[nodiscard]] std::string describe_with_remedy() const {
    return std::string(what()) + ". Start the node if it has stopped; its log has the cause";
  }
};

/// It applies to connecting and to the reply. A paused process accepts connections and never replies.
inline constexpr Duration admin_timeout = 2s;

/// Both throw AdminError unless reply has status 200. The latter parses a reply to admin_paths::status.
void check_http_reply(const std::string& address, std::string_view path, const HttpReply& reply);
[[nodiscard]] EdgeStatus parse_edge_status(const std::string& address, const HttpReply& reply);

/// A client of one node's admin API. Each call blocks on a connection of its own, so the object is thread-safe.
/// Every function except is_ready() throws AdminError.
class AdminClient {
 public:
  AdminClient(std::string address, std::string secret, Duration timeout = admin_timeout);

  /// Returns false also if the node is unreachable. A draining edge is not ready.
  [[nodiscard]] bool is_ready() const;
  /// Returns the Prometheus text format.
  [[nodiscard]] std::string get_metrics() const;

  // Logic nodes.
  [[nodiscard]] LogicStatus get_logic_status() const;
  /// Only a leader fills the fields that grow with the edges.
  [[nodiscard]] LogicStatus get_brief_logic_status() const;
  /// See format_logic_profile().
  [[nodiscard]] nlohmann::json get_profile() const;
  [[nodiscard]] HeartbeatReply get_heartbeats() const;
  /// See TimelineStore.
  [[nodiscard]] TimelineReply find_timeline_events(const TimelineQuery& query) const;
  [[nodiscard]] TimelineReply read_timeline_tail(const TimelinePosition& start) const;
  /// Each moves the membership one step, on the leader only. Repeat it until LogicStatus::members shows the result.
  void add_member(const Member& member) const;
  void remove_member(NodeId id) const;
  /// The command may be lost. Repeat it until LogicStatus::sites shows the result.
  void remove_site(const std::string& site_id) const;
  /// Repeat it until ReplicaStatus::format_version shows the result.
  void activate_format(FormatVersion version) const;
  void activate_content(ContentVersion version) const;
  /// Passes the backup file at path to consume in pieces. state_size is that of ReplicaStatus, and sets the timeout.
  void fetch_backup(const char* path, std::size_t state_size, const std::function<void(ByteView)>& consume) const;
  /// Each new leader needs the file again.
  void stage_restore(std::uint64_t restore_id, bool allows_other_cluster, std::istream& file, std::size_t size) const;
  /// Repeat it until ReplicaStatus::last_restore_id shows the result.
  void continue_restore(std::uint64_t restore_id) const;
  /// Repeat it until ReplicaStatus::replaced_world_tick differs from tick.
  void release_replaced_world(Tick tick) const;

  // Edges.
  [[nodiscard]] EdgeStatus get_edge_status() const;
  /// Without sessions_per_s, the edge uses its drain_sessions_per_s.
  void start_drain(std::optional<double> sessions_per_s) const;
  void cancel_drain() const;
  void set_migrations_paused(bool is_paused) const;
  /// Makes the edge read its token keys again.
  void reload_keys() const;

  /// Sends body, which is an object, with POST. The node ignores it after operator_request_lifetime.
  void send_command(const char* path, const nlohmann::json& body) const;

 private:
  /// Sends GET, or POST if there is a JSON body. Returns the reply's body.
  [[nodiscard]] std::string send_request(const std::string& path, const std::optional<std::string>& body = {}) const;
  [[nodiscard]] std::string send_request(httplib::Client& client, const std::string& path,
                                         const std::optional<std::string>& body = {}) const;
  /// Throws unless result has status 200.
  void check_result(const std::string& path, const httplib::Result& result) const;
  [[nodiscard]] httplib::Client create_http_client() const;

  std::string address_;
  std::string secret_;
  Duration timeout_;
};

}  // namespace twinrender
