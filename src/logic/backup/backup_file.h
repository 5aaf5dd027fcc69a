// The file that `twinrender backup` writes. docs/feed.md describes its format.
#pragma once

#include "logic/byte_rope.h"
#include "logic/consensus/consensus.h"
#include "logic/tick_entry.h"

namespace twinrender {

/// A file starts with its marker, version and checksum, so this many bytes identify it.
inline constexpr std::size_t backup_prefix_size = 16;

struct Backup {
  ClusterId cluster_id = 0;
  std::string game_name;
  Tick tick = 0;
  RulesVersion rules_version = 0;
  std::uint64_t session_count = 0;
  ByteRope snapshot;  ///< Of LogicState. In every encoding, it follows the visited fields as bytes.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.cluster_id, self.game_name, self.tick, self.rules_version, self.session_count);
  }
};

/// Computes hash_bytes() of a string that arrives in pieces.
class StreamHasher {
 public:
  explicit StreamHasher(std::size_t total_size) : hash_(total_size) {}

  void add_bytes(ByteView bytes);
  [[nodiscard]] std::uint64_t get_hash() const;

 private:
  std::uint64_t hash_;
  Bytes partial_word_;
};

/// Verifies a backup file that arrives in pieces. Both functions throw InputError if it is no backup, has an unknown
/// version, or is truncated or corrupt.
class BackupDecoder {
 public:
  /// Takes the next bytes of the file, and returns those that belong to the snapshot.
  ByteView decode_bytes(ByteView bytes);
  /// Returns the backup without its snapshot.
  [[nodiscard]] Backup finish_decoding() const;

 private:
  /// Returns the size of the header, or nothing if header_ does not hold all of it.
  std::optional<std::size_t> decode_header();
  [[noreturn]] void throw_corruption() const;

  Bytes header_;
  Backup backup_;
  std::uint64_t checksum_ = 0;
  std::optional<StreamHasher> hasher_;  ///< Present after the header.
  std::size_t decoded_size_ = 0;
  std::size_t file_size_ = 0;  ///< According to the header.
};

/// Returns the fields and the snapshot. It shares the snapshot's pieces, as the next two functions do.
[[nodiscard]] ByteRope encode_backup_body(const Backup& backup);
[[nodiscard]] ByteRope encode_backup(const Backup& backup);
/// Throws like BackupDecoder.
[[nodiscard]] Backup decode_backup(const ByteRope& file);

}  // namespace twinrender
