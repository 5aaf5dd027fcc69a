#pragma once

#include "cli/commands.h"
#include "daemon/cluster_config.h"

namespace twinrender {

inline const CLI::Option* add_config_option(CLI::App& command) {
  return command.add_option("--config", "The cluster configuration")->required()->type_name("FILE");
}

/// Gives command a required --config option, and makes it call run with the loaded file.
inline void set_config_callback(CLI::App& command, std::function<void(const ClusterConfig&)> run) {
  const CLI::Option* path = add_config_option(command);
  command.callback([path, run = std::move(run)] { run(load_cluster_config(path->as<std::string>())); });
}

}  // namespace twinrender
