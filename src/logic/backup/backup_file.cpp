#include "logic/backup/backup_file.h"

#include "protocol/errors.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

constexpr std::array<char, 4> backup_marker{'T', 'W', 'R', 'B'};
constexpr std::uint32_t backup_version = 1;
/// Only the game's name has a variable size.
constexpr std::size_t header_size_max = 64U << 10U;
constexpr std::size_t word_size = sizeof(std::uint64_t);

std::uint64_t read_word(ByteView bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes.data(), bytes.size());
  return word;
}

[[noreturn]] void throw_missing_marker() {
  throw InputError("the file is no twinrender backup: it does not start with TWRB");
}

}  // namespace

void StreamHasher::add_bytes(ByteView bytes) {
  for (; !partial_word_.empty() && !bytes.empty(); bytes = bytes.subspan(1)) {
    partial_word_.push_back(bytes.front());
    if (partial_word_.size() == word_size) {
      hash_ = get_hash();
      partial_word_.clear();
    }
  }
  std::uint64_t hash = hash_;
  for (; bytes.size() >= word_size; bytes = bytes.subspan(word_size)) {
    hash = extend_hash(hash, read_word(bytes.first(word_size)));
  }
  hash_ = hash;
  partial_word_.insert(partial_word_.end(), bytes.begin(), bytes.end());
}

std::uint64_t StreamHasher::get_hash() const {
  return partial_word_.empty() ? hash_ : extend_hash(hash_, read_word(partial_word_));
}

ByteView BackupDecoder::decode_bytes(ByteView bytes) {
  decoded_size_ += bytes.size();
  if (!hasher_) {
    const std::size_t previous_size = header_.size();
    std::ranges::copy(bytes.first(std::min(bytes.size(), header_size_max - previous_size)),
                      std::back_inserter(header_));
    const std::optional<std::size_t> header_size = decode_header();
    if (!header_size) {
      return {};
    }
    hasher_.emplace(file_size_ - backup_prefix_size);
    hasher_->add_bytes(ByteView(header_).first(*header_size).subspan(backup_prefix_size));
    bytes = bytes.subspan(*header_size - previous_size);
  }
  if (decoded_size_ > file_size_) {
    throw_corruption();
  }
  hasher_->add_bytes(bytes);
  return bytes;
}

std::optional<std::size_t> BackupDecoder::decode_header() {
  WireReader reader(header_);
  std::array<char, 4> marker{};
  std::uint32_t version = 0;
  reader(marker);
  if (reader.is_valid() && marker != backup_marker) {
    throw_missing_marker();
  }
  reader(version, checksum_);
  if (reader.is_valid() && version != backup_version) {
    throw InputError(fmt::format("the backup has version={}, and this program reads {}", version, backup_version));
  }
  Varint snapshot_size;
  reader(backup_, snapshot_size);
  if (!reader.is_valid()) {
    if (header_.size() == header_size_max) {
      throw_corruption();
    }
    return std::nullopt;
  }
  const std::size_t header_size = header_.size() - reader.get_remainder().size();
  file_size_ = header_size + snapshot_size.value;
  return header_size;
}

Backup BackupDecoder::finish_decoding() const {
  if (decoded_size_ < backup_marker.size()) {
    throw_missing_marker();
  }
  if (!hasher_ || decoded_size_ != file_size_ || hasher_->get_hash() != checksum_) {
    throw_corruption();
  }
  return backup_;
}

void BackupDecoder::throw_corruption() const {
  throw InputError(fmt::format("the backup of size={} is truncated or corrupt: its checksum differs", decoded_size_));
}

ByteRope encode_backup_body(const Backup& backup) {
  Bytes header;
  WireWriter{header}(backup, Varint{backup.snapshot.size()});
  ByteRope body(std::move(header));
  body.append_rope(backup.snapshot);
  return body;
}

ByteRope encode_backup(const Backup& backup) {
  const ByteRope body = encode_backup_body(backup);
  StreamHasher hasher(body.size());
  body.visit_pieces([&](ByteView piece) { hasher.add_bytes(piece); });
  Bytes prefix;
  WireWriter{prefix}(backup_marker, backup_version, hasher.get_hash());
  ByteRope file(std::move(prefix));
  file.append_rope(body);
  return file;
}

Backup decode_backup(const ByteRope& file) {
  BackupDecoder decoder;
  std::size_t snapshot_size = 0;
  file.visit_pieces([&](ByteView piece) { snapshot_size += decoder.decode_bytes(piece).size(); });
  Backup backup = decoder.finish_decoding();
  backup.snapshot.append_rope(file, file.size() - snapshot_size);
  return backup;
}

}  // namespace twinrender
