// The handle of the C API, and the steps that all of its functions share.
#pragma once

#include <absl/functional/function_ref.h>

#include <system_error>

#include "sdk/client_core.h"
#include "sdk/settings_conversion.h"

/// A host of one ClientCore. Its destructor closes the session.
// NOLINTNEXTLINE(readability-identifier-naming): the C header names it.
struct twinrender_client {
  twinrender_client(const twinrender_settings& settings, const twinrender::DecoderFactory& decoders)
      : frame_size(twinrender_get_frame_size(settings.frame_format)),
        has_surfaces(decoders.get_properties().has_surfaces),
        should_decode_in_get_frame(settings.decode_frame != nullptr) {}
  twinrender_client(const twinrender_client&) = delete;
  twinrender_client& operator=(const twinrender_client&) = delete;
  virtual ~twinrender_client() = default;

  /// Returns operation(core), called while nothing else uses the core.
  virtual twinrender_result access_core(absl::FunctionRef<twinrender_result(twinrender::ClientCore&)> operation) = 0;

  const std::size_t frame_size;
  const bool has_surfaces;
  /// Only twinrender_client_get_frame() may call twinrender_settings::decode_frame, so it does the video work.
  const bool should_decode_in_get_frame;
  /// Of the last handover that the application has polled. Use it only inside access_core().
  std::optional<twinrender::GateFailure> gate_failure;
};

namespace twinrender {

/// A display time or a sample time further from now than this was read from another clock.
inline constexpr Duration time_offset_max = 1s;

/// Converts between ViewPose and twinrender_pose.
template <typename Pose>
Pose convert_pose(const auto& pose) {
  return {pose.yaw, pose.pitch, pose.roll, pose.field_of_view, pose.east_mm, pose.north_mm, pose.up_mm};
}

twinrender_result catch_errors(const auto& operation) noexcept {
  try {
    return operation();
  } catch (const ArgumentError& error) {
    return error.result;
  } catch (const std::system_error&) {
    return TWINRENDER_ERROR_SYSTEM;
  } catch (const std::bad_alloc&) {
    return TWINRENDER_ERROR_SYSTEM;
  } catch (...) {
    return TWINRENDER_ERROR_INTERNAL;
  }
}

/// Returns operation(client, now), or else throws the failure of handle.
twinrender_result run_client_operation(twinrender_client& handle, const auto& operation) {
  return handle.access_core([&](ClientCore& core) { return core.run_operation(operation); });
}

twinrender_result call_client(twinrender_client* handle, bool are_arguments_valid, const auto& operation) noexcept {
  return handle != nullptr && are_arguments_valid
             ? catch_errors([&] { return run_client_operation(*handle, operation); })
             : TWINRENDER_ERROR_INVALID_ARGUMENT;
}

/// create_handle takes the ClientSettings and returns a std::unique_ptr.
twinrender_result connect_client(const twinrender_settings* settings, twinrender_client** client,
                                 const auto& create_handle) noexcept {
  if (client != nullptr) {
    *client = nullptr;
  }
  if (settings == nullptr || client == nullptr) {
    return TWINRENDER_ERROR_INVALID_ARGUMENT;
  }
  return catch_errors([&] {
    *client = create_handle(convert_settings(*settings)).release();
    return TWINRENDER_OK;
  });
}

}  // namespace twinrender
