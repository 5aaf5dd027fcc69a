#pragma once

#include "client/client_settings.h"
#include "client/input_queue.h"
#include "client/link_estimator.h"
#include "client/presentation_timeline.h"
#include "twinrender/game.h"

namespace twinrender {

/// The session state that outlasts every stream.
struct ClientContext {
  ClientContext(ClientSettings client_settings, FrameCodec& frame_codec, DatagramSender& datagram_sender,
                RandomSource& random_source)
      : settings(std::move(client_settings)),
        codec(frame_codec),
        sender(datagram_sender),
        random(random_source),
        timeline(settings.refresh_interval),
        link(settings.tuning),
        selector(settings.tuning.selection_policy, settings.sites, random.draw<std::uint64_t>()) {}

  ClientSettings settings;
  FrameCodec& codec;
  DatagramSender& sender;
  RandomSource& random;
  PresentationTimeline timeline;
  LinkEstimator link;
  InputQueue inputs;
  EventQueue events;
  SiteSelector selector;
  /// An instance has shown that the session is open, so no later request may open it again.
  bool is_session_open = false;
  std::uint32_t last_handshake_tag = 0;

  /// Scratch buffers, so that a datagram allocates nothing.
  Bytes plaintext;
  Bytes datagram;
};

}  // namespace twinrender
