#include "dashboard/dashboard.h"

#include <fmt/format.h>
#include <httplib.h>

#include "daemon/status_json.h"
#include "daemon/telemetry/timeline.h"
#include "dashboard/dashboard_requests.h"
#include "runtime/address_text.h"
#include "web/page.h"

namespace twinrender {
namespace {

using httplib::Request;
using httplib::Response;

/// A browser opens up to six connections, and some stay idle.
constexpr std::size_t thread_count = 12;
constexpr const char* json_type = "application/json";

std::string generate_token() {
  return fmt::format("{:02x}", fmt::join(SystemRandom().draw<std::array<std::uint8_t, 16>>(), ""));
}

}  // namespace

Dashboard::Dashboard(const std::filesystem::path& config_path, const Address& bind_address, const Game& game,
                     bool has_demo_player)
    : bind_address_(bind_address),
      token_(generate_token()),
      monitor_(config_path),
      player_(has_demo_player ? std::make_unique<DemoPlayer>(game, monitor_) : nullptr),
      server_({"--listen", bind_address, thread_count, token_, {"/"}}, std::bind_front(&Dashboard::add_routes, this)) {}

std::string Dashboard::get_url() const {
  Address address = bind_address_;
  address.port = server_.get_port();
  return fmt::format("http://{}/#{}", format_address(address), token_);
}

// The token is a header and no cookie, so a browser never adds it to a request that another site's page makes.
void Dashboard::add_routes(httplib::Server& server) {
  server.set_default_headers(
      {{"Cache-Control", "no-store"}, {"X-Content-Type-Options", "nosniff"}, {"X-Frame-Options", "DENY"}});
  server.Get("/", [page = build_page("dashboard", {{"has_demo_player", player_ != nullptr}})](
                      const Request&, Response& response) { response.set_content(page, "text/html; charset=utf-8"); });
  server.Get("/api/cluster", [this](const Request&, Response& response) {
    response.set_content(monitor_.get_snapshot()->view_json, json_type);
  });
  server.Get("/api/timeline", [this](const Request& request, Response& response) {
    const TimelineQuery query = parse_timeline_query({request.params.begin(), request.params.end()});
    response.set_content(format_json(fetch_timeline(*monitor_.get_snapshot()->config, query)), json_type);
  });
  if (!player_) {
    return;
  }
  server.Get("/api/player", [this](const Request& request, Response& response) {
    const Tick known_pair_tick = parse_known_pair_tick(request.get_param_value("known_pair_tick"));
    response.set_content(format_json(player_->watch_state(known_pair_tick)), json_type);
  });
  add_post_route(server, "/api/tap", [this](const Request&, const std::string& body, Response& response) {
    player_->queue_tap(parse_tap_position(body));
    response.set_content("{}", json_type);
  });
}

}  // namespace twinrender
