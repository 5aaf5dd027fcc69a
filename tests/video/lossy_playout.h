// Plays a clip over a link that loses whole frames, in steps of one tick.
#pragma once

#include <functional>
#include <map>
#include <utility>

#include "video_clip.h"

namespace twinrender {

struct PlayoutSettings {
  api::Tick tick_count = 600;
  /// Feedback that the client sends after frame T arrives applies to frame T + round_trip_tick_count.
  api::Tick round_trip_tick_count = 1;
  /// A frame is displayed this many ticks after its first transmission would arrive.
  api::Tick slack_tick_count = 1;
  /// A lost frame is then sent once more, a round trip after a later frame has arrived.
  bool should_resend = false;
  EncoderControl control;
  /// Whether the link drops everything, in both directions, during a tick.
  std::function<bool(api::Tick)> is_lost;
};

struct PlayoutResult {
  std::size_t lost_frame_count = 0;
  std::size_t missed_refresh_count = 0;
  std::size_t keyframe_count = 0;
  std::size_t byte_count = 0;
  /// Frames that differ from the output of a decoder that lost nothing, or from a lossless codec's input.
  std::size_t wrong_frame_count = 0;
  api::Tick last_decoded_tick = 0;
  std::vector<VideoPacket> decoded_packets;
};

inline PlayoutResult play_clip(std::string_view codec_name, const VideoClip& clip, const PlayoutSettings& settings) {
  VideoStream stream(codec_name, clip.format);
  const std::unique_ptr<StreamDecoder> complete_decoder = stream.decoder_codec->create_decoder();
  PlayoutResult result;
  std::map<api::Tick, Bytes> expected_pictures;
  std::map<api::Tick, DecoderFeedback> feedback_by_arrival;
  std::multimap<api::Tick, VideoPacket> packets_by_arrival;
  std::map<api::Tick, VideoPacket> received_packets;
  std::vector<VideoPacket> lost_packets;
  std::size_t displayed_count = 0;
  for (api::Tick now = 1; now <= settings.tick_count; ++now) {
    stream.encoder->handle_feedback(feedback_by_arrival[now]);
    const EncoderInput input = clip.get_input(now, settings.control);
    const VideoPacket packet = stream.encode_frame(input);
    result.keyframe_count += packet.link.reference_tick == 0 ? 1 : 0;
    result.byte_count += packet.encoded.size();
    Bytes& expected = expected_pictures[now] = stream.picture;
    if (!complete_decoder->decode(packet.link, packet.encoded, expected) ||
        (stream.decoder_codec->is_lossless() && !std::ranges::equal(expected, input.frame))) {
      ++result.wrong_frame_count;
    }
    const bool is_lost = settings.is_lost(now);
    if (is_lost) {
      ++result.lost_frame_count;
      lost_packets.resize(lost_packets.size() + (settings.should_resend ? 1 : 0), packet);
    } else {
      for (VideoPacket& lost : std::exchange(lost_packets, {})) {
        packets_by_arrival.emplace(now + settings.round_trip_tick_count, std::move(lost));
      }
      received_packets[now] = packet;
      for (auto [entry, end] = packets_by_arrival.equal_range(now); entry != end; ++entry) {
        received_packets[entry->second.link.tick] = entry->second;
      }
    }
    stream.references.expire_through(now - std::min(now, settings.slack_tick_count + 1));
    std::erase_if(received_packets, [&](const auto& entry) {
      const DecodeResult outcome = stream.decode_packet(entry.second);
      if (outcome == DecodeResult::decoded) {
        result.wrong_frame_count += stream.picture == expected_pictures.at(entry.first) ? 0 : 1;
        result.decoded_packets.push_back(entry.second);
        displayed_count += now <= entry.first + settings.slack_tick_count ? 1 : 0;
      }
      return outcome != DecodeResult::deferred;
    });
    result.last_decoded_tick = stream.references.get_feedback().decoded_tick;
    expected_pictures.erase(expected_pictures.begin(), expected_pictures.upper_bound(result.last_decoded_tick));
    feedback_by_arrival[now + settings.round_trip_tick_count] =
        is_lost ? DecoderFeedback{} : stream.references.get_feedback();
  }
  result.missed_refresh_count = settings.tick_count - displayed_count;
  return result;
}

}  // namespace twinrender
