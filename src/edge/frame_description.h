// What the first and the second rendering of a tick have in common.
#pragma once

#include "edge/edge_view.h"
#include "protocol/stream_messages.h"
#include "twinrender/renderer.h"

namespace twinrender {

/// Returns the scene without its entities. session belongs to state.
[[nodiscard]] inline Scene create_scene(Tick tick, const StateAtTick& state, const SessionView& session,
                                        const ViewPose& pose) {
  Scene scene{.tick = tick,
              .state_tick = state.state_tick,
              .pose = pose,
              .avatar = &session.avatar,
              .content_version = state.version->get_content_version()};
  session.add_account(scene);
  return scene;
}

[[nodiscard]] inline FrameHeader create_header(const Scene& scene, std::uint64_t state_hash, const SessionView& session,
                                               const PoseSample& pose) {
  FrameHeader header{scene.tick, scene.state_tick, state_hash, session.input_sequence, session.input_digest, pose};
  header.is_session_resumed = session.incarnation_start.is_resumption();
  header.is_second_rendering = scene.is_second_rendering;
  return header;
}

}  // namespace twinrender
