#pragma once

#include <cstdint>
#include <functional>

namespace twinrender {

/// Calls its argument once. A host with threads releases the client's lock meanwhile, so the argument touches nothing
/// that another call uses, and its caller keeps no pointer to a stream or an attempt across the call.
using UnlockedRunner = std::function<void(const std::function<void()>&)>;

/// What one step of the video work has done. A stream's first decode also creates its decoder.
enum class VideoStep : std::uint8_t { first_decode, decode, other };

/// The UnlockedRunner of a host that keeps its lock, or has none.
inline void run_in_place(const std::function<void()>& work) {
  work();
}

}  // namespace twinrender
