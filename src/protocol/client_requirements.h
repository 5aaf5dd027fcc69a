#pragma once

#include <string>

#include "twinrender/game.h"

namespace twinrender {

inline constexpr std::size_t codec_name_size_max = 1024;

/// The settings that a client needs for an edge.
struct ClientRequirements {
  std::uint64_t compatibility_id_min = 0;
  std::uint64_t compatibility_id_max = 0;
  FrameFormat frame_format;
  std::string codec_name;

  /// profile has the edge's frame format. An empty codec_name selects the profile's default.
  static ClientRequirements create(const GameProfile& profile, const std::string& codec_name) {
    return {get_compatibility_id_min(profile), profile.compatibility_id, profile.frame_format,
            codec_name.empty() ? profile.default_codec_name : codec_name};
  }
  static std::uint64_t get_compatibility_id_min(const GameProfile& profile) {
    return profile.compatibility_id_min != 0 ? profile.compatibility_id_min : profile.compatibility_id;
  }

  /// Returns whether the edge serves the newest client of an edge with the requirements other.
  [[nodiscard]] bool accepts_client(const ClientRequirements& other) const {
    return compatibility_id_min <= other.compatibility_id_max && other.compatibility_id_max <= compatibility_id_max &&
           frame_format == other.frame_format && codec_name == other.codec_name;
  }

  bool operator==(const ClientRequirements&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.compatibility_id_min, self.compatibility_id_max, self.frame_format.width, self.frame_format.height,
          self.frame_format.has_alpha, self.codec_name);
  }
};

}  // namespace twinrender
