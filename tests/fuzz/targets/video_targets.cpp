#include "fuzz/fuzz_target.h"
#include "video/frame_signature.h"
#include "video/video_clip.h"

namespace twinrender {
namespace {

constexpr FrameFormat format{40, 24, true};
/// A record is the distances to the previous frame and to the reference, the slot, a 16-bit size and an encoded frame.
constexpr std::size_t record_header_size = 5;

bool decode_records(std::string_view codec_name, ByteView input) {
  VideoStream stream(codec_name, format);
  const Bytes signature = compute_signature(format, stream.picture);
  std::ignore = compare_signatures(format, signature, input.first(std::min(input.size(), signature.size())));
  bool is_accepted = !input.empty();
  for (api::Tick tick = 1; input.size() >= record_header_size; ++tick) {
    const FrameLink link{tick, tick - input[0], tick - input[1], input[2]};
    const std::size_t size = std::min<std::size_t>(input[3] | input[4] << 8U, input.size() - record_header_size);
    const ByteView encoded = input.subspan(record_header_size, size);
    stream.decoder.expire_through(tick - 1);
    is_accepted &= stream.decode_packet({link, Bytes(encoded.begin(), encoded.end())}) == DecodeResult::decoded;
    input = input.subspan(record_header_size + size);
  }
  return is_accepted && input.empty();
}

std::vector<Bytes> create_records(std::string_view codec_name) {
  VideoStream stream(codec_name, format);
  Bytes frame(format.get_frame_size());
  Bytes records;
  for (api::Tick tick = 1; tick <= 10; ++tick) {
    for (std::size_t index = 0; index < frame.size(); ++index) {
      frame[index] = (index % format.width + tick) / 8 * 40 + tick / 3;
    }
    const ViewPose pose{.yaw = static_cast<std::uint16_t>(400 * tick)};
    const auto [link, encoded] = stream.transmit_frame({tick, pose, frame, {20}});
    for (const std::size_t value : {tick - link.previous_tick, tick - link.reference_tick, std::size_t{link.slot_index},
                                    encoded.size(), encoded.size() >> 8U}) {
      records.push_back(value);
    }
    records.insert(records.end(), encoded.begin(), encoded.end());
  }
  return {records};
}

}  // namespace

std::vector<FuzzTarget> list_video_targets() {
  return {
      {"inter", [](ByteView input) { return decode_records("inter", input); }, [] { return create_records("inter"); }},
      {"h264", [](ByteView input) { return decode_records("h264", input); }, [] { return create_records("h264"); }}};
}

}  // namespace twinrender
