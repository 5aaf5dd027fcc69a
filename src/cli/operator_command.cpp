// The commands that change a running cluster: drain, migrations, member, site and format.
#include <thread>

#include "cli/config_option.h"
#include "cli/decimal_options.h"
#include "cli/down_nodes.h"
#include "cli/interrupt_notice.h"
#include "cli/timeout_option.h"
#include "daemon/cluster_admin.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr Duration progress_interval = 250ms;

/// Drains every edge of config. One that does not answer stops no other's drain, and fails the command at the end.
void drain_edges(const ClusterConfig& config, const std::string& name, std::optional<double> sessions_per_s,
                 Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  const ClusterAdmin admin(config);
  const EdgeReplies first_replies =
      admin.query_edges([&](const AdminClient& client) { client.start_drain(sessions_per_s); });
  std::uint32_t printed_count = 0;
  for (EdgeReplies replies = first_replies;; replies = admin.query_edges()) {
    std::uint32_t instance_count = 0;
    std::uint32_t overlap_count = 0;
    for (std::size_t index = 0; index < replies.size(); ++index) {
      const std::optional<EdgeStatus>& status = replies[index].status;
      if (!status || !first_replies[index].status) {
        continue;
      }
      if (!status->statistics.is_draining) {
        throw std::runtime_error(fmt::format("the drain of {} was cancelled", status->site.id));
      }
      instance_count += status->statistics.instance_count;
      overlap_count += status->statistics.outgoing_overlap_count;
    }
    if (instance_count == 0) {
      check_replies(first_replies);
      check_replies(replies);
      break;
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error(
          fmt::format("timeout: {} still has {} instances, and keeps draining until --cancel", name, instance_count));
    }
    if (std::exchange(printed_count, instance_count) != instance_count) {
      fmt::print("{}: {} instances remain, {} handovers in progress\n", name, instance_count, overlap_count);
      std::fflush(stdout);
    }
    std::this_thread::sleep_for(progress_interval);
  }
}

void add_drain_command(CLI::App& app) {
  CLI::App* drain = app.add_subcommand("drain", "Move a server's or a site's sessions away by ordinary handovers");
  const CLI::Option* site = drain->add_option("site", "The site_id")->required();
  const CLI::Option* all_servers =
      drain->add_flag("--all-servers")->description("Include every server with the same coordinates");
  CLI::Option* rate =
      drain->add_option("--rate", "Sessions per second and server; default: the named one's drain_sessions_per_s")
          ->type_name("N")
          ->check(CLI::Range(0.001, 1e6).description(""));
  const CLI::Option* cancel = drain->add_flag("--cancel")->description("End the drain")->excludes(rate);
  const CLI::Option* timeout = add_timeout_option(*drain, 300);
  set_config_callback(*drain, [=](const ClusterConfig& file_config) {
    const bool needs_discovery = all_servers->as<bool>() || file_config.find_edge(site->as<std::string>()) == nullptr;
    const ClusterConfig config = needs_discovery ? ClusterAdmin(file_config).discover_edges() : file_config;
    const EdgeConfig& edge = config.get_edge(site->as<std::string>());
    const std::string& site_id = edge.settings.site.id;
    ClusterConfig selection = config.select_site(site_id);
    if (!all_servers->as<bool>()) {
      selection.edges = {edge};
    }
    const std::string name = selection.edges.size() == 1
                                 ? site_id
                                 : fmt::format("the site of {} ({} servers)", site_id, selection.edges.size());
    install_interrupt_notice();
    if (cancel->as<bool>()) {
      check_replies(ClusterAdmin(selection).query_edges(&AdminClient::cancel_drain));
    } else {
      const auto default_rate = edge.is_discovered ? std::nullopt : std::optional(edge.drain_sessions_per_s);
      drain_edges(selection, name, rate->empty() ? default_rate : rate->as<double>(), get_timeout(timeout));
    }
    if (all_servers->as<bool>()) {
      check_replies(ClusterAdmin(config).query_unlisted_nodes(edge.settings.site.position).second);
    }
    fmt::print("{} {}\n", name,
               cancel->as<bool>() ? "accepts arrivals" : "is empty, and refuses arrivals until --cancel or a restart");
  });
}

