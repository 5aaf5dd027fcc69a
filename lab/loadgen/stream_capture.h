#pragma once

#include <filesystem>

#include "twinrender/stream_codec.h"

namespace twinrender {

/// Returns a view of codec whose decoders each append the frames that they decode to a new file, stream-N.bin, in
/// directory. For h264 that is an Annex B byte stream. codec must outlive the decoders, but the view need not. Existing
/// files keep their numbers. A decoder throws std::system_error if it cannot write.
[[nodiscard]] std::unique_ptr<StreamCodec> create_capturing_codec(StreamCodec& codec, std::filesystem::path directory);

}  // namespace twinrender
