#include "logic/backup/backup_file.h"

#include "protocol/errors.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

constexpr std::array<char, 4> backup_marker{'T', 'W', 'R', 'B'};
constexpr std::uint32_t backup_version = 1;

}  // namespace

Bytes encode_backup(const Backup& backup) {
  const Bytes body = encode_message(backup);
  Bytes file;
  WireWriter writer(file);
  writer(backup_marker, backup_version, hash_bytes(body));
  writer.write_raw(body.data(), body.size());
  return file;
}

Backup decode_backup(ByteView file) {
  WireReader reader(file);
  std::array<char, 4> marker{};
  std::uint32_t version = 0;
  std::uint64_t checksum = 0;
  reader(marker, version, checksum);
  if (marker != backup_marker) {
    throw InputError("the file is no twinrender backup: it does not start with TWRB");
  }
  if (reader.is_valid() && version != backup_version) {
    throw InputError(fmt::format("the backup has version={}, and this program reads {}", version, backup_version));
  }
  std::optional<Backup> backup = decode_message<Backup>(reader.get_remainder());
  if (!backup || hash_bytes(reader.get_remainder()) != checksum) {
    throw InputError(fmt::format("the backup of size={} is truncated or corrupt: its checksum differs", file.size()));
  }
  return std::move(*backup);
}

}  // namespace twinrender
