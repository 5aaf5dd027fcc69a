// An engine process with the frames and cues of AuditRenderer.
#include <vector>

#include "audit_renderer.h"
#include "twinrender/engine.h"

namespace twinrender {
namespace {

Entity convert_entity(const twinrender_entity& source) {
  Entity entity{.id = source.id, .position = {source.east_cm, source.north_cm}, .kind = source.kind};
  std::ranges::copy(source.data, entity.data.begin());
  return entity;
}

void render_request(twinrender_engine* engine, const twinrender_request& request, AuditRenderer& renderer) {
  const Entity avatar = convert_entity(*request.avatar);
  std::vector<Entity> entities;
  std::vector<const Entity*> entity_pointers;
  entities.reserve(request.entity_count);
  entity_pointers.reserve(request.entity_count);
  for (const twinrender_entity& entity : std::span(request.entities, request.entity_count)) {
    entity_pointers.push_back(&entities.emplace_back(convert_entity(entity)));
  }
  std::vector<SceneRecord> records;
  records.reserve(request.record_count);
  for (const twinrender_record& record : std::span(request.records, request.record_count)) {
    records.push_back({record.key, ByteView(record.data).first(record.size)});
  }
  renderer.render({.tick = request.tick,
                   .state_tick = request.state_tick,
                   .avatar = &avatar,
                   .entities = entity_pointers,
                   .content_version = request.content_version,
                   .account_id = request.account_id,
                   .records = records},
                  {request.frame, audit_frame_format.get_frame_size()});
  for (const Cue& cue : renderer.get_cues()) {
    twinrender_engine_add_cue(engine, cue.id, cue.data.data(), cue.data.size());
  }
}

}  // namespace
}  // namespace twinrender

int main() {
  twinrender_engine* engine = nullptr;
  if (twinrender_engine_connect(&engine) != TWINRENDER_OK) {
    return 1;
  }
  twinrender::AuditRenderer renderer;
  twinrender_engine_report_ready(engine, TWINRENDER_ENGINE_CAN_RESET);
  twinrender_request request;
  for (twinrender_result result{}; (result = twinrender_engine_receive_request(engine, -1, &request)) >= 0;) {
    if (result != TWINRENDER_OK) {
      continue;
    }
    if (request.type == TWINRENDER_REQUEST_RENDER) {
      twinrender::render_request(engine, request, renderer);
    } else if (request.type == TWINRENDER_REQUEST_RESET) {
      static_cast<void>(renderer.reset_for_reuse());
    }
    twinrender_engine_complete_request(engine, 0);
  }
  twinrender_engine_destroy(engine);
}
