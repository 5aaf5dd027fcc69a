#include <fmt/ranges.h>

#include "cli/config_option.h"
#include "cli/decimal_options.h"
#include "daemon/node_conditions.h"
#include "daemon/survivor_service.h"
#include "logic/consensus/membership.h"
#include "protocol/errors.h"
#include "runtime/system_random.h"

namespace twinrender {
namespace {

constexpr std::string_view undetectable_rollbacks =
    "returned to an old disk image or a memory snapshot, ran twice, or have moved away from the directories above";

struct RecoverOptions {
  NodeId served_id = 0;
  NodeId holder_id = 0;
  bool is_confirmed = false;
  bool accepts_data_loss = false;
};

std::string describe_log_end(const SurvivorReport& report) {
  const LogPosition position = report.log.last_position;
  return fmt::format("index={} in term={}{}", position.index, position.term,
                     report.last_tick != 0 ? fmt::format(" (tick {})", report.last_tick) : "");
}

void print_survivor(const SurvivorReport& report, const std::string& location, const std::string& defect) {
  const SurvivorLog& log = report.log;
  std::vector<std::string> facts;
  if (!defect.empty()) {
    facts.push_back(defect);
  }
  if (log.last_position.index != 0) {
    facts.push_back(
        fmt::format("has cluster_id={} and ends at {}", format_cluster_id(log.cluster_id), describe_log_end(report)));
  }
  fmt::print("node {} at {}: the log {}\n", log.node_id, location, fmt::join(facts, ", "));
}

void print_plan(const LogSelection& selection, const SurvivorReport& holder, const Membership& members) {
  std::vector<NodeId> voter_ids;
  std::ranges::transform(get_voters(members), std::back_inserter(voter_ids), &Member::id);
  fmt::print("\nThe cluster would continue from the log of node {}, with voters {}.\n", selection.holder_id, voter_ids);
  if (selection.loss_reasons.empty() && selection.tolerated_rollback_count == 0) {
    fmt::print(
        "The logs show no loss, but no spare survivor confirms that. Acknowledged inputs can be lost if any of voters "
        "{} {}. No log can reveal that.\n",
        selection.intact_voter_ids, undetectable_rollbacks);
  } else if (selection.loss_reasons.empty()) {
    fmt::print("No acknowledged input is lost, unless at least {} of voters {} {}.\n",
               selection.tolerated_rollback_count + 1, selection.intact_voter_ids, undetectable_rollbacks);
  } else {
    fmt::print("ACKNOWLEDGED INPUTS MAY BE LOST, those after {} or on another branch:\n  {}\n",
               describe_log_end(holder), fmt::join(selection.loss_reasons, "\n  "));
  }
  if (!selection.unfenced_voter_ids.empty()) {
    fmt::print("The absent voters {} cannot be fenced. Keep them stopped: the new cluster refuses their directories.\n",
               selection.unfenced_voter_ids);
  }
  std::fflush(stdout);
}

void print_next_steps(ClusterId cluster_id) {
  fmt::print("Put this line at the top of every configuration, and then start all logic nodes:\ncluster_id = \"{}\"\n",
             format_cluster_id(cluster_id));
  std::fflush(stdout);
}

void recover_cluster(const ClusterConfig& config, const RecoverOptions& options) {
  std::map<NodeId, std::unique_ptr<SurvivorHandle>> survivors;
  std::map<NodeId, SurvivorReport> reports;
  std::vector<SurvivorLog> logs;
  Membership members;
  for (const LogicConfig& node : config.logic_nodes) {
    SurvivorHandle& survivor = *(survivors[node.id] = open_survivor(config, node));
    const SurvivorReport& report = reports[node.id] = survivor.read_report();
    logs.push_back(report.log);
    put_member(members, node.get_member());
  }
  for (const SurvivorLog& log : logs) {
    print_survivor(reports.at(log.node_id), survivors.at(log.node_id)->describe_location(),
                   find_survivor_defect(logs, log));
  }
  std::fflush(stdout);
  if (const std::optional<std::string> error = find_membership_error(members)) {
    throw InputError(*error);
  }
  const LogSelection selection = select_log(logs, options.holder_id, config.cluster_id);
  print_plan(selection, reports.at(selection.holder_id), members);
  const bool is_lossless = selection.loss_reasons.empty();
  if (!options.accepts_data_loss && !(options.is_confirmed && is_lossless)) {
    throw InputError(fmt::format("nothing was changed. To proceed, repeat the command with {}",
                                 is_lossless ? "--confirm" : "--accept-data-loss"));
  }

  const ClusterId cluster_id = std::max<ClusterId>(SystemRandom().draw<ClusterId>(), 1);
  try {
    for (const auto& [id, survivor] : survivors) {
      survivor->fence_log({cluster_id, selection.holder_id});
    }
    survivors.at(selection.holder_id)->found_incarnation(selection.founding_term, members, config.cluster_id);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}\nEvery log remains. Start no node, and repeat the command", error.what()));
  }
  fmt::print("\nThe cluster is recovered. ");
  print_next_steps(cluster_id);
  for (const auto& [id, survivor] : survivors) {
    survivor->finish_recovery();
  }
}

}  // namespace

void add_recover_command(CLI::App& app, CommandContext& /*context*/) {
  const auto options = std::make_shared<RecoverOptions>();
  CLI::App* command = app.add_subcommand(
      "recover",
      "Continue a stopped cluster under a new id, without a quorum or from a cold copy. Shows its plan first");
  const auto add_node_option = [&](const char* name, NodeId& id, const char* description) {
    return command->add_option(name, id, description)->type_name("N")->transform(make_decimal_transform());
  };
  CLI::Option* serve = add_node_option("--serve", options->served_id,
                                       "Offer the directory of this stopped node to `recover` on another machine");
  CLI::Option* from =
      add_node_option("--from", options->holder_id, "Continue from this node's log instead of the best");
  serve->excludes(from,
                  command->add_flag("--confirm", options->is_confirmed, "Proceed if the logs show no possible loss"),
                  command->add_flag("--accept-data-loss", options->accepts_data_loss,
                                    "Proceed although acknowledged inputs may be lost"));
  set_config_callback(*command, [=](const ClusterConfig& config) {
    if (!serve->empty()) {
      print_next_steps(serve_survivor(config, config.get_logic_node(options->served_id)));
      return;
    }
    if (!from->empty()) {
      std::ignore = config.get_logic_node(options->holder_id);
    }
    recover_cluster(config, *options);
  });
}

}  // namespace twinrender
