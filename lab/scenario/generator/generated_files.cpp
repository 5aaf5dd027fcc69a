#include "scenario/generator/generated_files.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>
#include <map>

#include "config/input_file.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

/// In the format of sha256sum.
constexpr std::string_view manifest_name = ".twinrender-generated";

/// The SHA-256 digest in hexadecimal, by file name.
using Manifest = std::map<std::string, std::string>;

std::string compute_file_digest(const fs::path& path) {
  const std::string content = read_input_file(path, UINTMAX_MAX);
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const std::uint8_t*>(content.data()), content.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

/// An absent file gives an empty manifest.
Manifest read_manifest(const fs::path& path) {
  Manifest manifest;
  std::ifstream file(path);
  for (std::string digest, name; file >> digest >> name;) {
    manifest[name] = digest;
  }
  return manifest;
}

void write_manifest(const Manifest& manifest, const fs::path& path) {
  std::ofstream file(path);
  for (const auto& [name, digest] : manifest) {
    file << digest << "  " << name << '\n';
  }
  if (!file.flush()) {
    throw std::system_error(errno, std::generic_category(), fmt::format("{}: cannot write the file", path.string()));
  }
}

void check_files_are_unedited(const fs::path& directory, const Manifest& new_manifest) {
  Manifest old_manifest = read_manifest(directory / manifest_name);
  for (const auto& [name, new_digest] : new_manifest) {
    const fs::path path = directory / name;
    if (!fs::exists(path)) {
      continue;
    }
    if (const std::string digest = compute_file_digest(path); digest != new_digest && digest != old_manifest[name]) {
      throw InputError(
          fmt::format("{}: the file was edited or not generated, so nothing was written; choose another directory, or "
                      "replace it with `scenario generate --force`",
                      path.string()));
    }
  }
}

}  // namespace

void write_generated_files(const fs::path& directory, bool is_forced,
                           const std::function<void(const fs::path&)>& write_files) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (error) {
    throw InputError(fmt::format("{}: cannot create the directory: {}", directory.string(), error.message()));
  }
  std::string staging_name = directory / ".twinrender-staging-XXXXXX";
  if (mkdtemp(staging_name.data()) == nullptr) {
    throw InputError(fmt::format("{}: cannot write to the directory: {}", directory.string(),
                                 std::generic_category().message(errno)));
  }
  const fs::path staging_directory = staging_name;
  const absl::Cleanup remove_staging_directory = [&] { fs::remove_all(staging_directory, error); };

  write_files(staging_directory);
  Manifest manifest;
  for (const fs::directory_entry& file : fs::directory_iterator(staging_directory)) {
    manifest[file.path().filename()] = compute_file_digest(file);
  }
  if (!is_forced) {
    check_files_are_unedited(directory, manifest);
  }
  write_manifest(manifest, staging_directory / manifest_name);
  for (const auto& [name, digest] : manifest) {
    fs::rename(staging_directory / name, directory / name);
  }
  fs::rename(staging_directory / manifest_name, directory / manifest_name);
}

}  // namespace twinrender
