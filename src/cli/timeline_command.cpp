#include "cli/config_option.h"
#include "cli/table.h"
#include "daemon/status_json.h"
#include "daemon/telemetry/timeline.h"

namespace twinrender {
namespace {

void print_timeline(const nlohmann::json& timeline) {
  std::vector<Row> rows{{"TIME (UTC)", "SESSION", "EVENT", "SERVERS", "FREEZE", "DETAILS"}};
  for (const nlohmann::json& event : timeline["events"]) {
    const auto get_text = [&](const char* key) { return event[key].get<std::string>(); };
    const auto unix_time = std::chrono::round<Duration>(std::chrono::duration<double>(event["unix_s"].get<double>()));
    const double freeze_s = event.value("freeze", 0.0);
    const char* bound = event.contains("is_lower_bound") ? "at least " : "";
    rows.push_back(make_row(format_event_time(unix_time), get_text("session_id"), get_text("kind"), get_text("servers"),
                            freeze_s > 0 ? fmt::format("{}{:.0f} ms", bound, 1000 * freeze_s) : "-",
                            get_text("details")));
  }
  print_table(rows);
  // Scripts expect only the table on standard output.
  std::fflush(stdout);
  for (const nlohmann::json& note : timeline["notes"]) {
    fmt::print(stderr, "{}.\n", escape_cell(note));
  }
}

}  // namespace

void add_timeline_command(CLI::App& app, CommandContext& /*context*/) {
  CLI::App* command = app.add_subcommand("timeline", "Show a player's servers, attempts and freezes with their causes");
  CLI::App* subject = command->add_option_group("Player")->require_option(1);
  const CLI::Option* session = subject->add_option("--session", "The session's id")->type_name("ID");
  const CLI::Option* account = subject->add_option("--account", "All sessions of this account")->type_name("ID");
  const CLI::Option* is_json = command->add_flag("--json")->description("Print every field as JSON");
  set_config_callback(*command, [=](const ClusterConfig& config) {
    const QueryParameters parameters{
        {session->empty() ? "account_id" : "session_id", (session->empty() ? account : session)->as<std::string>()}};
    const nlohmann::json timeline = fetch_timeline(config, parse_timeline_query(parameters));
    if (is_json->as<bool>()) {
      fmt::print("{}\n", format_json(timeline));
    } else {
      print_timeline(timeline);
    }
  });
}

}  // namespace twinrender
