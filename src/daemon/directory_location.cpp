#include "daemon/directory_location.h"

#include <filesystem>
#include <fstream>

#include "daemon/host_requirements.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

std::filesystem::path get_location_path(const LogicConfig& node) {
  return node.data_directory / ".location";
}

/// The initial namespace has the same name on every machine and after every boot.
std::string read_namespace_name() {
  std::error_code ignored_error;
  return std::filesystem::read_symlink("/proc/self/ns/net", ignored_error);
}

bool is_own_address(std::string_view address_text) {
  try {
    return is_own_host(resolve_address(address_text));
  } catch (const std::runtime_error&) {
    return false;
  }
}

/// Such a node shares the disk with this process, which cannot see its addresses.
bool has_run_in_other_namespace(const LogicConfig& node) {
  std::string address;
  std::string namespace_name;
  return std::ifstream(get_location_path(node)) >> address >> namespace_name && address == node.address &&
         namespace_name != read_namespace_name();
}

}  // namespace

void record_directory_location(const LogicConfig& node) {
  // A failed write must not stop the node: without the record, `recover` only trusts the directory less.
  std::ofstream(get_location_path(node)) << node.address << ' ' << read_namespace_name() << '\n';
}

bool may_have_left_directory(const LogicConfig& node, std::string_view logged_address) {
  const bool can_run_here = is_own_address(node.get_bind_address()) && is_own_address(node.admin_address) &&
                            (node.address == logged_address || is_own_address(node.address));
  return !can_run_here && !has_run_in_other_namespace(node);
}

}  // namespace twinrender
