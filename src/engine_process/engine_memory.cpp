#include "engine_process/engine_memory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>

namespace twinrender {
namespace {

twinrender_entity convert_entity(const Entity& entity) {
  twinrender_entity result{entity.id,
                           entity.position.east_cm,
                           entity.position.north_cm,
                           entity.velocity.east_cm_per_s,
                           entity.velocity.north_cm_per_s,
                           entity.kind,
                           entity.position_tick};
  static_assert(sizeof result.data == sizeof entity.data);
  std::ranges::copy(entity.data, std::begin(result.data));
  return result;
}

}  // namespace

EngineMemory::EngineMemory(const GameProfile& profile, std::uint64_t memory_bytes_max)
    : header_{.format = profile.frame_format,
              .entity_count_max = profile.visible_entity_count_max,
              .view_count_max = profile.has_stereo ? eye_count : 1,
              .memory_bytes_max = memory_bytes_max},
      descriptor_(
          check_system_call(memfd_create("twinrender-engine", MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create")) {
  check_system_call(ftruncate(get_descriptor(), static_cast<off_t>(get_size())), "ftruncate");
  check_system_call(fcntl(get_descriptor(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL), "F_ADD_SEALS");
  void* memory = mmap(nullptr, get_size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, get_descriptor(), 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "mmap");
  memory_ = {static_cast<std::uint8_t*>(memory), get_size()};
  std::memcpy(memory, &header_, sizeof header_);
}

EngineMemory::~EngineMemory() {
  munmap(memory_.data(), memory_.size());
}

void EngineMemory::write_scene(std::size_t slot_index, const Scene& scene) {
  if (scene.entities.size() > header_.entity_count_max) {
    throw std::invalid_argument(fmt::format("the scene has {} entities, but visible_entity_count_max is {}",
                                            scene.entities.size(), header_.entity_count_max));
  }
  auto* entities = reinterpret_cast<twinrender_entity*>(&memory_[header_.get_scene_offset(slot_index)]);
  entities[0] = convert_entity(*scene.avatar);
  std::ranges::transform(scene.entities, entities + 1, [](const Entity* entity) { return convert_entity(*entity); });
  static_assert(sizeof(twinrender_record::data) == record_size_max);
  auto* copy = reinterpret_cast<twinrender_record*>(&memory_[header_.get_records_offset(slot_index)]);
  for (const SceneRecord& record : scene.records) {
    copy->key = record.key;
    copy->size = record.data.size();
    std::ranges::copy(record.data, std::begin(copy++->data));
  }
}

MutableByteView EngineMemory::get_frame(std::size_t buffer_index) const {
  return memory_.subspan(header_.get_frame_offset(buffer_index),
                         header_.view_count_max * header_.format.get_frame_size());
}

MutableByteView EngineMemory::get_mask(std::size_t buffer_index) const {
  return memory_.subspan(header_.get_mask_offset(buffer_index),
                         header_.view_count_max * header_.format.get_luma_size());
}

void EngineMemory::clear_buffers() {
  std::ranges::fill(memory_.subspan(header_.get_scene_offset(0)), 0);
}

}  // namespace twinrender
