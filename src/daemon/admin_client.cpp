#include "daemon/admin_client.h"

#include <httplib.h>

#include "daemon/admin_paths.h"
#include "daemon/admin_requests.h"
#include "daemon/status_json.h"
#include "logic/byte_rope.h"
#include "protocol/errors.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

using nlohmann::json;

/// A reply that names another kind of node lacks required_key.
template <typename Status>
Status parse_status(const std::string& address, const std::string& body, const char* required_key) {
  try {
    const json status = json::parse(body);
    if (status.contains(required_key)) {
      return status.get<Status>();
    }
  } catch (const json::exception& error) {
    throw AdminError(fmt::format("{} sent a malformed status: {}", address, error.what()));
  } catch (const InputError& error) {
    throw AdminError(fmt::format("{} sent a malformed status: {}", address, error.what()));
  }
  throw AdminError(fmt::format("{} is another kind of node: its status lacks \"{}\"", address, required_key));
}

template <typename Reply>
Reply decode_reply(const std::string& address, const std::string& body) {
  std::optional<Reply> reply =
      decode_message<Reply>(ByteView(reinterpret_cast<const std::uint8_t*>(body.data()), body.size()));
  if (!reply) {
    throw AdminError(fmt::format("{} sent a malformed reply", address));
  }
  return *std::move(reply);
}

}  // namespace

void check_http_reply(const std::string& address, std::string_view path, const HttpReply& reply) {
  if (reply.status == 0) {
    throw NodeUnavailableError(
        fmt::format("{} is unreachable: {}", address, reply.has_connected ? "no reply" : "cannot connect"));
  }
  if (reply.status != 200) {
    const std::string text = fmt::format("{} refused {} with status {}: {}", address, path, reply.status, reply.body);
    if (reply.status == 503) {
      throw NodeUnavailableError(text);
    }
    throw AdminError(text);
  }
}

EdgeStatus parse_edge_status(const std::string& address, const HttpReply& reply) {
  check_http_reply(address, admin_paths::status, reply);
  return parse_status<EdgeStatus>(address, reply.body, "site");
}

AdminClient::AdminClient(std::string address, std::string secret, Duration timeout)
    : address_(std::move(address)), secret_(std::move(secret)), timeout_(timeout) {}

httplib::Client AdminClient::create_http_client() const {
  const auto [host, port] = split_address(address_);
  httplib::Client client(host, port);
  client.set_connection_timeout(timeout_);
  client.set_read_timeout(timeout_);
  client.set_write_timeout(timeout_);
  client.set_tcp_nodelay(true);
  client.set_bearer_token_auth(secret_);
  return client;
}

std::string AdminClient::send_request(const std::string& path, const std::optional<std::string>& body) const {
  httplib::Client client = create_http_client();
  return send_request(client, path, body);
}

std::string AdminClient::send_request(httplib::Client& client, const std::string& path,
                                      const std::optional<std::string>& body) const {
  httplib::Result result = body ? client.Post(path, *body, "application/json") : client.Get(path);
  check_result(path, result);
  return std::move(result->body);
}

void AdminClient::check_result(const std::string& path, const httplib::Result& result) const {
  if (!result) {
    check_http_reply(address_, path, {.has_connected = result.error() == httplib::Error::Read});
  } else if (result->status != 200) {
    check_http_reply(address_, path, {true, result->status, result->body});
  }
}

void AdminClient::send_command(const char* path, const json& body) const {
  // Both requests share a connection, so that the time to resolve and connect does not count against the lifetime.
  httplib::Client client = create_http_client();
  client.set_keep_alive(true);
  json request = body;
  request["request_time_ns"] = std::strtoll(send_request(client, admin_paths::request_time).c_str(), nullptr, 10);
  std::ignore = send_request(client, path, format_json(request));
}

bool AdminClient::is_ready() const {
  try {
    std::ignore = send_request(admin_paths::readiness);
    return true;
  } catch (const AdminError&) {
    return false;
  }
}

std::string AdminClient::get_metrics() const {
  return send_request(admin_paths::metrics);
}

LogicStatus AdminClient::get_logic_status() const {
  return parse_status<LogicStatus>(address_, send_request(admin_paths::status), "consensus");
}

LogicStatus AdminClient::get_brief_logic_status() const {
  return parse_status<LogicStatus>(address_, send_request(admin_paths::brief_status), "consensus");
}

