#include "daemon/backend_service.h"

#include <absl/cleanup/cleanup.h>
#include <httplib.h>

#include "daemon/client_settings.h"
#include "daemon/event_loop_call.h"
#include "daemon/keys.h"
#include "daemon/own_address.h"
#include "logic/backend/backend_server.h"
#include "runtime/system_random.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;
using httplib::Request;
using httplib::Response;
using nlohmann::ordered_json;

/// Each request occupies a thread until its result is confirmed.
constexpr std::size_t thread_count = 48;
constexpr std::size_t poll_count_max = thread_count / 3;
/// A waiting request notices within this time that its client has disconnected, or that the node stops.
constexpr Duration stop_check_interval = 25ms;
constexpr Duration site_list_lifetime = 1s;

TlsContext load_tls_context(const ClusterConfig& cluster) {
  TlsContext context(get_tls_files(cluster.keys_directory, logic_role));
  context.accept_anonymous_clients();
  return context;
}

void set_json_reply(Response& response, int status, const ordered_json& body) {
  response.status = status;
  response.set_content(body.dump(-1, ' ', false, ordered_json::error_handler_t::replace), "application/json");
}

void set_conflict(Response& response, const char* error, const std::string& message,
                  ordered_json body = ordered_json::object()) {
  body.update({{"error", error}, {"message", message}});
  set_json_reply(response, 409, body);
}

}  // namespace

BackendService::BackendService(const ClusterConfig& cluster, const LogicConfig& config, const Game& game,
                               LocalNode& local_node, LogicNode& node)
    : cluster_(cluster),
      local_node_(local_node),
      node_(node),
      game_(game),
      tls_(load_tls_context(cluster)),
      server_({.address_name = "backend_address",
               .bind_address = resolve_own_address(config.backend_address),
               .thread_count = thread_count,
               .secret = load_backend_secret(cluster.keys_directory),
               .is_persistent = true,
               .create_tls_session =
                   [this] {
                     const std::scoped_lock lock(mutex_);
                     return TlsSession(tls_, false);
                   }},
              std::bind_front(&BackendService::add_routes, this)) {}

void BackendService::reload_certificates() {
  TlsContext context = load_tls_context(cluster_);
  const std::scoped_lock lock(mutex_);
  tls_ = std::move(context);
}

template <typename Reply>
Reply BackendService::call_node(auto request, std::stop_source cancellation) {
  const auto promise = std::make_shared<std::promise<Reply>>();
  std::future<Reply> future = promise->get_future();
  request.callback = [promise](Reply reply) { promise->set_value(std::move(reply)); };
  call_on_event_loop(local_node_, [&node = node_, request = std::move(request)]() mutable {
    node.handle_backend_request(Clock::now(), std::move(request));
  });
  const TimePoint deadline = Clock::now() + event_wait_time_max + backend_request_timeout;
  while (future.wait_for(stop_check_interval) != std::future_status::ready) {
    if (is_stopping_ || Clock::now() >= deadline) {
      throw std::runtime_error("the node has stopped; repeat the request at another node");
    }
    if (cancellation.stop_possible() && has_client_disconnected()) {
      cancellation.request_stop();
    }
  }
  Reply reply = future.get();
  if (reply.error == BackendError::unavailable) {
    throw std::runtime_error(
        "the node has confirmed no result, but the request may take effect; repeat it at another node");
  }
  return reply;
}

void BackendService::add_routes(httplib::Server& server) {
  const auto add_route = [&](const char* path, auto handle_body) {
    add_post_route(
        server, path,
        [handle_body](const Request&, const std::string& body, Response& response) { handle_body(body, response); },
        backend_body_size_max);
  };
  add_route("/v1/commands", std::bind_front(&BackendService::submit_batch, this));
  server.Get("/v1/events", [this](const Request& request, Response& response) {
    read_events(parse_event_query(request.params), response);
  });
  add_route("/v1/events/acknowledge", [this](const std::string& body, Response& response) {
    const auto result = call_node<BackendResult>(OperationRequest{parse_acknowledgement(body)});
    set_json_reply(response, 200, {{"tick", result.tick.get_value()}});
  });
  add_route("/v1/credentials", [this](const std::string& body, Response& response) {
    issue_client_settings(parse_credentials_request(body), response);
  });
  add_route("/v1/sessions/close", [this](const std::string& body, Response& response) {
    const auto result = call_node<BackendResult>(OperationRequest{parse_revocation(body)});
    set_json_reply(response, 200, {{"tick", result.tick.get_value()}, {"was_open", result.was_session_open}});
  });
}

