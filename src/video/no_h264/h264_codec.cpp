// Replaces h264/ in a build without OpenH264.
#include <stdexcept>

#include "video/h264/h264_codec.h"

namespace twinrender {

std::unique_ptr<StreamCodec> create_h264_codec(const FrameFormat& /*format*/) {
  throw std::invalid_argument("the codec \"h264\" needs a build with TWINRENDER_USE_OPENH264");
}

}  // namespace twinrender
