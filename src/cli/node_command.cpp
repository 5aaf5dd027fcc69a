#include <fmt/core.h>

#include "cli/config_option.h"
#include "cli/decimal_options.h"
#include "cli/fatal_error.h"
#include "daemon/client_settings.h"
#include "daemon/daemons.h"
#include "daemon/edge_start_check.h"
#include "daemon/node_signals.h"

namespace twinrender {
namespace {

/// CLI11 converts an empty text, as of an unset shell variable, to 0. JSON replaces bytes that are not UTF-8.
std::string find_text_error(const std::string& text) {
  if (text.empty()) {
    return "the value must not be empty";
  }
  try {
    std::ignore = nlohmann::json(text).dump();
    return "";
  } catch (const nlohmann::json::type_error&) {
    return "the value must be UTF-8";
  }
}

void add_edge_command(CLI::App& app, CommandContext& context, NodeHooks (*extension)(const NodeEnvironment&)) {
  CLI::App* edge = app.add_subcommand("edge", "Run an edge site");
  edge->preparse_callback([](std::size_t) { defer_reload_signal(); });
  const auto identity = std::make_shared<EdgeIdentity>();
  const CLI::Option* path = add_config_option(*edge);
  edge->add_option("--site", identity->site_id, "Its site_id. Without --address, it selects an [[edge]] table")
      ->required()
      ->type_name("ID")
      ->check(find_text_error)
      ->envname("TWINRENDER_SITE");
  CLI::Option* address = edge->add_option("--address", identity->address, "Where clients reach an edge without a table")
                             ->type_name("HOST:PORT")
                             ->check(find_text_error)
                             ->envname("TWINRENDER_ADDRESS");
  const auto add_key_option = [&](const char* name, auto& value, const char* type_name, const char* variable) {
    return edge->add_option(name, value, "As in an [[edge]] table")
        ->type_name(type_name)
        ->check(find_text_error)
        ->envname(variable)
        ->needs(address);
  };
  address->needs(add_key_option("--latitude", identity->position.latitude, "DEGREES", "TWINRENDER_LATITUDE"));
  address->needs(add_key_option("--longitude", identity->position.longitude, "DEGREES", "TWINRENDER_LONGITUDE"));
  add_key_option("--bind-address", identity->bind_address, "HOST:PORT", "TWINRENDER_BIND_ADDRESS");
  add_key_option("--admin-address", identity->admin_address, "HOST:PORT", "TWINRENDER_ADMIN_ADDRESS");
  edge->callback([&context, path, address, identity, extension] {
    log_fatal_errors_as_json({{"site_id", identity->site_id}});
    const ClusterConfig config =
        load_cluster_config(path->as<std::string>(), address->empty() ? std::nullopt : std::optional(*identity));
    run_edge_daemon(config, identity->site_id, context.game, extension);
  });
}

}  // namespace

void add_node_commands(CLI::App& app, CommandContext& context, NodeHooks (*extension)(const NodeEnvironment&)) {
  CLI::App* logic = app.add_subcommand("logic", "Run a logic node");
  logic->preparse_callback([](std::size_t) { defer_reload_signal(); });
  const CLI::Option* id = logic->add_option("--id", "The id of its [[logic]] table")
                              ->required()
                              ->type_name("N")
                              ->transform(make_decimal_transform());
  const CLI::Option* bootstrap =
      logic->add_flag("--bootstrap")
          ->description("Create a new cluster. Never use it for a node that has lost its data");
  set_config_callback(*logic, [&context, id, bootstrap, extension](const ClusterConfig& config) {
    run_logic_daemon(config, id->as<NodeId>(), bootstrap->as<bool>(), context.game, extension);
  });
  logic->parse_complete_callback([id] { log_fatal_errors_as_json({{"node_id", id->as<NodeId>()}}); });

  add_edge_command(app, context, extension);

  CLI::App* validate = app.add_subcommand("config", "The cluster configuration")
                           ->require_subcommand(1)
                           ->add_subcommand("validate", "Check the file without starting a node");
  set_config_callback(*validate, [&context](const ClusterConfig& config) {
    for (const EdgeSettings& settings : config.list_edge_settings()) {
      check_edge_start(settings, context.game);
    }
    std::ignore = get_common_video_settings(config, context.game);
    fmt::print("valid: {} logic nodes, {} edges\n", config.logic_nodes.size(), config.edges.size());
  });
}

}  // namespace twinrender
