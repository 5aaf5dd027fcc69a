#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "imaging/rgb_image.h"
#include "imaging/similarity.h"

namespace twinrender {

/// An owning copy of one refresh of a handover. An absent frame is empty.
struct HandoverPictureRow {
  Tick tick = 0;
  Bytes source;
  Bytes twin;
  Bytes displayed;
  std::optional<SimilarityScores> scores;
  std::uint32_t matched_frame_count = 0;
  bool has_switched = false;
};

/// Returns a contact sheet of the source, twin and displayed frames at selected ticks, with their scores. rows are the
/// refreshes of one handover in tick order. Throws std::runtime_error if rows is empty.
[[nodiscard]] RgbImage render_handover_picture(const FrameFormat& format, std::span<const HandoverPictureRow> rows,
                                               std::string_view caption);

/// Writes that contact sheet as a PNG file. Throws std::runtime_error if rows is empty or path cannot be written.
void write_handover_picture(const std::filesystem::path& path, const FrameFormat& format,
                            std::span<const HandoverPictureRow> rows, std::string_view caption);

}  // namespace twinrender
