#include "video/h264/h264_encoder.h"

#include <wels/codec_api.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <string>
#include <utility>

#include "imaging/planes.h"
#include "video/chain_state.h"
#include "video/h264/slice_header.h"

namespace twinrender {
namespace {

/// OpenH264 supports exactly two long-term references. Index i is slot i + 1.
constexpr std::size_t long_term_count = 2;
constexpr unsigned long_term_interval_frame_count = 6;
/// OpenH264 marks no long-term reference in a frame that starts a chain, so only a reported loss ends a chain sooner.
constexpr Tick chain_tick_count_min = 3;
constexpr int finest_quantizer = 12;
constexpr int quantizer_max = 51;
/// An overflow raises the least quantizer, until the encoder is reopened this much later.
constexpr Tick coarse_tick_count = 5 * ticks_per_second;
/// A frame is too large if fewer than this many fit into a second of the bitrate.
constexpr int large_frames_per_s = 10;
constexpr std::uint32_t bitrate_kbit_per_s_min = 10;
constexpr std::uint32_t bitrate_kbit_per_s_max = 200'000;

/// The limits of a level, from table A-1 of H.264. At 60 frames per second, that on macroblocks implies the others.
struct Level {
  ELevelIdc id;
  int macroblocks_per_s_max;
  int bitrate_max;  ///< In bit/s.
};

/// A rise of the level needs a keyframe, so the levels whose bitrates a stream may well exceed are left out.
constexpr std::array<Level, 6> levels{{{LEVEL_3_1, 108'000, 14'000'000},
                                       {LEVEL_3_2, 216'000, 20'000'000},
                                       {LEVEL_4_2, 522'240, 50'000'000},
                                       {LEVEL_5_0, 589'824, 135'000'000},
                                       {LEVEL_5_1, 983'040, 240'000'000},
                                       {LEVEL_5_2, 2'073'600, 240'000'000}}};

/// Returns the lowest level that permits the stream, or else the highest.
const Level& choose_level(const FrameFormat& format, int bitrate) {
  const int height = format.height * (format.has_alpha ? 2 : 1);
  const int macroblocks_per_s = (format.width + 15) / 16 * ((height + 15) / 16) * ticks_per_second;
  return *std::find_if(levels.begin(), levels.end() - 1, [&](const Level& level) {
    return macroblocks_per_s <= level.macroblocks_per_s_max && bitrate <= level.bitrate_max;
  });
}

void check_result(int result, const char* operation) {
  if (result != 0) {
    throw std::runtime_error(std::string("OpenH264 failed in ") + operation + ": result=" + std::to_string(result));
  }
}

void configure_encoder(ISVCEncoder& encoder, const FrameFormat& format, int bitrate, int quantizer_min) {
  SEncParamExt parameters;
  check_result(encoder.GetDefaultParams(&parameters), "GetDefaultParams");
  parameters.iUsageType = CAMERA_VIDEO_REAL_TIME;
  parameters.iPicWidth = format.width;
  parameters.iPicHeight = format.height * (format.has_alpha ? 2 : 1);
  parameters.fMaxFrameRate = ticks_per_second;
  parameters.iRCMode = RC_BITRATE_MODE;
  parameters.iTargetBitrate = bitrate;
  parameters.iMinQp = quantizer_min;
  parameters.iMaxQp = quantizer_max;
  parameters.iMultipleThreadIdc = 1;
  parameters.eSpsPpsIdStrategy = CONSTANT_ID;
  // A skipped frame would be a freeze, and a keyframe that nobody requested a burst.
  parameters.bEnableFrameSkip = false;
  parameters.bEnableSceneChangeDetect = false;
  parameters.uiIntraPeriod = 0;
  parameters.bEnableBackgroundDetection = false;
  parameters.bEnableAdaptiveQuant = false;
  parameters.bEnableLongTermReference = true;
  parameters.iLTRRefNum = long_term_count;
  parameters.iLtrMarkPeriod = long_term_interval_frame_count;
  SSpatialLayerConfig& layer = parameters.sSpatialLayers[0];
  layer.iVideoWidth = parameters.iPicWidth;
  layer.iVideoHeight = parameters.iPicHeight;
  layer.fFrameRate = parameters.fMaxFrameRate;
  layer.iSpatialBitrate = bitrate;
  layer.uiProfileIdc = PRO_BASELINE;
  layer.uiLevelIdc = choose_level(format, bitrate).id;
  layer.bVideoSignalTypePresent = true;
  layer.uiVideoFormat = VF_UNDEF;
  layer.bFullRange = true;
  layer.bColorDescriptionPresent = true;
  layer.uiColorPrimaries = CP_BT709;
  layer.uiTransferCharacteristics = TRC_IEC61966_2_1;
  layer.uiColorMatrix = CM_SMPTE170M;
  check_result(encoder.InitializeExt(&parameters), "InitializeExt");
}

class H264Encoder final : public StreamEncoder {
 public:
  explicit H264Encoder(const FrameFormat& format)
      : format_(format), stacked_frame_(format.has_alpha ? 3 * format.get_luma_size() : 0, 128) {}

  EncodedFrame encode(const EncoderInput& input, MutableByteView encoded) override {
    set_bitrate(1000 * std::clamp(input.control.bitrate_kbit_per_s, bitrate_kbit_per_s_min, bitrate_kbit_per_s_max));
    if (quantizer_min_ > finest_quantizer && input.tick >= overflow_tick_ + coarse_tick_count) {
      quantizer_min_ = finest_quantizer;
      open_encoder();
    }
    report_marking();
    const bool starts_chain = request_reference(input.control);
    SSourcePicture picture = describe_picture(input.frame);
    picture.uiTimeStamp = input.tick * 1000 / ticks_per_second;
    SFrameBSInfo output = encode_picture(picture, input.tick);
    // After a still scene the quantizer is at its finest, and a new encoder takes far less for a cut.
    if (output.iFrameSizeInBytes > std::max(bitrate_ / 8 / large_frames_per_s, keyframe_size_ * 3 / 2) &&
        output.eFrameType != videoFrameTypeIDR) {
      open_encoder();
      output = encode_picture(picture, input.tick);
    }
    keyframe_size_ = output.eFrameType == videoFrameTypeIDR ? output.iFrameSizeInBytes : keyframe_size_;

    std::size_t size = 0;
    std::optional<SliceHeader> header;
    for (const SLayerBSInfo& layer : std::span(output.sLayerInfo).first(output.iLayerNum)) {
      const std::uint8_t* nal_unit = layer.pBsBuf;
      for (const int nal_size : std::span(layer.pNalLengthInByte, layer.iNalCount)) {
        check_result(size + nal_size > encoded.size() ? nal_size : 0, "fitting a NAL unit into the frame buffer");
        header = header_reader_.read_nal_unit({nal_unit, static_cast<std::size_t>(nal_size)});
        std::copy_n(nal_unit, nal_size, &encoded[size]);
        nal_unit += nal_size;
        size += nal_size;
      }
    }
    check_result(header ? 0 : output.eFrameType, "writing a slice");
    const FrameLink link = record_slice(input.tick, *header);
    chain_.add_frame(link, starts_chain || link.reference_tick == 0);
    return {link, size};
  }

  void handle_feedback(const DecoderFeedback& feedback) override { chain_.add_feedback(feedback); }

 private:
  struct PendingMarking {
    Tick tick = 0;
    std::uint32_t frame_number = 0;
  };

  void set_option(ENCODER_OPTION option, auto value) { check_result(encoder_->SetOption(option, &value), "SetOption"); }

  /// The next frame is a keyframe.
  void open_encoder() {
    ISVCEncoder* encoder = nullptr;
    check_result(WelsCreateSVCEncoder(&encoder), "WelsCreateSVCEncoder");
    encoder_.reset(encoder);
    pending_marking_.reset();
    set_option(ENCODER_OPTION_TRACE_LEVEL, int{WELS_LOG_QUIET});
    level_bitrate_max_ = choose_level(format_, bitrate_).bitrate_max;
    configure_encoder(*encoder_, format_, bitrate_, quantizer_min_);
  }

  SFrameBSInfo encode_picture(const SSourcePicture& picture, Tick tick) {
    SFrameBSInfo output{};
    // A frame that overflows OpenH264's output buffer, as noise at a fine quantizer does, closes the encoder.
    for (int result = 0; (result = encoder_->EncodeFrame(&picture, &output)) != 0; open_encoder()) {
      check_result(quantizer_min_ == quantizer_max ? result : 0, "EncodeFrame");
      quantizer_min_ = std::min(quantizer_min_ + 6, quantizer_max);
      overflow_tick_ = tick;
    }
    return output;
  }

  void set_bitrate(int bitrate) {
    const bool has_changed = std::exchange(bitrate_, bitrate) != bitrate;
    if (!encoder_ || bitrate > level_bitrate_max_) {
      open_encoder();
    } else if (has_changed) {
      set_option(ENCODER_OPTION_BITRATE, SBitrateInfo{SPATIAL_LAYER_ALL, bitrate});
    }
  }

  /// OpenH264 marks no further long-term reference until it learns the outcome of the last one.
  void report_marking() {
    if (!pending_marking_) {
      return;
    }
    const bool is_acknowledged = chain_.get_feedback().long_term_tick == pending_marking_->tick;
    if (is_acknowledged || chain_.is_long_term_frame_lost(pending_marking_->tick)) {
      set_option(ENCODER_LTR_MARKING_FEEDBACK,
                 SLTRMarkingFeedback{is_acknowledged ? LTR_MARKING_SUCCESS : LTR_MARKING_FAILED, idr_picture_id_,
                                     static_cast<int>(pending_marking_->frame_number), 0});
      pending_marking_.reset();
    }
  }

  /// Returns whether the next frame starts a chain.
  bool request_reference(const EncoderControl& control) {
    const DecoderFeedback& feedback = chain_.get_feedback();
    const Tick previous_tick = chain_.get_previous_tick();
    const bool is_overdue = previous_tick - feedback.decoded_tick > control.unacknowledged_tick_count_max &&
                            previous_tick - chain_.get_chain_start_tick() >= chain_tick_count_min;
    // OpenH264 assumes that every keyframe arrives.
    const Tick keyframe_tick = chain_.get_keyframe_tick();
    // Android's libavc fails for good after a loss across a wraparound of frame_num, which comes every 9 minutes.
    if (chain_.needs_keyframe() || has_last_frame_number_ ||
        (feedback.decoded_tick < keyframe_tick && feedback.blocked_tick > keyframe_tick)) {
      check_result(encoder_->ForceIntraFrame(true), "ForceIntraFrame");
    } else if (chain_.is_chain_broken() || is_overdue) {
      // A current frame number of -1 selects the newest acknowledged long-term reference, and invalidates none.
      set_option(ENCODER_LTR_RECOVERY_REQUEST, SLTRRecoverRequest{LTR_RECOVERY_REQUEST, idr_picture_id_, 0, -1, 0});
    } else {
      return false;
    }
    return true;
  }

  SSourcePicture describe_picture(ByteView frame) {
    const int width = format_.width;
    const int height = format_.height * (format_.has_alpha ? 2 : 1);
    if (format_.has_alpha) {
      const std::size_t luma_size = format_.get_luma_size();
      const ByteView chroma = get_chroma_planes(format_, frame);
      std::ranges::copy(frame.first(luma_size), stacked_frame_.begin());
      std::ranges::copy(get_alpha_plane(format_, frame), &stacked_frame_[luma_size]);
      std::ranges::copy(chroma.first(luma_size / 4), &stacked_frame_[2 * luma_size]);
      std::ranges::copy(chroma.last(luma_size / 4), &stacked_frame_[5 * luma_size / 2]);
      frame = stacked_frame_;
    }
    auto* luma = const_cast<std::uint8_t*>(frame.data());  // OpenH264 only reads it.
    return {.iColorFormat = videoFormatI420,
            .iStride = {width, width / 2, width / 2},
            .pData = {luma, luma + width * height, luma + width * height * 5 / 4},
            .iPicWidth = width,
            .iPicHeight = height};
  }

  FrameLink record_slice(Tick tick, const SliceHeader& header) {
    FrameLink link{tick, chain_.get_previous_tick(), chain_.get_previous_tick()};
    has_last_frame_number_ = header.has_last_frame_number;
    if (header.idr_picture_id) {
      idr_picture_id_ = *header.idr_picture_id;
      pending_marking_.reset();
      link.reference_tick = 0;
    } else if (header.reference_long_term_index) {
      link.reference_tick = marking_ticks_.at(*header.reference_long_term_index);
    }
    if (header.marking) {
      marking_ticks_.at(header.marking->index) = tick;
      link.slot_index = header.marking->index + 1;
      if (!header.idr_picture_id) {
        pending_marking_ = {tick, header.marking->frame_number};
      }
    }
    return link;
  }

  FrameFormat format_;
  Bytes stacked_frame_;
  std::unique_ptr<ISVCEncoder, decltype(&WelsDestroySVCEncoder)> encoder_{nullptr, WelsDestroySVCEncoder};
  int bitrate_ = 0;  ///< In bit/s.
  int level_bitrate_max_ = 0;
  bool has_last_frame_number_ = false;
  int quantizer_min_ = finest_quantizer;
  Tick overflow_tick_ = 0;
  int keyframe_size_ = 0;
  SliceHeaderReader header_reader_;
  ChainState chain_;
  std::uint32_t idr_picture_id_ = 0;
  /// By long-term index. A decoder has a long-term reference once it has decoded the frame that marked it.
  std::array<Tick, long_term_count> marking_ticks_{};
  std::optional<PendingMarking> pending_marking_;
};

}  // namespace

std::unique_ptr<StreamEncoder> create_h264_encoder(const FrameFormat& format) {
  return std::make_unique<H264Encoder>(format);
}

}  // namespace twinrender
