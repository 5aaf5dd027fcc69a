// The edge's side of a renderer that runs in a process of its own. See docs/engines.md.
#pragma once

#include "twinrender/game.h"

namespace twinrender {

struct EngineProcessSettings {
  /// The program, which is searched in PATH unless it has a slash, and its arguments. It inherits the environment.
  std::vector<std::string> command;
  /// From the start until twinrender_engine_report_ready(). It also applies to a reset.
  std::chrono::milliseconds load_timeout{60'000};
  /// For which an engine with incomplete requests may complete none.
  std::chrono::milliseconds request_timeout{2000};
  /// The RLIMIT_DATA of each of the engine's processes, or 0 to inherit the edge's.
  std::uint64_t memory_bytes_max = 0;
  /// Passes the engine's standard output and error to the edge's. That shows all of it, but breaks the edge's log of
  /// JSON lines, so it is for development. Otherwise only a failure's message quotes the end of the output.
  bool should_forward_output = false;
};

/// For Game::create_async_renderer(). Starts an engine process and waits until it is ready. Throws std::runtime_error
/// if it cannot start, exits or times out, and std::invalid_argument if settings are invalid.
[[nodiscard]] std::unique_ptr<AsyncRenderer> create_engine_renderer(const EngineProcessSettings& settings,
                                                                    const GameProfile& profile,
                                                                    RendererListener& listener);

}  // namespace twinrender
