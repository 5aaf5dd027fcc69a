#pragma once

#include <string>
#include <string_view>

#include "twinrender/types.h"

namespace twinrender {

/// A group of related parsers. A finding is a crash, a sanitizer report, a timeout or an exception from run_input.
struct FuzzTarget {
  std::string_view name;
  /// Returns whether the code under test accepted all of input, as it must for the first seed.
  bool (*run_input)(ByteView input);
  std::vector<Bytes> (*create_seeds)();
};

[[nodiscard]] std::vector<FuzzTarget> list_network_targets();
[[nodiscard]] std::vector<FuzzTarget> list_decoder_targets();
[[nodiscard]] std::vector<FuzzTarget> list_game_targets();
[[nodiscard]] std::vector<FuzzTarget> list_storage_targets();
[[nodiscard]] std::vector<FuzzTarget> list_state_targets();
[[nodiscard]] std::vector<FuzzTarget> list_file_targets();
[[nodiscard]] std::vector<FuzzTarget> list_connection_targets();
[[nodiscard]] std::vector<FuzzTarget> list_admin_targets();
[[nodiscard]] std::vector<FuzzTarget> list_backend_targets();
[[nodiscard]] std::vector<FuzzTarget> list_video_targets();
[[nodiscard]] std::vector<FuzzTarget> list_gateway_targets();

[[nodiscard]] inline std::vector<FuzzTarget> list_fuzz_targets() {
  std::vector<FuzzTarget> targets;
  for (const auto& group : {list_network_targets(), list_decoder_targets(), list_game_targets(), list_storage_targets(),
                            list_state_targets(), list_file_targets(), list_connection_targets(), list_admin_targets(),
                            list_backend_targets(), list_video_targets(), list_gateway_targets()}) {
    targets.insert(targets.end(), group.begin(), group.end());
  }
  return targets;
}

[[nodiscard]] inline std::string convert_to_text(ByteView input) {
  return {input.begin(), input.end()};
}

[[nodiscard]] inline Bytes convert_to_bytes(std::string_view text) {
  return {text.begin(), text.end()};
}

/// Returns false if parse throws Error, the documented way in which it rejects its input.
template <typename Error>
bool try_parse(const auto& parse) {
  try {
    parse();
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace twinrender
