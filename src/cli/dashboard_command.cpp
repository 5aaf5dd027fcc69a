#include <fmt/core.h>

#include <csignal>

#include "cli/commands.h"
#include "cli/standard_streams.h"
#include "dashboard/dashboard.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

struct DashboardOptions {
  std::filesystem::path config_path;
  std::string listen_address = "127.0.0.1:0";
  bool has_demo_player = false;
};

void serve_until_signal(const DashboardOptions& options, const Game& game) {
  // The dashboard's threads inherit the mask, so only sigwait() receives these signals.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const Dashboard dashboard(options.config_path, resolve_address(options.listen_address), game,
                            options.has_demo_player);
  fmt::print("{}\n", dashboard.get_url());
  flush_standard_output();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
}

}  // namespace

void add_dashboard_command(CLI::App& app, CommandContext& context) {
  const auto options = std::make_shared<DashboardOptions>();
  CLI::App* command = app.add_subcommand("dashboard", "Serve a live web page of the cluster, and print its URL");
  command->add_option("--config", options->config_path, "The cluster configuration")->required()->type_name("FILE");
  command->add_option("--listen", options->listen_address, "Where to serve plain HTTP; port 0 selects a free port")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command->add_flag("--demo-player,!--no-demo-player", options->has_demo_player,
                    "Add a player to the game's world, and show its frames; for test clusters");
  command->callback([options, &context] { serve_until_signal(*options, context.game); });
}

}  // namespace twinrender
