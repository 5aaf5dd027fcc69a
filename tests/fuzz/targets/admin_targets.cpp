// Targets for the requests and replies of the admin API and the dashboard. None resolves a name or opens a socket.
#include "daemon/admin_requests.h"
#include "daemon/status_json.h"
#include "dashboard/cluster_view.h"
#include "dashboard/dashboard_requests.h"
#include "fuzz/fuzz_target.h"
#include "logic/logic_node.h"
#include "protocol/errors.h"
#include "simulator/simulated_disk.h"
#include "simulator/tiny_game.h"
#include "support/disk_completions.h"

namespace twinrender {
namespace {

// Requests: each input is the body of every admin command and of a tap, and the dashboard's query value.

/// Discards what the node sends, so that no address from a request reaches the network.
struct NullNetwork final : PeerSender, MessageSender {
  void send_to_peer(const Member& /*peer*/, Bytes /*message*/) override {}
  void send_message(ConnectionId /*connection_id*/, Bytes /*message*/) override {}
};

/// Runs command on a new sole voter. As in the daemon, an exception from the node is the node's failure.
void run_on_leader(const std::function<void(LogicNode&, TimePoint)>& command) {
  TimePoint now{1000s};
  SimulatedDisk disk([&] { return now; }, 1);
  NullNetwork network;
  LogicNode node(now, {.consensus = {.node_id = 1, .seed_members = {{1, "logic-1:1"}}, .should_bootstrap = true}},
                 get_tiny_game(), disk, network, network);
  for (int step = 0; step < 12; ++step) {
    now += 20ms;
    node.handle_timeout(now);
    deliver_disk_completions(now, disk, node);
    if (step >= 8) {
      check_invariant(node.get_consensus().get_status().is_ready_leader, "the node is not a ready leader at step={}",
                      step);
      command(node, now);
    }
  }
  std::ignore = format_json(LogicStatus{.members = node.get_consensus().get_members()});
}

/// Returns nothing if parse throws an error that the server answers with status 400.
auto try_parse_request(const auto& parse, const auto&... arguments) {
  std::optional<decltype(parse(arguments...))> result;
  try_parse<InputError>([&] { try_parse<nlohmann::json::exception>([&] { result = parse(arguments...); }); });
  return result;
}

bool run_requests_input(ByteView input) {
  const std::string text = convert_to_text(input);
  std::ignore = parse_known_pair_tick(text);
  const double x = try_parse_request(parse_tap_position, text).value_or(0);
  check_invariant(x >= 0 && x <= 1, "a tap with x={} was accepted", x);
  const std::optional<nlohmann::json> body = try_parse_request(parse_request_body, text);
  if (!body) {
    return false;
  }
  try_parse_request(parse_request_deadline, *body, TimePoint(1000s));
  try_parse_request(parse_drain_rate, *body, 1);
  try_parse_request(parse_flag, *body, "is_paused");
  const std::optional<Member> member = try_parse_request(parse_member, *body);
  const std::optional<NodeId> id = try_parse_request(parse_member_id, *body);
  const std::optional<std::string> site_id = try_parse_request(parse_site_id, *body);
  if (member) {
    run_on_leader([&](LogicNode& node, TimePoint now) { std::ignore = node.get_consensus().add_member(now, *member); });
  }
  if (id) {
    check_invariant(std::to_string(*id) == body->at("id").dump(), "id={} differs from the body's", *id);
    run_on_leader([&](LogicNode& node, TimePoint now) { std::ignore = node.get_consensus().remove_member(now, *id); });
  }
  if (site_id) {
    run_on_leader([&](LogicNode& node, TimePoint now) {
      node.find_operator_requests()->add_command(now, RemoveSiteCommand{*site_id}, now + 1s);
    });
  }
  return member.has_value();
}

std::vector<Bytes> create_requests_seeds() {
  std::vector<Bytes> seeds;
  for (const std::string_view text :
       {R"({"id": 2, "address": "[::1]:7002", "is_voter": true})", R"({"id": 1})", R"({"id": 1.5})", R"({"id": -1})",
        R"({"id": 1e300, "address": "a:1"})", R"({"site_id": "s\u00e91"})",
        R"({"sessions_per_s": 2.5e1, "kbit_per_s": 100, "is_paused": false})", R"({"x": 0.5})", "123"}) {
    seeds.push_back(convert_to_bytes(text));
  }
  return seeds;
}

// Status: a node's reply to the command line and the dashboard.

bool run_status_input(ByteView input) {
  const std::string text = convert_to_text(input);
  const auto logic = try_parse_request([&] { return nlohmann::json::parse(text).get<LogicStatus>(); });
  const auto edge = try_parse_request([&] { return nlohmann::json::parse(text).get<EdgeStatus>(); });
  if (logic || edge) {
    const ClusterConfig config{.logic_nodes = {{}}, .edges = {{}}};
    ClusterView view;
    std::ignore = view.update_view(1, config, {{}}, {{EdgeStatus{}}}, {});
    std::ignore = format_json(view.update_view(2, config, {{logic}}, {{edge}}, {}));
  }
  return edge.has_value();
}

std::vector<Bytes> create_status_seeds() {
  EdgeStatus edge;
  edge.connected_feed_node_ids = {1};
  edge.token_key_ids = {1};
  const LogicStatus logic{.consensus = {.is_ready_leader = true}, .members = {{1, "a:1"}}, .sites = {{"s1"}}};
  std::vector<Bytes> seeds;
  for (const std::string& text :
       {format_json(edge), format_json(logic), std::string(R"({"id": 1e300, "token_key_ids": [1e300]})")}) {
    seeds.push_back(convert_to_bytes(text));
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> list_admin_targets() {
  return {{"requests", run_requests_input, create_requests_seeds}, {"status", run_status_input, create_status_seeds}};
}

}  // namespace twinrender
