#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace twinrender {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using MutableByteView = std::span<std::uint8_t>;

namespace api {

/// Logical time in units of 1/60 s. Tick 0 precedes every log entry.
using Tick = std::uint64_t;

/// Nonzero, with the top bit clear. It is also the EntityId of the session's avatar.
using SessionId = std::uint64_t;

/// Position of an input in its session, starting at 1.
using InputSequence = std::uint64_t;

/// Identifies one render instance of a session, starting at 1. Every attach request takes a higher value.
using StreamEpoch = std::uint32_t;

/// Identifies a player across sessions. The game's backend chooses it, and a token names it. 0 means none.
using AccountId = std::uint64_t;

}  // namespace api

// The service itself gives these names to types that do not convert into each other.
#ifndef TWINRENDER_DISTINCT_INTEGERS
using api::AccountId;
using api::InputSequence;
using api::SessionId;
using api::StreamEpoch;
using api::Tick;
#endif

inline constexpr std::int64_t ticks_per_second = 60;
inline constexpr std::size_t input_payload_size_max = 128;

/// Head pose. It travels from client to edge, is never acknowledged and never changes logical state.
/// Angles are in units of 1/65536 turn.
struct ViewPose {
  std::uint16_t yaw = 0;   ///< Clockwise from north.
  std::int16_t pitch = 0;  ///< Positive upwards.
  std::int16_t roll = 0;
  std::uint16_t field_of_view = 16384;  ///< Horizontal.
  std::int16_t east_mm = 0;             ///< Head offset from the avatar.
  std::int16_t north_mm = 0;
  std::int16_t up_mm = 0;

  bool operator==(const ViewPose&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.yaw, self.pitch, self.roll, self.field_of_view, self.east_mm, self.north_mm, self.up_mm);
  }
};

/// Planar I420, followed by a full-resolution alpha plane if has_alpha. Rows have no padding.
/// Samples have full range (0 to 255) and encode sRGB with the BT.601 matrix, as in JPEG.
/// width and height are multiples of 8.
struct FrameFormat {
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  bool has_alpha = false;

  [[nodiscard]] constexpr std::size_t get_luma_size() const { return std::size_t{width} * height; }
  [[nodiscard]] constexpr std::size_t get_frame_size() const { return get_luma_size() * (has_alpha ? 5 : 3) / 2; }
  bool operator==(const FrameFormat&) const = default;
};

}  // namespace twinrender
