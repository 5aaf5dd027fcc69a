#include <fstream>

#include "cli/config_option.h"
#include "commands/lab_commands.h"
#include "daemon/daemons.h"
#include "protocol/errors.h"
#include "runner/logic_benchmark/benchmark_report.h"
#include "runner/logic_benchmark/logic_benchmark.h"

namespace twinrender {
namespace {

void add_merge_command(CLI::App& parent) {
  const auto paths = std::make_shared<std::vector<std::string>>();
  CLI::App* command = parent.add_subcommand("merge", "Merge the hosts' results of a logic benchmark");
  command->add_option("results", *paths, "What each host printed")->required()->check(CLI::ExistingFile);
  command->callback([paths] {
    std::vector<ReportJson> results;
    try {
      for (const std::string& path : *paths) {
        results.push_back(ReportJson::parse(std::ifstream(path)));
      }
      std::puts(create_benchmark_report(results).dump(2).c_str());
    } catch (const ReportJson::exception& error) {
      throw InputError(fmt::format("{} is not a result of `benchmark logic --hosts`: {}",
                                   results.size() < paths->size() ? (*paths)[results.size()] : "a file", error.what()));
    }
  });
}

void add_rules_load_options(CLI::App& command, RulesLoad& load) {
  command.add_option("--rule-cost-us", load.cost_us, "CPU time that the rules add to each input")
      ->check(CLI::Range(0.0, 10'000.0));
  const std::vector<std::string> names(nearest_query_names.begin(), nearest_query_names.end());
  command
      .add_option_function<std::string>(
          "--find-nearest",
          [&load, names](const std::string& name) {
            load.query_kind = static_cast<NearestQueryKind>(std::ranges::find(names, name) - names.begin());
          },
          "The state in which each input also looks for its 8 nearest entities")
      ->check(CLI::IsMember(names))
      ->default_str(names.front());
  command.add_option("--find-nearest-range-cm", load.query_range_cm, "The range of that query")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--entities", load.entity_count, "Number of added entities, spread evenly over the city")
      ->check(CLI::Range(0, 100'000'000));
  command.add_option("--extent-cm", load.extent_cm, "Their largest offset from the city's center; 0 for its own")
      ->check(CLI::NonNegativeNumber);
}

/// The machines of a run come from a file or from two lists.
struct HostOptions {
  std::string path;
  std::vector<std::string> logic_addresses;
  std::vector<std::string> edge_addresses;
  std::string own_name;
};

void add_host_options(CLI::App& command, HostOptions& options, LogicBenchmarkSettings& settings) {
  CLI::Option* file = command.add_option("--hosts", options.path, "hosts.csv of a run on several machines");
  CLI::Option* logic =
      command
          .add_option("--logic-hosts", options.logic_addresses,
                      "Instead of --hosts: the addresses that take the voters and then the learners in turn")
          ->delimiter(',')
          ->excludes(file);
  CLI::Option* edges = command.add_option("--edge-hosts", options.edge_addresses, "The addresses that share the edges")
                           ->delimiter(',')
                           ->needs(logic);
  logic->needs(edges);
  CLI::Option* host =
      command.add_option("--host", options.own_name, "This machine's name in --hosts, or its address in the lists");
  file->needs(host);
  logic->needs(host);
  for (CLI::Option* option :
       {command.add_option("--keys", settings.keys_directory, "The keys that all hosts share"),
        command.add_option("--start-unix-s", settings.start_unix_s, "When the players start to join")}) {
    option->needs(host);
    host->needs(option);
  }
}

void select_host(const HostOptions& options, LogicBenchmarkSettings& settings) {
  if (!options.path.empty()) {
    settings.hosts = load_hosts(options.path);
  }
  for (const auto& [addresses, role] :
       {std::pair{options.logic_addresses, HostRole::logic}, {options.edge_addresses, HostRole::district}}) {
    for (const std::string& address : addresses) {
      if (std::ranges::count(settings.hosts, address, &Host::name) > 0) {
        throw InputError(fmt::format("--logic-hosts and --edge-hosts repeat the address {:?}", address));
      }
      settings.hosts.push_back({address, address, role});
    }
  }
  if (!options.own_name.empty() || !settings.hosts.empty()) {
    settings.host_index = get_host_index(settings.hosts, options.own_name,
                                         options.path.empty() ? "--logic-hosts and --edge-hosts" : options.path);
  }
}

/// `benchmark logic` starts its nodes with this command.
void add_node_command(CLI::App& parent, CommandContext& context) {
  const auto load = std::make_shared<RulesLoad>();
  CLI::App* command = parent.add_subcommand("node", "Run a logic node whose rules have an added load");
  command->option_defaults()->always_capture_default();
  add_rules_load_options(*command, *load);
  const CLI::Option* id = command->add_option("--id", "The id of its [[logic]] table")->required()->type_name("N");
  const CLI::Option* bootstrap = command->add_flag("--bootstrap")->description("Create a new cluster");
  set_config_callback(*command, [&context, load, id, bootstrap](const ClusterConfig& config) {
    run_logic_daemon(config, id->as<NodeId>(), bootstrap->as<bool>(), BenchmarkGame(context.game, *load),
                     create_empty_hooks);
  });
}

}  // namespace

void add_benchmark_command(CLI::App& app, CommandContext& context) {
  const auto settings = std::make_shared<LogicBenchmarkSettings>();
  settings->parent_directory = ".";
  CLI::App* parent = app.add_subcommand("benchmark", "Measure one tier alone")->require_subcommand(1);
  CLI::App* command = parent->add_subcommand("logic", "Drive logic processes with synthetic edges");
  add_merge_command(*parent);
  add_node_command(*parent, context);
  command->option_defaults()->always_capture_default();
  command->add_option("--load", settings->load, "Multiple of 40,000 sessions at 300 sites, with a crowd of 5,000")
      ->check(CLI::Range(0.001, 50.0));
  command->add_option("--crowd", settings->crowd_player_count, "Number of sessions in the crowd; 0 to follow the load");
  command->add_option("--sites", settings->site_count, "Number of sites; 0 to follow the load")
      ->check(CLI::Range(0, 10'000));
  command->add_option("--joins-per-s", settings->joins_per_second, "Rate of further sessions, which close after 1 s")
      ->check(CLI::Range(0, 100'000));
  command->add_option("--warm-up", settings->warm_up_s, "Seconds at the full load before the measurement")
      ->check(CLI::Range(0.0, 3600.0));
  command->add_option("--duration", settings->duration_s, "Measured seconds")->check(CLI::Range(1.0, 3600.0));
  command->add_option("--voters", settings->voter_count, "Number of voters")->check(CLI::IsMember({1, 3, 4, 5, 6, 7}));
  command->add_option("--learners", settings->learner_count, "Number of learners, which then feed all edges")
      ->check(CLI::Range(0, 32));
  command->add_option("--edges", settings->edge_count, "Number of edges that share the sites; 0 for one per site")
      ->check(CLI::Range(0, 15'000));
  command
      ->add_option("--players-per-server", settings->players_per_server,
                   "Split each site into edges of about this many players; 0 for none")
      ->check(CLI::IsMember({0}) | CLI::Range(10, 100'000))
      ->excludes("--edges");
  command->add_option("--threads", settings->thread_count, "Number of driver threads; 0 to follow the load")
      ->check(CLI::Range(0, 256));
  command
      ->add_option("--apply-threads", settings->apply_thread_count,
                   "Threads of each node; 0 to divide the cores among the nodes")
      ->check(CLI::Range(0, 256));
  add_rules_load_options(*command, settings->rules_load);
  command->add_option("--data-directory", settings->parent_directory, "Where the nodes keep their temporary data");
  const auto host_options = std::make_shared<HostOptions>();
  add_host_options(*command, *host_options, *settings);
  command->callback([&context, settings, host_options] {
    settings->program = std::filesystem::read_symlink("/proc/self/exe");
    select_host(*host_options, *settings);
    const ReportJson result = run_logic_benchmark(*settings, context.game);
    std::puts((settings->hosts.empty() ? create_benchmark_report({&result, 1}).dump(2) : result.dump()).c_str());
  });
}

}  // namespace twinrender
