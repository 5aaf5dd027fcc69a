#include "runner/host_list.h"

#include <absl/strings/ascii.h>

#include <numeric>
#include <random>

#include "history/csv_fields.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr std::array<std::string_view, 4> host_role_names{"logic", "district", "edge", "player"};
constexpr std::uintmax_t hosts_file_size_max = 1U << 20U;
constexpr std::size_t host_text_size_max = 100;

/// Returns a field that is safe in a file name or an address.
std::string get_plain_text(const CsvReader& reader, std::size_t column, std::string_view punctuation) {
  const std::string_view text = reader.get_trimmed_text(column);
  const auto is_allowed = [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
  };
  if (text.empty() || text.size() > host_text_size_max || !std::ranges::all_of(text, is_allowed)) {
    reader.throw_error(fmt::format("\"{}\" must have 1 to {} letters, digits or characters of \"{}\"", text,
                                   host_text_size_max, punctuation));
  }
  return std::string(text);
}

}  // namespace

std::vector<Host> load_hosts(const std::filesystem::path& path) {
  CsvReader reader(path, hosts_file_size_max);
  const auto [name, address, role] = get_columns(reader, "name", "address", "role");
  const std::optional<std::size_t> weight = reader.find_column("weight");
  std::vector<Host> hosts;
  while (reader.read_row()) {
    Host host{get_plain_text(reader, name, "-_"), get_plain_text(reader, address, "-_.:"),
              get_enum<HostRole>(reader, role, host_role_names), reader.find_number(weight, 0.01, 1000.0).value_or(1)};
    if (std::ranges::count(hosts, host.name, &Host::name) > 0) {
      reader.throw_error(fmt::format("name \"{}\" is repeated", host.name));
    }
    hosts.push_back(std::move(host));
  }
  if (select_player_hosts(hosts).empty()) {
    reader.throw_error("no host has the role district or player");
  }
  if (select_server_hosts(hosts).empty()) {
    reader.throw_error("no host has the role district or edge");
  }
  return hosts;
}

std::size_t get_host_index(const std::vector<Host>& hosts, const std::string& name, const std::filesystem::path& path) {
  const auto host = std::ranges::find(hosts, name, &Host::name);
  if (host == hosts.end()) {
    throw InputError(fmt::format("{}: no host has the name \"{}\"", path.string(), name));
  }
  return host - hosts.begin();
}

std::vector<std::size_t> select_hosts(std::span<const Host> hosts, HostRole role) {
  std::vector<std::size_t> indexes(hosts.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::erase_if(indexes, [&](std::size_t index) { return hosts[index].role != role; });
  return indexes;
}

std::vector<std::size_t> select_server_hosts(std::span<const Host> hosts) {
  const bool has_districts = std::ranges::count(hosts, HostRole::district, &Host::role) > 0;
  return select_hosts(hosts, has_districts ? HostRole::district : HostRole::edge);
}

std::vector<std::size_t> select_player_hosts(std::span<const Host> hosts) {
  std::vector<std::size_t> indexes = select_hosts(hosts, HostRole::district);
  std::ranges::copy(select_hosts(hosts, HostRole::player), std::back_inserter(indexes));
  return indexes;
}

std::vector<std::size_t> select_reference_hosts(std::span<const Host> hosts, std::size_t host_index) {
  std::vector<std::size_t> indexes;
  for (const HostRole role : {HostRole::player, HostRole::logic}) {
    for (std::size_t distance = 1; distance < hosts.size() && indexes.size() < 3; ++distance) {
      if (const std::size_t index = (host_index + distance) % hosts.size(); hosts[index].role == role) {
        indexes.push_back(index);
      }
    }
  }
  return indexes.size() >= 2 ? indexes : std::vector<std::size_t>{};
}

std::string format_host_address(const Host& host, std::size_t port) {
  return host.address.find(':') == std::string::npos ? fmt::format("{}:{}", host.address, port)
                                                     : fmt::format("[{}]:{}", host.address, port);
}

Host create_loopback_host() {
  std::random_device random;
  std::uniform_int_distribution draw_byte(1, 254);
  return {"local", fmt::format("127.{}.{}.{}", draw_byte(random), draw_byte(random), draw_byte(random))};
}

}  // namespace twinrender