void BackendService::submit_batch(const std::string& body, Response& response) {
  const auto result = call_node<BackendResult>(OperationRequest{parse_command_batch(body)});
  const ordered_json position{{"next_sequence", result.next_sequence}};
  if (result.error == BackendError::sequence_gap) {
    set_conflict(
        response, "sequence_gap",
        fmt::format("first_sequence exceeds next_sequence={}; submit the commands from there", result.next_sequence),
        position);
  } else if (result.error == BackendError::sequence_conflict) {
    set_conflict(response, "sequence_conflict", "the producer has used these sequence numbers for other payloads",
                 position);
  } else if (result.error == BackendError::sequence_expired) {
    // The remedy is that of a gap, which every backend handles.
    set_conflict(response, "sequence_gap",
                 fmt::format("the commands before next_sequence={} are applied, but the world can no longer compare "
                             "them with these payloads; submit the commands from there",
                             result.next_sequence),
                 position);
  } else if (result.error == BackendError::too_many_producers) {
    set_conflict(response, "too_many_producers",
                 fmt::format("the world has {} producers already; reuse a name", producer_count_max));
  } else {
    set_json_reply(response, 200, format_batch_result(result));
  }
}

void BackendService::read_events(EventQuery query, Response& response) {
  const absl::Cleanup end_poll = [this] { --poll_count_; };
  if (++poll_count_ > poll_count_max) {
    throw std::runtime_error(fmt::format("the node is serving {} readers of events already", poll_count_max));
  }
  const std::stop_source cancellation;
  const auto page = call_node<EventPage>(
      EventRequest{.query = std::move(query), .cancellation = cancellation.get_token()}, cancellation);
  if (page.error == BackendError::unknown_cursor) {
    set_conflict(response, "unknown_cursor",
                 "the cursor shares no history with this world, which may await its restore");
  } else {
    set_json_reply(response, 200, format_event_page(page));
  }
}

bool BackendService::is_session_revoked(SessionId session_id) {
  // A read barrier: once the node has applied this empty acknowledgement, it has every earlier revocation.
  std::ignore = call_node<BackendResult>(OperationRequest{EventCursor{}});
  return call_on_event_loop(local_node_, [&node = node_, session_id] {
    return node.get_state().get_backend().logins.is_revoked(session_id);
  });
}

void BackendService::issue_client_settings(const CredentialsRequest& request, Response& response) {
  const SessionId session_id = request.session_id
                                   ? *request.session_id
                                   : SessionId(SystemRandom().draw<std::uint64_t>() % (game_entity_bit - 1) + 1);
  if (request.session_id && is_session_revoked(session_id)) {
    set_conflict(response, "session_revoked", "the session is revoked; omit session_id for a new login");
    return;
  }
  ordered_json settings;
  std::shared_ptr<const LoginDirectory> directory;
  const std::int64_t expiry_unix_s = std::time(nullptr) + request.lifetime_s;
  try {
    directory = fetch_directory();
    settings = format_video_settings(directory->requirements);
    // Reading the file for each request follows a rotation without a reload.
    const std::vector<TokenKey> keys = load_token_keys(cluster_.keys_directory);
    settings["credentials"] =
        format_credentials(issue_credentials(keys.front(), session_id, expiry_unix_s, request.account_id));
    if (request.is_for_browser) {
      settings["certificate_fingerprints"] = format_certificate_fingerprints(keys);
    }
  } catch (const InputError& error) {
    throw std::runtime_error(fmt::format("the node cannot issue credentials: {}", error.what()));
  }
  settings["sites"] = format_nearby_sites(directory->servers, request.position, session_id.get_value());
  if (settings["sites"].empty()) {
    throw std::runtime_error("the node has not caught up, or no edge runs");
  }
  settings["session_id"] = std::to_string(session_id.get_value());
  settings["expiry_unix_s"] = expiry_unix_s;
  set_json_reply(response, 200, settings);
}

std::shared_ptr<const LoginDirectory> BackendService::fetch_directory() {
  std::unique_lock lock(mutex_);
  if (Clock::now() >= directory_time_ + site_list_lifetime || directory_->servers.empty()) {
    lock.unlock();
    // Like every read, this empty one fails unless a quorum still confirms the node's state.
    std::ignore = call_node<EventPage>(EventRequest{EventQuery{.event_count_max = 0}});
    const std::vector<RegisterSiteCommand> registrations = call_on_event_loop(local_node_, [&node = node_] {
      return node.get_consensus().get_status().is_caught_up
                 ? list_advertised_registrations(node.get_state().get_site_registry())
                 : std::vector<RegisterSiteCommand>();
    });
    auto directory = std::make_shared<LoginDirectory>(
        create_login_directory(registrations, [this] { return get_configured_requirements(cluster_, game_); }));
    lock.lock();
    directory_ = std::move(directory);
    directory_time_ = Clock::now();
  }
  return directory_;
}

}  // namespace twinrender
