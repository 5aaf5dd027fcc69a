#include <fmt/format.h>

#include "cli/config_option.h"
#include "cli/decimal_options.h"
#include "cli/down_nodes.h"
#include "daemon/key_usage.h"
#include "daemon/keys.h"
#include "protocol/errors.h"
#include "protocol/wire.h"
#include "runtime/system_random.h"

namespace twinrender {
namespace {

constexpr api::SessionId session_id_max = game_entity_bit - 1;
/// docs/security.md derives it from the limit on random nonces.
constexpr int default_token_lifetime_s = 3600;
/// What `keys retire` assumes of the issuer. Too long a value only delays a retirement; too short a one ends sessions.
constexpr int assumed_token_lifetime_s = 86'400;

enum class KeyState : std::uint8_t { accepted, retired, absent };

KeyState get_key_state(const EdgeStatus& status, std::uint32_t key_id) {
  if (std::ranges::count(status.token_key_ids, key_id) > 0) {
    return KeyState::accepted;
  }
  return std::ranges::count(status.retired_token_keys, key_id, &RetiredTokenKey::id) > 0 ? KeyState::retired
                                                                                         : KeyState::absent;
}

/// Makes every edge reload its keys. A reply is an error unless key_id then has expected_state. Its secret and, for
/// KeyState::retired, the expiry limits must also equal those in config.keys_directory.
EdgeReplies reload_edges(const ClusterConfig& config, std::uint32_t key_id, KeyState expected_state) {
  const std::vector<TokenKey> keys = load_token_keys(config.keys_directory);
  const auto key = std::ranges::find(keys, key_id, &TokenKey::id);
  return ClusterAdmin(config).query_all_edges([&](const AdminClient& client) {
    client.reload_keys();
    const EdgeStatus status = client.get_edge_status();
    if (const KeyState state = get_key_state(status, key_id); state != expected_state) {
      throw AdminError(fmt::format("{} {} key {}: copy token_keys.toml to its machine", status.site.id,
                                   state > expected_state ? "lacks" : "still accepts", key_id));
    }
    if (const auto error = key != keys.end() ? find_fingerprint_error(status, *key) : std::nullopt) {
      throw AdminError(*error);
    }
    if (const std::vector<std::string> errors = list_expiry_limit_errors(status, keys);
        expected_state == KeyState::retired && !errors.empty()) {
      throw AdminError(fmt::format("{}", fmt::join(errors, "\n")));
    }
  });
}

void activate_key(const ClusterConfig& config, std::uint32_t key_id, bool is_forced) {
  check_key_can_issue(config.keys_directory, key_id);
  try {
    EdgeReplies replies = reload_edges(config, key_id, KeyState::accepted);
    skip_down_nodes(replies, missed_keys_consequence);
    check_replies(replies);
  } catch (const AdminError& error) {
    if (!is_forced) {
      throw AdminError(
          fmt::format("{0}\nKey {1} issues no tokens yet. Once every edge has it, run `twinrender keys activate {1}`.",
                      error.what(), key_id));
    }
    fmt::print(stderr, "warning: {}\n", error.what());
  }
  activate_token_key(config.keys_directory, key_id, std::time(nullptr));
  fmt::print("key {} issues tokens; edges accept the other keys until `twinrender keys retire`\n", key_id);
}

/// Removes the retired keys whose tokens have all expired, and that no stream uses.
void remove_expired_keys(const ClusterConfig& config, const EdgeReplies& replies, std::int64_t now_unix_s) {
  for (const TokenKey& key : load_token_keys(config.keys_directory)) {
    if (key.token_expiry_max_unix_s && *key.token_expiry_max_unix_s <= now_unix_s &&
        list_key_uses(key.id, 0, 0, replies, now_unix_s).empty()) {
      retire_token_key(config.keys_directory, key.id);
    }
  }
}

/// The issuer may have used the key until now, so the edges keep it for the tokens that expire within
/// token_lifetime_s. Returns the key's new state.
KeyState retire_unused_key(const ClusterConfig& config, std::uint32_t key_id, int token_lifetime_s) {
  const std::int64_t issuing_end_unix_s = load_issuing_end_unix_s(config.keys_directory, key_id);
  // A heartbeat lacks the tokens in use, and with a command none stands in for an edge's reply.
  EdgeReplies replies = ClusterAdmin(config).query_all_edges([](const AdminClient&) {});
  std::erase_if(replies, std::mem_fn(&NodeReply<EdgeStatus>::is_down));
  const std::int64_t now_unix_s = std::time(nullptr);
  const std::vector<std::string> uses =
      list_key_uses(key_id, issuing_end_unix_s, token_lifetime_s, replies, now_unix_s);
  if (!uses.empty()) {
    throw InputError(
        fmt::format("key {} may be in use, so it was not retired:\n  {}\nWithout the key, its players cannot join, "
                    "hand over or recover. If it is compromised, pass --force.",
                    key_id, fmt::join(uses, "\n  ")));
  }
  limit_token_key(config.keys_directory, key_id, now_unix_s, issuing_end_unix_s != 0 ? token_lifetime_s : 0);
  remove_expired_keys(config, replies, now_unix_s);
  return std::ranges::count(load_token_keys(config.keys_directory), key_id, &TokenKey::id) > 0 ? KeyState::retired
                                                                                               : KeyState::absent;
}

/// A retired key needs no assumption, since its stored limit bounds the expiry of its tokens.
int choose_default_lifetime_s(const ClusterConfig& config, std::uint32_t key_id) {
  const auto is_retired_key = [&](const TokenKey& key) { return key.id == key_id && key.token_expiry_max_unix_s; };
  return std::ranges::any_of(load_token_keys(config.keys_directory), is_retired_key) ? 0 : assumed_token_lifetime_s;
}

void retire_key(const ClusterConfig& config, std::uint32_t key_id, std::optional<int> token_lifetime_s,
                bool is_forced) {
  KeyState state = KeyState::absent;
  if (is_forced) {
    retire_token_key(config.keys_directory, key_id);
  } else if (token_lifetime_s &&
             try_extend_token_key(config.keys_directory, key_id, std::time(nullptr), *token_lifetime_s)) {
    state = KeyState::retired;
  } else {
    state = retire_unused_key(config, key_id, token_lifetime_s.value_or(choose_default_lifetime_s(config, key_id)));
  }
  std::size_t down_count = 0;
  try {
    EdgeReplies replies = reload_edges(config, key_id, state);
    // An edge that returns with its old file would accept a compromised key.
    down_count = is_forced ? 0 : skip_down_nodes(replies, missed_keys_consequence);
    check_replies(replies);
  } catch (const AdminError& error) {
    throw AdminError(
        fmt::format("{}\nKey {} is {} token_keys.toml, but those edges may still accept it. Copy the "
                    "file to them, and run `twinrender keys reload`.",
                    error.what(), key_id, state == KeyState::absent ? "removed from" : "retired in"));
  }
  if (state == KeyState::absent) {
    fmt::print("no {}edge accepts key {}\n", down_count > 0 ? "other " : "", key_id);
  } else {
    fmt::print("key {} is retired: edges accept only tokens that expire within --token-lifetime of its retirement\n",
               key_id);
  }
}

void add_retire_command(CLI::App& keys) {
  CLI::App* retire = keys.add_subcommand("retire", "Retire a token key whose tokens have expired");
  const CLI::Option* id = retire->add_option("id", "The key's id")->required()->transform(make_decimal_transform());
  const CLI::Option* lifetime = retire->add_option("--token-lifetime", "The longest lifetime of the key's tokens")
                                    ->type_name("SECONDS")
                                    ->transform(make_decimal_transform())
                                    ->check(CLI::Range(0, std::numeric_limits<int>::max()).description(""))
                                    ->default_val(assumed_token_lifetime_s);
  const CLI::Option* force = retire->add_flag("--force")->description("Remove a compromised key even if it is in use");
  set_config_callback(*retire, [=](const ClusterConfig& config) {
    retire_key(config, id->as<std::uint32_t>(), lifetime->empty() ? std::nullopt : std::optional(lifetime->as<int>()),
               force->as<bool>());
  });
}

void print_keys(const ClusterConfig& config) {
  const std::vector<TokenKey> keys = load_token_keys(config.keys_directory);
  for (const TokenKey& key : keys) {
    const char* state = key.token_expiry_max_unix_s ? "retired" : "accepted";
    fmt::print("{}\t{}\n", key.id, &key == &keys.front() ? "issuing" : state);
  }
}

void add_token_command(CLI::App& app) {
  CLI::App* issue = app.add_subcommand("token", "Session tokens")
                        ->require_subcommand(1)
                        ->add_subcommand("issue", "Print one client's credentials in hexadecimal");
  const CLI::Option* session = issue->add_option("--session", "The session id; default: random")
                                   ->type_name("N")
                                   ->transform(make_decimal_transform())
                                   ->check(CLI::Range(api::SessionId{1}, session_id_max).description(""));
  const CLI::Option* account = issue->add_option("--account", "The account id; default: none")
                                   ->type_name("N")
                                   ->transform(make_decimal_transform())
                                   ->check(CLI::Range(api::AccountId{1}, ~api::AccountId{0}).description(""));
  const CLI::Option* lifetime = issue->add_option("--lifetime", "The time until the token expires")
                                    ->type_name("SECONDS")
                                    ->transform(make_decimal_transform())
                                    ->check(CLI::Range(1, std::numeric_limits<int>::max()).description(""))
                                    ->default_val(default_token_lifetime_s);
  set_config_callback(*issue, [=](const ClusterConfig& config) {
    const SessionId session_id =
        session->empty() ? SystemRandom().draw<api::SessionId>() % session_id_max + 1 : session->as<api::SessionId>();
    const SessionCredentials credentials = issue_credentials(load_token_keys(config.keys_directory).front(), session_id,
                                                             std::time(nullptr) + lifetime->as<int>(),
                                                             account->empty() ? 0 : account->as<api::AccountId>());
    fmt::print("{}\n", format_credentials(credentials));
  });
}

}  // namespace

void add_keys_commands(CLI::App& app, CommandContext& /*context*/) {
  CLI::App* keys = app.add_subcommand("keys", "Generate and rotate the cluster's keys")->require_subcommand(1);
  CLI::App* generate = keys->add_subcommand("generate", "Create the keys directory; never overwrites");
  const CLI::Option* config_path = generate->add_option("--config", "The cluster configuration")->type_name("FILE");
  const CLI::Option* output = generate->add_option("--output", "The keys directory itself")->type_name("DIR");
  generate->require_option(1)->callback([config_path, output] {
    const std::filesystem::path directory = *output
                                                ? std::filesystem::path(output->as<std::string>())
                                                : load_cluster_config(config_path->as<std::string>()).keys_directory;
    generate_keys(directory);
    fmt::print("wrote the keys to {}\n", directory.string());
  });
  set_config_callback(*keys->add_subcommand("list", "Print the ids of the token keys"), print_keys);
  set_config_callback(
      *keys->add_subcommand("rotate", "Add a token key, and activate it if every edge loads it"),
      [](const ClusterConfig& config) { activate_key(config, add_token_key(config.keys_directory), false); });

  CLI::App* activate = keys->add_subcommand("activate", "Issue tokens with a key, if every edge loads it");
  set_config_callback(
      *activate,
      [id = activate->add_option("id", "The key's id")->required()->transform(make_decimal_transform()),
       force = activate->add_flag("--force")->description("Ignore edges that lack the key")](
          const ClusterConfig& config) { activate_key(config, id->as<std::uint32_t>(), force->as<bool>()); });

  add_retire_command(*keys);
  add_certificate_commands(*keys);
  add_token_command(app);
}

}  // namespace twinrender