nlohmann::json AdminClient::get_profile() const {
  return parse_status<nlohmann::json>(address_, send_request(admin_paths::profile), "stages");
}

HeartbeatReply AdminClient::get_heartbeats() const {
  return decode_reply<HeartbeatReply>(address_, send_request(admin_paths::heartbeats));
}

TimelineReply AdminClient::find_timeline_events(const TimelineQuery& query) const {
  return decode_reply<TimelineReply>(
      address_, send_request(fmt::format("{}?{}={}", admin_paths::timeline,
                                         query.is_account ? "account_id" : "session_id", query.id)));
}

TimelineReply AdminClient::read_timeline_tail(const TimelinePosition& start) const {
  return decode_reply<TimelineReply>(
      address_, send_request(fmt::format("{}?process_id={}&position={}", admin_paths::timeline_tail, start.process_id,
                                         start.position)));
}

void AdminClient::add_member(const Member& member) const {
  send_command(admin_paths::add_member, member);
}

void AdminClient::remove_member(NodeId id) const {
  send_command(admin_paths::remove_member, {{"id", id}});
}

void AdminClient::remove_site(const std::string& site_id) const {
  send_command(admin_paths::remove_site, {{"site_id", site_id}});
}

void AdminClient::activate_format(FormatVersion version) const {
  send_command(admin_paths::activate_format, {{"format_version", version}});
}

void AdminClient::activate_content(ContentVersion version) const {
  send_command(admin_paths::activate_content, {{"content_version", version}});
}

void AdminClient::fetch_backup(const char* path, std::size_t state_size,
                               const std::function<void(ByteView)>& consume) const {
  httplib::Client client =
      AdminClient(address_, secret_, timeout_ + backup_timeout + get_serialization_timeout(state_size))
          .create_http_client();
  bool is_refused = false;
  std::string refusal;
  httplib::Result result = client.Get(
      path,
      [&](const httplib::Response& response) {
        is_refused = response.status != 200;
        return true;
      },
      [&](const char* data, std::size_t size) {
        if (is_refused) {
          refusal.append(data, size);
        } else {
          consume({reinterpret_cast<const std::uint8_t*>(data), size});
        }
        return true;
      });
  if (result) {
    result->body = std::move(refusal);
  }
  check_result(path, result);
}

void AdminClient::stage_restore(std::uint64_t restore_id, bool allows_other_cluster, std::istream& file,
                                std::size_t size) const {
  // The leader decodes and converts the whole backup before it replies.
  const Duration conversion_timeout = 500ns * static_cast<std::int64_t>(size);
  httplib::Client client =
      AdminClient(address_, secret_, timeout_ + backup_timeout + conversion_timeout).create_http_client();
  const std::string path = fmt::format("{}?restore_id={}&allow_other_cluster={}&staged=true", admin_paths::restore,
                                       restore_id, allows_other_cluster);
  std::string piece(ByteRope::piece_size, 0);
  const auto write_body = [&](std::size_t offset, std::size_t remaining_size, httplib::DataSink& sink) {
    const std::size_t piece_size = std::min(remaining_size, piece.size());
    if (!file.seekg(static_cast<std::streamoff>(offset)).read(piece.data(), static_cast<std::streamsize>(piece_size))) {
      throw std::runtime_error(fmt::format("cannot read the backup at offset={}", offset));
    }
    return sink.write(piece.data(), piece_size);
  };
  check_result(path, client.Post(path, size, write_body, "application/octet-stream"));
}

void AdminClient::continue_restore(std::uint64_t restore_id) const {
  send_command(admin_paths::continue_restore, {{"restore_id", restore_id}});
}

void AdminClient::release_replaced_world(Tick tick) const {
  send_command(admin_paths::release_replaced_world, {{"tick", tick.get_value()}});
}

EdgeStatus AdminClient::get_edge_status() const {
  return parse_edge_status(address_, {true, 200, send_request(admin_paths::status)});
}

void AdminClient::start_drain(std::optional<double> sessions_per_s) const {
  send_command(admin_paths::start_drain, sessions_per_s ? json{{"sessions_per_s", *sessions_per_s}} : json::object());
}

void AdminClient::cancel_drain() const {
  send_command(admin_paths::cancel_drain, json::object());
}

void AdminClient::set_migrations_paused(bool is_paused) const {
  send_command(admin_paths::migrations, {{"is_paused", is_paused}});
}

void AdminClient::reload_keys() const {
  send_command(admin_paths::reload_keys, json::object());
}

}  // namespace twinrender
