// Validates the C API's settings and converts them to the client's types.
#pragma once

#include <functional>

#include "client/api/client_settings.h"
#include "client/decoding/decoder.h"
#include "twinrender/client.h"

namespace twinrender {

/// The functions below throw it, and the C API returns its result.
struct ArgumentError {
  twinrender_result result;
};

[[nodiscard]] std::optional<FrameFormat> convert_frame_format(const twinrender_frame_format& format);
[[nodiscard]] bool are_valid_thresholds(const twinrender_gate_thresholds& thresholds);

[[nodiscard]] SessionCredentials parse_credentials(const char* text);
[[nodiscard]] ClientSettings convert_settings(const twinrender_settings& settings);
[[nodiscard]] std::unique_ptr<DecoderFactory> create_decoders(const twinrender_settings& settings,
                                                              const FrameFormat& format);
[[nodiscard]] std::function<TimePoint()> create_clock(const twinrender_settings& settings);

}  // namespace twinrender
