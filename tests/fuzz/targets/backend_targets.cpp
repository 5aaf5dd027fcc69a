// The requests of the backend API, from their text through the log to the reply's JSON. It opens no socket.
#include "backend/audited_game.h"
#include "daemon/backend_json.h"
#include "fuzz/fuzz_target.h"
#include "logic/backend/backend_server.h"
#include "simulator/tiny_game.h"

namespace twinrender {
namespace {

/// Each line of input is every kind of request.
bool run_backend_input(ByteView input) {
  const AuditedGame game(get_tiny_game());
  LogicState state(game.get_profile(), game);
  BackendServer server(state, 1);
  TimePoint now{1000s};
  bool has_applied_batch = false;
  const auto run_ticks = [&] {
    for (int step = 0; step < 2; ++step) {
      const Bytes commands = server.serve_requests(now += 1ms, true, state.get_tick(), 0);
      const auto check_command = [](const Command& command, ByteView) {
        check_invariant(is_valid_command(command), "the parser has accepted a command that the log refuses");
      };
      check_invariant(visit_records<Command>(commands, check_command), "the server's commands are malformed");
      server.add_results(state.apply_entry({.tick = state.get_tick() + 1, .clock_epoch = 1, .commands = commands}));
    }
  };
  const auto handle_result = [&](const BackendResult& result) {
    has_applied_batch |= !result.command_ticks.empty();
    std::ignore = format_batch_result(result).dump();
  };
  const auto handle_page = [](const EventPage& page) { std::ignore = format_event_page(page).dump(); };
  const auto try_request = [](const auto& request) {
    try_parse<InputError>([&] { try_parse<nlohmann::json::exception>(request); });
  };
  run_ticks();
  std::istringstream lines(convert_to_text(input));
  for (std::string line; std::getline(lines, line); run_ticks()) {
    try_request([&] { server.add_request(now, OperationRequest{parse_command_batch(line), handle_result}); });
    try_request([&] { server.add_request(now, OperationRequest{parse_acknowledgement(line), handle_result}); });
    try_request([&] { server.add_request(now, OperationRequest{parse_revocation(line), handle_result}); });
    try_request([&] { std::ignore = parse_credentials_request(line); });
    for (const char* key : {"cursor", "limit", "wait_ms"}) {
      try_request([&] { server.add_request(now, EventRequest{parse_event_query({{key, line}}), handle_page}); });
    }
    // The checksum keeps a mutated text from reaching the server.
    if (std::optional<EventCursor> cursor = decode_message<EventCursor>(convert_to_bytes(line))) {
      cursor->branches.insert(cursor->branches.begin(), state.get_backend().outbox.get_end().branches.front());
      server.add_request(now, EventRequest{{cursor}, handle_page});
      server.add_request(now, OperationRequest{*cursor, handle_result});
    }
  }
  LogicState copy(game.get_profile(), game);
  copy.restore_snapshot(state.save_snapshot());
  check_invariant(copy.get_hash() == state.get_hash(), "the snapshot of tick={} has another hash", state.get_tick());
  return has_applied_batch;
}

std::vector<Bytes> create_backend_seeds() {
  const std::string batch =
      R"({"producer": "a", "first_sequence": 1, "payloads": ["AcgBAAAAAAAAAA==", "AgcAAAAAAAAAAQAAAAAAAABh"]})";
  const std::string cursor = format_cursor({3, {{1, 0}}});
  const std::vector<std::string> texts{fmt::format("{0}\n{0}\n100", batch),
                                       fmt::format("{}\n{}", batch, cursor),
                                       batch + "\n\x05\x01zzzzzzzz\x03",
                                       fmt::format(R"({{"cursor": "{}"}})", cursor),
                                       R"({"session_id": "5"})",
                                       R"({"account_id": 1, "latitude": 1.5, "longitude": -2, "lifetime_s": 9})"};
  std::vector<Bytes> seeds(texts.size());
  std::ranges::transform(texts, seeds.begin(), convert_to_bytes);
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> list_backend_targets() {
  return {{"backend", run_backend_input, create_backend_seeds}};
}

}  // namespace twinrender
