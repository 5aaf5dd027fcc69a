#pragma once

#include <filesystem>

#include "determinism/frame_difference.h"
#include "scenario/scenario.h"
#include "twinrender/game.h"

namespace twinrender {

struct TickChecksums {
  std::uint64_t inputs = 0;
  std::uint64_t state = 0;
  std::uint64_t frames = 0;  ///< Omits the frames with a cosmetic mask, which may differ from run to run.

  bool operator==(const TickChecksums&) const = default;
};

/// Index i holds tick i + 1.
using ChecksumList = std::vector<TickChecksums>;

struct Divergence {
  Tick tick = 0;
  std::string_view part;  ///< The first of "inputs", "state" and "frames" that differs; each causes the next.

  bool operator==(const Divergence&) const = default;
};

/// What a run plays. Each of the game's rules from rules_version_min to rules_version has its own world, and a further
/// world migrates from the first to the last halfway.
struct GameVersions {
  std::uint32_t rules_version_min = 1;
  std::uint32_t rules_version = 1;
  std::uint32_t content_version = 1;

  bool operator==(const GameVersions&) const = default;
};

struct DeterminismResult {
  GameVersions versions;
  ChecksumList checksums;  ///< Of the first replica. It ends soon after a divergence.
  std::optional<Divergence> divergence;
  std::optional<FrameDifference> frame_difference;  ///< Set if the divergence is in "frames".
  bool has_cosmetic_masks = false;
  std::vector<std::string_view> uncalled_function_names;  ///< Of the newest rules.
};

/// Plays scenario on two replicas of the game, which render the first rendered_player_count players. The default
/// versions are the game's newest, and its oldest rules.
/// Throws InputError if the game lacks one of versions, a renderer or a migration fails, or a payload is too large.
[[nodiscard]] DeterminismResult check_determinism(const Game& game, const Scenario& scenario,
                                                  std::size_t rendered_player_count,
                                                  std::optional<GameVersions> versions = std::nullopt);
/// Compares the ticks that both lists hold.
[[nodiscard]] std::optional<Divergence> find_divergence(const ChecksumList& first, const ChecksumList& second);

/// These throw InputError with the path and cause.
void write_checksums(const ChecksumList& checksums, const std::filesystem::path& path,
                     const GameVersions& versions = {});
[[nodiscard]] GameVersions read_game_versions(const std::filesystem::path& path);
[[nodiscard]] ChecksumList read_checksums(const std::filesystem::path& path);

}  // namespace twinrender