void add_migrations_command(CLI::App& app) {
  CLI::App* migrations = app.add_subcommand("migrations", "Pause or resume optional handovers")->require_subcommand(1);
  for (const bool is_paused : {true, false}) {
    CLI::App* command = is_paused ? migrations->add_subcommand("pause", "Make every edge refuse optional handovers")
                                  : migrations->add_subcommand("resume", "Make every edge admit them again");
    set_config_callback(*command, [is_paused](const ClusterConfig& config) {
      install_interrupt_notice();
      EdgeReplies replies = ClusterAdmin(config).query_all_edges(
          [&](const AdminClient& client) { client.set_migrations_paused(is_paused); });
      skip_down_nodes(replies, "Repeat the command when it returns");
      check_replies(replies);
      fmt::print("migrations are {} on {} edges\n", is_paused ? "paused" : "resumed", replies.size());
    });
  }
}

void print_members(const ClusterConfig& config) {
  const LogicStatus leader = ClusterAdmin(config).query_leader();
  for (const Member& member : leader.members) {
    fmt::print("{}\t{}\t{}\n", member.id, member.address,
               member.id == leader.id ? "leader" : (member.is_voter ? "voter" : "learner"));
  }
}

void add_member_command(CLI::App& app) {
  CLI::App* group = app.add_subcommand("member", "List or change the members of the logic tier")->require_subcommand(1);
  set_config_callback(*group->add_subcommand("list", "Print the committed membership"), print_members);

  CLI::App* add = group->add_subcommand("add", "Add a running node, as its [[logic]] table describes it");
  set_config_callback(
      *add, [id = add->add_option("id", "The node's id")->required()->transform(make_decimal_transform()),
             timeout = add_timeout_option(*add, 60)](const ClusterConfig& config) {
        const Member member = config.get_logic_node(id->as<NodeId>()).get_member();
        install_interrupt_notice();
        ClusterAdmin(config).repeat_on_leader(
            [&](const AdminClient& client) { client.add_member(member); },
            [&](const LogicStatus& leader) {
              return std::ranges::count(leader.members, member) > 0 && leader.consensus.is_membership_settled &&
                     (!member.is_voter || leader.consensus.outdated_voter_id == 0);
            },
            get_timeout(timeout),
            fmt::format("node {} has not caught up, and may remain a learner; check that it runs at {}, and that every "
                        "voter runs and stores the log",
                        member.id, member.address));
        fmt::print("node {} is a {}\n", member.id, member.is_voter ? "voter" : "learner");
      });

  CLI::App* remove = group->add_subcommand("remove", "Remove a node, which may be down");
  set_config_callback(
      *remove, [id = remove->add_option("id", "The node's id")->required()->transform(make_decimal_transform()),
                timeout = add_timeout_option(*remove, 10)](const ClusterConfig& config) {
        const auto node_id = id->as<NodeId>();
        bool is_removed = false;
        install_interrupt_notice();
        ClusterAdmin(config).repeat_on_leader([&](const AdminClient& client) { client.remove_member(node_id); },
                                              [&](const LogicStatus& leader) {
                                                const bool is_member =
                                                    std::ranges::count(leader.members, node_id, &Member::id) > 0;
                                                is_removed = is_removed || is_member;
                                                return !is_member && leader.consensus.is_membership_settled;
                                              },
                                              get_timeout(timeout));
        fmt::print("node {} {}\n", node_id, is_removed ? "is removed" : "was not a member, so nothing changed");
      });
}

