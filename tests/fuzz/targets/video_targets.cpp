#include "client/decoding/synchronous_decoder.h"
#include "client/gate/frame_comparison.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/shard_record.h"
#include "video/frame_signature.h"
#include "video/h264/slice_header.h"
#include "video/video_clip.h"

namespace twinrender {
namespace {

constexpr FrameFormat format{40, 24, true};
/// A record is the distances to the previous frame and to the reference, the slot, a 16-bit size and an encoded frame.
constexpr std::size_t record_header_size = 5;

bool decode_records(std::string_view codec_name, ByteView input) {
  VideoStream stream(codec_name, format);
  bool is_accepted = !input.empty();
  for (api::Tick tick = 1; input.size() >= record_header_size; ++tick) {
    const FrameLink link{tick, tick - input[0], tick - input[1], input[2]};
    const std::size_t size = std::min<std::size_t>(input[3] | input[4] << 8U, input.size() - record_header_size);
    const ByteView encoded = input.subspan(record_header_size, size);
    stream.references.expire_through(tick - 1);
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

/// input is a sequence of shards. They are assembled, decoded and compared as a client does.
bool receive_shards(ByteView input) {
  SynchronousDecoderFactory decoders(create_stream_codec("inter", format));
  FrameBuffer buffer(2 * block_data_shard_count_max * shard_size_max);
  DecodeQueue queue(decoders, format.get_frame_size());
  WireReader reader(input);
  Tick tick = 0;
  while (!reader.get_remainder().empty()) {
    ShardRecord record;
    reader(record);
    const FrameShard& shard = record.shard;
    if (std::optional<AssembledFrame> assembled = reader.is_valid() ? buffer.add_shard({}, shard) : std::nullopt) {
      tick = shard.tick;
      queue.add_frame(std::move(assembled->frame));
      queue.expire_through(subtract_saturated(tick, 3));
      queue.discard_through(subtract_saturated(tick, 3));
    }
    while (queue.has_work()) {
      queue.decode_next_frame({}, run_in_place);
    }
    buffer.discard_through(queue.get_feedback().decoded_tick);
  }
  const DecodedFramePointer frame = queue.find_frame(0, tick);
  return reader.is_valid() && frame && compare_pair({format, SignatureThresholds{}}, *frame, *frame, true).is_match;
}

std::vector<Bytes> create_shard_sequences() {
  std::vector<Bytes> seeds;
  for (const std::size_t first_index : {0, 1}) {
    VideoStream stream("inter", format);
    Bytes frame(format.get_frame_size());
    WireWriter writer(seeds.emplace_back());
    for (api::Tick tick = 1; tick <= 4; ++tick) {
      frame[tick * 50] = 200;
      const auto [link, encoded] = stream.transmit_frame({tick, {}, frame, {}});
      const FrameHeader header{.tick = tick,
                               .state_tick = tick,
                               .previous_tick = link.previous_tick,
                               .reference_tick = link.reference_tick,
                               .slot_index = link.slot_index};
      Bytes payload;
      WireWriter{payload}(header, StreamStatus{}, compute_signature(format, frame));
      payload.insert(payload.end(), encoded.begin(), encoded.end());
      const auto payload_size = static_cast<std::uint32_t>(payload.size());
      const ShardLayout layout = get_shard_layout(payload_size, shard_size_max);
      payload.resize(layout.get_padded_size() + layout.shard_size);
      const MutableByteView shards = payload;
      encode_parity(layout, shards.first(layout.get_padded_size()), layout.data_count, shards.last(layout.shard_size));
      for (std::size_t index = first_index; index < first_index + layout.data_count; ++index) {
        writer(ShardRecord{{tick, payload_size, static_cast<std::uint8_t>(index), 0,
                            shards.subspan(index * layout.shard_size, layout.shard_size)}});
      }
    }
  }
  return seeds;
}

/// input is the source's signature, the twin's, and the start of the twin's picture.
bool compare_signed_frames(ByteView input) {
  DecodedFrame source{.pixels = AlignedBytes(format.get_frame_size(), 100)};
  DecodedFrame twin = source;
  WireReader reader(input);
  reader(source.signature, twin.signature);
  std::copy_n(reader.get_remainder().begin(), std::min(reader.get_remainder().size(), twin.pixels.size()),
              twin.pixels.begin());
  std::ignore = compare_signatures(format, source.signature, twin.signature);
  ComparisonResult result = compare_pair({format, SignatureThresholds{}}, source, twin, true);
  if (result.transition) {
    result.transition->measure_flicker(1, twin.pixels);
  }
  return result.transition.has_value();
}

std::vector<Bytes> create_signed_frames() {
  const Bytes frame(format.get_frame_size(), 100);
  Bytes seed;
  WireWriter{seed}(compute_signature(format, frame), compute_signature(format, frame));
  seed.insert(seed.end(), frame.begin(), frame.end());
  return {seed};
}

/// input is an H.264 byte stream.
bool read_slice_headers(ByteView input) {
  constexpr std::array<std::uint8_t, 4> start_code{0, 0, 0, 1};
  SliceHeaderReader reader;
  bool has_slice = false;
  while (!input.empty()) {
    const std::size_t size = std::ranges::search(input.subspan(1), start_code).begin() - input.begin();
    // The error ends only the instance.
    try_parse<std::runtime_error>([&] { has_slice |= reader.read_nal_unit(input.first(size)).has_value(); });
    input = input.subspan(size);
  }
  return has_slice;
}

std::vector<Bytes> create_byte_streams() {
  VideoStream stream("h264", format);
  Bytes seed;
  for (api::Tick tick = 1; tick <= 10; ++tick) {
    const Bytes frame(format.get_frame_size(), tick);
    const auto [link, encoded] = stream.transmit_frame({tick, {}, frame, {20}});
    seed.insert(seed.end(), encoded.begin(), encoded.end());
  }
  return {seed};
}

}  // namespace

std::vector<FuzzTarget> list_video_targets() {
  return {
      {"frames", receive_shards, create_shard_sequences},
      {"signatures", compare_signed_frames, create_signed_frames},
      {"slice_header", read_slice_headers, create_byte_streams},
      {"inter", [](ByteView input) { return decode_records("inter", input); }, [] { return create_records("inter"); }},
      {"h264", [](ByteView input) { return decode_records("h264", input); }, [] { return create_records("h264"); }}};
}

}  // namespace twinrender
