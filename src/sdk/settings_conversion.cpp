#include "sdk/settings_conversion.h"

#include <charconv>

#include "client/decoding/synchronous_decoder.h"
#include "protocol/erasure_code.h"
#include "protocol/errors.h"
#include "protocol/stream_messages.h"
#include "protocol/wire.h"
#include "runtime/address_text.h"
#include "twinrender/codecs.h"

namespace twinrender {
namespace {

constexpr std::uint32_t frame_dimension_max = 4096;

void check_argument(bool condition, twinrender_result result) {
  if (!condition) {
    throw ArgumentError{result};
  }
}

Address convert_site_address(std::string_view text) {
  try {
    const Address address = parse_numeric_address(text);
    check_argument(address.port != 0, TWINRENDER_ERROR_INVALID_SITE);
    return address;
  } catch (const InputError&) {
    throw ArgumentError{TWINRENDER_ERROR_INVALID_SITE};
  }
}

SiteList convert_sites(const twinrender_settings& settings) {
  check_argument(settings.sites != nullptr && settings.site_count > 0, TWINRENDER_ERROR_INVALID_SITE);
  SiteList sites;
  for (const twinrender_site& site : std::span(settings.sites, settings.site_count)) {
    check_argument(site.id != nullptr && site.address != nullptr, TWINRENDER_ERROR_INVALID_SITE);
    SiteDescriptor descriptor{site.id, {site.latitude, site.longitude}, convert_site_address(site.address)};
    check_argument(!descriptor.id.empty() && descriptor.id.size() <= site_id_size_max &&
                       is_valid_position(descriptor.position) &&
                       std::ranges::count(sites, descriptor.id, &SiteDescriptor::id) == 0,
                   TWINRENDER_ERROR_INVALID_SITE);
    sites.push_back(std::move(descriptor));
  }
  return sites;
}

class CallbackDecoder final : public FrameCodec {
 public:
  explicit CallbackDecoder(const twinrender_settings& settings)
      : decode_frame_(settings.decode_frame), user_data_(settings.user_data) {}

  [[nodiscard]] std::size_t get_encoded_size_max() const override { return frame_payload_size_max; }
  std::size_t encode(ByteView /*frame*/, MutableByteView /*encoded*/) override {
    throw InvariantError("a client does not encode");
  }
  bool decode(ByteView encoded, MutableByteView frame) override {
    return decode_frame_(user_data_, encoded.data(), encoded.size(), frame.data(), frame.size());
  }

 private:
  decltype(twinrender_settings::decode_frame) decode_frame_;
  void* user_data_;
};

}  // namespace

std::optional<FrameFormat> convert_frame_format(const twinrender_frame_format& format) {
  const auto is_valid = [](std::uint32_t size) { return size > 0 && size <= frame_dimension_max && size % 8 == 0; };
  return is_valid(format.width) && is_valid(format.height)
             ? std::optional(FrameFormat{format.width, format.height, format.has_alpha})
             : std::nullopt;
}

bool are_valid_thresholds(const twinrender_gate_thresholds& thresholds) {
  const std::array differences{thresholds.mean_luma_difference_max, thresholds.block_luma_difference_max,
                               thresholds.block_chroma_difference_max, thresholds.cell_luma_difference_max,
                               thresholds.cell_chroma_difference_max};
  return std::ranges::all_of(differences, [](float difference) { return difference >= 0 && difference <= 255; }) &&
         std::abs(thresholds.window_ssim_min) <= 1 && thresholds.detail_ratio_max >= 1 &&
         thresholds.detail_ratio_max <= 1000;
}

SessionCredentials parse_credentials(const char* text) {
  check_argument(text != nullptr, TWINRENDER_ERROR_INVALID_CREDENTIALS);
  std::string_view digits = text;
  digits = digits.substr(0, digits.find_last_not_of(" \r\n") + 1);
  const std::size_t base_size = encode_message(SessionCredentials{}).size();
  check_argument(digits.size() == 2 * base_size || digits.size() == 2 * (base_size + sizeof(AccountProof)),
                 TWINRENDER_ERROR_INVALID_CREDENTIALS);
  Bytes bytes(digits.size() / 2);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const char* pair = &digits[2 * index];
    check_argument(std::from_chars(pair, pair + 2, bytes[index], 16).ptr == pair + 2,
                   TWINRENDER_ERROR_INVALID_CREDENTIALS);
  }
  SessionCredentials credentials = decode_message<SessionCredentials>(bytes).value();
  credentials.account = decode_message<AccountProof>(ByteView(bytes).subspan(base_size));
  return credentials;
}

ClientSettings convert_settings(const twinrender_settings& settings) {
  const std::optional<FrameFormat> format = convert_frame_format(settings.frame_format);
  check_argument(format.has_value(), TWINRENDER_ERROR_INVALID_FRAME_FORMAT);
  check_argument(settings.join_payload != nullptr || settings.join_payload_size == 0,
                 TWINRENDER_ERROR_INVALID_ARGUMENT);
  check_argument(settings.join_payload_size <= input_payload_size_max, TWINRENDER_ERROR_PAYLOAD_TOO_LARGE);
  return {.credentials = parse_credentials(settings.credentials),
          .sites = std::make_shared<SiteList>(convert_sites(settings)),
          .join_payload = {settings.join_payload, settings.join_payload + settings.join_payload_size},
          .compatibility_id = settings.compatibility_id,
          .frame_format = *format,
          .codec_name = settings.codec != nullptr ? settings.codec : "",
          .read_unix_time_s = [] { return std::time(nullptr); }};
}

std::unique_ptr<DecoderFactory> create_decoders(const twinrender_settings& settings, const FrameFormat& format) {
  check_argument((settings.codec == nullptr) != (settings.decode_frame == nullptr), TWINRENDER_ERROR_INVALID_CODEC);
  try {
    return std::make_unique<SynchronousDecoderFactory>(
        settings.codec != nullptr ? create_stream_codec(settings.codec, format)
                                  : adapt_frame_codec(std::make_unique<CallbackDecoder>(settings)));
  } catch (const std::invalid_argument&) {
    throw ArgumentError{TWINRENDER_ERROR_INVALID_CODEC};
  }
}

std::function<TimePoint()> create_clock(const twinrender_settings& settings) {
  if (settings.get_time_ns == nullptr) {
    return &std::chrono::steady_clock::now;
  }
  return [get_time_ns = settings.get_time_ns, user_data = settings.user_data] {
    return TimePoint(Duration(get_time_ns(user_data)));
  };
}

}  // namespace twinrender
