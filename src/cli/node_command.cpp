#include <fmt/core.h>

#include "cli/config_option.h"
#include "cli/decimal_options.h"
#include "cli/fatal_error.h"
#include "daemon/client_settings.h"
#include "daemon/daemons.h"
#include "daemon/edge_start_check.h"
#include "daemon/node_signals.h"

namespace twinrender {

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

  CLI::App* edge = app.add_subcommand("edge", "Run an edge site");
  edge->preparse_callback([](std::size_t) { defer_reload_signal(); });
  const CLI::Option* site =
      edge->add_option("--site", "The site_id of its [[edge]] table")->required()->type_name("ID");
  set_config_callback(*edge, [&context, site, extension](const ClusterConfig& config) {
    run_edge_daemon(config, site->as<std::string>(), context.game, extension);
  });
  edge->parse_complete_callback([site] { log_fatal_errors_as_json({{"site_id", site->as<std::string>()}}); });

  CLI::App* validate = app.add_subcommand("config", "The cluster configuration")
                           ->require_subcommand(1)
                           ->add_subcommand("validate", "Check the file without starting a node");
  set_config_callback(*validate, [&context](const ClusterConfig& config) {
    for (const EdgeConfig& edge_config : config.edges) {
      check_edge_start(edge_config.settings, context.game);
    }
    std::ignore = get_common_video_settings(config, context.game);
    fmt::print("valid: {} logic nodes, {} edges\n", config.logic_nodes.size(), config.edges.size());
  });
}

}  // namespace twinrender