void add_site_command(CLI::App& app) {
  CLI::App* remove = app.add_subcommand("site", "Change the site directory")
                         ->require_subcommand(1)
                         ->add_subcommand("remove", "Remove a drained or lost site from the directory");
  set_config_callback(*remove, [site = remove->add_option("site", "The site_id")->required(),
                                timeout = add_timeout_option(*remove, 10)](const ClusterConfig& config) {
    const auto site_id = site->as<std::string>();
    install_interrupt_notice();
    const bool is_removed = ClusterAdmin(config).repeat_on_leader(
        [&](const AdminClient& client) { client.remove_site(site_id); },
        [&](const LogicStatus& leader) { return std::ranges::count(leader.sites, site_id, &SiteDescriptor::id) == 0; },
        get_timeout(timeout));
    fmt::print("{} {}\n", site_id,
               is_removed ? "is removed from the site directory" : "was not in the site directory, so nothing changed");
  });
}

void activate_format(const ClusterConfig& config, FormatVersion version, Duration timeout) {
  ReplicaStatus replica;
  const auto is_active = [&](const LogicStatus& leader) {
    replica = leader.replica;
    return replica.format_version >= version;
  };
  try {
    const bool is_changed = ClusterAdmin(config).repeat_on_leader(
        [&](const AdminClient& client) { client.activate_format(version); }, is_active, timeout);
    fmt::print("format_version={} {}\n", replica.format_version,
               is_changed ? "is active" : "was active, so nothing changed");
  } catch (const AdminError& error) {
    if (replica.format_awaited_member_ids.empty()) {
      throw;
    }
    throw AdminError(fmt::format("{}; member {} is down or runs an earlier release", error.what(),
                                 fmt::join(replica.format_awaited_member_ids, ", ")));
  }
}

void add_format_command(CLI::App& app) {
  CLI::App* activate =
      app.add_subcommand("format", "Change the format of the log")
          ->require_subcommand(1)
          ->add_subcommand("activate", "Finish an upgrade, after which no logic node can be downgraded");
  const CLI::Option* version = activate->add_option("version", "The format_version_max of the new release")
                                   ->required()
                                   ->transform(make_decimal_transform())
                                   ->check(CLI::Range(1, int{std::numeric_limits<FormatVersion>::max()}));
  set_config_callback(*activate, [version, timeout = add_timeout_option(*activate, 10)](const ClusterConfig& config) {
    install_interrupt_notice();
    activate_format(config, static_cast<FormatVersion>(version->as<int>()), get_timeout(timeout));
  });
}

void add_content_command(CLI::App& app) {
  CLI::App* activate = app.add_subcommand("content", "Change the look of the game")
                           ->require_subcommand(1)
                           ->add_subcommand("activate", "Make all edges render a later or an earlier content version");
  const CLI::Option* option = activate->add_option("version", "A content version that every live edge has")
                                  ->required()
                                  ->transform(make_decimal_transform())
                                  ->check(CLI::Range(ContentVersion{1}, std::numeric_limits<ContentVersion>::max()));
  set_config_callback(*activate, [option, timeout = add_timeout_option(*activate, 10)](const ClusterConfig& config) {
    const auto version = option->as<ContentVersion>();
    install_interrupt_notice();
    // The log knows the build of a restarted edge once its predecessor's lease has ended.
    const TimePoint refusal_time = std::chrono::steady_clock::now() + get_tick_duration(site_lease_entry_count);
    const bool is_changed = ClusterAdmin(config).repeat_on_leader(
        [&](const AdminClient& client) {
          try {
            client.activate_content(version);
          } catch (const AdminError&) {
            if (std::chrono::steady_clock::now() >= refusal_time) {
              throw;
            }
          }
        },
        [&](const LogicStatus& leader) { return leader.replica.content_version == version; }, get_timeout(timeout));
    fmt::print("content_version={} {}\n", version, is_changed ? "is active" : "was active, so nothing changed");
  });
}

}  // namespace

void add_operator_commands(CLI::App& app, CommandContext& /*context*/) {
  add_drain_command(app);
  add_migrations_command(app);
  add_member_command(app);
  add_site_command(app);
  add_format_command(app);
  add_content_command(app);
}

}  // namespace twinrender
