#pragma once

#include "engine_library/engine_protocol.h"
#include "engine_process/owned_descriptor.h"
#include "twinrender/game.h"

namespace twinrender {

/// The memory that an edge shares with one engine. It has no name, so it is freed with the last of their processes. The
/// engine may write any of it at any time, so no size or offset is read from it, and it is sealed against truncation.
class EngineMemory {
 public:
  /// Throws std::system_error.
  EngineMemory(const GameProfile& profile, std::uint64_t memory_bytes_max);
  EngineMemory(const EngineMemory&) = delete;
  EngineMemory& operator=(const EngineMemory&) = delete;
  ~EngineMemory();

  [[nodiscard]] int get_descriptor() const { return descriptor_.get_value(); }
  [[nodiscard]] std::size_t get_size() const { return header_.get_memory_size(); }

  /// Throws std::invalid_argument if scene has more entities than the profile allows. Its records must be within
  /// the limits of entity.h.
  void write_scene(std::size_t slot_index, const Scene& scene);
  [[nodiscard]] MutableByteView get_frame(std::size_t buffer_index) const;
  [[nodiscard]] MutableByteView get_mask(std::size_t buffer_index) const;
  /// Zeroes every scene, record, frame and mask.
  void clear_buffers();

 private:
  EngineMemoryHeader header_;
  OwnedDescriptor descriptor_;
  MutableByteView memory_;
};

}  // namespace twinrender
