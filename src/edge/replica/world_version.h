#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "protocol/commands.h"
#include "twinrender/game.h"

namespace twinrender {

/// A session with at least one instance on this edge, as of one tick.
struct SessionView {
  /// The live instances on this edge.
  absl::InlinedVector<StreamEpoch, 2> epochs;
  /// The edge computes these two from the inputs in the feed, starting from the session's snapshot.
  InputSequence input_sequence = 0;
  std::uint32_t input_digest = 0;
  /// The ticks of the last inputs, ending with input_sequence, which the client has not confirmed.
  absl::InlinedVector<Tick, 4> unconfirmed_ticks;
  Entity avatar;
};

/// An instance's scratch state for visibility queries. It affects their speed, never their result.
struct VisibilityCache {};

/// The part of the committed world that this edge's sessions can see, at one tick. It is immutable, so worker threads
/// share it without locks.
class WorldVersion {
 public:
  [[nodiscard]] Tick get_tick() const;
  /// Returns the tick of the preceding log entry. The ticks between the two are committed and empty.
  [[nodiscard]] Tick get_previous_tick() const;
  [[nodiscard]] const SessionView* find_session(SessionId session_id) const;
  /// Returns every live instance on this edge, in ascending order.
  [[nodiscard]] std::vector<std::pair<SessionId, StreamEpoch>> list_instances() const;

  /// Replaces entities with the nearest ones in view range, by stored position with ties broken by id, in unspecified
  /// order and without the avatar. Returns the state hash, which covers the session's inputs and every cell in view
  /// range and not the tick. Both depend only on logical state.
  std::uint64_t collect_visible_entities(const SessionView& session, VisibilityCache& cache,
                                         std::vector<const Entity*>& entities) const;
};

using WorldVersionPointer = std::shared_ptr<const WorldVersion>;

}  // namespace twinrender
