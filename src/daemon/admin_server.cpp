#include "daemon/admin_server.h"

#include <httplib.h>

#include "daemon/admin_paths.h"
#include "daemon/host_requirements.h"
#include "daemon/status_json.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;
using httplib::Request;
using httplib::Response;

/// A backup or a restore occupies one for seconds.
constexpr std::size_t thread_count = 4;

/// At the end of a restore, the leader holds the file, its parts in the log and in the state, and the new tables.
std::size_t compute_backup_size_max() {
  constexpr double memory_per_backup_byte = 5;
  // The allocator may retain free memory, which the system does not count.
  constexpr double size_limit_min = 512U << 20U;
  constexpr double size_limit_max = 1e15;
  return static_cast<std::size_t>(
      std::clamp(measure_memory().available_bytes / memory_per_backup_byte, size_limit_min, size_limit_max));
}

void add_backup_routes(httplib::Server& server, const AdminRoutes& routes) {
  for (const auto& download : routes.downloads) {
    server.Get(download.first, [create_file = download.second](const Request&, Response& response) {
      const ByteRope file = create_file();
      response.set_content_provider(file.size(), "application/octet-stream",
                                    [file](std::size_t offset, std::size_t, httplib::DataSink& sink) {
                                      const ByteView piece = file.get_piece(offset);
                                      return sink.write(reinterpret_cast<const char*>(piece.data()), piece.size());
                                    });
    });
  }
  add_upload_route(
      server, admin_paths::restore,
      [start_restore = routes.start_restore](const Request& request, const ByteRope& body) {
        start_restore(
            parse_restore_options(request.get_param_value("restore_id"), request.get_param_value("allow_other_cluster"),
                                  request.get_param_value("staged")),
            body);
      },
      compute_backup_size_max);
}

void add_routes(httplib::Server& server, const AdminRoutes& routes) {
  server.Get(admin_paths::liveness, [is_ready = routes.is_ready](const Request&, Response& response) {
    is_ready();
    set_reply(response, 200, "live");
  });
  server.Get(admin_paths::readiness, [is_ready = routes.is_ready](const Request&, Response& response) {
    const bool result = is_ready();
    set_reply(response, result ? 200 : 503, result ? "ready" : "not ready");
  });
  server.Get(admin_paths::metrics, [format_metrics = routes.format_metrics](const Request&, Response& response) {
    response.set_content(format_metrics(), "text/plain; version=0.0.4");
  });
  server.Get(admin_paths::status, [get_status = routes.get_status](const Request&, Response& response) {
    response.set_content(format_json(get_status()), "application/json");
  });
  server.Get(admin_paths::request_time, [](const Request&, Response& response) {
    set_reply(response, 200, std::to_string(Clock::now().time_since_epoch() / 1ns));
  });
  if (!routes.nonce.empty()) {
    server.Get(admin_paths::nonce,
               [nonce = routes.nonce](const Request&, Response& response) { set_reply(response, 200, nonce); });
  }
  for (const auto& command : routes.commands) {
    add_post_route(server, command.first, [run = command.second](const Request&, const std::string& body, Response&) {
      const nlohmann::json request = parse_request_body(body);
      // A paused process finds the requests of abandoned commands in its socket.
      std::ignore = parse_request_deadline(request, Clock::now());
      run(request);
    });
  }
  for (const auto& query : routes.queries) {
    server.Get(query.first, [run = query.second](const Request& request, Response& response) {
      response.set_content(run({request.params.begin(), request.params.end()}), "application/octet-stream");
    });
  }
  if (routes.start_restore) {
    add_backup_routes(server, routes);
  }
}

}  // namespace

AdminServer::AdminServer(const Address& bind_address, const std::string& secret, const AdminRoutes& routes)
    : HttpServer(
          {.address_name = "admin_address",
           .bind_address = bind_address,
           .thread_count = thread_count,
           .secret = secret,
           .public_paths = {admin_paths::liveness, admin_paths::readiness, admin_paths::metrics, admin_paths::nonce},
           .keep_alive_path = admin_paths::request_time,
           .derived_secret = routes.admin_token},
          [&](httplib::Server& server) { add_routes(server, routes); }) {}

}  // namespace twinrender
