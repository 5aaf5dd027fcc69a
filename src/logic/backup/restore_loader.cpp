#include "logic/backup/restore_loader.h"

namespace twinrender {

void SnapshotLoader::load_bytes(ByteView bytes) {
  if (is_complete_) {
    return;
  }
  pending_bytes_.insert(pending_bytes_.end(), bytes.begin(), bytes.end());
  if (pending_bytes_.size() > 2 * incomplete_size_) {
    load_pending_bytes();
  }
}

void SnapshotLoader::finish_loading() {
  if (!is_complete_) {
    load_pending_bytes();
  }
  check_invariant(is_complete_, "the snapshot is malformed or truncated, {} bytes before its end", incomplete_size_);
}

void SnapshotLoader::load_pending_bytes() {
  WireReader reader(pending_bytes_);
  is_complete_ = state_.load_snapshot_part(reader);
  incomplete_size_ = reader.get_remainder().size();
  pending_bytes_.erase(pending_bytes_.begin(), pending_bytes_.end() - static_cast<std::ptrdiff_t>(incomplete_size_));
}

void RestoreLoader::run_step(const auto& step) {
  try {
    if (!is_malformed_) {
      step();
    }
  } catch (const InputError&) {
    is_malformed_ = true;
  } catch (const InvariantError&) {
    is_malformed_ = true;
  }
}

void RestoreLoader::load_bytes(ByteView bytes) {
  run_step([&] { snapshot_loader_.load_bytes(decoder_.decode_bytes(bytes)); });
}

std::optional<Backup> RestoreLoader::finish_loading() {
  std::optional<Backup> backup;
  run_step([&] {
    snapshot_loader_.finish_loading();
    backup = decoder_.finish_decoding();
  });
  return backup;
}

}  // namespace twinrender
